# client5-2: a cursor of a lost chain skipped live payments

- **Found by** an independent tester (a model).
- **Symptom:** after a fork, payments of 7 and 9 settled. A feed from a cursor of the lost chain delivered only the 9, without an error.
- **Cause:** a `c2` cursor holds only heights, which the second chain reuses. The gateway also ignored the root block of a `c3` cursor.
  The same mistake was in `GetFeedCursor`, `FindPayments`, the pages of a block scan and the gateway's status. The `c3` cursor after a block scan, and that of a history,
  named the root block of the account's proof, although their offsets came from later heads. The TypeScript feed takes only `c3` cursors, and checked them already.
- **Fix:** the form `c4` adds a root block to the offsets. The clients hand out only `c3` and `c4`. Clients and the gateway check the root block of both.
  The gateway asks no validator about a root block that it has verified, so its store stays readable in an outage.
- **Compatibility:** released clients and light clients parse a gateway's cursors, so a request with proofs gets `c4` only if it has sent one. Every message of a feed also has
  `chain_cursor`. The Go client sends no `c4`, and so works with an older gateway.
- **Rejected:** choosing the form by the content type, because a light client may use JSON. Hiding a hash in the unused indexes of a `c2` cursor gives 15 bits, and none in the middle of a block.
- **Limit:** a stored `c2` cursor still detects no fork, and neither does the `cursor` field of a reader that asks for proofs and ignores them.
- **Cost:** about 55 bytes in a cursor, and at most one request for ancestors when a read starts from a root block that the gateway has not seen.
- **Tests:** `TestEveryReaderRefusesEveryCursorOfALostChain`, `TestLightClientGetsOnlyCursorsOfTheFormC2`, `TestCursorWithARootBlockSurvivesItsTextButNotATruncation`.
