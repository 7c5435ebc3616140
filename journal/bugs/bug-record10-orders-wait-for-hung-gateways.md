# record10: an order never gets past a payer's hung gateways

- **Found by** an independent tester (a model), by reading.
- **Symptom.** A TypeScript `Payer` waited 30 s for each hung gateway of `gatewayUrls` before it read the archive. An order with a shorter timeout failed with `UncheckedOrderError`, and so did each repetition.
- **Cause.** `downloadDebits` read its sources one after another, in a fixed order. Go starts the next source after 1.5 s without progress, but also began each download at the first, so it had the same fault with a shorter timeout or more gateways.
- **Fix.** TypeScript hedges like Go (`hedgeddownload.ts`). In both languages, the download after an unfinished one starts all sources at once.
- **Rejected.** Moving a silent gateway behind the archive would make a payer scan the slower archive long after the gateway has returned.
- **Cost.** Sources that run together can download the same debits.
- **What remains.** A new `Payer`, and so each `pay` command, waits 1.5 s for each hung gateway.
- **Other loops,** by reading: Go's pool avoids a node after an attempt's timeout, `findHolder` asks nodes concurrently in random order, a gateway hedges its peers and remembers the working one, and `tryEachNode` moves a failed node back.
- **Tests.** `TestOrderGetsPastHungGatewaysAfterATimeout`, and "an order gets past hung gateways" in `orders.test.js`.
