# Calls that a user waits for

```sh
go test ./cmd/salvora -run NONE -bench UserLatency -benchtime 300ms
```

The benchmark starts idle validator processes on loopback, and makes one call at a time. `small` has 2 committees, 1,000
accounts and one payee for each transfer. `large` has 10 committees, 7.5 million accounts and 256 payees.

Measured in milliseconds, alternately three times, on a shared 32-core AMD EPYC virtual machine with a load average near 50.
The third run of `4d64e9b` was the noisiest. Other changes lie between the commits: the proof check gains from faster pairings.

| Call | Size | `9f885e0` | `4d64e9b` |
|---|---|---|---|
| JSON submit, until `pending` | small | 1.5, 1.3, 1.6 | 0.8, 1.1, 4.6 |
| | large | 4.2, 3.8, 4.0 | 2.8, 3.5, 3.3 |
| JSON balance | small | 1.0, 0.5, 1.4 | 0.6, 0.7, 3.9 |
| | large | 1.2, 1.3, 1.1 | 0.6, 1.5, 1.8 |
| Verified balance, warm client | small | 2.0, 1.5, 1.4 | 1.1, 1.2, 4.0 |
| | large | 1.1, 2.2, 1.1 | 1.0, 1.2, 1.4 |
| `salvora balance` | small | 40, 49, 35 | 39, 32, 94 |
| | large | 73, 104, 50 | 56, 53, 94 |
| Proof check with its certificate | small | 2.6, 2.1, 2.4 | 1.4, 1.3, 1.8 |
| | large | 2.3, 2.4, 1.8 | 1.3, 1.4, 2.0 |
| `salvora audit` | small | 122, 113, 100 | 129, 107, 292 |
| | large | 2,754, 2,436, 2,737 | 1,367, 969, 1,663 |

## The audit

It was the slowest by far. It read each shard from one member, summed all shards under one lock, and downloaded the
replay tables, which hold no funds. It now pins the state at up to four members, gives each chunk to the first that is
free, sums shards in parallel and skips those tables.

With 30 million accounts in 40 shards, from an 8-core virtual machine, it took 16 s with several sources alone (`cc07600`)
and 5 s with all changes (`094ee37`); one run each.

The first version retried a failed chunk at any active member. One that had not pinned the state answered `pruned`,
which restarted the audit: over 2 minutes for 6 million accounts on `mixed` hardware. Retries now prefer pinned members.

## A committee that is cut off

Its members hold a state that the root has finalized without their knowledge, so S4 bars them from serving it.

| Option | Result |
|---|---|
| Serve any state whose header hash the client names | Not built: it exposes non-final state to a caller that does not verify |
| Audit an older root height | Not built: every other shard would have to keep old states |
| `PinState`: the client supplies the finality proof and the missed epoch transitions | Chosen. The member checks them from its own root committee |

The root rotates a stalled committee, so the client offers the proof to all validators, 16 at a time, after 3 s without
an answer. It works for a cut of up to 15 epochs. Sending the whole page of transitions failed: the later ones retired the
committee that had signed the proof.
