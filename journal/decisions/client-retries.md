# The client's retries

## Problem

The Go client's sending side had gained one rule for each missed run: parking, newest-first order, resend budgets in four
classes, overtaking, stall probes, a window that halved during a stall, a liveness monitor, and branches on error text. It read
the leader's unverified load report. No simulator ran it, so every simulated latency described an idealized client. Its
bidirectional stream passed no HTTP/1.1 proxy, and a payer with a wrong clock got `expired` or `unknown` without a cause.

## Design

`internal/retry` is one state machine without I/O. The client and both simulators run it.

| Question | Options | Choice |
|---|---|---|
| What is progress? | A proof takes about 900 ms, so hedging 500 ms without one would double the load. A relayed proposal needs a new message. | The member's `pending` answer, once for each call |
| Which members? | The fastest by status probes; or any of the faster half that has accepted a copy of a transfer | The second, with one more member for each 256 transfers in flight |
| Which transport? | A stream with a fallback; one `Submit` call for each transfer; one call for each batch | `SubmitBatch`. A proxy that buffers a stream gives no error to fall back on. |
| Which window? | From the proven rate; or fully open until a typed refusal | The second, because a window from the rate slows the drain after a stall |

Two of the old rules remain in a smaller form, both by reasoning and a test in the model, not by a run without them.

- A member can acknowledge a batch and drop it. Only a later batch's proof tells that from a stall, so overtaking stays.
- In strict order of arrival, an overload delays every new transfer for as long as its backlog lasts, up to the validity of 30 s.
  So a transfer that has waited 2 s yields to newer ones. Each of the two classes is sent oldest first. The cost: while an overload lasts,
  its backlog gets nothing.

## What failed

Simulated runs have 2 committees of 25, `mixed`, `wan` and 3,000/s of `retail`. Each is one run, and other changes landed between them.

| Version | Observation | Change |
|---|---|---|
| Hedge every unacknowledged batch | A pause of 20 s caused 758,702 resends for 90,000 transfers (simulated) | A silent shard gets one transfer in each round: 218,060 with one batch in each round |
| The first member to answer gets the backlog | Read in the code after that run | Each node is paced by its acknowledgments. Resends other than after refusals fell from 167,000 to 43,000, together with a lower rate of hedges at members that send proofs. |
| Every third attempt goes to an entry node | A false member list blocked 1,000 transfers for over 2 minutes (model test) | Retries test an entry node while no member has proved anything, and follow it if it works |
| A heavy payer's window starts without its transfers in flight | A burst that needs 12.7 s ended after 16.75 s (model test) | They move to its window: 15 s |
| At most 512 unacknowledged transfers at a node | At 150,000/s on 20 committees of 2, half of them settled about 4,000/s, and 34,500-36,700 transfers stayed unresolved (measured, 3 runs) | See below |

The last row had two steps. A wrong guess came first: that the constant was too low, so the limit now grows with the acknowledged transfers.
The figures in the row are from after that change. The client merges one node's batches into a call, and the node answers `pending` once for
the call, so the other batches never counted as acknowledged. The simulator does not merge, and showed a p99 to `committed` of under 0.5 s for the same load.

## Results

| Run | Result |
|---|---|
| No fault, 4 x 25 at 6,000/s (simulated) | 64 extra copies for 120,000 transfers |
| One payer sends 24,000/s for 10 s (simulated) | None of 240,000 expired; the other payers' worst committee had a p99 of 2.4 s. Two earlier versions of the validators gave 3.3 and 3.5 s. |
| A committee and half of the root pause for 20 s (simulated) | None expired. The following seconds settled 3,844, 9,120, 18,793 and 15,854. In the model test, the client hands over its backlog within 0.5 s. |
| nginx with a plain `proxy_pass`, and `HTTPS_PROXY` (measured) | `pay` works through both; `balance` and a payout of 5,000 rows through nginx |

Measured three times each, alternately, on a 32-core AMD EPYC virtual machine: the generator on 8 cores, and 20 committees of 2 on the other 24. The load was 150,000/s
of `retail` for 15 s. The validators differ between the commits too, so no row isolates the client.

| | b4ee068 | efbc8dd |
|---|---|---|
| Settled | All | All |
| Generator CPU for each transfer, us | 21.7, 19.9, 20.5 | 27.7, 24.0, 24.0 |
| p50, ms | 953, 789, 812 | 997, 583, 613 |
| Worst committee's p99, s | 3.6, 1.8, 1.5 | 12.3, 11.8, 13.2 |

The single tracker was therefore no limit at this rate, and the generator became 17% more expensive; one call for each batch is the likely cause. `bench` now adds a client
for each 100,000/s, which showed no gain here. The worst committee is the hot payer's: it needs 14,600/s, and its leader served 10,600-10,900/s and refused the rest.
That cause was not isolated. At 200,000/s, b4ee068 and a version before the acknowledgment fix both left transfers unresolved.

## The clock

A verified root block proves that time has reached its timestamp, so a clock that is behind is corrected. Nothing proves that a clock is ahead:
the node may withhold blocks, or the root may have halted. Signing by the old block's time would give transfers that expire at once, and signing by the local
clock would give one that anybody could execute an hour later. So the client signs nothing, and names both causes. A lying node can at most make a
transfer expire, or prevent its signing.
