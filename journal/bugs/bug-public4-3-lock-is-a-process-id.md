# public4-3: the TypeScript seller's lock was a process id

**Found by** an independent tester (a model), at format 4.

**Symptom.** After a reboot, an unrelated process with the old id prevented the start. A second container opened a directory in use, and 50 of 55 were lost.

**Cause.** A process id means nothing in another namespace or boot.

**Fix.** The lock is a listening Unix socket in the directory. On Linux, a running server of format 4 in the same namespace is recognized by its open log. Only Linux was tested.

**Cost.** The directory's file system must support sockets. The lock does not reach across machines.

**Tests.** The last case of `paidconformance.test.js`, and the restart with a foreign process id in `paidserver.test.js`.
