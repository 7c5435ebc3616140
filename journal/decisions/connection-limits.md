# Connection limits

## Problem

Under `ulimit -n 1024`, 1,100 idle connections took every file descriptor, and the validator exited at its next
write. The API allowed 4,096 connections and the peer port 512 handshakes, whatever the limit. A refused request,
or one to a route without a deadline, could announce a body and hold its connection for good: `net/http` discards
the body after the handler returns.

## Options

Only the last of each group was built; the others were rejected by argument.

| Sharing connections | Result |
|---|---|
| A smaller limit with the old rule, by which a client gets half of what is free | 8 addresses fill 256 slots (computed), and a reverse proxy can use only half |
| `netutil.LimitListener` | Stops accepting, so the first client keeps everything |
| Evict from the client that holds the most | A new address always gets in, and a lone proxy gets the whole limit. The peer port already did this, so both now use `connlimit.Table`. |

| Body deadline | Result |
|---|---|
| One on each route | The old design: it missed refusals, `/ready` and 404 |
| The server's `ReadTimeout` of 10 s, which only `SubmitStream` renews | Covers every route. It ends with the body, so long polls are unaffected. |

The API gets a quarter of the descriptors and handshakes an eighth. A ninth of the API's share holds evicted and
refused connections for 5 s, to answer `busy`. Only when that part is full too is a connection closed unanswered.

Calls keep the halving rule, because evicting calls under overload could leave none finishing. Six addresses could
exhaust the 64 bulk reads, so each class has a reserve of half its size for the first call of further clients.

## Result

Measured on four processes, one stopped, so that each quorum needs the validator under `ulimit -n 1024`: with 4,400
API connections and 3,300 peer connections opened from 50 addresses, three payments from another address settled.
A client over its share read `busy`; the old code reset it.

Still open (computed): about 38 addresses can occupy the bulk reads, 136 the streams and 2,060 the reads or submissions.
