# A replayed page skips payments

Found by `sdk/typescript/test/faultyproxy.test.js`, in its first run: the Go client listed one of two payments, without an error.

**Cause.** A page proves its events and nothing else. The page of another account, or of a later cursor, has a next cursor that the client accepted.
A replayed last page ended a history, and a replayed `pruned` error reported a gap that the read did not have.

**Fix.** Each page and `Gap` has `start`: the request's address and cursor, or the cursor of the stream's previous message. Both clients
repeat a call whose `start` differs. This stops a faulty proxy, and not a [dishonest gateway](bug-k7-gateway-omits-events.md).

**Cost.** One address and one cursor in each message. A client gets no page from a gateway without the field.

**Tests.** `TestResponseToAnotherRequestSkipsNoEvent`, `TestGapOfAnotherRequestEndsNoHistory` and "the page of another account or cursor skips no event" failed without the fix.

The proxy test puts one proxy before the Go client, the TypeScript client and the commands, with `--genesis`. It delays, replays, truncates, resets or
fails 40% of the responses. It then freezes all of them, and at last the network halts. The TypeScript client has no history call, and the proxy alters no byte.
