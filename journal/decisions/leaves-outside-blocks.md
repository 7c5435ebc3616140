# An existing payee's proof stays outside the block

## Problem

With an account price, about half of `retail`'s transfers need a proof of their payee, of about 1.7 kB, where the transfer has 170 bytes. With 30 million accounts in 40 shards it is about 65% (computed).
Every voter received and checked it, and every archive, log and gateway stored it. The goal was a goodput within 90% of that without an account price, and with no change of an encoding.
**That goal is not met.** The stored bytes are back to those of other traffic, but a member still needs 20-30% more CPU time and three times the bytes.
At saturation, goodput is about 55-65% of that without an account price on processes with committees of 5, and about 75% in a simulation with committees of 25. [An overload no longer lowers it](#overload-with-the-clients-new-window).

## Design (version 5)

A proof of presence has three parts: the leaf of 20 accounts, its path to the hash of its run, and the path from there to a recent state root. Accounts are never deleted, so a run that was
once in a true state proves its accounts for good. The oldest run of a partition has almost all of its accounts, and lasts for about a minute at the target's load (computed).

- A prover shows the oldest run that has the payee. When a block holds such a proof, the shard remembers the run in its payees table. That is part of the state, so a member that starts from a snapshot has it.
- The admitting member replaces a proof by its leaf if its shard remembers the run. A leaf has about 750 bytes, needs no root state, and does not expire.
- A leaf is no part of the block. `Execute` treats a payee without a proof as existing, and lists it. A voter requires a valid leaf for each one. A final block replays without them, as it does without `Validate`.
- A proof of absence stays in the block, so a charge still has its evidence there.

| A cheating validator | Answer |
|---|---|
| A leader omits or invents a leaf | It gets no vote. |
| A member passes on a proposal without its leaves, so that others refuse the true one | The leader signs the leaves too. The block's hash cannot cover them without a new field. |
| A leader imports false accounts for a slot move | They share runs with true accounts. So the record of a run also names the slots of its partition that its shard owns. **The first version lacked this**, and was a way to get accounts for a fee. Reading the note on forged slot moves showed it. |
| A payer finds an address whose key collides with the record of an invented run | One 160-bit record would take 2^80 steps, so a run has two. |

## Measurements

Measured on 4 cores of a shared machine, with AVX-512 off, `retail`, a fee of 1 and a price of 1,000.

This change alone, once each: 20 validators, 4 committees, 3 million accounts, 6,000/s for 20 s.

| | No account price | Before | With leaves |
|---|---|---|---|
| CPU time for each transfer and member | 53 µs | 77 µs | 65 µs |
| Bytes that a member receives for each transfer | 205 | 919 | 793 |
| The validators' files | 564 MB | 1,472 MB | 593 MB |
| p50 and p99 | 364 and 595 ms | 390 and 600 ms | 341 and 592 ms |

Alternately, three seeds: 24 validators, 3 committees, 1.5 million accounts, 5,000/s for 15 s. The newer build also has other changes, of which signature hints in forwards add about 70 bytes. The machine was busier during the first seed.

| | No account price | Before | With leaves |
|---|---|---|---|
| CPU time for each transfer and member | 47, 37, 35 µs | 51, 49, 55 µs | 56, 47, 46 µs |
| Bytes that a member receives for each transfer | 275-277 | 946-974 | 860-878 |
| The validators' files | 478-493 MB | 1,256-1,267 MB | 509-524 MB |
| p99 | 710, 502, 490 ms | 675, 503, 540 ms | 1,164, 551, 513 ms |

The bytes fall little with so few shards, because the compression of a proposal already removed the repeated upper paths. With 40 shards a block has about two proofs under each state root, so a proof should fall from 1.7 kB to 750 bytes (computed, not run).

CPU time for proofs in µs for each transfer of the load, from one profile of each of the two set-ups. It excludes the transport and the storage.

| Role | Before | With leaves |
|---|---|---|
| Each voter: decode, hash and check | 6.2 | 2.6 |
| The leader: check | 4.7 | 2.3 |
| The admitting member: check the response, and attach | 13 | 12 |
| The payee's member: prove | 6.2 | 4.7 |

Under overload:

| Set-up | No account price | Before | With leaves |
|---|---|---|---|
| Measured once: 4 x 5 validators of 0.14 cores, 14,000/s for 25 s; settled of 350,000 | 239,446 | 98,627 | 123,604 |
| The same twice more, with later changes to ingress, signatures and takeovers. 48 idle validators shared the cores in the first. | 349,999; 350,000 | Not run | 161,057; 194,078 |
| Simulated: 2 x 25, `mixed`, `uniform`, 14,000/s; settled in each second | All | Not run | About 10,500 |

Committees of 5 overstate the admitting member's share. The first measured runs had 2, 7 and 15 takeovers, and the later ones 1-2 without an account price and 2-9 with one.
In the later ones, about 13,500 and 5,000-6,000 transfers settled in each second, and a settled transfer took 35-36 and 81-88 µs at each member. That is far above the 30% of a load below the capacity.
The guess was that members fetch proofs for copies and for refused transfers: the simulation fetched about 1.5 for each one that a block needed. Those runs were not profiled.
The simulation charged 14 ns for each received byte instead of 48; a profile gave about 9.

## Overload with the client's new window

The collapse did not repeat on a later build, whose client has a new window. Nothing was changed for it, and the build's other changes were not measured apart.
Measured on 4 x 5 processes and 4 cores of a busy machine, with AVX-512 off: a million accounts, `retail` for 25 s, and a validity of 10 s unless stated. The runs at 16,000 and 32,000/s alternated.

| Offered | Settled a second, from 5 to 25 s | In the first 5 s | CPU time for each settled transfer and member | Takeovers |
|---|---|---|---|---|
| 16,000/s, three seeds; none expired | 17,700; 17,600; 17,000 | 6,600-9,300 | 44-45 µs | 0; 0; 0 |
| 20,000/s, once | 17,600 | 9,200 | 41 µs | 0 |
| 32,000/s, three seeds | 17,700; 17,500; 19,100 | 1,600-3,100 | 46-49 µs | 0; 1; 0 |
| 32,000/s with the default validity of 30 s, once; 73 of 800,000 expired | 18,100 | 3,900 | 38 µs | 1 |

So goodput at twice the capacity stays at its peak. Over the whole 25 s, the worst run had 91% of the best one's. Three things remain:

- **Two of the four runs at 32,000/s ended an honest term.** The cause in both was `blocks pass over forwarded transfers`, in the first term after the reshuffle.
- **The first 5 s of a new network are slow**, and slower at a higher load. The shards then remember no run, and the processes' heaps grow. The cause was not isolated.
- **The capacity is lower than without a price.** With 3 million accounts and 28,000/s, once each, 14,800/s settled at 51 µs, against the whole load at 25 µs.

One profile of all validators at 25,000/s shows little to gain from fewer fetches. Proving took 2% of the CPU time, handling the responses 4%, and attaching them 4%, for all transfers together.
Checking leaves took 4%, decoding fragments 6%, and clearing new memory 10%.

## What stands in the way

A leaf is still 20 records and about 10 siblings. Of the extra 10 µs in the second set-up, a quarter checks leaves, 30% is the transport of their bytes, and a quarter is the fetching (measured, one profile).

| Option | Result (computed, none built) |
|---|---|
| Remember all 20 keys of a proved leaf | No proofs at all after a minute with a million accounts. With 30 million it needs 600 MB in each shard's state, or it displaces the frequent payees. Blocks would have to store the keys. |
| Each validator knows all accounts, by 4-byte hashes with a secret salt | Reaches the goal without a new encoding, in 120 MB. But each validator first downloads 720 MB, and a leader must know which accounts a quorum has learned, or its blocks get no certificate. |
| Voters fetch what they lack | Each vote waits for the slowest of 39 other committees. |
| The payee's committee signs a list | 39 more pairings for each block, or over 60 more BLS signatures a second at each member. |
| Voters check a sample | A cheating leader gets some accounts for a fee. |
| Replace the records before the payee's by the hash function's inner state | 20% fewer bytes. It needs an unusual use of SHA-256. |
| Share paths within a block | Little with 40 shards, and the compression does it with few. |

**The case for a new encoding.** A header could commit to a tree of the account keys alone, which changes only when an account is created. With its nodes above 64 accounts in each validator (9 MB), a proof has six hashes: 120-190 bytes and under 1 µs.
That is a fifth of a leaf's bytes. The admitting member's 12 µs would remain, but that is 0.6 µs for each member of 25.

## Tests

`leaves_test.go` in `internal/core/ledger` has the rules, version 4, false leaves and the false import. `TestS23ProposalWithoutItsLeavesGetsNoVote` fails without the voter's check, and without the second signature.
`TestS23ImportedRecordInARememberedRunProvesNoPayee` fails without the owner's slots.
