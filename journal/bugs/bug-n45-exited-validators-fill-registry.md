# N45: exited validators closed admission

Found by an independent tester (a model) of membership.

**Symptom.** After 4,084 joins and exits, a network of one committee refused every join (`exited-validators-fill-registry`).

**Cause.** The limit that protects committee sizes counted every registry entry, and an id, which is an index in the registry, was never used again.

**Fix.** The limit on seats counts seated and waiting validators, and admission checks it again for those that return. In a full registry, a joiner
replaces the earliest exit whose bond lock has ended. That lock outlasts every committee, score and proof of misbehavior that names the id. Further:

- A holder of a beacon share keeps its id, and so does a founder, because each joiner starts from the genesis state.
- The replaced keys are forgotten and can join again with a bond, as new keys can. Their sequence then starts at the root height, so nobody can replay an old exit request.
- Admission follows the join height, so a reused low id gains nothing.
- The transport closes a connection whose identity no longer owns its id, and a validator that has lost its id stops.

**First attempt.** It only stopped counting exits against the seats, which moved the end of admission to 16,384 entries.

**Cost.** The registry holds 16,384 entries at a time, where the manual said 65,536 over the network's lifetime. The latter could not be kept: an exited entry takes
over 200 bytes, so 65,536 exceed the 8 MiB in which a root state must travel. A released validator keeps its entry as long as its bond.

**Tests.** `TestS13AbsentValidatorsDoNotCloseAdmission`, `TestS13FullRegistryReusesTheEarliestExit` and `TestS13ReusedIDClosesTheConnectionOfItsFormerOwner`.
On 16 real validators, `validator join` succeeded after 16,368 joins and exits had filled the registry (one run of 28 minutes). The stop of a validator that has lost its id has no test.
