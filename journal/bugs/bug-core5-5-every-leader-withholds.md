# core5-5: no backup helped while most leaders withheld their headers

**Found by** an independent tester (a model), in d197c9fd, in 3 of 10 runs with two faulty validators of ten.

**Symptom.** While the two led both shards and sent the root no certificate, every payment waited 6.5-7 s. One such leader costs about 1 s.

**Cause.** Members turn to the backups when their shard's head is behind those of most other shards. If most shards stall, none is behind.

**Fix.** A header is also overdue by the number of root blocks since its view, less the five within which headers are normally recorded.

**Not chosen.** The tester proposed the root's time. The comparison with other shards exists because backups tripled the submissions to a
[stalled root](../decisions/leader-takeover.md) of 1,000 validators. Time passes during such a stall, but root blocks do not. A full root block still suppresses the backups.

**Test.** `TestL3BackupsSubmitCertificatesWhileEveryLeaderWithholds`. Without the fix, its first payment takes over 5 s.
