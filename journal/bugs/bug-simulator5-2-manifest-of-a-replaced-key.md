# simulator5-2: honest relays were blamed for the fragments of a leader that replaced its keys

- **Found by** the simulator with `--changes`, in 3 of its first 198 seeds: `refused message kind 0x58 from honest validator 3: manifest of slot ... is not signed by validator 3`. Not run on real processes.
- **How it showed.** A shard leader's term spans the closing block that replaces its keys. Members on the other side of that block refused the fragments in flight, which makes the transport throttle their senders: the leader and its relays.
  A cheater could cause that on purpose with each replacement.
- **Cause.** `findParticipants` takes the leader's identity from the newest root state, and the receiver treated any other signature as a forgery.
  By reading, the detector of equivocations had the same mistake. It also dropped the proof, which the root accepts under a retired key.
- **Fix.** A manifest that the leader's retired or next key has signed is dropped without an error. The detector submits such a conflict.
- **Cost.** Up to two more Ed25519 checks of an invalid signature.
- **Tests.** `TestRelayIsNotBlamedForAManifestOfTheOriginsOtherKey`, `TestConflictUnderTheLeadersRetiredKeyIsReported`.
