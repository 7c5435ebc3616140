# Measuring capacity, and the limiter that tests it

All figures are measured on a 32-core AMD EPYC virtual machine that other work kept at a load average of 80 to 290.
Clusters have 60 validators in 2 committees, 10 s epochs and hardware `mixed`. Four classes mean many ties, so a
ranking that separates them perfectly has a Spearman correlation of 0.949. The target is 0.8.

## Problem

Capacity chooses leaders and relays and balances committees. It must reflect hardware, also when the network is idle,
when members are far apart, and when a fifth of the leaders lie.

## Options

| Measurement | Conditions | Spearman | Median kB/s: rack / desktop / home |
|---|---|---|---|
| Vote delay on a block padded to 16 KiB | `wan`, idle, epoch 3 | 0.498 | 95 / 96 / 82 |
| The same run | epoch 9 | 0.680 | 112 / 105 / 83 |
| **Challenge time minus ping time** | `wan`, idle, epochs 5 and 6 of two runs | 0.949, 0.941 | 3,561 / 1,213 / 333 (first run) |
| The same | `wan`, 50 transfers/s, 20% liars, four seeds | 0.934, 0.943, 0.949, 0.849 | 611 / 446 / 153 (worst run) |

**Vote delay** was the first design. A vote took about 200 ms, nearly all of it the path from the leader through a
relay and back, so a rack scored only 1.3 times a home machine. Even 0.68 flatters it: the six weak validators
never voted, which ranked them correctly.

Not built:

- **More padding.** To outweigh 100 ms of path on a 50 Mbit/s link takes over 600 kB for each member (calculated),
  and the result would describe the relay's uplink.
- **Subtracting the delay of small blocks.** It removes distance, but not the relay's uplink, and relays get their
  copy first, so a high score would sustain itself.
- **A receipt before each vote.** The gap covers CPU only, and a leader would time a whole committee's messages at once.

**A direct probe** won. The member does the uploading, because the uplink is the narrow direction of a home
connection and is what a leader or relay needs. The proof is a hash chain, so the leader checks 16 of its 512 segments.
One proof costs the member 3.2 ms, twice a term. Just before the 0.849 run, contention for the host had
stretched that to 9.8 ms, which blurs the two fastest classes.

The first version mixed the nonce only into the chain's first segment. An old proof with a fresh first segment would
then have passed 97% of the checks. Writing the wrong-nonce test exposed it; now each hash includes the nonce.

## What remains wrong

- **Liars shift a median within the honest spread.** In one run the six lying home machines scored 417 to 501 kB/s and
  the twelve honest ones 207 to 408. None reached the lowest desktop, at 741. Dropping outliers would hide our
  adversary's extreme lies, but moderate lies move a median just as far, so we did not add it.
- **A member can delay its pings.** It then looks like a faster machine that is farther away. No timing of single
  requests can tell the two apart, so this is the price of ignoring distance. Capacity is capped, leader weight is capped
  at twice the mean, and the assignment's safety bound holds for any scores.
- **A slow leader adds its own download time** to every member, which compresses the top: racks score 2 to 3 times
  desktops, against 4 times the CPU.

## The limiter

| Option | Result |
|---|---|
| cgroups and traffic control | Need root. |
| A supervisor that sends `SIGSTOP` and `SIGCONT` | Not built: it needs a resident process, and would resume validators that a scenario has paused. |
| A token bucket | Not built: its burst lets one 3 ms task run at full speed in every class. |
| Each goroutine sleeps off the CPU debt after each message | Held 0.030 cores, but a weak validator was still at root height 0 after 66 s. 40 connection readers got a turn for each turn of an event loop, and the loops had 5% of the profile against 39% for the scheduler. |
| **One suspension for the process, checked once for each loop slice** | Held 0.029 to 0.030 cores. The loops had 65% of the profile, and the validator caught up with the root in 11 s. |

The first throttled run also found a transport bug. A weak validator started TLS handshakes with all its peers at once,
and still spent 75% of its CPU on handshakes 10 to 40 s after its start: they shared the CPU, so they exceeded the 5 s
timeout together, and so did the retries. Accepted connections, and a dial after a timeout, now get 30 s.

A weak validator still cannot hold a root seat at four rounds a second, which costs 0.05 to 0.08 cores. BLS
verification is 46% of its profile. It follows the root chain, never catches up with its shard, and gets the lowest
capacity through probe timeouts. With two rounds a second and a root of 20 it votes and is really measured: 4 to 26 kB/s,
with a correlation of 0.927 under `wan` and liars.

## Scores after the first epoch

`handover-kill-movers` failed once: 279 of 300,000 transfers expired, a minute before its fault (measured, 7d9afaf). The load began
in epoch 1. Two `home` members led one shard in turn and were timed out, and p99 was 15-32 s for 30 s. A capacity needed three
measuring leaders, and epoch 0 has at most three regular terms, so epoch 1 probably had no capacities.

One leader is now enough while the window holds one epoch. A liar can therefore set its committee's capacities for epoch 1. The
risk bound holds for any scores, and the root stops preferring strong leaders after two have failed, so we accept that. The fixed
assignment vector changed with the rule. Epoch 0 still has no scores.

With the change, that scenario passed with a p99 of 2.0 s. Its load also began in epoch 1. In `handover-weak-movers`, whose load began
in epoch 0, the first 10 s still had a p99 of 8.7 s. Each ran once.

Format 2 needs two leaders again, so slow members [can lead in epoch 1](block-alignment.md). That remains open. We rejected the use of a single measurement on paper,
both as a score and as a member's reason to decline: one lying leader would then choose its committee's candidates.
