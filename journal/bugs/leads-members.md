# Membership leads

| Lead | Result |
|---|---|
| Slow members and a fifth that withholds its votes block exits | Reproduced, and [partly fixed](bug-members-13-blocked-exits.md). |
| A network of under ten seats never releases a dead validator | Reproduced and [fixed](bug-members-14-small-network-releases-nobody.md). |
| An honest outbound-only validator once had a trust of 9,661 under `drop-forwards` | Not reproduced, and the cause is unknown. Two runs preceded the first fix of members-12, and two followed the second. Each had 10-12 processes, 4-5 of them outbound-only and 2 attackers, and 200 transfers/s. Every honest validator kept 10,000 in all 121 epochs, and every attacker lost trust. |
| Requests through its relays can starve an outbound-only holder's uploads and signed confirmations | Not run. It is the mechanism of [members-35](bug-members-35-leaver-loses-peer-address.md). |
| Heartbeats that were signed while the clock was ahead can be replayed | Not run. They expire only after their timestamps, and can delay a release until then, but no bond. |
| A halt of over 24 hours uses up the period in which peers accept a leaver | Reproduced on a simulated clock, and [fixed](../decisions/long-halts.md). |
| Following an import's advice to remove validators can lead to a second refusal in production | Seen by an independent tester (a model) in a unit probe. The first refusal now also mentions `--committees`. |
