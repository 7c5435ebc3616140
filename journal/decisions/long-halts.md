# Halts of over a day

## Problem

Block time jumps when a halted root resumes. With a halt of 72 hours on a simulated clock:

| Rule | Before |
|---|---|
| The archive keeps 25 hours | The first root block deleted every finished segment. The replay table keeps an outcome for only 128 to 256 more blocks, so an interrupted payment then stayed `unknown`. |
| A leaver hands over the blocks of the last 24 hours | It had none left, and its handover ended at once. |
| Peers accept a leaver for 24 hours | They refused it. |
| A light client trusts a retired committee for 25 hours | It dropped those that prove the epochs before the halt. |
| A gateway's `--retention` | The first new block deleted its history. |
| The bond lock, and a leaver's shard state | Safe by reading: the lock also counts epochs, and revocation needs a later block of every shard. |
| Replay pruning | Safe by reading: a watermark rises only to the time of the previous sweep. |

## Options

| Option | Why not |
|---|---|
| Compare the root's uptime clock | Segments, holder sets and queries have timestamps, and nothing maps an old timestamp to an uptime. |
| Also require a number of epochs | A wiped validator knows no old epoch's time until it has restored its holder sets, which depends on the retention. |
| One sum of all halts, reset a day after the last | Daily halts would keep everything forever. |
| An interval between root blocks adds at most an hour to every age | Chosen |

The root state lists the longer intervals until the blocks before them expire. Each ages the earlier ones by an hour, so the list has at
most 26 entries. The hour is the margin between the promised 24 and the retained 25. A gateway finds the same intervals by bisecting its
stored blocks, so a restart forgets nothing. A light client sees only transitions. It counts an epoch as at most an hour, or a second
per root block if that is more, so that long epochs do not extend its trust.

## Cost and limits

- The keys of a retired root quorum must stay safe for 25 hours plus the halts in them. They still prove only blocks of their own epoch.
- With epochs of 30 minutes and rounds of 250 ms, a client counts two hours for the halted epoch, and a validator 1.5 (computed).
- After a halt, the archive keeps up to an hour more, within `max_archive_mib`.
- A gateway that lacks the block just before or after a halt takes it for a gap, and prunes by block time.
- One simulator test has whole validators; the others are of each component. No real process ran through a halt of a day.
