# A holder that claims a lost block delayed the copy of earlier blocks

Found by `TestHolderThatClaimsPrunedBlocksIsNamedAndHidesNoOtherBlock`, after larger headers had changed which segments its holders prune.

**Cause.** A refill asks for the last block of a gap, and moves to the previous holder set only after every holder has denied that block. If all honest holders
lack it and a cheater answers `busy`, only a random probe finds the earlier blocks. In the test, 15 of the gap's 205 blocks were still not copied after 14 simulated minutes.

**Fix.** The probe moves to the previous holder set after any failure, and starts again at the end of the gap. Only denials count towards `the archive is complete`, as before.

**Limit.** Each holder set in which the cheater claims a lost block still costs three attempts, whose delay grows to 1,024 root intervals.
