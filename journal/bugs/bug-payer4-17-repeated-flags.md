# Commands dropped all but the last value of a flag

Found by an independent tester (a model).

**Symptom.** `verify` with two pairs of `--to` and `--amount` checked only the second, and `pay` paid only the second.

**Cause.** The flag library keeps the last value.

**Fix.** `checkDroppedFlags` runs before every command of both programs. It refuses different values for a flag that is neither a list nor described as repeatable, and an empty file name. `verify` refuses the flags of `--online` without it.

**Cost.** A script cannot override a flag by appending it. The tests did, so their helper removes the overridden value.

**Tests.** "no repeated flag is dropped" in `TestPayments`.
