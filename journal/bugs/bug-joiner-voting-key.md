# A joiner ran with another voting key, and joiners were told a false reason to wait

**Found by** an independent tester (a model) of the operator's commands.

## The voting key

A joiner stores its first lookup of the registry, and later starts returned that file before the check of the keys. `join` compared the registry's entry with a copy of itself.
The file now holds the validator's own entry, and all three sources (genesis, file, network) pass one check, which also covers the peer address. `join`, `exit` and `status` check the key in each state that they read.

Tests: `TestJoinedValidatorRefusesAnotherVotingKey`, `TestJoinerWithAStoredLookupIsCheckedLikeAFounder`.

## The reason to wait

With 4 reachable founders, a joiner read "1 of 1 validators would have no peer address". Only validators with a vote in the last epoch counted, and epoch 0 had closed no sample.
Any epoch without a sample did the same, also to exits, for which only epoch 0 was exempt.

Counting founders as running would have admitted joiners without evidence, so the rule is unchanged. If it refuses, the check is repeated as if the validators without a sample were running.
The message names what still fails then, or else the missing sample. A first version also assumed that of a joiner that had never voted, which hid a true reason (`TestS13JoinerThatNeverStartsIsNotReachable`).

Tests: `TestWaitBeforeTheFirstSampleBlamesNoValidator`, `TestOutboundOnlyJoinerIsToldOfStalledValidators`.
