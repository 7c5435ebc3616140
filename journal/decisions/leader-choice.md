# Choosing leaders and relays

Simulated figures are from `salvora-lab simulate-scale --hardware mixed`, one run each unless stated.

## Problem

A shard leader's draw had up to ten filters. One of them gave a loaded shard to its strongest members. Both inputs
could be faked: capacity by delaying pings, and load by a figure in the header. A fifth of the validators then led 20 of
20 terms with full trust, and 71-73% of the transfers stayed uncommitted (simulated, 3 seeds).

## Rule

`schedule.SelectCandidates` serves every role. It passes over absent, slow and excluded members, but leaves half of the
seats, and draws are uniform. Faking a score can only make a validator a candidate, so a fifth gets at most 40%.

| Decision | Options | Result |
|---|---|---|
| What is slow | Half of the committee's top third | Not built. Fakers and racks are 36% of the seats, so every desktop would be slow, and no room would remain for exclusions. |
| | Half of the network's median | Built first. Attackers that *looked slow* moved the median to a home machine: 9 of 12 home machines became candidates (simulated). On real links the median was also a low desktop, which let a quarter of them in (measured). |
| | Half of the 60th percentile | Landed, and failed its own test: fakers and racks were exactly 40% there. |
| | **Half of the 58th percentile** | Midway between the 52nd and the 64th, which the two kinds of lie reach. 0 of 9 home machines were candidates under attack (measured, 40 processes). |
| Leader after a forced end | Any signer of the timeout | Not built. 45 colluders sign first, and would lead in turn. |
| | **The first signer among three draws** | Dead members never sign. Colluders gain at most three draws. |
| Length of an exclusion | 1 minute | Not built. A member of 100 leads once in 11 minutes, so it would change nothing. |
| | **15 minutes, doubling** | Long exclusions are harmless, because the oldest lapses when half of the seats are passed over. |
| Measurements for a capacity | Any one leader in the first epoch | One liar kept its colluders on top until epoch 6. |
| | Three leaders | An epoch of 30 s has three terms, and a leader does not measure itself, so slow leaders would lead again. |
| | **The upper median of two or more** | One liar can lower nobody. A raised score passes only the filter that an unmeasured one passes. |

Evidence now accumulates per member. It was a list of the latest 64 samples, which would cover 4 minutes of a 30-minute
epoch. The slot planner no longer reads a leader's reported refusals (L1).

## The probe measured distance

A proof of 16 KiB exceeds TCP's initial window, so under CUBIC everybody needed a second round trip. The rank
correlation hid this, because the order survived and only the ratios were lost.

| Proof | Conditions | Correlation | Median kB/s: rack / desktop / home | Home candidates |
|---|---|---|---|---|
| 16 KiB | CUBIC, 105 ms, 0.5% loss, simulated | 0.86 | 151 / 148 / 134 | 30 of 30 |
| 8 KiB | The same, at unchanged CPU cost | 0.94 | 3,034 / 1,388 / 407 | 1 of 30 |
| 16 KiB | The same, measured on 300 processes | 0.82-0.94 | 146 / 137 / 116 | All |
| 8 KiB | The same, under load | 0.93 | 1,742 / 890 / 333 | |

The smaller proof has half as many hashes.

## What remains wrong

- When fewer than half of a committee's seats are fast and live, home machines lead. After 20% went silent, one such
  term raised a 10 s window's p99 from 1.3 to 4.3 s, until members rotated it (simulated, committees of 100).
- In a committee of 15, the slow members use up the allowance, so a deposed attacker is soon drawn again.
- A weak machine cannot execute 1,500 transfers/s. It misses sample votes, and its trust falls to 0 under sustained load.
- A network's first epoch has no scores. `cluster up` waits for it when the cluster has a hardware profile.

## Uniform assignment

The control of [slow-committees.md](slow-committees.md) has left the product. `uniform-assignment.patch` restores it and
its scenario, and applies to commit 469ddfc.
