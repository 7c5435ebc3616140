# N41: a move to a new genesis mishandled the registry

Found by an independent tester (a model) of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| After the loss of a third of the keys, the new network never started (`lost-keys-new-genesis.sh`) | Every seat was carried | `--remove-validator` of `ledger import` and `migrate` |
| One exit request made `ledger import` refuse a working network (`import-refused-outbound-only.sh`) | Exiting validators were dropped without the check that a genesis must pass | An exiting validator keeps its seat and its request, and the new network grants the exit |
| Banned keys joined again (`ban-lost-in-migration.sh`) | A genesis had no field for a ban | `membership.banned` |
| Released validators got seats again, so dead ones could cost the quorum (read in the code) | A genesis had no field for a release | `membership.released` |

Lost keys cannot be inferred. The documented export uses the directories of only a third of the root, so a missing directory means
nothing, and a halted root records no absence. The operator therefore names them, and the script needs that flag.

The first fix kept only as many exiting validators as the genesis check needed. That check cannot tell live seats from dead ones, so
dropping live exiting validators could still cost the quorum. The new network now has exactly the seats of the old one.

An export file that commit b671b9f wrote has no bans. Export with the current release.

**Cost.** The genesis encoding has one more field, as part of format 3.

**Tests.** `TestBanAndRemovalSurviveTwoMigrations` and `TestSettledRegistryCanStartANetwork`.
