# N1: one invalid header crashes the monitors of a root leader

- **Found by** an independent tester (a model) of the peer protocol, with `monitor-panics-on-forged-header`.
- **Symptom.** A faulty fifth omitted headers and sent one invalid header. 8 to 11 of 16 honest validators panicked.
- **Cause.** `CheckHeaders` iterates over a copy of the sender list. Its batch verification deletes the inbox of any sender
  of an invalid header, and a later iteration dereferenced that inbox.
- **Fix.** The loop skips a sender without an inbox. The other loops over copied keys in `rootnode` either delete nothing
  or already check.
- **Cost.** None.
- **Test.** `TestInvalidHeaderOfALaterSenderDoesNotPanicTheMonitor`.
