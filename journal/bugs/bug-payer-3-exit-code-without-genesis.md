# Repeating a paid payment gave exit code 1

Found by an independent tester (a model) of the payer's commands.

**Symptom.** A `pay` with a default record was killed after it had paid. Its repetition said "not paid" if the genesis still had the old
format, or if the genesis or the key was unreadable.

**Cause.** The search for an abandoned record needs the network id and the payer, and a failure to read either counted as "none".

**Fix.** Without them, any abandoned default record with the same payee, amount and reference gives exit code 3.

**Cost.** Such a failing command also gives 3 if the equal record is another payer's.

**Test.** `TestInterruptedPaymentIsUnknownWhileTheGenesisOrTheKeyIsUnreadable`, which failed before the fix.
