# Trust of slow machines

In format 4, [only a proof lowers trust](trust-from-proofs.md). This entry describes format 3.

## Problem

Trust was the share of sample blocks with a vote. A `weak` machine cannot execute 1,500 transfers/s, so all honest ones fell to 0
(simulated), below every attacker.

## Options

| Option | Verdict |
|---|---|
| Sign each missed sample without executing it | Not built. Such a machine may lag the root by more than a sample's 6 s. |
| A heartbeat excuses the next 30 s | Not built. 400 slow machines would use 40% of the root's operations (computed). |
| **A vote or a heartbeat excuses its epoch** | At most one operation for each slow machine and epoch. |

A heartbeat needs no work, so rewards and root seats follow the old ratio, now called the work share. A validator that is down for
part of an epoch thus loses rewards but no trust.

**Wrong guess.** At first any vote counted in an epoch excused it. But an epoch's last samples close in the next one, so a validator
that was down for a whole epoch lost nothing. A vote now excuses only the epoch of its block.

## Results

Every honest validator kept 10,000 in all later attack runs at 2 x 100, and at 4 x 25 without faults (simulated). On 24 machines the
lowest trust of a `weak` validator was 9,242 (measured at 38c4310), which is under one epoch of samples. Since then a heartbeat may be one
epoch late. That change is not yet measured.
