# Replayed root blocks of any age passed for the present

An independent tester (a model) read this in the code. Tests of both clients reproduced it, in Go with blocks that were an hour old.

**Cause.** A client took a root that advanced at the speed of its clock as evidence that the clock was ahead, by any amount.

**Fix.** That evidence counts only up to 90 s, the lead beyond which a client already signs nothing. Beyond it, Go asks over a third of the root's
members, as it does in a halt. Their answers may now be above the client's height, within its epoch. Otherwise the read fails, and names the clock.

**Same mistake elsewhere.** A block ahead of the local clock counted as fresh, so a clock that was behind hid a frozen node. Such a block now needs the same evidence.
`TestClockThatIsBehindMakesNoFrozenNodeFresh` and the TypeScript test below failed before. A node still passes while its age is within 10 s of the clock's error.

**Limit.** A client whose nodes all delay their blocks by 60 s receives the same bytes at the same local times as one whose clock is 60 s ahead. No root block
holds a reader's nonce, so it must accept both or refuse both. Refusing both would stop every read on a machine that is 10 s ahead.

**Cost.** With a clock that is over 90 s ahead, TypeScript, and Go without access to the root's members, read nothing until it is corrected or they accept a frozen state.

**Tests.** `TestReadRefusesOldBlocksThatAdvanceAtTheirOriginalSpeed` and "a root that advances shows a clock that is ahead only up to 90 s" failed before the fix.
`TestReadSucceedsWithAClockThatIsAhead` had asserted the bug with a lead of an hour, and now uses 30 s. `TestReadSucceedsWithAnyClockIfRootMembersConfirmTheHeight` keeps the hour.
