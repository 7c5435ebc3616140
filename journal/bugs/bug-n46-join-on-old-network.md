# N46: join never finishes on an old network

Found by an independent tester (a model). `join` and `status` timed out.

**Cause.** Each poll followed the epochs from the genesis, and ended after 60 s.

**Fix.** `GetEpochState` uses the client's light client, which keeps its progress, and the limit is gone.

**Test.** `TestEpochStatesShareOneDownloadOfTheTransitions` fails on b671b9f, which downloads them three times for three epochs. Only `join-on-old-network.py` covers the limit of 60 s.
