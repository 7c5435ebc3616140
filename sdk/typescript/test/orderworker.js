// Pays the orders of the job file that its argument names, and prints one line of JSON for each. It runs in a test network's directory.
import { appendFileSync, existsSync, readFileSync } from "node:fs";

import { Client, Payer, SigningKey, UncheckedOrderError } from "salvora";

/**
 * @typedef {object} Job
 * @property {string[]} urls
 * @property {string[]} gatewayUrls
 * @property {number} payerIndex Of a development account, whose key is in INDEX.json.
 * @property {string} journalPath
 * @property {number} concurrency
 * @property {{ name: string, payee: string, amount: string }[]} orders
 */

const readJSON = (/** @type {string} */ path) => /** @type {unknown} */ (JSON.parse(readFileSync(path, "utf8")));
const { urls, gatewayUrls, payerIndex, journalPath, concurrency, orders } = /** @type {Job} */ (readJSON(String(process.argv[2])));
const client = new Client({ urls, checkpoint: /** @type {import("salvora").Checkpoint} */ (readJSON("checkpoint.json")) });
const payer = new Payer(client, SigningKey.fromKeyFile(readFileSync(`${payerIndex}.json`, "utf8")), {
  gatewayUrls,
  journal: {
    readRecords: () => (existsSync(journalPath) ? readFileSync(journalPath, "utf8").split("\n") : []).map((line) => Buffer.from(line, "hex")),
    appendRecord: (record) => appendFileSync(journalPath, `\n${Buffer.from(record).toString("hex")}`),
  },
});

async function payRemainingOrders() {
  for (let order; (order = orders.shift()); ) {
    const { name, payee, amount } = order;
    const { status, debitIndex } = await payer.payOrder({ name, payments: [{ payee, amount: BigInt(amount) }] }).catch((/** @type {unknown} */ error) => {
      if (error instanceof UncheckedOrderError) return { status: "unchecked", debitIndex: 0n };
      throw error;
    });
    console.log(JSON.stringify({ name, status, debitIndex: Number(debitIndex) }));
  }
}

await Promise.all(Array.from({ length: concurrency }, payRemainingOrders));
await payer.flushJournal();
