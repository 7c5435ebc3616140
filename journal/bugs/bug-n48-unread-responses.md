# N48: unread responses grew a validator's memory

**Found by** an independent tester (a model) of the API's limits.

**Symptom.** A client with an HTTP/2 receive window of 0 kept one goroutine and one request alive for each call, without a limit.

**Cause.** The server flushes a short response after its handler has returned, when it has neither a slot nor a write deadline.
A refusal never had either.

**Fix.** A call flushes its response within its slot and the 10 s deadline. All other responses of a validator's or gateway's
server take one of 4,096 slots for that flush, and their stream is reset beyond the client's share. A response without a body,
which flow control cannot block, only gets the deadline.

**Cost.** HTTP/2 responses have no `Content-Length`, and one more frame.

**Tests.** `TestUnreadShortResponseEndsAfterTheTimeout`, `TestUnreadRefusalsOfOneClientAreBounded`,
`TestUnreadHTTP1ResponseEndsAfterTheTimeout`, `TestServerEndsUnreadRefusalsOfTheRateLimit`. `blocked-response-memory.py`
ends with 60 goroutines after 20,000 calls, as its control does.

The gateway also serves its dashboard without holding the store open: see `bug-n55-gateway-streams.md`.
