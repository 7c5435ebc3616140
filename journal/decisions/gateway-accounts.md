# A gateway of chosen accounts

## Problem

A gateway stored every account, about 1.2 TB a day at 60,000 transfers/s (calculated), so a merchant could not keep its own history for long.

## Options

| Option | Result |
|---|---|
| Drop only the transfers | Headers and proofs still take about 30 GB a day with 40 shards (calculated) |
| A second store behind a short whole one | Every read would have to merge two stores, and the write rate stays |
| **Headers only for blocks with a kept event, for the ends of each range, and for one in 1,024** | Chosen. Under 0.1 GB a day beside the events (calculated). |

Each header counts the empty blocks directly below it. A missing record is therefore still damage, and a salvage turns it into a gap, never into a history without that event.
Searches by time take the next header for a skipped block, which can only keep more.

An account that is added later must not look as if it had no earlier events. The store records the heights at that time, and reports a gap below them.

A reference is indexed together with the account. Indexed alone, anyone could fill the result for another merchant's order numbers.

Not measured: the disk use and CPU at a high rate. The gateway still downloads and verifies every block.
