// Prints the first page of a feed as `salvora watch --json` does, for a Go test. Arguments: URL CHECKPOINT_JSON ADDRESS CURSOR.
import { watchPayments } from "salvora";

const [url = "", checkpointText = "", address = "", cursor] = process.argv.slice(2);
const parseJSON = (/** @type {string} */ text) => /** @type {unknown} */ (JSON.parse(text));
const checkpoint = /** @type {import("salvora").Checkpoint} */ (parseJSON(checkpointText));
for await (const { events } of watchPayments({ url, checkpoint, address, cursor })) {
  console.log(JSON.stringify({ events: events.map(({ transfer }) => ({ id: transfer.id })) }));
  break;
}
