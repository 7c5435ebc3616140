# payouts11-1: a paid TypeScript response lost its body

- **Found by** an independent tester (a model) of the fix for [record10-2](bug-record10-2-cut-response-charged-twice.md), on real processes. That fix caused it, and no release has it.
- **Symptom.** A caller kept only `response.body`, and read it later. 269 and 215 of 300 charged responses ended normally with 0 bytes (measured by the tester). A BYOB reader threw.
- **Cause.** The buyer returned a copy of the response, whose stream locked the original body only at its first read. `fetch` cancels the unlocked body of a response that is garbage. The copy was no byte stream.
- **Fix.** The caller gets the `Response` that `fetch` returned. `finished` of `node:stream` reports a failure of its body without locking or reading it.
- **Rejected.** A reference from the copy to the original would keep the body, but a copy differs in other ways too: its reader, its mutable headers and its overridden properties.
- **Cost.** record10-2 is open again outside Node.js. Node.js reports the failure one tick after the reader sees it, so by reading, a repetition in that tick is charged, and the next request is the free one.
- **Test.** "the caller gets the response of fetch itself, with an unread byte stream" in `paidserver.test.js` fails without the fix.
