# Term handover

[Takeover inside the committee](leader-takeover.md) has since replaced the nominees, standbys, exclusions and escalations of this page.

## Problem

A shard changes leader every 3 to 20 s, and changes committee every epoch. The old leader has up to 8 non-final blocks.
With a 10 s term, any pause above 100 ms delays over 1% of the payments, and so sets the p99.

## Options

The costs are extrapolated from 250 ms root rounds. Only the third option was built.

| Option | Cost of one handover |
|---|---|
| The root ends the term at a fixed height | The non-final blocks are dropped and their transfers resent: about 4 rounds, or 1 s |
| The leader closes the term, and the root then names the next one | Nothing is dropped, but nobody proposes until the closing block is final: about 2 rounds |
| The root announces the successor first, and the leader then closes | The successor builds on the certified closing block: about one vote round trip |

With the third, the closing header and the successor's first headers fit in one root block. At an epoch boundary the
old committee finishes its term after the epoch has closed, and the successor's leader is drawn from the members of
both committees, so it already holds the closing block. Simulated at the root's level
(`TestLostAtTheBoundaryReshuffleDropsNoBlock`): in 7 shapes over 4 epochs, every root block recorded a header of every shard.

## Not waiting for the certificate

"One vote round trip" was a wrong estimate under load: at 6,000 transfers/s on `mixed` hardware, certification took 0.55-1.5 s
(measured), and nobody proposed meanwhile. The successor now builds as soon as it has validated the closing block itself
(d4f82ad), and the message that carried the certificate is gone.

Safety never depended on that certificate. Members did not check it, and the root accepts a header only on top of its recorded
head (S3). If the closing block is never certified, the term ends by force and the successor gets a fresh number. A leader can
now mislead its successor without colluding voters, but only by proposing two closing blocks, which is proof for a ban.

Without CPU costs or large blocks, the simulator shows no gain: settle p99 is 1.82-1.85 s either way. With votes delayed by
400 ms, `TestSuccessorProposesBeforeTheClosingBlockIsCertified` shows that the pause is gone. The gain was not measured
alone on real processes.

## Why a forced end skips a term number

Members may have voted for the successor's early blocks when the root ends the old term without its closing block.
If the successor kept its number, it would have to propose different blocks at the same term and heights, which is
indistinguishable from equivocation. The new term is numbered above both. The announced leader is still preferred,
because it holds the forwarded transfers.

## Deadlines

| Clock | Behavior after a root stall |
|---|---|
| Root timestamps | The first block expires every handover, sample and epoch deadline together, and members lose trust for reports that nobody could record |
| Root heights | Correct, but deadlines stretch whenever rounds slow down |
| The sum of block intervals, each limited to `RootTimeout` | Equals real time while the root is healthy; a stall counts as one `RootTimeout`. Chosen |

## Blame

A timeout shows that a shard stopped, and does not show why. Charging every replaced leader would lower the trust of
one online member after another during a partition. A failure therefore needs a full shard quorum of timeout votes, and
blocks directly before and after it. A faulty leader can avoid the charge by resigning. It is still passed over for
the rest of the epoch.

## Mistakes in the first version

- The wait for movers ended at 1.5 epoch durations. A seed that arrived after that closed the epoch in the same block,
  before any mover knew its shard. The deadline is now also at least half an epoch after the seed.
- The root leader schedule was only a weighted draw. With very uneven weights it could name so few members that all of
  them could be down while a root quorum was up, and only a scheduled leader can close the epoch. The schedule is now
  extended until it intersects every quorum.
