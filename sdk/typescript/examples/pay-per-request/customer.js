// Buys one answer from server.js, and shows that the same payment buys no second one.
import { createHash, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";

import { SigningKey } from "salvora";

import { parseCommandLine } from "./arguments.js";

const MAX_PRICE = 100n;

const { flags, client } = parseCommandLine(["key", "server"]);
/** @type {unknown} */
const offer = await (await fetch(flags.server)).json();
const { payee, amount } = /** @type {{ payee: string, amount: string }} */ (offer);
if (BigInt(amount) > MAX_PRICE) throw new Error(`the price is ${amount}, expected at most ${MAX_PRICE}`);

const secret = randomUUID();
const transfer = await client.createTransfer(SigningKey.fromKeyFile(readFileSync(flags.key, "utf8")), {
  payments: [{ payee, amount: BigInt(amount) }],
  reference: createHash("sha256").update(secret).digest(),
});
const receipt = await client.submitTransfer(transfer);
if (receipt.status !== "committed") throw new Error(`the transfer is ${receipt.status}`);

for (const label of ["First request", "Replayed request"]) {
  const response = await fetch(flags.server, { method: "POST", headers: { "Payment-Secret": secret }, body: JSON.stringify(receipt.proof) });
  console.log(`${label}: ${response.status} ${await response.text()}`);
}
