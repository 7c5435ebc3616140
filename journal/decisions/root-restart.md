# Restarting a validator

## Problem

A restarted validator asked a root quorum for its highest view (S6). With over a third of the root outbound-only it could not reach
one, so the root never started. A restart of 1,000 validators also needed 400,000 connections. A quorum that restored only its keys
started a second chain, and a second process with a live key lost its bond within 13 s.

## Reaching a quorum (S6, L8)

| Option | Result |
|---|---|
| Tunnel signed queries through relays | Not built: still one exchange for each pair |
| Put the validator's nonce in a root block | Not built: a halted root needs a second mechanism |
| A collector polls the committee for all waiting nonces | Chosen |

The argument for S6 is unchanged: a quorum attests, after the nonce was drawn, to a bound on its certificates. The attestation is now
one aggregate signature, so the collector needs no trust. A member signs only a view at most 2 above its own, which bounds the abstention
that a faulty collector can cause. A validator resumes from its log only if a quorum has signed that it abstains or has seen no
progress for 1.5 s. `core/simplex/restart.go` has the rules.

Measured with `scenarios/outbound-only.toml`, 50 of 100 validators outbound-only, one run. All 100,000 transfers settled.

| Fault | Payments resume after |
|---|---|
| 2 restarted | 0.5 s |
| 10 wiped | 2.5 s |
| 50 restarted | 1.8 s |
| All restarted | 2.1 s |

300 validators with `mixed` and `wan` resumed 15 s after a restart of all, on an overloaded machine.

## First start

The permission to vote from genesis is a file in the data directory, so it is lost with the data. Beside the key, a backup would restore
it. As a flag, it would stay in a service file. A quorum that restores old data *and* an old epoch marker still cannot detect that.

At first, a validator without that file signed no poll. Wiping one of 3 validators in epoch 0 then halted the root for good, although
two held the chain. It now signs once it has applied a final block, and still collects no poll, so one survivor is needed and suffices.
That let one faulty member pose as the survivor of a long-ended epoch 0, for a quorum with only its keys. So a founder now writes its
marker in epoch 0 too, and a validator without a marker still signs nothing.

## Duplicate processes

Dialing the validator's own address misses outbound-only validators, and a peer's unsigned claim would let liars stop honest ones. So
each process renews a signed lease at its relays (`service/rootnode/duplicate.go`). The first version made every restart wait 2 s for the
old lease. A lease now names the data directory's lock, and a process that holds the same lock does not wait.

Detection needs one honest relay that both processes reach. If their clocks differ by over 1 s, the second may sign before it exits.

## Long epochs

Only closing blocks committed to the root state, so an epoch of 30 minutes meant up to 7,200 blocks to replay or download. Every 256th
header now has a state hash. Validators serve that state from memory, and save it after 32 MB of blocks, off the root loop.

## A committee that needs its restarted members

A restarted member abstains for 12 blocks of the current term. If the others are no quorum, that term is lost, but it ended only by a
timeout, which failed terms had raised to 6 s. An abstaining member now votes to end the term. Such votes suffice exactly if no quorum
is left, so the rule needs no timer. Simulated, 6 of 12 members returning after 35 s: the next block is final after 3.25 s, not 7.25 s.
Measured once each, `cluster up` for a whole committee of 4: 3.5 s, not 5.2 s.
