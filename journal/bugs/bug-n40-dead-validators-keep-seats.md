# N40: dead validators kept their seats

Found by an independent tester (a model) of membership.

**Symptom.** Of ten validators that died one at a time, each replaced by a joiner, only the first was released (`dead-validators-keep-seats.py`).

**Cause.** A released validator counted against the 10% limit for ever.

**Fix.** The limit exists because a released validator may be honest and censored, which raises the attackers' share. So it counts those
that [wait to return](bug-members-2-returner-blocks-releases.md), and those released within the last window. One that has sent no heartbeat for two windows has left. Cheaters gain
nothing unless they keep a validator's heartbeats from every honest sponsor and root leader for 16 epochs.

The same mistake let dead outbound-only validators count against the outbound-only share of later joins. That share now ignores
released validators, whose return passes the check at admission.

A network of under ten seats [needed another fix](bug-members-14-small-network-releases-nobody.md), because one seat is over 10%.

**Cost.** None.

**Test.** `TestS13MembershipTurnsOverTwice`.
