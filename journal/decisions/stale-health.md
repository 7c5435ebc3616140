# Health from stale figures

## Problem

Every condition came from the newest root state, whose clock stops with the root. A halted network therefore
showed its last rate and healthy committees. Stalls were counted in rounds: at the 500 ms round of a large network,
12 s for a committee and 8 s for the root, plus up to 2 s of polling.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Shorten the root chain's own stall rule | It also decides backpressure and handover, so a display would change consensus |
| Call a lagging committee stalled (3 s at 250 ms rounds) | A leader change could fail `/ready` on every validator at once |
| Each node judges by age: 5 s | Chosen. An old root state makes every committee `unknown` and clears its figures. |

The gateway forwards each status call to a random validator, and a paused one never answers. The page repeats a call
after 200 ms, five times at most. It polls every 750 ms instead of 2 s, and fetches the registry once per epoch
instead of at each poll.

## Result

Time from the signal to the notice in Chromium, measured once each on one loaded machine by `stall.test.js`:

| Cluster | Committee paused | Half of the root paused | Half of the root killed |
|---|---|---|---|
| 3 committees of 4, 250 ms rounds | 4.5 s | 5.7 s | 5.0 s |
| 40 committees of 4, 500 ms rounds | 4.5 s | 5.0 s | 4.3 s |
