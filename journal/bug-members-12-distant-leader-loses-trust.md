# members-12: an honest, distant leader lost trust

**Found by** an independent tester (a model) of membership and trust. b671b9f showed it with 1,000 payers, and ledger-6's fix extended it to 10.

**Symptom.** A leader with a send delay of 600 ms got a withholding certificate, and its trust fell to 8,333-9,298.

**Cause.** A member counted a transfer as passed over 500 ms after it had forwarded it. With a longer round trip, every block lacks some such transfer.

**Fix.** A member votes for a loss of trust only if the leader has refused the transfer, or if the block's root height is three above the one
at which the transfer was forwarded. Escalated transfers had that rule already. Any other lasting omission ends the term, and costs no trust.

**Cost.** A censoring leader that also builds on old root heights can lose its term before it loses trust.

**Test.** `TestL3DistantLeaderKeepsItsTrust` fails without the fix, for 512 payers. The tester's script passed twice with 10 payers, and once with 1,000.
