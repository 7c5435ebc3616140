# Every kind of faulty message to every role

**Problem.** `flood` and `oversized` addressed only leaders, and `mutate-messages` only the ordinary recipients of the adversary's own messages. None sent later epochs,
views or terms of each kind, or truncated messages.

**Change.** `flood-invalid`, `flood-future` and `flood-truncated` send every kind that has a handler to every honest validator. They start from the newest real message of that kind, or
else from zero values. A kind with an unexported type that the adversary has never sent gets only altered or random bytes.

All runs combine them with `censor-headers`. No honest validator exited. The real runs are single ones, at 100 transfers/s on four shared cores.

| Run | Payments | Largest resident memory, at each tenth of the run (MiB) |
|---|---|---|
| Simulated: `TestEveryKindToEveryRoleStopsNoValidator`, 60 seeds for each behavior. It checks that every kind reaches every validator. | All settled | |
| `scenarios/flood-all-roles.toml`: 16 processes, 3 faulty, 10 minutes. It passed. | 60,000 of 60,000, p99 1.4 s | 51, 66, 71, 70, 72, 73, 73, 75, 74, 76, 74 |
| 10 processes, 2 faulty, 5 minutes, built without throttling. Three more identities held unfinished frames of 1 MiB, of all 256 kinds, at every validator. | 30,000 of 30,000, p99 2.0 s | 49, 119, 119, 119, 124, 117, 129, 127, 135, 132, 128 |

- The transport throttles a sender to 10 invalid messages a second, and for a minute after a forged certificate. So few of the messages reach a handler in the second run, which is the reason for the third.
- The third run met the limit of 1.1 on the growth of memory, but not of disk use: 1.12 in the mean and 1.20 at the maximum. That was not examined. In a run of 10 minutes, disk use varied between 3 and 7 MiB.
- The unfinished frames came from a variant of the tester's program for N51. The lab's adversary sends only whole frames.
- A first run attacked from epoch 0, and failed in the checker, which could not download the first blocks. A throttled attacker had delayed the start of the load by a minute. The run in the table attacked from epoch 1.
  The scenario attacks from epoch 0 again, and passed so at f313fa3 (one run). The first failure was not traced.
