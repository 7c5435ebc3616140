# K17: one invalid vote silenced a validator until the collector restarted

**Known** from the journal.

**Symptom.** After one invalid vote, for example from a memory fault, a leader or relay ignored all later votes of that validator.

**Cause.** `InvalidVoters` never removed an entry. The set exists because bisection for a cheating fifth can cost a root leader its view.

**Fix.** An entry is now a suspension for 4 collectors, and four times as many after each repetition. After it, the next vote is verified alone, and a
valid one ends the suspension. A collector spends at most one failed check on that, so voters that stay invalid cause no second bisection. Repeating a
vote does not shorten a suspension. Clearing the set in each epoch was not built: cheaters would cost every leader a view in every epoch.

**Cost.** A cheater that alternates valid and invalid votes causes log4(n) bisections in n collectors, instead of one. A quorum that needs a
suspended voter waits until the collecting validator has opened enough further collectors, or another validator collects.

**Tests.** `TestVotesCountAgainAfterOneInvalidVote` and `TestL4RepeatedInvalidVotesCostLogarithmicChecks`. A first version verified the
reinstating vote twice, alone and in the aggregate, and took 18 checks in that test. The vote now counts as verified, and the bound is 12.
