# Detecting a fork at the client

**Problem.** A reverted root quorum without a reachable holder of later blocks finalizes a second chain. Both chains have valid certificates of the same keys, and a token
named only heights. A client therefore waited until the new chain had passed those heights, and then took its balances as if they included the lost payment.

## What proves a fork

| Option | Result |
|---|---|
| Compare the hash at the token's height with a node's finality proof for that height | A lying node sends the lost chain's proof, and hides the fork. Validators also keep few root blocks. |
| Parent hashes from the new block back to the old one | About 300 bytes for each block in between: 50 MB for a day (computed) |
| A lineage number that a resumed root raises | A memory snapshot or a reverted clock skips the resume, and consensus would have to enforce it |
| A gap in the root's timestamps | Fails if the clocks were reverted too |
| **Each header commits to the list tree of all earlier block hashes** | 32 bytes in each header, and a path of 32 bytes for each doubling of the height: 830 bytes after a year (computed) |

The tree is the existing list tree, so neither client needed a new path verifier. Times rise with heights in one chain, so a newer block that is not higher is a fork without any request.
That matters because the new chain can need as long as the lost one ran to pass its height. References therefore hold the time as well. The hash is cut to 16 bytes, because it is compared at one height only.

## Who can prove it

Answering for any old height takes one hash for each block: 5.5 MB a day at 500 ms.

| Option | Result |
|---|---|
| The peaks in the root state, and each node's own leaves | A node that starts from a snapshot can prove nothing older, and each replaced disk loses history for good |
| All hashes of the last day in the root state | 5.5 MB in each snapshot and each retained epoch |
| **Pages of 128 hashes, each hashed into a page of the next tier** | The state holds the open and the newest closed page of each tier: under 8 KB a tier. Older pages are verified by their parent, so any peer can supply one, and damage shows on each read. |

The newest closed page stays in the state for 128 blocks. Without that, a power loss of all validators just after a page closed would have lost it everywhere. Every validator can also prove the last 128 heights
right after a snapshot. It fetches older pages at 10 a second at most, newest first, so a full horizon takes about 15 hours (computed). Until then it answers `unavailable`, and clients ask another node.

My first plan kept all pages for ever, on the guess that the transition log grows as fast. It grows by 25 MB a year, against 2 GB. The horizon is 2^26 blocks, or 2.1 GB. Beyond it a client refuses the reference, and that includes old events at a gateway with a longer retention.

## One lying node

A real fork gives a liar valid proofs of the lost chain. Each rule below answers one use of them.

| The liar | Rule |
|---|---|
| Gives a new client a lost block, so that the live chain later looks forked | The tip moves only to a block within `max_age` |
| Repeats a lost outcome to an idle client of the lost chain | A proof counts only under a tip within `max_age`. My first version asked only for an ancestor of the tip, and accepted this. |
| Sends a lost block to a client of the live chain | An older block off the chain is that node's invalid answer. Only a newer one is `forked`. |
| Leads the light client through the lost chain's epochs | A recent block that does not verify is tried with its sender's transitions from the epoch of the tip |
| Claims `forked`, or sends a false path | A claim is a failure of that node |

Honest nodes hid the fork too. They answer `behind` to a request that names the session's heights, and so never sent a proof. A refusal now makes the client read that node's heads.

A checkpoint of a lost epoch cannot verify the live chain at all. The client then follows the sender's transitions from the genesis. That trusts retired keys, so it can only close the client, and never makes a proof valid.

A forked gateway keeps its database, which may be the only record of the undone payments. It still forwards the calls that prove the fork, so a client that reaches nothing else gets a verified error.

## A lost transition in the history

A client downloads a transition again after it has retired it, 25 hours later. An independent reviewer (a model) showed that the first valid answer was kept, even a lost chain's.

| Option | Result |
|---|---|
| Prove each closing block against the tip | It fails beyond the horizon and during a halt, when a gateway must still serve transitions. |
| Keep every transition | 4 KiB for each epoch, in every client |
| Keep each closing block's hash | A new client that was given a lost transition to the same committee would refuse the live one for good, and so every later one. |
| Keep the next committee's hash and the timestamp (the first fix) | 40 bytes for each epoch. Another committee or an older block is refused. With reverted clocks, a lost transition to the same committee can still pass. |
| **Each root header names the block that opened its epoch** | 32 bytes in each header. It needs no clock and no request, and works beyond the horizon and in a halt. |

A gateway also proves an epoch state's closing block against its tip, as the Go client already did.

The first fix left two cases, both with equal committees: with reverted clocks the history took the lost transition, and a new client that followed a liar first kept one for good.
That client then refused live proofs after the lost epoch's end, and the epoch's state. Their cause was that transitions were linked only by committees. With `Opening` they form a hash chain,
so one accepted header confirms all earlier ones, and the light client never holds a mix. The transitions after the confirmed epoch stay replaceable. That removes the objection to keeping each closing block's hash.

| Also found | Fix |
|---|---|
| Only a new tip replaced lost transitions, so a feed's backlog stayed on them | An old block does too, once it is proved to be an ancestor of the tip |
| `GetCheckpoint` returned the newest committee, which could be the lost chain's | It returns the confirmed one, in both clients |
| A replacement discarded the committees before its first epoch | They are kept |
| TypeScript's `addTransitions` continued from a failed node's transitions | Each node starts again |

The 32 bytes broke two size limits. A compact transition and the validators' log now omit the next committee's hash, which the reader computes, so neither has grown.
I had landed the field before I saw the second limit fail.

## A holder that returns after the fork

An independent tester (a model) started the only holder of a lost chain after the fork, and the live chain halted for good in the epoch in which the lost one had ended. A root vote names the epoch's number
but not its opening block, and both chains draw the same committees. Members therefore logged a finalization of a block that they could never reach.

| Option | Result |
|---|---|
| Sign the opening block's hash | It covers later epochs, even against a faulty holder, but not the epoch of the fork. It changes every proof and both clients, and was not built. |
| Members ignore certificates that are far ahead | The live chain reaches those views in time. |
| **The holder exits on a newer final block that is not higher** | It needs no new message type. It closes the tester's case. Within one epoch it loses the race against the holder's own certificates, in 3 of 3 simulated runs and 3 of 3 on real processes (K32). |
| **Members hold each certificate until it connects** (later) | A certificate for a block counts once that block descends from the applied one, and a nullification once it covers the current view. It covers every epoch, needs no clock, and changes no signed message. |
| Sign the block's timestamp | It fails if the clocks were reverted too. |
| Jump to a view derived from the clock after each halt | The same, and a nullification would have to cover many runs. |

My first version kept only the 16 held certificates nearest to the current view. A member 3,400 views behind then walked the nullifications in quadratic time and never saw the finalization, so it also keeps the highest of each kind.

A lost nullification still ends a live run, once. A replay of the lost *proposals* had all 4 honest leaders of 5 penalized, in 4 of 4 simulated runs: see [conflicts across a revert](conflicts-across-a-revert.md).
Its incarnations are no evidence of a fork, because a power loss ends one too.

Before that rule, the halt survived restarts, and `migrate` failed on it, because the vote logs kept the certificate. Without those logs, one move on real processes kept the live chain's payment.

A live validator also refuses a transition or checkpoint that is higher but not newer than its head. Without that rule it imported the lost chain's (simulated).

## A holder whose chain is the shorter one

An independent tester (a model) started the holder after the live chain had passed its head, on real processes. Heights and times showed nothing, so it installed a checkpoint and a shard snapshot over the only record of the lost payments.

| Rule | Why |
|---|---|
| A newer final block at the next height with another parent is evidence too | It covers a holder that gets blocks. If that block is of a later epoch, the holder requests the closing block of its own epoch. |
| A checkpoint waits until its state's tree yields the hash at the head's height | The state holds at least the last 128 hashes. Each older page costs a round trip, with the existing page messages. |
| Without the page, no checkpoint is installed | My first version installed it after 30 s, so that a page that every peer has lost keeps nobody out. That overwrote the lost chain silently, and a cheater with a lost checkpoint could do the same to a live validator. Now the lookup repeats, and readiness names the cause. |
| The holder stays up and is not ready | It used to exit after 10 s without a new head. After a revert of the clocks, a cheater could thereby stop a live validator in a halt (K32). The exit had protected the live chain from the holder's certificates, which members now hold back anyway. Counting the peers that confirm the other chain would have kept the exit, for a new message pair. The cost: a holder of a longer chain is a connected peer whose head vote never counts, so a restart of the live root beside it took 33 s (simulated). At first it took over 70 s: the holder collected a poll for its own last view, which members signed on the strength of a held certificate. They now count only connected ones. |

The holder may append the live chain's transitions to its log before the checkpoint arrives. Its blocks and states stay.

## What it costs

Measured on four cores of a Xeon at 2.8 GHz, beside other work.

| Where | Cost |
|---|---|
| A root block, at height 4,000,000 | 70 us for the append and the root (`BenchmarkAccumulator`) |
| A root header | 65 bytes, with the protocol version and the parameters' hash |
| A receipt | 0.5 us to hash the root header for its token, at the client and at the entry node. No request while root blocks are consecutive. |
| `BenchmarkSubmit`, three alternating runs | 75.2, 73.9 and 74.1 us before; 76.9, 74.9 and 78.4 us after. That includes the simulated validators, and other changes of the same hour. |
| A read or receipt after skipped root blocks | One more round trip. Sending the path with the answer would save it, and was not built. |
| A page of events | One request for up to 256 root blocks |

## Limits

- Until the last lost block is older than `max_age`, a lying node can still show it as the present. A client without a limit on the age has this window for ever, if its first answers are all of the lost chain.
- An offline check of a payment proof cannot see a fork. A proof or token can also be `forked` although its payment survived, because its root block can be later than the payment's.
- The search from the genesis downloads every transition, which is slow on an old network. Until it ends, the error is an invalid proof.
