# Membership leads

| Lead | Result |
|---|---|
| Slow members and a fifth that withholds its votes block exits | Reproduced, and [partly fixed](bug-members-13-blocked-exits.md). |
| A network of under ten seats never releases a dead validator | Reproduced and [fixed](bug-members-14-small-network-releases-nobody.md). |
| An honest outbound-only validator once had a trust of 9,661 under `drop-forwards` | Not reproduced. |
