// Runs holds and paid requests against a real cluster with a fee and an account price.
// PAID_AGENTS and PAID_PHASE_MS set the size of the load.
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { Client, computeOrderId, createPayingFetch, formatHold, formatVoucher, parseHold, Payer, PaymentRefusedError, SigningKey, signTransfer, signVoucher, watchPayments, WebCryptoKey } from "salvora";
import { PaymentServer } from "salvora/x402-server";

import { startNetwork } from "../../../internal/service/dashboard/testnetwork.js";
import { buildCaptureBody } from "../dist/holdbody.js";
import { signBody } from "../dist/transfer.js";

const [INITIAL_BALANCE, ACCOUNT_PRICE, PRICE, HOUR_MS] = [1_000_000n, 1000n, 5n, 3_600_000];

const clusterFlags = ["--fee", "1", "--account-price", String(ACCOUNT_PRICE), "--validators", "16", "--committees", "4", "--epoch", "1h"];
const { directory, gatewayURL, runCommand, listValidators } = await startNetwork(...clusterFlags);
execFileSync("go", ["build", "-o", directory, "github.com/salvora/salvora/sdk/typescript/test/gopaid"]);
const checkpointText = runCommand("checkpoint", "--dir", "net");
writeFileSync(join(directory, "checkpoint.json"), checkpointText);
const parseJSON = (/** @type {string} */ text) => /** @type {unknown} */ (JSON.parse(text));
const checkpoint = /** @type {import("salvora").Checkpoint} */ (parseJSON(checkpointText));
const networkId = checkpoint.network_id;
const client = new Client({ urls: [gatewayURL], checkpoint });

let keyCount = 0;
/** Returns an unused development account. */
function takeAccount() {
  const path = `key-${keyCount}.json`;
  runCommand("key", "development", "--index", String(keyCount++), "--out", path);
  const key = SigningKey.fromKeyFile(readFileSync(join(directory, path), "utf8"));
  return { path, key, address: key.address };
}

/** @param {import("salvora").Transfer} transfer */
async function settleTransfer(transfer) {
  assert.equal((await client.settleTransfer(transfer)).status, "settled");
}

/**
 * @param {import("salvora").Signer} payer
 * @param {Omit<import("salvora").HoldOptions, "durationMs"> & { durationMs?: number }} options
 */
async function openHold(payer, options) {
  const open = await client.createOpen(payer, { durationMs: HOUR_MS, ...options });
  await settleTransfer(open);
  return open.hold.terms;
}

/**
 * @param {string} address
 * @param {bigint} expected
 */
async function waitForBalance(address, expected) {
  let amount;
  for (const signal = AbortSignal.timeout(30_000); !signal.aborted && amount !== expected; await setTimeout(100)) ({ amount } = await client.getBalance(address));
  assert.equal(amount, expected);
}

/**
 * Returns a program that has printed its URL.
 * @param {string} executable
 * @param {string[]} programArguments
 */
async function startServer(executable, programArguments) {
  const child = spawn(executable, programArguments, { cwd: directory });
  after(() => child.kill("SIGKILL"));
  const exit = once(child, "exit");
  return { child, exit, url: String(await once(createInterface(child.stdout), "line", { signal: AbortSignal.timeout(60_000) })) };
}

/**
 * @param {string} script
 * @param {string[]} flags
 */
function listExampleArguments(script, ...flags) {
  return [fileURLToPath(new URL(`../examples/pay-per-request/${script}`, import.meta.url)), "--url", gatewayURL, "--checkpoint", "checkpoint.json", ...flags];
}

/** @param {{ path: string }} merchant */
function startExample({ path }, port = "0") {
  return startServer(process.execPath, listExampleArguments("server.js", "--key", path, "--data", `vouchers-${path}`, "--port", port));
}

test("an order is held, split and released, and feeds and orders stay exact", async () => {
  const [payer, merchant, courier, platform] = [takeAccount(), takeAccount(), takeAccount(), takeAccount()];
  const signer = await WebCryptoKey.fromSigningKey(payer.key);
  const hold = await openHold(signer, { amount: 10_000n, payees: [merchant.address, courier.address, platform.address], reference: "order 1" });
  const held = 10_000n + 24n + ACCOUNT_PRICE;
  const state = await client.getHold(parseHold(formatHold(hold)));
  assert.deepEqual([state.isOpen, state.remaining, state.payer.held, state.payer.amount, state.payer.debitCount], [true, 10_000n, held, INITIAL_BALANCE - 1n - held, 1n]);
  assert.match(runCommand("hold", "show", formatHold(hold), "--dir", "net"), /^10000 of 10000 remain/);

  const payments = [{ payee: merchant.address, amount: 5100n }, { payee: courier.address, amount: 600n }, { payee: platform.address, amount: 300n }];
  await assert.rejects(client.createCapture(payer.key, hold, { payments }), /expected that of/);
  await assert.rejects(client.createCapture(merchant.key, hold, { payments: [{ payee: payer.address, amount: 1n }] }), /not one of the hold's payees/);
  await assert.rejects(client.createTransfer({ address: payer.address, signMessage: (message) => merchant.key.signMessage(message) }, { payments }), /has not returned an Ed25519 signature/);
  // A capture key that knows the name of an order cannot use it up.
  const head = { networkId, id: computeOrderId("invoice"), validUntilMs: BigInt(Date.now() + 30_000), maxCharge: 3n };
  const capture = await signBody(merchant.key, buildCaptureBody(head, hold, { payments }));
  const receipt = await client.submitTransfer(capture);
  assert.deepEqual(receipt.status === "committed" && (await client.verifyPayment(receipt.proof)), capture);
  await settleTransfer(await client.createVoid(merchant.key, hold));
  assert.equal((await client.getHold(hold)).isOpen, false);
  const order = await new Payer(client, signer, { gatewayUrls: [gatewayURL] }).payOrder({ name: "invoice", payments });
  assert.deepEqual([order.status, order.debitIndex], ["settled", 4n]);

  const open = await openHold(signer, { amount: 7n, payees: [merchant.address] });
  const events = [];
  for await (const page of watchPayments({ url: gatewayURL, address: payer.address, checkpoint, signal: AbortSignal.timeout(60_000) })) {
    if (events.push(...page.events.map(({ transfer, sent, fee }) => [transfer.hold?.kind, sent, fee])) >= 5) break;
  }
  assert.deepEqual(events, [["open", 0n, 1n], ["capture", 6000n, 3n], ["void", 0n, 0n], [undefined, 6000n, 3n], ["open", 0n, 1n]]);
  runCommand("hold", "capture", formatHold(open), "--dir", "net", "--key", merchant.path, "--amount", "7");
  await waitForBalance(merchant.address, INITIAL_BALANCE + 2n * 5100n + 7n);
});

test("a payment from an account below the account price ends with the reason", async () => {
  const [{ key: sponsor, address }, key] = [takeAccount(), SigningKey.generate()];
  await settleTransfer(await client.createTransfer(sponsor, { payments: [{ payee: key.address, amount: 500n }], maxCharge: ACCOUNT_PRICE + 1n }));
  const transfer = signTransfer(key, { networkId, payments: [{ payee: address, amount: 5n }], maxCharge: 1n, validUntilMs: BigInt(Date.now() + 5_000) });
  let firstRefusal = "";
  const receipt = await client.submitTransfer(transfer, { onRefusal: (reason) => (firstRefusal ||= reason) });
  assert(receipt.status === "expired");
  for (const reason of [firstRefusal, String(receipt.reason)]) assert.match(reason, /spendable balance is 0.*account price/);
});

test("S11: a read reflects an order that its client has only repeated or found", async () => {
  const { key } = takeAccount();
  const getShard = async (/** @type {string} */ address) => (await client.getBalance(address)).shard;
  let payee = key.address;
  while ((await getShard(payee)) === (await getShard(key.address))) payee = SigningKey.generate().address;
  const [shard, validators] = [await getShard(payee), listValidators()];
  const stalled = validators.filter(({ committee }) => committee === shard).slice(0, 2);
  const urls = validators.filter((validator) => !stalled.includes(validator)).map(({ api_url }) => api_url);
  const order = { name: "unsettled", payments: [{ payee, amount: ACCOUNT_PRICE }] };
  const reads = [];
  for (const { pid } of stalled) process.kill(pid, "SIGSTOP");
  try {
    for (const method of /** @type {const} */ (["payOrder", "payOrder", "findOrder"])) {
      const reader = new Client({ urls, checkpoint });
      const payer = new Payer(reader, key);
      let result;
      // The timeout must end the wait for the settlement.
      for (let timeoutMs = 2_000; !result && timeoutMs < 60_000; timeoutMs *= 2) result = await payer[method](order, { signal: AbortSignal.timeout(timeoutMs) }).catch(() => undefined);
      assert.equal(result?.status, "committed");
      reads.push(reader.getBalance(payee, { signal: AbortSignal.timeout(180_000) }));
    }
    await setTimeout(1000);
  } finally {
    for (const { pid } of stalled) process.kill(pid, "SIGCONT");
  }
  assert.deepEqual((await Promise.all(reads)).map(({ amount }) => amount), [ACCOUNT_PRICE, ACCOUNT_PRICE, ACCOUNT_PRICE]);
});

test("the Go and TypeScript clients pay each other's servers", async () => {
  const [payer, goMerchant, merchant] = [takeAccount(), takeAccount(), takeAccount()];
  const [goServer, server] = await Promise.all([startServer(join(directory, "gopaid"), ["net/genesis.json", goMerchant.path, "serve", "go-vouchers"]), startExample(merchant)]);
  const runProgram = async (/** @type {string} */ name, /** @type {string[]} */ flags) => (await promisify(execFile)(name, flags, { cwd: directory })).stdout;
  assert.equal(await runProgram(join(directory, "gopaid"), ["net/genesis.json", payer.path, "buy", `${server.url}/number`]), "200\n".repeat(3));
  assert.match(await runProgram(process.execPath, listExampleArguments("customer.js", "--key", payer.path, "--server", server.url)), /^(200 \d+\n){3}$/);

  const options = { networkId, voucherKey: SigningKey.generate(), wallet: { client, key: payer.key, holdAmount: 20n * PRICE } };
  await assert.rejects((await createPayingFetch({ ...options, maxPrice: PRICE - 1n }))(goServer.url), PaymentRefusedError);
  const fetchPaid = await createPayingFetch({ ...options, maxPrice: PRICE });
  const buyEcho = async (/** @type {string} */ text) => assert.equal(await (await fetchPaid(goServer.url, { method: "POST", body: new Blob([text]) })).text(), text);
  await Promise.all(Array.from({ length: 19 }, (_, index) => buyEcho(`question ${index}`)));
  await buyEcho("last question");
  await assert.rejects(buyEcho("one too many"), /maxHolds of 1/);

  goServer.child.stdin.end();
  server.child.kill();
  assert.deepEqual(await Promise.all([goServer.exit, server.exit]), [[0, null], [0, null]]);
  await waitForBalance(goMerchant.address, INITIAL_BALANCE + 20n * PRICE);
  await waitForBalance(merchant.address, INITIAL_BALANCE + 6n * PRICE);
});

test("S30: a replayed, reordered or foreign voucher buys nothing, also after a kill", async () => {
  const [payer, merchant, agent] = [takeAccount(), takeAccount(), SigningKey.generate()];
  const options = { amount: 5n * PRICE, payees: [merchant.address], voucherKey: agent.address };
  const [hold, other, ...unusable] = await Promise.all(
    [{}, {}, { payees: [payer.address], captureKey: merchant.address }, { captureKey: payer.address }, { durationMs: 60_000 }, { chargeReserve: 0n }].map((change) => openHold(payer.key, { ...options, ...change })),
  );
  assert(hold && other);
  let server = await startExample(merchant);
  await assert.rejects(PaymentServer.open({ client, captureKey: merchant.key, directory: join(directory, `vouchers-${merchant.path}`) }), /uses the vouchers/);
  const readHeader = (/** @type {Response} */ response, /** @type {string} */ name) => parseJSON(atob(String(response.headers.get(name))));
  const { accepts } = /** @type {{ accepts: object[] }} */ (readHeader(await fetch(`${server.url}/number`), "PAYMENT-REQUIRED"));
  const sendVoucher = async (/** @type {bigint} */ sequence, /** @type {bigint} */ amount, { terms = hold, id = formatHold(terms), price = "5", path = "/number" } = {}) => {
    const payload = { hold: id, voucher: formatVoucher(await signVoucher(agent, terms, { sequence, amount })) };
    const response = await fetch(server.url + path, { headers: { "PAYMENT-SIGNATURE": btoa(JSON.stringify({ x402Version: 2, accepted: { ...accepts[0], amount: price }, payload })) } });
    return `${response.status} ${/** @type {{ errorReason?: string }} */ (readHeader(response, "PAYMENT-RESPONSE")).errorReason}`;
  };
  const answers = await Promise.all(Array.from({ length: 8 }, () => sendVoucher(2n, 2n * PRICE)));
  assert.deepEqual(answers.sort(), ["200 undefined", ...Array.from({ length: 7 }, () => "402 stale_voucher")]);
  assert.equal(await sendVoucher(3n, 2n * PRICE, { path: "/missing" }), "404 request_failed");
  await fetch(`${server.url}/number`); // The server records the end of a request after its response, and before it reads the next.
  server.child.kill("SIGKILL");
  await server.exit;
  server = await startExample(merchant);
  for (const sequence of [1n, 2n, 3n]) assert.equal(await sendVoucher(sequence, 2n * PRICE), "402 stale_voucher");
  assert.equal(await sendVoucher(2n, 2n * PRICE, { id: ` ${formatHold(hold)}` }), "402 stale_voucher");
  assert.equal(await sendVoucher(4n, 2n * PRICE - 1n), "402 insufficient_voucher");
  assert.equal(await sendVoucher(4n, 2n * PRICE, { price: "1" }), "402 invalid_payment_requirements");
  assert.equal(await sendVoucher(4n, 2n * PRICE, { terms: other, id: formatHold(hold) }), "402 invalid_voucher_signature");
  assert.equal(await sendVoucher(1n, PRICE, { terms: { ...other, amount: 1000n } }), "503 request_failed"); // Its open may still execute.
  for (const terms of [...unusable, { ...other, openTimeMs: other.openTimeMs - 120_000n }]) assert.equal(await sendVoucher(1n, PRICE, { terms }), "402 unusable_hold");
  for (const header of ["?", btoa("null"), btoa('{"x402Version":2,"payload":{"hold":1}}')]) {
    assert.equal((await fetch(`${server.url}/number`, { headers: { "PAYMENT-SIGNATURE": header } })).status, 400);
  }

  // Each agent continues the hold of the one before, and none gets beyond its amount. The server then closes it unasked.
  const buyNumber = async () => (await (await createPayingFetch({ networkId, voucherKey: agent, maxPrice: PRICE, holds: [hold] }))(`${server.url}/number`)).status;
  for (let count = 0; count < 4; count++) assert.equal(await buyNumber(), 200);
  await assert.rejects(buyNumber(), PaymentRefusedError);
  await waitForBalance(merchant.address, INITIAL_BALANCE + hold.amount);
});

test("a repeated request, a restarted agent and a late failure leave the total exact", async (context) => {
  const [payer, merchant, voucherKey] = [takeAccount(), takeAccount(), SigningKey.generate()];
  const hold = await openHold(payer.key, { amount: 1000n * PRICE, payees: [merchant.address], voucherKey: voucherKey.address });
  const payments = await PaymentServer.open({ client, captureKey: merchant.key, directory: join(directory, "vouchers-exact") });
  let [servedCount, repeatCount] = [0n, 0];
  const server = createServer((request, response) =>
    payments.requirePayment(PRICE)(request, response, () => {
      if (request.url === "/fail") void payments.captureAll().finally(() => response.writeHead(502).end());
      else response.end(String(++servedCount));
    }),
  );
  context.after(() => (server.close().closeAllConnections(), payments.close()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  /** @type {typeof fetch} */
  const fetchThroughProxy = async (input, init) => {
    if (init?.redirect === "manual" && repeatCount-- > 0) await (await fetch(input, init)).text();
    return fetch(input, init);
  };
  const createAgent = async () => {
    const fetchPaid = await createPayingFetch({ networkId, voucherKey, maxPrice: PRICE, holds: [hold], fetch: fetchThroughProxy });
    return async (path = "/") => (await fetchPaid(url + path)).status;
  };

  const fetchStatus = await createAgent();
  assert.equal(await fetchStatus(), 200);
  for (const count of [1, 2, 1000]) {
    repeatCount = count;
    assert.equal(await fetchStatus(), 402);
    repeatCount = 0;
    assert.equal(await fetchStatus(), 200);
  }
  assert.deepEqual([await fetchStatus("/fail"), servedCount], [502, 7n]);
  await waitForBalance(merchant.address, INITIAL_BALANCE + 7n * PRICE);

  for (let count = 0; count < 4; count++) {
    const fetchRestarted = await createAgent();
    assert.deepEqual(new Set([...(await Promise.all(Array.from({ length: 16 }, () => fetchRestarted()))), await fetchRestarted()]), new Set([200]));
  }
  await payments.captureAll();
  await waitForBalance(merchant.address, INITIAL_BALANCE + (7n + 4n * 17n) * PRICE);
});

/**
 * Starts a server whose path is the price. Its client takes the fees from the result's fees.
 * @param {import("node:test").TestContext} context
 * @param {import("salvora").Signer} captureKey
 */
async function startSeller(context, captureKey) {
  const [sellerClient, fees, errors] = [new Client({ urls: [gatewayURL], checkpoint }), { current: 1n, limit: 1n }, /** @type {string[]} */ ([])];
  const { current } = sellerClient.getPrices();
  sellerClient.getPrices = () => ({ current: { ...current, fee: fees.current }, limits: { ...current, version: current.version + 1, fee: fees.limit } });
  const payments = await PaymentServer.open({ client: sellerClient, captureKey, directory: join(directory, captureKey.address), onError: (error) => errors.push(String(error)) });
  const server = createServer((request, response) => payments.requirePayment(BigInt(String(request.url).slice(1)))(request, response, () => response.end("served")));
  context.after(() => (server.close().closeAllConnections(), payments.close()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  /** Opens a hold, and returns a function that buys one request from it. */
  const createBuyer = async (/** @type {bigint} */ chargeReserve) => {
    const voucherKey = SigningKey.generate();
    const hold = await openHold(takeAccount().key, { amount: 5000n, payees: [captureKey.address], voucherKey: voucherKey.address, chargeReserve });
    // Each request has the same URL, so each but the first has a voucher.
    let price = PRICE;
    const fetchPaid = await createPayingFetch({ networkId, voucherKey, maxPrice: ACCOUNT_PRICE, holds: [hold], fetch: (_, init) => fetch(`${url}/${price}`, init) });
    return async (requestPrice = PRICE) => ((price = requestPrice), (await fetchPaid(url)).text());
  };
  return { payments, sellerClient, url, fees, errors, createBuyer };
}

test("a seller without an account serves only what it can collect", async (context) => {
  const key = SigningKey.generate();
  const { payments, errors, createBuyer } = await startSeller(context, key);
  const buyRequest = await createBuyer(8n);
  assert.match(await buyRequest(), /has no account; a payment of at least 1000/);
  assert.match(String(errors), /has no account/);
  assert.equal(await buyRequest(ACCOUNT_PRICE), "served");
  assert.match(await buyRequest(), /has no account/);
  await payments.captureAll();
  await waitForBalance(key.address, ACCOUNT_PRICE);
  assert.equal(await buyRequest(), "served");
  await payments.captureAll();
  await waitForBalance(key.address, ACCOUNT_PRICE + PRICE);
});

test("a hold buys requests only while its reserve covers the last capture, and a shortfall is an error", async (context) => {
  const { key, address } = takeAccount();
  const { payments, fees, errors, createBuyer } = await startSeller(context, key);
  const buyUntilUsedUp = await createBuyer(2n);
  for (let count = 0; count < 2; count++) {
    assert.equal(await buyUntilUsedUp(), "served");
    await payments.captureAll();
  }
  assert.match(await buyUntilUsedUp(), /unusable_hold/);

  const buyBeforeUpgrade = await createBuyer(1n);
  assert.equal(await buyBeforeUpgrade(), "served");
  fees.limit = 2n;
  assert.match(await buyBeforeUpgrade(), /unusable_hold/);
  await waitForBalance(address, INITIAL_BALANCE + 3n * PRICE);
  await payments.captureAll();

  fees.limit = 1n;
  assert.equal(await (await createBuyer(1n))(), "served");
  fees.current = fees.limit = 2n; // The server has missed the upgrade's notice.
  await waitForBalance(address, INITIAL_BALANCE + 4n * PRICE - 1n);
  await assert.rejects(payments.captureAll(), { name: "UncollectedError", amount: 1n });
  assert.match(String(errors), /exceeded its reserve/);
  await payments.captureAll();
});

test("a capture with an unknown outcome is no loss after its hold has closed", async (context) => {
  const { key, address } = takeAccount();
  const { payments, sellerClient, errors, createBuyer } = await startSeller(context, key);
  assert.equal(await (await createBuyer(8n))(), "served");
  context.mock.method(sellerClient, "submitTransfer", async (/** @type {import("salvora").Transfer} */ transfer) => {
    assert(transfer.hold);
    await settleTransfer(transfer);
    await settleTransfer(await client.createVoid(key, transfer.hold.terms)); // As the expiry does, it deletes the hold's record.
    throw new Error("the receipt is lost");
  });
  const readHold = sellerClient.getHold.bind(sellerClient);
  context.mock.method(sellerClient, "getHold", async (/** @type {import("salvora").Hold} */ hold) => {
    const state = await readHold(hold);
    return { ...state, payer: { ...state.payer, blockTimeMs: hold.expiryMs } }; // Skips the execution window of the open.
  });
  await assert.rejects(payments.captureAll(), { name: "CollectionUnknownError", amount: PRICE });
  assert.doesNotMatch(String(errors), /UncollectedError/);
  await waitForBalance(address, INITIAL_BALANCE + PRICE);
  await payments.captureAll();
});

test("only a rejected open is attributed to insufficient funds", async (context) => {
  const { url, sellerClient } = await startSeller(context, takeAccount().key);
  const wallet = { client: sellerClient, key: takeAccount().key, holdAmount: 2n * INITIAL_BALANCE };
  const fetchPaid = await createPayingFetch({ networkId, voucherKey: SigningKey.generate(), maxPrice: PRICE, wallet });
  await assert.rejects(fetchPaid(`${url}/${PRICE}`), /is rejected: insufficient funds$/);
  context.mock.method(sellerClient, "submitTransfer", () => Promise.resolve({ status: "expired" }));
  await assert.rejects(fetchPaid(`${url}/${PRICE}`), /is expired: it was not executed$/);
});

test("S30: every served request is paid exactly once through server kills and a stalled committee", { timeout: 300_000 }, async (context) => {
  const [agentCount, phaseMs, intervalMs] = [Number(process.env.PAID_AGENTS ?? 10), Number(process.env.PAID_PHASE_MS ?? 1500), 50];
  const [payer, merchant] = [takeAccount(), takeAccount()];
  let server = await startExample(merchant);
  const createAgent = async () => {
    const voucherKey = SigningKey.generate();
    const hold = await openHold(payer.key, { amount: 900_000n / BigInt(agentCount) - ACCOUNT_PRICE, payees: [merchant.address], voucherKey: voucherKey.address });
    return { hold, fetchPaid: await createPayingFetch({ networkId, voucherKey, maxPrice: PRICE, holds: [hold] }), servedCount: 0n };
  };
  const agents = await Promise.all(Array.from({ length: agentCount }, createAgent));
  /** Repeats a request until it is served. */
  const fetchAnswer = async (/** @type {(typeof agents)[number]} */ agent, /** @type {string} */ path) => {
    const tryFetch = async () => {
      const response = await agent.fetchPaid(server.url + path);
      return (await response.text()).length > 0 && response.ok;
    };
    while (!(await tryFetch().catch((/** @type {unknown} */ error) => void assert(!(error instanceof PaymentRefusedError), String(error))))) await setTimeout(20);
    if (path === "/number") agent.servedCount++;
  };
  const runPhase = async (/** @type {string} */ name, /** @type {string} */ path, /** @type {Promise<unknown>} */ end = setTimeout(phaseMs)) => {
    /** @type {number[]} */
    const latencies = [];
    let hasEnded = false;
    const runAgent = async (/** @type {(typeof agents)[number]} */ agent, /** @type {number} */ index) => {
      for (let nextMs = performance.now() + (intervalMs * index) / agentCount; !hasEnded; nextMs += intervalMs) {
        await setTimeout(Math.max(nextMs - performance.now(), 0));
        const startMs = performance.now();
        await fetchAnswer(agent, path);
        latencies.push(performance.now() - startMs);
      }
    };
    await Promise.all([end.finally(() => (hasEnded = true)), ...agents.map(runAgent)]);
    const getPercentile = (/** @type {number} */ share) => latencies.sort((first, second) => first - second)[Math.floor(latencies.length * share)]?.toFixed(1);
    context.diagnostic(`${name}: ${latencies.length} requests, p50 ${getPercentile(0.5)} ms, p99 ${getPercentile(0.99)} ms`);
  };
  await Promise.all(agents.map((agent) => fetchAnswer(agent, "/number")));
  await runPhase("warm-up", "/number");
  await runPhase("free", "/");
  await runPhase("paid", "/number");

  const { shard } = await client.getBalance(payer.address);
  const stalled = listValidators().filter(({ committee }) => committee === shard);
  const signalCommittee = (/** @type {string} */ signal) => stalled.forEach(({ pid }) => process.kill(pid, signal));
  signalCommittee("SIGSTOP");
  try {
    await runPhase("stalled", "/number");
    const killServer = async () => {
      for (let count = 0; count < 2; count++) {
        await setTimeout(phaseMs / 2);
        server.child.kill("SIGKILL");
        await server.exit;
        server = await startExample(merchant, new URL(server.url).port);
      }
      await setTimeout(phaseMs);
    };
    await runPhase("killed", "/number", killServer());
    server.child.kill();
    await setTimeout(1000);
  } finally {
    signalCommittee("SIGCONT");
  }
  assert.deepEqual(await server.exit, [0, null]);
  const servedCount = agents.reduce((sum, agent) => sum + agent.servedCount, 0n);
  await waitForBalance(merchant.address, INITIAL_BALANCE + servedCount * PRICE);
  for (const agent of agents) assert.equal(agent.hold.amount - (await client.getHold(agent.hold)).remaining, agent.servedCount * PRICE);
  context.diagnostic(`${servedCount} paid requests took ${(await client.getBalance(payer.address)).debitCount} transfers`);
});
