# x4026-4: a TypeScript response on the socket was free

**Found by** an independent tester (a model).

**Symptom.** Ten responses that a handler wrote to `request.socket` earned nothing. Format 4 charged them.

**Cause.** Only the methods of the response charged.

**Fix.** The first output on the socket, and `respond`, `respondWithFile` and `respondWithFD` of an HTTP/2 stream, are charged by their status. A pipelined request waits until it owns the socket.

**Cost.** Pipelined paid requests of one connection run one at a time, as in Go.

**Tests.** "a response on the socket is charged" in `paidconformance.test.js`, and the tests of node:http2 and of the socket in `paidserver.test.js`.
