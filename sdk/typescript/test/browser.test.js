// Runs the client in Chromium, on a page whose origin is neither a gateway's nor a validator's.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";

import { buildSync } from "esbuild";

import { launchBrowser, startNetwork } from "../../../internal/service/dashboard/testnetwork.js";

const HOUR_MS = 3_600_000;

const { directory, gatewayURL, runCommand, listValidators } = await startNetwork();
const checkpointText = runCommand("checkpoint", "--dir", "net");
runCommand("key", "development", "--index", "0", "--out", "payer.json");
const keyText = readFileSync(join(directory, "payer.json"), "utf8");

const bundle = buildSync({ entryPoints: [fileURLToPath(import.meta.resolve("salvora"))], bundle: true, format: "esm", write: false }).outputFiles[0]?.text;
const server = createServer(({ url }, response) => {
  if (url === "/salvora.js") response.writeHead(200, { "Content-Type": "text/javascript" }).end(bundle);
  else response.writeHead(200, { "Content-Type": "text/html" }).end("<!doctype html><title>Shop</title>");
});
await once(server.listen(0, "127.0.0.1"), "listening");
const browser = await launchBrowser();
after(() => server.close());

/**
 * Pays 25 to a new account from a new page.
 * @param {string} url Of the node.
 * @param {number} clockLeadMs
 */
async function payFromPage(url, clockLeadMs, maxAgeMs = 10_000) {
  const page = await browser.newPage();
  await page.addInitScript(`{ const now = Date.now; Date.now = () => now() + ${clockLeadMs}; }`);
  await page.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`);
  return page.evaluate(
    async ({ url, checkpointText, keyText, modulePath, maxAgeMs }) => {
      /** @type {unknown[]} */
      const inputs = [await import(modulePath), JSON.parse(checkpointText)];
      const [{ Client, SigningKey, verifyPayment }, checkpoint] = /** @type {[typeof import("salvora"), import("salvora").Checkpoint]} */ (inputs);
      const client = new Client({ urls: [url], checkpoint, maxAgeMs });
      const key = SigningKey.fromKeyFile(keyText);
      const payee = new SigningKey(crypto.getRandomValues(new Uint8Array(32))).address;
      const transfer = await client.createTransfer(key, { payments: [{ payee, amount: 25n }] });
      const [payerBefore, payeeBefore] = await Promise.all([client.getBalance(key.address), client.getBalance(payee)]);
      const receipt = await client.submitTransfer(transfer);
      if (receipt.status !== "committed") throw new Error(`the transfer is ${receipt.status}`);
      const [payerAfter, payeeAfter] = await Promise.all([client.getBalance(key.address), client.getBalance(payee)]);
      return {
        existence: [payeeBefore.exists, payeeAfter.exists],
        debit: payerBefore.amount - payerAfter.amount,
        credit: payeeAfter.amount - payeeBefore.amount,
        proven: verifyPayment(await client.addTransitions(receipt.proof), checkpoint).payments[0]?.amount,
      };
    },
    { url, checkpointText, keyText, maxAgeMs, modulePath: "/salvora.js" },
  );
}

const expected = { existence: [false, true], debit: 25n, credit: 25n, proven: 25n };

test("a page of another origin reads balances, pays and verifies, through a gateway and through a validator", async () => {
  for (const url of [gatewayURL, String(listValidators()[0]?.api_url)]) assert.deepEqual(await payFromPage(url, 0), expected);
});

test("a payer whose clock is an hour wrong signs nothing, and pays with a larger maxAgeMs", async () => {
  await assert.rejects(payFromPage(gatewayURL, -HOUR_MS), /StaleError: stale: the local clock is wrong: .* is 3[56]\d\d(\.\d)? s ahead of it/);
  await assert.rejects(payFromPage(gatewayURL, HOUR_MS), /ClockAheadError: stale: .* 36\d\d(\.\d)? s behind the local clock/);
  for (const clockLeadMs of [-HOUR_MS, HOUR_MS]) assert.deepEqual(await payFromPage(gatewayURL, clockLeadMs, 2 * HOUR_MS), expected);
});
