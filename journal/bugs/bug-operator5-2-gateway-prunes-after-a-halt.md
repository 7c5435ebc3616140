# operator5-2 and operator5-6: a long halt ages history that it should not

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A gateway that started a minute after a halt of 30 hours deleted all earlier blocks. A move after such a halt did not stop for archives that were missing from before it.
- **Cause.** The gateway skipped to the head, so the halt lay in a gap, and it looked for halts only between stored blocks. The move subtracted a day from the raw time.
- **Fix.** A gap counts for at most an hour, until its blocks show more. The export records the duration of the recent halts, and the period of needed blocks includes it.
- **Cost.** A gap that nobody can fill keeps the blocks before it for up to one more `--retention`.
- **Tests.** `TestHaltWithinAGapDeletesNoHistory` and `TestBlocksBeforeALongHaltBelongToTheLastDay` failed without the fix.
