# clients7-1 and clients7-2: an invalid chunk header or an HTTP/2 reset made a handler's work free

**Found by** an independent tester (a model).

**Symptom.** In Go, 50 executions earned nothing when an invalid chunk header followed a complete JSON body and the handler set no status. Format 4 charged them. In TypeScript, `stream.respond` and `respondWithFile` earned nothing after the buyer had reset the stream.

**Cause.** Go's chunked reader returns data together with the error. The decoder succeeded on the data, but the error counted as a failure of the handler. In TypeScript, both calls throw on a closed stream: any throw reverted the charge, and a file never reached `statCheck`.

**Fix.** Go returns the data first and the failure at the next read, and counts only a failure that it has returned. TypeScript keeps the charge if the throw is for a closed stream. If the stream closes before `statCheck`, also during the open, the seller checks the file itself.

**Cost.** Up to two synchronous file system calls for a file whose stream has closed. A TypeScript handler that closes its own stream and then responds with a success is charged.

**Open.** A Go handler that drains an invalid body after its work, ignores the error and sets no status is not charged. It looks the same as a handler that returns because of that error, which must cost nothing.

**Tests.** `TestInvalidChunkHeaderFailsOnlyAHandlerThatReadsIt`, and "a reset of the HTTP/2 stream does not change the charge" in `paidserver.test.js`. `TestHandlerThatDrainsAnInvalidBodyAfterItsWorkIsPaid` is expected to fail.
