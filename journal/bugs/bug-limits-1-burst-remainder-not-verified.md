# The last transfers of a burst waited for the next request

**Found by** the developer (a model) who fixed N49, in a simulated test. It was not shown on real processes.

**Symptom.** Of 1,500 transfers sent at once to an idle member, 212 ended as `unknown` after 30 s.

**Cause.** One timer asks for the verification of a remainder that is too small for a background batch. If a full batch
started after the timer had fired, it cleared that request and left a new remainder, for which no timer was set.

**Fix.** The timer repeats while a job waits. It has no cost.

**Test.** `TestRemainderOfABurstIsVerifiedWithoutFurtherRequests`.
