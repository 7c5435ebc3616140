# members-12: an honest, distant leader lost trust

Format 4 [deletes the withholding vote](../decisions/trust-from-proofs.md). This entry describes format 3.

**Found by** an independent tester (a model) of membership and trust. b671b9f showed it with 1,000 payers, and ledger-6's fix extended it to 10.

**Symptom.** A leader with a send delay of 600 ms got a withholding certificate, and its trust fell to 8,333-9,298.

**Cause.** A member counted a transfer as passed over 500 ms after it had forwarded it. With a longer round trip, every block lacks some such transfer.

**Fix.** A member votes for a loss of trust only if the leader has refused the transfer, or if the block's root height is three above the one
at which the transfer was forwarded. Escalated transfers had that rule already. Any other lasting omission ends the term, and costs no trust.

**Cost.** A censoring leader that also builds on old root heights can lose its term before it loses trust.

**Test.** `TestL3DistantLeaderKeepsItsTrust` fails without the fix, for 512 payers. The tester's script passed twice with 10 payers, and once with 1,000.

## A leader of distant members

**Symptom.** A second independent tester (a model) delayed three of four members by 600 ms. The near leader fell to 6,000-7,894, as on b671b9f.

**Cause.** The root keeps its pace, so its heights say nothing about a member's delay. The count also began while a transfer was only queued or relayed.

**Fix.** The count begins with a direct send. The block's root state must also hold a final block of the shard that was built on a later root height than that send.
The member's vote on that block followed the transfer, and the leader had 55% of the votes, so the slower members are too few for a withholding certificate.
Escalated transfers follow the same rule. Waiting for an acknowledgement would not do, because a censor sends none.

**Failed attempt.** The rule on final blocks alone still cost trust at a delay of 1.2 s, probably because a relayed forward is delayed twice.

**Cost.** A censor that delays its certificates can lose its term before it loses trust. The existing tests of censors passed for 24 of 24 other seeds, as before.

**Tests.** `TestL3LeaderKeepsItsTrustIfItsMembersSendLate` failed in 99 of 144 cases over 24 seeds, and now in none. `TestLeaderOfDistantMembersKeepsItsTrust`, which delays only
forwards, by 1.2 s, failed for 21 of those seeds, and now for one. The second script had no withholding vote in one run with 600 ms and three with 1 s.

**Limits.** Forwards that take much longer than votes look like a leader that delays them, and members have no other evidence. `TestLeaderKeepsItsTrustIfForwardsAreSlowerThanVotes` is expected to fail. False votes of a fifth can complete
the certificate of a distant third. A leader of distant members can still lose its term. With 1 s, 16-168 of 1,000 calls ended as `pending`, and 46-82 before.
