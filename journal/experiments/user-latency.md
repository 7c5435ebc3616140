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

## On an idle machine

The same benchmark, in milliseconds, alternately three times, on 32 AMD EPYC (Zen 3) cores without AVX-512 IFMA that ran nothing else.

| Call | Size | `64c9111` | `7d9afaf` |
|---|---|---|---|
| JSON submit, until `pending` | small | 0.94, 0.84, 0.57 | 0.83, 0.49, 0.75 |
| | large, run alone with `-benchtime 10x` | 2.96, 2.43, 2.36 | 2.68, 3.14, 2.42 |
| JSON balance | small | 0.80, 0.67, 0.44 | 0.64, 0.39, 0.69 |
| | large | 0.91, 0.67, 0.76 | 0.40, 0.58, 0.66 |
| Verified balance, warm client | small | 0.67, 0.67, 0.62 | 0.61, 0.56, 0.61 |
| | large | 0.74, 0.66, 0.67 | 0.60, 0.58, 0.56 |
| `salvora balance` | small | 25, 22, 23 | 21, 21, 23 |
| | large | 52, 41, 36 | 36, 35, 35 |
| Proof check with its certificate | small | 1.48, 1.34, 1.48 | 1.30, 1.30, 1.46 |
| | large | 1.40, 1.43, 1.50 | 1.43, 1.40, 1.43 |
| `salvora audit` | small | 92, 85, 91 | 85, 83, 86 |
| | large | 793, 706, 717 | 542, 523, 525 |

With `-benchtime 300ms`, `large/json-submit` failed in all six of those runs, and in two of eight more. The two recorded responses were `busy`:
the benchmark's one payer had filled its queue share of 32,768 payments, or 128 transfers. The passing runs took 2.80, 2.98 and 2.84 ms at
`64c9111`, and 2.87, 2.90 and 2.65 ms at `7d9afaf`. An iteration count below 128 cannot fill that share. The benchmark now rotates its payers.

## Restart and catch-up

Members now write fewer snapshots, so we expected a slower restart. **It is no slower in these runs, and faster with the large state.**

```sh
salvora cluster up --dir D --validators 24 --committees 2 --accounts 6000000 --network wan   # or 1500000
salvora bench --dir D --rate 12000 --duration 92s --seed 1 --json                            # or 3000
```

Both sizes ran side by side on that machine, alternately three times for each commit. Validators 18 and 19 got SIGKILL and lost their data
8 s into epoch 1. Validators 20 to 23, one of each cohort, got SIGKILL 21 s into epoch 2. Each started again 1 s later, with
`GOMAXPROCS=2`. The table has the seconds from that start until `GET /ready` succeeded; semicolons separate the runs.

| Case | Accounts and transfers/s per committee | `64c9111` | `7d9afaf` |
|---|---|---|---|
| Restart | 750,000; 1,500 | 0.9, 1.4, 0.9, 1.7; 0.9, 1.5, 0.8, 1.5; 0.8, 1.4, 0.9, 0.8 | 1.0, 0.8, 0.7, 0.8; 0.9, 0.8, 0.7, 1.2; 0.8, 0.8, 1.3, 1.4 |
| | 3 million; 6,000 | 2.2, 2.4, 2.5, 2.9; 2.6, 4.5, 2.5, 3.0; 2.4, 4.3, 2.6, 2.3 | 1.6, 1.5, 1.5, 3.0; 1.6, 3.0, 1.7, 3.1; 1.4, 2.8, 1.6, 1.5 |
| Catch-up from an empty disk | 750,000; 1,500 | 1.4, 1.4; 1.3, 1.4; 1.4, 1.5 | 1.0, 1.4; 1.2, 1.6; 1.2, 1.3 |
| | 3 million; 6,000 | 3.7, 3.8; 2.9, 4.9; 3.3, 3.3 | 3.1, 3.6; 2.9, 3.4; 2.9, 2.9 |
| Worst committee's settle p99 | 750,000; 1,500 | 3.3; 1.9; 2.1 | 2.9; 2.8; 1.9 |
| | 3 million; 6,000 | 3.8; 3.9; 2.0 | 3.0; 2.0; 3.2 |

Every transfer settled, and all checks of `bench` passed. The age of each validator's snapshot was not recorded, and 4 of 12 members
write every snapshot, so the sample may lack the longest replay. There were no CPU or bandwidth limits.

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
