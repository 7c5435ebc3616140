# Three ways around the head poll

Each had a simulated test that failed before its fix.

## The record in shared memory

[A record in `/dev/shm`](proof-of-continuity.md) confirmed a process that followed a confirmed one within 10 s. A quorum that runs on other machines in between leaves that record intact.
`TestS6QuickFailoverAndReturnWaitsForAPausedHolder` forked: the copies need only 2.5 s to finalize a block.

| Option | Result |
|---|---|
| A limit below the 2 s that the copies need | Sound for a halt, but hardly any restart of a quorum is that fast. |
| The record shortens the wait for a silent validator, instead of skipping the poll | It still forks beside a paused holder. |
| Ask the witnesses of the leases | They were moved and returned too. |
| **Delete it** | Chosen. A restart of the processes costs what a power loss does: 2 s, and in a small network 30 s beside a silent validator. |

## A faulty collector skipped the recheck

Members are confirmed while the holder is down, and the root resumes later. The collector of the root poll then repeated the wait, so a faulty one could omit that.
`TestS6FaultyCollectorCannotSkipTheRecheck` forked in 6 of 6 cases. Each member now makes the recheck itself, when it gets a valid blocked result.

| Option | Result |
|---|---|
| Recheck before signing a poll | A faulty collector uses up the one recheck while the quorum is still missing. With no limit on their number, cheaters can keep the members' periods from overlapping. |
| A new certificate starts the recheck too | Built. Members that had stopped in different views used it up without any cheater. |
| A new nonce for the recheck, as before | Every validator signs again, and a silent one costs a second 30 s. Seed 104749 of `simulate` failed for that reason. |
| **The same nonce, and a deadline for each connection** | Chosen. A collector awaits a validator for 30 s from the start of its connection, so the recheck takes one round trip unless somebody new is silent. Seed 104749 recovers in 29.5 s. |

A cheater that connects only for the recheck still costs a second wait, if the quorum forms over 2 s after the poll.

One member of that test was confirmed 1.7 s before the holder started, and so needed no recheck. It resumed, and then took the lost blocks for new ones.
A resumed member now discards its result on a final block above the polled view that is older than its own start. My first version spared a member that had voted in that view.
But a resumed member nullifies each view that it enters, so a replay of one block at a time got past it (`TestS6LostBlocksEndNoCatchUpAfterABlockedResult`).

## The next root trusted a blocked result

The original `TestS6NextRootCannotSkipTheHeadCheck` signs a blocked result with the reverted root's keys. Honest members sign one only when confirmed, but that may be long ago, and a follower makes no recheck.
So the gap was real: it led around the members' recheck. Followers now ignore blocked results.

A member remembers each collector's latest poll, and signs it as unblocked when it resumes, before its first nullify vote. The followers thus get the same polled view one round trip later, and are caught up by the same block as before.
The rejected alternative let followers count a blocked result until the epoch's end. Their shards would have signed on a replayed prefix.

## What remains

A quorum that was confirmed while no holder was reachable could have forked then. A faulty validator with the lost chain's certificates can make it sign an unblocked result at that time, and use that later.

## An independent tester's finds

An independent tester (a model) showed each on real processes. Its scripts pass after the fixes (one run each).

| Fault | Cause | Fix |
|---|---|---|
| A fork beside a slow holder that had replaced its keys | A dial that found an unknown key counted as refused, so the holder got only 2 s | It counts as accepted. |
| A fork beside a hung holder that was killed and restarted within its 30 s | A collector dropped a validator as soon as it disconnected | Once connected, it is awaited until its deadline. A validator that dies during the poll now costs that wait. So that one which died earlier does not, a dial without a TCP answer ends "accepting" after 1 s. |
| After a fork, the returned holder halted the next restart for good | Its block at the next height had the members' votes, which showed a loss before the parent was checked | The block is applied first. |
| The same with a holder in a later epoch | A lookup's state counted as a later position, although it was older than the head | Such evidence is dropped whenever the head is as new. |
| Moving the holder's data aside did not help | Its epoch marker kept the lost position | The marker has the block's timestamp, and follows a newer head at a lower position. |

**copied-lost-chain**, [fixed later](../bugs/bug-copied-lost-chain.md). In 2 of the tester's 20 wipes after a fork, the wiped validator synchronized from the running holder, and stayed on the lost chain. From the genesis both chains verify.
None of these options was built or tested at the time:

| Option | Objection |
|---|---|
| Discard a chain that is older than the epoch marker | The marker shows that the chain is a copy, but its source may have been wiped since. The copy is then the only record of the lost payments. A joiner has no marker. |
| Discard it once a newer block of another chain is final | That also discards the original holder's, and with reverted clocks a cheater can turn it against the live chain. |
| Import nothing until a block as new as the marker proves its ancestry | It discards nothing. But if the live chain's newest blocks are lost too, the validator never gets a head, and a restart needs its vote. |
| Rename the stores, and synchronize again | It keeps the record, and is the most promising. It must keep the vote logs and the marker, bound the number of copies, and skip the holder on the next attempt. |
