# operator5-4: a used approval of new keys took the seat again

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**Symptom.** An owner moved a seat from keys A to B, and back to A after B was stolen. The thief submitted the first approval again, and had the seat for 8 epochs.

**Cause.** An approval names no sequence number, and the registry forgets retired keys.

**Fix (version 5).** `ValidUntil` is the approval's sequence number. Applying one raises the entry's `RequestCount` to `ValidUntil << 20`, and the next approval must
exceed `RequestCount >> 20`. So the state needs no new field. An entry also takes the highest number of its owner's other entries when it joins or replaces keys, because keys A can join
as another seat, for which the old approval was valid too.

The first analysis rejected `RequestCount`, since a thief of the online keys can advance it. That holds only without the shift. The root records one request a minute, so the thief
needs two years (computed) to void an approval that expires 1 ms after the last one.

| Rejected | Why |
|---|---|
| Keep `RetiredKeys` for good | It covers A, B, A but not A, B, C, A. |
| Wait until earlier approvals expire | Stolen keys would keep the seat for up to 7 days. |
| Store the time in `Penalty.Timestamp` or `ExitTime` | A thief can overwrite both. |

**Cost.** After an approval with a long `--valid-for`, the next one needs a later expiry. The refusal states the time.

**What remains.** Version 4 recorded no expiry. If both replacements were under version 4, the first approval works until it expires, or until the owner's next one.
A full registry forgets the number of an entry whose id it reuses.

**Tests.** `TestS28UsedApprovalStaysInvalidAfterAReturnToTheOldKeys`, `TestS28UsedApprovalIsInvalidForAnotherSeatWithTheOldKeys`, `TestS28OnlineKeysVoidNoApproval` and
`TestS28ApprovalOfVersion4IsInvalidAfterAReturnInVersion5`.
