# Recovering from an overload

## Problem

When the load of `overload` fell from 21,000 to 3,500 transfers/s, new payments had a p99 of 24.9 s, and then 13.8 s, against a limit of 3 s.
We found two faults, both in the client.

| Fault | Evidence | Change |
|---|---|---|
| Each refused payer had its own window of at least 1,024, so nothing bounded their sum. The backlog kept the leader's [8 s queue](backlog-drain.md) full. | In a model test, new transfers waited 8.75 s. | One more window covers the shard. They wait under 2 s. |
| An expired transfer that needed its own proof stayed first in the backlog, and hid all later ones from the lookup. | With only the first change, one shard proved no expiry in 210 s. The generator reached its limit of 1,048,576 open transfers, and fell behind its schedule (measured; we stopped that run). | Such transfers have a flow of their own. |

Our first guess was that the client resent its backlog ahead of new transfers. Each flow already sent new ones first.

## The shard's window

The backlog of a stall must drain at the peak rate (L6), while that of an overload should get only spare capacity.
So the window starts at 131,072 for each backlog, and loses 1 for each new transfer that is late while blocks commit. A stall rarely uses that up.
The cost is that an overload with fewer late transfers still fills the leader's queue.

| Rejected on paper | Why |
|---|---|
| Close it on refusals | They are unproven, and also follow a stall. |
| Reopen it at each term, like a flow's window | Each term would admit 32,768 old transfers. |
| Count every late transfer of one payer | Its burst would close the window, and expire. |
| Resend into the capacity that the load report shows, as format 1 did | The report is the leader's unchecked claim. |

## Results

Measured once each, shortly before 2b5c5d8, together with [better declines](slow-leaders.md#movers-and-chains-of-declines). No run has the second change alone.

| Scenario | Machines | Result |
|---|---|---|
| `overload` | Five of 8 cores, and one for the client | 7,598/s. The worst committee's p99 was 1.88 s from 5 s after the drop, and 2.03 s from 10 s. All validators became ready. **It still fails its growth limit.** |
| `drain-backlog` | One of 32 cores, shared | Passed; 10.6 s after an outage of 10 s |
| `drain-hot-payer` | The same | Passed; 4.6 s |

## Growth

Mean memory grew by 1.23-1.33 and disk use by 1.41-1.47, depending on the machine, against a limit of 1.2. On one machine, the archive grew by 13.2 MiB in the last quarter and 8.4 MiB in the second.
The means of one machine's validators:

| Seconds of load | 60 | 100 | 140 | 180 | 220 | 260 | 300 | 340 | 380 |
|---|---|---|---|---|---|---|---|---|---|
| Memory, MiB | 92 | 138 | 171 | 208 | 213 | 225 | 222 | 236 | 237 |
| Disk, MiB | 10 | 37 | 55 | 73 | 89 | 96 | 88 | 89 | 88 |

The baseline is 100-200 s, and the overload starts at 60 s. A replay entry lives for over 90 s, and snapshots are older still, so the baseline probably measures the fill of those tables.
Disk use then levels off, but memory still rose by 14% after 180 s; that cause is not isolated.
A shorter `ReplayGraceTime` would end the fill sooner, and leave clients less time to prove an outcome. We changed neither it nor the scenario.
