# members-12: an honest, distant leader lost trust (partly open)

**Found by** an independent tester (a model) of membership and trust. b671b9f showed it with 1,000 payers, and ledger-6's fix extended it to 10.

**Symptom.** A leader with a send delay of 600 ms got a withholding certificate, and its trust fell to 8,333-9,298.

**Cause.** A member counted a transfer as passed over 500 ms after it had forwarded it. With a longer round trip, every block lacks some such transfer.

**Fix.** A member votes for a loss of trust only if the leader has refused the transfer, or if the block's root height is three above the one
at which the transfer was forwarded. Escalated transfers had that rule already. Any other lasting omission ends the term, and costs no trust.

**Cost.** A censoring leader that also builds on old root heights can lose its term before it loses trust.

**Open.** The rule assumes that a forward is no slower than the root's blocks. A second tester delayed three of four members by 600 ms, and the near
leader fell to 6,000-7,894, as on b671b9f. Waiting for an acknowledgement would not do, because a censor sends none. No fix has been attempted.
`TestLeaderOfDistantMembersKeepsItsTrust` is expected to fail.

**Test.** `TestL3DistantLeaderKeepsItsTrust` fails without the fix, for 512 payers. The tester's script passed twice with 10 payers, and once with 1,000.
