# members-30: A dead relay blocked the handover of an archive

Found by an independent tester (a model) of membership. The fix of [operator-13](bug-operator-13-exits-lose-archive.md) caused it.

**Symptom.** Two reachable and two outbound-only validators kept their seats. With one reachable validator killed, the leaver did not log
`the archive is handed over`, although three of the four holders ran.

**Cause.** A relay could forge a confirmation, so one counted only if it arrived through most of its holder's relays.

**Fix.** The holder signs the whole request, with its random id, using its identity key. One working relay now suffices, and colluding relays cannot forge a confirmation.

**Result.** On real processes, one run each: no handover in 30 s before; 1 s after, as without the dead relay.

**Cost.** A confirmation has 64 more bytes. A holder signs about 4,000 per second at most, in equal shares for its peers.

**Failed attempts.** The holder also answered on its own connection to the leaver. That did not help an outbound-only leaver.
Confirmations first counted against the relay's upload limit, which one cheater's segment requests used up:
`TestRelayedSegmentRequestsDoNotStarveConfirmations` got 1 of 5.

**Tests.** `TestStoppedRelaysDoNotProlongAHandover` failed before. `TestFalseConfirmationsOfOneHolderAndRelayDoNotEndAHandover` now also
sends the holder's signatures of other requests, and fails without the verification.
