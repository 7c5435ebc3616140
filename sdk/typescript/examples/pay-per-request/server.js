// Sells one random number for each payment.
import { createHash, randomInt } from "node:crypto";
import { mkdir, open, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";

import { computeBodyHash, InvalidProofError, RetiredProofError, sumPaymentsTo } from "salvora";

import { parseCommandLine } from "./arguments.js";

const PRICE = 5n;
const MAX_PROOF_BYTES = 128 << 10;

const { flags, client } = parseCommandLine(["payee", "data", "port"]);
await mkdir(flags.data, { recursive: true });
const spentDirectory = await open(flags.data);

/**
 * Durably marks transfer as spent. Exclusive creation lets only one of several concurrent requests succeed.
 * @param {import("salvora").Transfer} transfer
 */
async function claimPayment(transfer) {
  try {
    await writeFile(join(flags.data, Buffer.from(computeBodyHash(transfer)).toString("hex")), "", { flag: "wx" });
  } catch (error) {
    if (/** @type {NodeJS.ErrnoException} */ (error).code === "EEXIST") return false;
    throw error;
  }
  await spentDirectory.sync();
  return true;
}

/** @param {string} error */
function requestPayment(error) {
  return { status: 402, body: { error, payee: flags.payee, amount: String(PRICE) } };
}

/** @param {import("node:http").IncomingMessage} request */
async function handleRequest(request) {
  const secret = request.headers["payment-secret"];
  if (typeof secret !== "string") return requestPayment("payment required");
  if (!(Number(request.headers["content-length"]) <= MAX_PROOF_BYTES)) {
    return { status: 413, body: { error: `expected a Content-Length of at most ${MAX_PROOF_BYTES}` } };
  }
  const transfer = await client.verifyPayment(await json(request));
  if (sumPaymentsTo(transfer, flags.payee) < PRICE) return requestPayment("the payee received less than the price");
  // Anyone can get a proof from the ledger. Only the payer knows the preimage of the reference.
  if (!createHash("sha256").update(secret).digest().equals(transfer.reference)) return requestPayment("the reference is not the hash of Payment-Secret");
  if (!(await claimPayment(transfer))) return requestPayment("the payment is already spent");
  return { status: 200, body: { number: randomInt(1_000_000) } };
}

/** @param {unknown} error */
function handleError(error) {
  if (error instanceof RetiredProofError) return { status: 410, body: { error: `the proof is too old to verify here; do not pay again: ${error.message}` } };
  if (error instanceof InvalidProofError || error instanceof SyntaxError) return requestPayment(`invalid proof: ${error.message}`);
  console.error(error);
  return { status: 503, body: { error: "unavailable; repeat the request with the same proof" } };
}

const server = createServer((request, response) => {
  void handleRequest(request)
    .catch(handleError)
    .then(({ status, body }) => response.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify(body)));
}).listen(Number(flags.port), "127.0.0.1", () => {
  console.log(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`);
});
