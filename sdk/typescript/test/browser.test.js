// Runs the client in Chromium, on a page whose origin is neither a gateway's nor a validator's.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";

import { buildSync } from "esbuild";
import { formatPaymentRequest, SigningKey } from "salvora";

import { launchBrowser, startNetwork } from "../../../internal/service/dashboard/testnetwork.js";

const HOUR_MS = 3_600_000;
const MODULE_PATH = "/salvora.js";
const parseJSON = (/** @type {string} */ text) => /** @type {unknown} */ (JSON.parse(text));

const { directory, gatewayURL, runCommand, listValidators } = await startNetwork();
const checkpointText = runCommand("checkpoint", "--dir", "net");
runCommand("key", "development", "--index", "0", "--out", "payer.json");
const keyText = readFileSync(join(directory, "payer.json"), "utf8");

const bundle = buildSync({ entryPoints: [fileURLToPath(import.meta.resolve("salvora"))], bundle: true, format: "esm", write: false }).outputFiles[0]?.text;
const server = createServer(({ url }, response) => {
  if (url === MODULE_PATH) response.writeHead(200, { "Content-Type": "text/javascript" }).end(bundle);
  else response.writeHead(200, { "Content-Type": "text/html" }).end("<!doctype html><title>Shop</title>");
});
await once(server.listen(0, "127.0.0.1"), "listening");
const browser = await launchBrowser();
after(() => server.close());

async function openPage(clockLeadMs = 0) {
  const page = await browser.newPage();
  await page.addInitScript(`{ const now = Date.now; Date.now = () => now() + ${clockLeadMs}; }`);
  await page.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`);
  return page;
}

/**
 * Pays 25 to a new account from a new page.
 * @param {string} url Of the node.
 * @param {number} clockLeadMs
 */
async function payFromPage(url, clockLeadMs, maxAgeMs = 10_000) {
  const page = await openPage(clockLeadMs);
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
    { url, checkpointText, keyText, maxAgeMs, modulePath: MODULE_PATH },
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

test("a wallet with a stored key that is not extractable pays a request URI, through a node URL with credentials", async () => {
  const page = await openPage();
  const { network_id: networkId } = /** @type {import("salvora").Checkpoint} */ (parseJSON(checkpointText));
  const request = { networkId, payee: SigningKey.generate().address, amount: 25n, reference: "order 7" };
  const address = await page.evaluate(async (modulePath) => {
    /** @type {unknown} */
    const module = await import(modulePath);
    const { WebCryptoKey } = /** @type {typeof import("salvora")} */ (module);
    const key = await WebCryptoKey.generate();
    const opening = indexedDB.open("wallet");
    opening.onupgradeneeded = () => opening.result.createObjectStore("keys").put(key.keyPair, "account");
    await new Promise((resolve) => (opening.onsuccess = resolve));
    return key.address;
  }, MODULE_PATH);
  runCommand("pay", "--dir", "net", "--key", "payer.json", "--to", address, "--amount", "100");
  await page.reload();
  const result = await page.evaluate(
    async ({ url, checkpointText, modulePath, uri }) => {
      /** @type {unknown[]} */
      const inputs = [await import(modulePath), JSON.parse(checkpointText)];
      const [{ Client, WebCryptoKey }, checkpoint] = /** @type {[typeof import("salvora"), import("salvora").Checkpoint]} */ (inputs);
      const opening = indexedDB.open("wallet");
      await new Promise((resolve) => (opening.onsuccess = resolve));
      const read = /** @type {IDBRequest<CryptoKeyPair>} */ (opening.result.transaction("keys").objectStore("keys").get("account"));
      await new Promise((resolve) => (read.onsuccess = resolve));
      const [key, client] = [await WebCryptoKey.fromKeyPair(read.result), new Client({ urls: [url], checkpoint })];
      const transfer = await client.createRequestedTransfer(key, uri);
      const { status } = await client.settleTransfer(transfer);
      const exportError = await crypto.subtle.exportKey("pkcs8", key.keyPair.privateKey).then(String, (/** @type {Error} */ error) => error.name);
      return [status, transfer.payments, new TextDecoder().decode(transfer.reference), (await client.getBalance(key.address)).amount, exportError];
    },
    { url: gatewayURL.replace("//", "//user:password@"), checkpointText, modulePath: MODULE_PATH, uri: formatPaymentRequest(request) },
  );
  assert.deepEqual(result, ["settled", [{ payee: request.payee, amount: 25n }], "order 7", 75n, "InvalidAccessError"]);
});

// WALLET_SHAPE="4000 600 336" is a week of the target network.
test("a returning wallet downloads each committee as a bitmap over its cached keys", { timeout: 300_000 }, async (context) => {
  const shape = (process.env.WALLET_SHAPE ?? "400 120 70").split(" ");
  const [validatorCount = 0, rootSize = 0, epochCount = 0] = shape.map(Number);
  execFileSync("go", ["build", "-o", directory, "github.com/salvora/salvora/internal/service/api/apitest/goepochs"]);
  const node = spawn(join(directory, "goepochs"), shape, { stdio: ["pipe", "pipe", "inherit"] });
  context.after(() => node.kill());
  const nodeText = String(await once(createInterface(node.stdout), "line"));
  const page = await openPage();
  let byteCount = 0;
  const session = await page.context().newCDPSession(page);
  await session.send("Network.enable");
  session.on("Network.loadingFinished", ({ encodedDataLength }) => (byteCount += encodedDataLength));
  await page.evaluate((modulePath) => import(modulePath).then(() => undefined), MODULE_PATH);

  const readBalance = async (/** @type {string} */ name, /** @type {number[]} */ keyCache) => {
    byteCount = 0;
    const result = await page.evaluate(
      async ({ nodeText, modulePath, keyCache }) => {
        /** @type {unknown[]} */
        const inputs = [await import(modulePath), JSON.parse(nodeText)];
        const [{ Client }, { url, address, checkpoint }] = /** @type {[typeof import("salvora"), { url: string, address: string, checkpoint: import("salvora").Checkpoint }]} */ (inputs);
        const startMs = performance.now();
        const client = new Client({ urls: [url], checkpoint, keyCache: Uint8Array.from(keyCache) });
        const { amount } = await client.getBalance(address);
        return { amount, elapsedMs: performance.now() - startMs, keyCache: [...client.exportKeyCache()] };
      },
      { nodeText, modulePath: MODULE_PATH, keyCache },
    );
    assert.equal(result.amount, 1_000_000n);
    context.diagnostic(`${name}: ${byteCount} bytes, ${Math.round(result.elapsedMs)} ms`);
    return result.keyCache;
  };
  const maxCachedSize = epochCount * (validatorCount / 8 + rootSize / 8 + 350) + 10_000;
  const keyCache = await readBalance("without a cache", []);
  assert(byteCount < maxCachedSize + 96 * validatorCount + (epochCount * rootSize) / 8);
  await readBalance("with a cache", keyCache);
  assert(byteCount < maxCachedSize);
  if (process.env.WALLET_SHAPE) return;
  // The cache ends with a key of 96 bytes, a length and a y coordinate. The change leaves the key's tag, so a full page repairs it.
  await readBalance("with a damaged cache", keyCache.map((byte, index) => (index === keyCache.length - 130 || index === keyCache.length - 1 ? byte ^ 1 : byte)));
  assert(byteCount > maxCachedSize);
});
