version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocritic
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usetesting
  settings:
    depguard:
      # Imports point down the layers. Layer 1 is the primitives. Each layer rule lists
      # that layer's packages under deny, and all lower layers under files.
      rules:
        layer-2-protocol:
          files:
            - "!$test"
            - &layer-1 "${base-path}/internal/{bounded,codec,crypto,erasure,jsonfile,merkle,parallel,realtime,trie}/**"
          deny:
            - pkg: github.com/salvora/salvora/proto/
            - pkg: github.com/salvora/salvora/protocol
        layer-3-platform:
          files:
            - "!$test"
            - *layer-1
            - &layer-2 "${base-path}/{proto,protocol}/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/csvtable
            - pkg: github.com/salvora/salvora/internal/hardware
            - pkg: github.com/salvora/salvora/internal/host
            - pkg: github.com/salvora/salvora/internal/keys
            - pkg: github.com/salvora/salvora/internal/storage
            - pkg: github.com/salvora/salvora/internal/tomlconfig
            - pkg: github.com/salvora/salvora/internal/transport
            - pkg: github.com/salvora/salvora/internal/voting
        layer-4-components:
          files:
            - "!$test"
            - *layer-1
            - *layer-2
            - &layer-3 "${base-path}/internal/{csvtable,hardware,host,keys,storage,tomlconfig,transport,voting}/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/assignment
            - pkg: github.com/salvora/salvora/internal/ledger
            - pkg: github.com/salvora/salvora/internal/reputation
            - pkg: github.com/salvora/salvora/internal/simplex
        layer-5-replicas:
          files:
            - "!$test"
            - *layer-1
            - *layer-2
            - *layer-3
            - &layer-4 "${base-path}/internal/{assignment,ledger,reputation,simplex}/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/beacon
            - pkg: github.com/salvora/salvora/internal/genesis
            - pkg: github.com/salvora/salvora/internal/mempool
            - pkg: github.com/salvora/salvora/internal/probe
            - pkg: github.com/salvora/salvora/internal/query
            - pkg: github.com/salvora/salvora/internal/receipt
            - pkg: github.com/salvora/salvora/internal/rootchain
            - pkg: github.com/salvora/salvora/internal/rootnode
            - pkg: github.com/salvora/salvora/internal/shard
            - pkg: github.com/salvora/salvora/internal/statesync
        layer-6-client:
          files:
            - "!$test"
            - *layer-1
            - *layer-2
            - *layer-3
            - *layer-4
            - &layer-5 "${base-path}/internal/{beacon,genesis,mempool,probe,query,receipt,rootchain,rootnode,shard,statesync}/**"
          deny:
            - pkg: github.com/salvora/salvora/client
        layer-7-process:
          files:
            - "!$test"
            - *layer-1
            - *layer-2
            - *layer-3
            - *layer-4
            - *layer-5
            - &layer-6 "${base-path}/client/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/api
            - pkg: github.com/salvora/salvora/internal/metrics
            - pkg: github.com/salvora/salvora/internal/node
            - pkg: github.com/salvora/salvora/internal/validator
        layer-8-tools:
          files:
            - "!$test"
            - *layer-1
            - *layer-2
            - *layer-3
            - *layer-4
            - *layer-5
            - *layer-6
            - &layer-7 "${base-path}/internal/{api,metrics,node,validator}/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/audit
            - pkg: github.com/salvora/salvora/internal/bench
            - pkg: github.com/salvora/salvora/internal/cluster
            - pkg: github.com/salvora/salvora/internal/dashboard
            - pkg: github.com/salvora/salvora/internal/demo
            - pkg: github.com/salvora/salvora/internal/gateway
            - pkg: github.com/salvora/salvora/internal/operator
            - pkg: github.com/salvora/salvora/internal/paymentstore
            - pkg: github.com/salvora/salvora/internal/payout
            - pkg: github.com/salvora/salvora/internal/wallet
        layer-9-commands:
          files:
            - "!$test"
            - *layer-1
            - *layer-2
            - *layer-3
            - *layer-4
            - *layer-5
            - *layer-6
            - *layer-7
            - "${base-path}/internal/{audit,bench,cluster,dashboard,demo,gateway,operator,paymentstore,payout,wallet}/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/cli
        deterministic-cores:
          files:
            - "!$test"
            - *layer-4
            - "${base-path}/internal/{beacon,mempool,probe,query,receipt,rootchain,rootnode,shard,statesync,validator,voting}/**"
          deny:
            - pkg: crypto/rand
            - pkg: net
            - pkg: os
            - pkg: github.com/salvora/salvora/internal/hardware
            - pkg: github.com/salvora/salvora/internal/realtime
            - pkg: github.com/salvora/salvora/internal/transport
        independent-checker:
          list-mode: strict
          files:
            - "!$test"
            - "${base-path}/internal/lab/checker/**"
          allow:
            - $gostd
        # The lab is the top layer: like the test fixtures, it is never linked into salvora.
        test-support:
          files:
            - $all
            - "!$test"
            - "!${base-path}/internal/*/*test/**"
            - "!${base-path}/{cmd/salvora-lab,internal/lab}/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/api/apitest
            - pkg: github.com/salvora/salvora/internal/cli/clitest
            - pkg: github.com/salvora/salvora/internal/codec/codectest
            - pkg: github.com/salvora/salvora/internal/crypto/cryptotest
            - pkg: github.com/salvora/salvora/internal/host/hosttest
            - pkg: github.com/salvora/salvora/internal/lab
            - pkg: github.com/salvora/salvora/internal/ledger/ledgertest
            - pkg: github.com/salvora/salvora/internal/query/querytest
            - pkg: github.com/salvora/salvora/internal/rootchain/rootchaintest
            - pkg: github.com/salvora/salvora/internal/storage/storagetest
            - pkg: github.com/salvora/salvora/internal/validator/validatortest
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
    - goimports
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
