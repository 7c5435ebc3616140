# core5-3: one fragment keeps a committee's movers from syncing

- **Found by** an independent tester (a model), with a faulty validator.
- **Symptom.** For four epochs, each member that moved started no download, and the epochs ran to their deadline.
- **Cause.** A mover yields to a block that is arriving. A reception whose slot a small block had decided never left that state, and only the next fragmented block would have deleted it.
- **Fix.** The repair timer ends that state in every case.
- **Test.** `TestAbandonedMessageIsNoLongerBeingReceived` failed without the fix.
