# Migration between formats

## The problem

Three runs lost a ledger or part of it.

| Input | Result | Cause |
|---|---|---|
| b4ee068 started on a stopped cluster of d2389f8 | Every snapshot was deleted | The records had changed under the same version, so they failed verification, and recovery deleted whatever failed |
| One validator of a 022142f cluster was upgraded | It exited | A consensus rule had changed, and rules had no version |
| The manual move to a new genesis | Credits in flight and bonds vanished, and it ended at 20,000 accounts | It read balances by address and passed them as flags |

Headers, both state machines and most parameters were about to change, so the fix could not depend on any of them.

## Options

Only the last was built. The others were judged on paper.

| Option | Why not |
|---|---|
| Rules that switch at a height | The core would keep every old rule and encoding, and the rules change too much for that |
| Convert the files in place | Certificates sign the old encodings. Converted blocks would have none, so every verifier would need an exception |
| Export and import under the old network id, with the replay table | Interrupted payments would need no client change. But epochs, views and terms restart, so an old and a new vote of an honest validator would be a proof of misbehavior. The table also forgets an outcome after minutes |
| Export and import under a new network id | Chosen. No old signature is valid, and the core knows only a list of predecessors in the genesis |

The costs are a coordinated stop, a new genesis file for each client, and scores, slot owners and feed cursors that restart.

## Which root block is the last

The first idea was the highest stored final block. It is wrong: a validator announces a final block before it writes it, and
does not sync it. Only the vote logs are durable by then. So the export takes the notarized block of the highest view in any
directory. That block extends every final one, and a shard quorum synced each of its headers' blocks before voting. It may
hold transfers that were never acknowledged, which is harmless because nobody was told that they failed. A test cuts 4 kB from
every root block log and requires the same export.

If the highest certificate does not verify, the export fails. Falling back to a lower one could drop acknowledged transfers.

## How much of format 1 to keep

The old ledger, root chain and protocol packages have 9,400 lines. `internal/legacy` has about 1,700, including proofs and
the gateway's store, because a final block needs no validity rule: the state root checks the replay. Fields that do not outlive a
migration are skipped by a one-line schema.

It does not replay the rules of a closing block, which need the scores. Usually a stored root state makes that unnecessary. If all
validators stopped before any had stored it, the export charges the payouts that shards have applied, and the rest of that epoch's
rewards stays in the pool, to be divided among all validators again. The supply is checked either way.

## Format 2

Format 3 changed the rules again, so the live packages can no longer replay format 2. `internal/legacy` reads both old formats with one
replay: format 2 adds the compressed header list, staged credits and the account price. Each of its four fixtures holds the export that
commit b671b9f wrote, and the frozen reader must reproduce it byte for byte in accounts and outcomes. A cluster of that commit with four committees was
also killed 20 times under load, and both exports gave the same new genesis each time.

## Format 3

Up to format 3, the transfer, the archive's segments, the gateway's store and the payment proof were the same as in format 2, so the live packages
read them. Format 4 changes all four.

| Option | Why not |
|---|---|
| Copy `protocol`, `receipt` and `paymentstore` of eb550a5 | Whole packages for a few readers, with a second archive search and a second history |
| Convert old transfers to the new type | The body hash, and so the signature and every proof, would not survive it |
| Describe a transfer, an event and a segment apart from any format (`core/export`) | Chosen. One search and one history serve all formats, and `internal/legacy` adds only decoders |

The offline search no longer shares the online one, which follows the live encodings. It has every file name at hand, so it reads forwards once.

Six fixtures hold the export that eb550a5 wrote, and the frozen reader must reproduce it. The first five recordings missed what is new in that format:
coverage showed that no conflict and no stored deferral table was ever decoded. My first conflicts were 62 s apart, which the old leader answers
without a block; they need 121 s.

**A wrong guess that lost a block.** I assumed that every file carries the format's number. The vote log's records kept version 2. The reader treated
the failure as one damaged copy, skipped all vote logs, and passed five comparisons, because their last block was final anyway. The next
recording ended one root block early. A record with a valid checksum that does not decode now stops the export, in the live reader too.

## Outcomes

The replay tables at the stop become a sorted file of body hashes and results, 33 bytes each, and the new genesis holds its hash and
the highest prune watermark. An absent transfer above that watermark never executed, and never can. The file does not expire. Serving
single entries through the API would spare a client the download, about 370 MB after 60,000 transfers/s (extrapolated); that is not built.

## A test that versions cover every change

A hash of a simulated run changes with every timing change, and a hash of the source changes with every rename. Both would teach
people to update it without thinking. Instead, one simulated run of each version is recorded (about 350 kB): its root and shard blocks, one
validator's disk and one message of each kind. The test replays it, so it fails only if an older validator's data is no longer accepted.
It does not notice a rule that only becomes more permissive, or one that the run does not reach. Of five deliberate changes, it
first missed a shorter retention of outcomes, so the run now lasts two minutes.

## Unreadable files and failed syncs

A file that fails verification may be intact, with the fault in the reader. Recovery now renames it to `*.damaged`, and deletes it once a
snapshot at least as high is durable, or a later log segment is pruned.

After a failed fsync, Linux marks the pages as clean, so a restarted process read them and synced them "successfully". The in-memory
filesystem now models that. A log rewrites its last segment, at most about 4 MB, when it opens. A partial download can be far larger, so it is
removed when its fsync fails instead.

## Measurements

All are measured, one run each, with 8 threads on a 32-core machine under other load. The source is a b4ee068 cluster of 20 validators,
10 committees and 30 million accounts, killed at 5,000 transfers/s.

| Command | Wall time | CPU time | Peak memory |
|---|---|---|---|
| `ledger export` (847 MB) | 8.4 s | 22 s | 3.1 GB |
| `ledger import` | 8.2 s | 12 s | 4.3 GB |
| `ledger import --committees 1` | 13.1 s | 15 s | 4.7 GB |
| `migrate` | 11.9 s | 33 s | 5.1 GB |
| `migrate --committees 5` of the result, after it had run | 10.0 s | 37 s | 4.8 GB |

The audit after `migrate` equaled the supply. The whole ledger stays in memory; streaming by slot was not needed for the limit of 8 GB.

To cover arbitrary stops, a cluster of 9 validators with fees, slot moves and 10 s epochs was paused and copied about once a second under
500 transfers/s. All 153 copies of format 1 and all 155 of format 2 exported with the full supply.
