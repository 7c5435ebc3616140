# operator4-8 (the move), operator5-1 and operator5-4: open, because each fix changes a rule

Independent testers (models) of the operator's tools found all three. A validator must run version 4 exactly as d197c9fd does until the network activates a successor, so none can be fixed in place.

| Id | Symptom | Cause | Fix to build | Expected-failure test |
|---|---|---|---|---|
| operator4-8 | After a move, one of two pending exits waits for a joiner | The least number of seats follows from the new genesis, with its exiting validators | Leave `Membership.Exiting` out of that number, for a genesis of version 5. A move then writes that version. | `TestMoveHoldsBackNoPendingExit` |
| operator5-1 | Validators roll back during the last epoch of a notice. The rules activate at 50%, and the root halts until they upgrade again. | The root records one heartbeat of a validator in an epoch, so a withdrawn signal waits for the next one | Accept one more heartbeat if it withdraws a signal, and omit the absent members in `CheckUpgradeQuorums`. This protects only the upgrades after version 5. | `TestS26SignalIsWithdrawnInTheEpochThatRecordedIt` |
| operator5-4 | An owner returns from keys B to A. The thief of B replays the first approval, and has the seat for 8 epochs. | An approval names no sequence, and the registry forgets retired keys | Store the `ValidUntil` of the last applied approval, and require a later one. That is a new field of the root state. | `TestS28UsedApprovalStaysInvalidAfterAReturnToTheOldKeys` |

## Rejected on paper

- **operator4-8 in the export.** Dropping the exiting seats there needs no rule, but only the running root knows whether it needs their votes.
- **operator5-4 without a new field.** A thief of the online keys can advance `RequestCount` and `RequestTime`, and so could void the owner's approvals. Keeping `RetiredKeys` for good covers A, B, A but not A, B, C, A.
