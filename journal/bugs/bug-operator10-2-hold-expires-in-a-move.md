# operator10-2: a running seller loses the vouchers of a hold that expires during a move

- **Found by** an independent tester (a model), with the documented move and a TypeScript seller. d197c9fd's validators have it too.
- **Symptom.** The stop outlasted a hold's expiry. The new network released the hold 44 s after its start, and the seller got the new genesis 16 s later. It collected 0 of 10,000.
- **Cause.** A block counts towards a release if it could have taken a capture. After a move it cannot, until the seller signs for the new network, and the procedure has clients switch after the validators.
- **Fix (version 5).** In a network with a predecessor, no block of the first hour counts. The hour is measured in root blocks.
- **Rejected.** Later deadlines in the imported records. The genesis time is that of the old network's end, so a long stop would use them up.
- **Cost.** After a move, expired holds stay locked for up to an hour, also new ones. Their sellers can still void them.
- **What remains.** A seller that switches over an hour late is like one that is down at the expiry.
- **Test.** `TestS30HoldOutlastsTheFirstHourAfterAMove`, which also pins version 4.
