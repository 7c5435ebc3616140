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
      # Imports point down: platform, core, schedule, services, commands, lab.
      rules:
        primitives:
          files:
            - "!$test"
            - "${base-path}/internal/platform/{bounded,codec,crypto,erasure,jsonfile,merkle,parallel,realtime,trie}/**"
          deny:
            - pkg: github.com/salvora/salvora/proto/
            - pkg: github.com/salvora/salvora/protocol
        platform:
          files:
            - "!$test"
            - "${base-path}/{proto,protocol,internal/platform}/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/core
            - pkg: github.com/salvora/salvora/internal/schedule
            - pkg: github.com/salvora/salvora/internal/service
            - pkg: github.com/salvora/salvora/internal/command
            - pkg: github.com/salvora/salvora/internal/legacy
            - pkg: github.com/salvora/salvora/client
            - pkg: github.com/salvora/salvora/internal/client
        # Validity and signing rules depend on no performance rule and no old format.
        core:
          files:
            - "!$test"
            - "${base-path}/internal/core/**"
            - "!${base-path}/internal/core/*/*test/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/schedule
            - pkg: github.com/salvora/salvora/internal/service
            - pkg: github.com/salvora/salvora/internal/command
            - pkg: github.com/salvora/salvora/internal/legacy
            - pkg: github.com/salvora/salvora/client
            - pkg: github.com/salvora/salvora/internal/client
        schedule:
          files:
            - "!$test"
            - "${base-path}/internal/schedule/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/service
            - pkg: github.com/salvora/salvora/internal/command
            - pkg: github.com/salvora/salvora/internal/legacy
            - pkg: github.com/salvora/salvora/client
            - pkg: github.com/salvora/salvora/internal/client
        client:
          files:
            - "!$test"
            - "${base-path}/{client,internal/client}/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/service
            - pkg: github.com/salvora/salvora/internal/command
        services:
          files:
            - "!$test"
            - "${base-path}/internal/service/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/command
        deterministic-cores:
          files:
            - "!$test"
            - "${base-path}/internal/{core,schedule}/**"
            - "!${base-path}/internal/core/genesis/**"
            - "${base-path}/internal/service/{ancestry,archive,beacon,broadcast,ingress,probe,proposer,query,restart,rootnode,shard,statesync,validator}/**"
          deny:
            - pkg: crypto/rand
            - pkg: net
            - pkg: os
            - pkg: github.com/salvora/salvora/internal/platform/hardware
            - pkg: github.com/salvora/salvora/internal/platform/realtime
            - pkg: github.com/salvora/salvora/internal/platform/transport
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
            - "!${base-path}/internal/*/*/*test/**"
            - "!${base-path}/{cmd/salvora-lab,internal/lab}/**"
          deny:
            - pkg: github.com/salvora/salvora/internal/service/api/apitest
            - pkg: github.com/salvora/salvora/internal/command/cli/clitest
            - pkg: github.com/salvora/salvora/internal/platform/codec/codectest
            - pkg: github.com/salvora/salvora/internal/platform/crypto/cryptotest
            - pkg: github.com/salvora/salvora/internal/platform/host/hosttest
            - pkg: github.com/salvora/salvora/internal/lab
            - pkg: github.com/salvora/salvora/internal/core/ledger/ledgertest
            - pkg: github.com/salvora/salvora/internal/service/query/querytest
            - pkg: github.com/salvora/salvora/internal/core/rootchain/rootchaintest
            - pkg: github.com/salvora/salvora/internal/platform/storage/storagetest
            - pkg: github.com/salvora/salvora/internal/service/validator/validatortest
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
