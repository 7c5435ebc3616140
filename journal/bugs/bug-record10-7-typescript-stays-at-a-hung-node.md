# record10-7: the TypeScript client never gets past hung nodes

- **Found by** an independent tester (a model), with paused gateways before four healthy validators. d197c9fd has it too.
- **Symptom.** With one hung node, every call with a timeout of 5 s failed. With two, a new seller answered only 503, a feed failed, and a seller with a margin of 30 s collected 0 of 100.
- **Cause.** `tryEachNode` moves a failed node behind the others. After the caller's signal had aborted it went on, so every other node failed untried and moved too, which restored the order.
- **Fix.** The loop ends with the signal. The Go seller passes the same script.
- **What remains.** A call still waits 8 s at each hung node that it meets, so the first call for each such node can time out.
- **Test.** `nodeorder.test.js`. Without the fix, four calls all ask the first node.
