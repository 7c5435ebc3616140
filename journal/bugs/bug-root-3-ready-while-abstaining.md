# `/ready` answered 200 while a restored validator abstained

- **Found by** the maintainers (models). The fix for N2 made it matter.
- **Symptom.** An operator who restores one validator after the other, and waits for `/ready`, can take over a third of the root's votes away.
  With one other validator absent, the root then halts until `validator resume`.
- **Cause.** A validator was ready once it had caught up. Its loss of votes ends up to 9 s later, when a final block passes its horizon.
- **Fix.** Each root update states whether the loss lasts, and the health lists that as a problem. `salvora_ready` and `status` follow. Reads are answered as before.
- **Later.** The same now holds [after an ordinary restart](bug-operator-9-sequential-head-checks.md).
- **Cost.** A restored root member is ready up to 9 s later.
- **Tests.** `TestRollingRestoreThatAwaitsReadinessDoesNotHaltTheRoot` halts with the old condition. `TestFalseHealth` has a new case.
