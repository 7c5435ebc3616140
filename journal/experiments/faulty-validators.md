# Faulty validators, and what they found

## Building them

Product code must have no faulty branch, and the same faults must run in the simulator and as processes.

| Option | Verdict |
|---|---|
| Mutate packets in the simulated network | No keys, so nothing gets past a signature check; no process form |
| A separate faulty implementation | Must track every protocol change, and cannot be honest until an epoch |
| Wrap an honest validator's `host.Host` and API handler | Chosen. A behavior is a few hooks on typed messages, and behaviors stack |

The cost: a wrapper has no ledger state, so `forge-balances` claims a false state root instead of computing one. The
first tests relied on a seed with which a colluder happened to lead; they now compute the leaders from the genesis.
Every detector also runs on an honest network, which exposed two that fired only because no colluder had led.

No behavior broke safety. Seven findings concerned progress or fairness.

## Findings

| Problem | Change | Before | After |
|---|---|---|---|
| A censor kept its whole term | Inclusion requests | p99 16.9 s | 4.5 s (a) |
| Root leaders that never propose stayed in every schedule | Suspension | p90 1.4 s, p99 3.2 s | 0.8 s, 3.1 s (a) |
| Leaders were drawn from the latest signers, whom 45 fast colluders dominate | Every second draw ignores small signer sets | Slowest payment 57 s | 5.0 s (b) |
| The router tried members in seat order, and the colluders had consecutive IDs | Random order | Slowest payment 16-24 s | 6-9 s (b) |
| A mover closed its voter before it could report an omitted vote | Voters outlive replicas | Trust 9,444 | 10,000 (simulated) |
| One client held all API streams and filled the signature queue | Shares by address, fair queueing, a debt for invalid transfers | 1,857 of 12,000 expired, 674 MiB | None, 174-273 MiB (measured) |
| Peers could request signature checks and block reads without limit | Allowances for each peer | p99 4.2-6.0 s | 2.0-3.1 s (measured) |

(a) Simulated: 3 colluders of 16, 4 seeds of 60 s; p99 is 0.8 s without faults. The second runs chose colluders that
lead early. (b) Simulated: 45 colluders in a committee of 100. The measured runs shared a machine whose load average
varied from 85 to 230, and every "after" build also had unrelated changes.

## Censorship

| Option | Verdict |
|---|---|
| A member votes to time out when its own transfer is late | One vote never reaches the quorum, and under overload all members vote |
| Members trust another member's complaint | One cheater deposes every leader |
| Members forward the transfer again, like any other | An honest leader with a full pool must answer `busy`, and then a censor can too |
| Each member has a reserved share of every block | Chosen. An honest leader can always comply, so a refusal needs no excuse |

A cheater could give each member a different 256-payee batch, which no block can hold. Deadlines that grow with the
size need a fair scheduler that both sides agree on, so we cap the size instead. A cheater could also let one of its
transfers spend the fee of the next, so any transfer of the payer satisfies a request.

## Root leaders

A nullified view needs a root quorum, so it is evidence that no single leader can fabricate. It lowers no trust, because
partitions nullify views too. An 8-epoch window would forget most offenders at 4,000 validators, where each leads
about once in 4,000 runs; the suspension therefore scales with the registry. The first failed run of each offender
still costs a timeout, which is why p99 did not move.

We did not suspend slow root leaders. Timestamps would show them, but the next leader can date its block 2 s ahead and
so blame an honest predecessor. A local deadline for the whole run would work, but risks nullifying honest runs on slow
networks, and is untested.

## Wrong guesses

- After the API fix, the client flood still showed a p99 of 11-28 s. The flood ran in the process of the measuring
  client and took its CPU time. From its own process, the same flood gave 0.8-1.6 s.
- The first allowances, 1,000 invalid signatures and 4 MB per second and peer, changed nothing (p99 4.3 s): three peers
  together could still use more CPU than a validator had. They also covered state chunks, where a refusal could fail an
  audit, because only one member pins the state.
