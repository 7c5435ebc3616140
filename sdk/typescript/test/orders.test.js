// Pays orders from Go and TypeScript processes against a real cluster and gateway. With FULL_SIZE=1 each client pays 1,000 orders,
// its payer's slot moves, and it repeats them after the ledger has pruned their replay records. That takes about 6 minutes.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { existsSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { buffer } from "node:stream/consumers";
import { after, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, concatBytes } from "@noble/curves/utils.js";
import { ChargeError, Client, FeeNotCoveredError, Payer, SigningKey, signTransfer, watchPayments } from "salvora";

import { startNetwork } from "../../../internal/service/dashboard/testnetwork.js";
import { GetDebitsResponseSchema } from "../dist/generated/salvora/v1/gateway_pb.js";
import { JournalWriter, listTips } from "../dist/orderjournal.js";

/** @import { Job } from "./orderworker.js" */
/** @typedef {{ name: string, status: string, debitIndex: number }} Result */

const IS_FULL_SIZE = process.env.FULL_SIZE === "1";
const ORDER_COUNT = IS_FULL_SIZE ? 1000 : 120;

const { directory, gatewayURL, runCommand, listValidators } = await startNetwork("--fee", "1", "--account-price", "10");
const getPath = (/** @type {string} */ name) => join(directory, name);
execFileSync("go", ["build", "-o", getPath("goorders"), fileURLToPath(new URL("goorders/main.go", import.meta.url))]);
const commands = { Go: [getPath("goorders")], TypeScript: [process.execPath, fileURLToPath(new URL("orderworker.js", import.meta.url))] };
writeFileSync(getPath("checkpoint.json"), runCommand("checkpoint", "--dir", "net"));
/** @type {unknown} */
const parsedCheckpoint = JSON.parse(readFileSync(getPath("checkpoint.json"), "utf8"));
const checkpoint = /** @type {import("salvora").Checkpoint} */ (parsedCheckpoint);
const validatorURLs = listValidators().map(({ api_url }) => api_url);
const client = new Client({ urls: validatorURLs, checkpoint });

let accountCount = 0;
function takeAccount() {
  const index = accountCount++;
  runCommand("key", "development", "--index", String(index), "--out", `${index}.json`);
  return { index, key: SigningKey.fromKeyFile(readFileSync(getPath(`${index}.json`), "utf8")) };
}

/** Passes requests to the gateway, but drops a group from each page of debits, and denies every segment. */
const omittingProxy = createServer((request, response) => {
  const forwardRequest = async () => {
    if (request.url?.endsWith("GetSegment")) return response.writeHead(404, { "Content-Type": "application/json" }).end('{"code":"not_found","message":"pruned"}');
    const headers = { "Content-Type": String(request.headers["content-type"]) };
    const upstream = await fetch(gatewayURL + String(request.url), { method: "POST", headers, body: await buffer(request) });
    let body = new Uint8Array(await upstream.arrayBuffer());
    if (upstream.ok && request.url?.endsWith("GetDebits")) {
      const message = fromBinary(GetDebitsResponseSchema, body);
      message.groups.pop();
      body = toBinary(GetDebitsResponseSchema, message);
    }
    return response.writeHead(upstream.status, { "Content-Type": String(upstream.headers.get("content-type")) }).end(body);
  };
  forwardRequest().catch(() => response.destroy());
});
await once(omittingProxy.listen(0, "127.0.0.1"), "listening");
after(() => omittingProxy.close().closeAllConnections());
const omittingURL = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (omittingProxy.address()).port}`;

let jobCount = 0;
/**
 * Runs a worker, and kills it once it has printed killCount results or signal aborts.
 * @param {string[]} command
 * @param {Pick<Job, "payerIndex" | "orders"> & Partial<Job>} options
 * @param {{ killCount?: number, signal?: AbortSignal }} [kill]
 */
async function runWorker([executable, ...flags], options, { killCount = Infinity, signal } = {}) {
  const jobPath = getPath(`job-${++jobCount}.json`);
  writeFileSync(jobPath, JSON.stringify({ urls: validatorURLs, gatewayUrls: [], journalPath: `${jobPath}.journal`, concurrency: ORDER_COUNT / 10, ...options }));
  const child = spawn(String(executable), [...flags, jobPath], { cwd: directory, stdio: ["ignore", "pipe", "inherit"] });
  const killWorker = () => child.kill("SIGKILL");
  process.on("exit", killWorker);
  signal?.addEventListener("abort", killWorker);
  const exit = once(child, "close");
  /** @type {unknown[]} */
  const results = [];
  for await (const line of createInterface(child.stdout)) {
    if (results.push(JSON.parse(line)) === killCount) killWorker();
  }
  await exit;
  process.off("exit", killWorker);
  assert(child.killed || child.exitCode === 0, `${String(executable)} failed`);
  return /** @type {Result[]} */ (results);
}

/**
 * Loads the payer and three other accounts of its shard, until the planner moves the payer's slot. It takes the hottest slot, unless that dominates the shard.
 * @param {ReturnType<typeof takeAccount>} payer
 */
async function moveSlot(payer) {
  const getShard = async (/** @type {typeof payer} */ { key }) => (await client.getBalance(key.address)).shard;
  const shard = await getShard(payer);
  const accounts = [payer];
  while (accounts.length < 4) {
    const other = takeAccount();
    if ((await getShard(other)) === shard) accounts.push(other);
  }
  const stop = new AbortController();
  const workers = accounts.map(({ index, key }) => {
    const orders = Array.from({ length: 50_000 }, (_, row) => ({ name: `load ${row}`, payee: key.address, amount: "10" }));
    return runWorker(commands.Go, { payerIndex: index, orders, concurrency: index === payer.index ? 120 : 70 }, stop);
  });
  let isLoading = true;
  void Promise.race(workers).finally(() => (isLoading = false));
  while ((await getShard(payer)) === shard) {
    assert(isLoading, "the payer's slot has not moved");
    await setTimeout(200);
  }
  stop.abort();
  await Promise.all(workers);
}

void describe("S7: each order is paid exactly once", { concurrency: true }, () => {
  let slotMove = Promise.resolve();
  for (const [language, command] of Object.entries(commands)) {
    const [payer, payee] = [takeAccount(), takeAccount().key.address];
    const orders = Array.from({ length: ORDER_COUNT }, (_, row) => ({ name: `invoice ${row}`, payee, amount: String(1 + (row % 20)) }));
    const job = { payerIndex: payer.index, orders };

    test(language, { timeout: IS_FULL_SIZE ? 1_200_000 : 180_000 }, async (context) => {
      const initialBalance = (await client.getBalance(payee)).amount;
      /** @type {Map<string, number>} */
      const debitIndexes = new Map();
      const checkResults = (/** @type {Result[]} */ results) => {
        for (const { name, status, debitIndex } of results) {
          assert.deepEqual([name, status, debitIndex], [name, "settled", debitIndexes.get(name) ?? debitIndex]);
          debitIndexes.set(name, debitIndex);
        }
        return results.length;
      };
      const assertPaidOnce = async () => {
        const [reader, startTimeMs] = [new Client({ urls: validatorURLs, checkpoint }), Date.now()];
        while ((await reader.getBalance(payee)).timestampMs < startTimeMs) await setTimeout(100); // Its node may lag behind those of the workers.
        const { amount } = await reader.getBalance(payee);
        assert.equal(amount - initialBalance, BigInt(orders.reduce((sum, order) => sum + Number(order.amount), 0)));
      };

      // One process loses its journal and has no gateway, one gets an old journal back, and one has a torn journal and an omitting gateway.
      const runWithFaults = async (/** @type {number} */ processIndex) => {
        const journalPath = getPath(`${language}-${processIndex}.journal`);
        const options = { ...job, journalPath, gatewayUrls: [[], [gatewayURL], [omittingURL]][processIndex] ?? [] };
        let backup;
        for (const share of [0.1, 0.3, 0.5, 0.7]) {
          checkResults(await runWorker(command, options, { killCount: Math.round(share * ORDER_COUNT) + processIndex }));
          const journal = existsSync(journalPath) ? readFileSync(journalPath, "utf8") : "";
          backup ||= journal;
          if (processIndex === 0) rmSync(journalPath, { force: true });
          else writeFileSync(journalPath, processIndex === 1 ? backup : journal.slice(0, -100));
          if (IS_FULL_SIZE && processIndex === 0 && share === 0.1) await (slotMove = slotMove.then(() => moveSlot(payer)));
          if (IS_FULL_SIZE && share === 0.3) await slotMove; // The remaining orders execute in the new shard.
        }
        assert.equal(checkResults(await runWorker(command, options)), ORDER_COUNT);
      };
      await Promise.all([0, 1, 2].map(runWithFaults));
      assert.equal(new Set(debitIndexes.values()).size, ORDER_COUNT);
      await assertPaidOnce();

      if (IS_FULL_SIZE) {
        const last = await new Payer(client, payer.key, { gatewayUrls: [gatewayURL] }).payOrder({ name: "last", payments: [{ payee: payer.key.address, amount: 10n }] });
        const isPruned = (/** @type {import("salvora").Receipt} */ receipt) => receipt.status === "committed" && receipt.proof.block_proof;
        while (!isPruned(await client.awaitOutcome(last.transfer))) await setTimeout(2_000);
      }
      const sources = { "the archive": {}, "a gateway": { gatewayUrls: [gatewayURL] }, "a journal": { journalPath: getPath(`${language}-1.journal`) } };
      for (const [source, options] of Object.entries(sources)) {
        const startTime = performance.now();
        assert.equal(checkResults(await runWorker(command, { ...job, ...options })), ORDER_COUNT);
        context.diagnostic(`the repetition with ${source} took ${Math.round(performance.now() - startTime)} ms`);
      }
      const edited = orders.slice(0, 3).map((order) => ({ ...order, amount: "77" }));
      assert.deepEqual((await runWorker(command, { ...job, orders: edited })).map(({ status }) => status), ["conflict", "conflict", "conflict"]);

      const omitted = await runWorker(command, { ...job, urls: [omittingURL], gatewayUrls: [omittingURL], concurrency: ORDER_COUNT });
      const uncheckedCount = omitted.length - checkResults(omitted.filter(({ status }) => status !== "unchecked"));
      assert(uncheckedCount > 0 && omitted.length === ORDER_COUNT);
      context.diagnostic(`${uncheckedCount} orders were unchecked behind the omitting gateway; the payer has ${(await client.getBalance(payer.key.address)).debitCount} debits`);
      await assertPaidOnce();
    });
  }
});

test("an order costs an account price only for a new payee, and only within its limit", async () => {
  const [{ key }, existing, absent] = [takeAccount(), takeAccount().key.address, new SigningKey(new Uint8Array(32).fill(7))];
  const payer = new Payer(client, key);
  const order = { name: "small", payments: [existing, absent.address].map((payee) => ({ payee, amount: 5n })) };
  await assert.rejects(new Payer(client, absent).payOrder({ name: "unfunded", payments: [{ payee: existing, amount: 50n }] }), FeeNotCoveredError);
  await assert.rejects(payer.payOrder(order), { name: "ChargeError", required: 12n, limit: 2n });
  await assert.rejects(client.submitTransfer(signTransfer(key, { networkId: checkpoint.network_id, payments: order.payments })), ChargeError);
  assert.equal(await payer.findOrder(order), undefined);
  const { amount } = await client.getBalance(key.address);
  assert.equal((await payer.payOrder({ ...order, maxCharge: 1000n })).transfer.maxCharge, 12n);
  assert.equal((await payer.payOrder({ ...order, name: "again", maxCharge: 1000n })).transfer.maxCharge, 2n);
  assert.equal((await client.getBalance(key.address)).amount, amount - 34n);
});

test("L7: an order gets past hung gateways, also after a timeout that precedes the hedge delay", async (context) => {
  const { key } = takeAccount();
  const order = { name: "earlier", payments: [{ payee: key.address, amount: 5n }] };
  await new Payer(client, key).payOrder(order);
  const controller = new AbortController();
  const hungGateway = createServer(() => controller.abort());
  await once(hungGateway.listen(0, "127.0.0.1"), "listening");
  context.after(() => hungGateway.close().closeAllConnections());
  const hungURL = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (hungGateway.address()).port}`;
  // The hedge delays of these gateways exceed an order's default timeout.
  const payer = new Payer(client, key, { gatewayUrls: Array.from({ length: 100 }, () => hungURL) });
  await assert.rejects(payer.findOrder(order, { signal: controller.signal }), { name: "UncheckedOrderError" });
  assert.equal((await payer.findOrder(order))?.debitIndex, 1n);
  // So do the page timeouts of these.
  assert.equal((await new Payer(client, key, { gatewayUrls: [hungURL, hungURL, hungURL, hungURL, hungURL] }).findOrder(order))?.debitIndex, 1n);
});

test("a rejection is final, a recent order needs no debit, and a wrong argument throws", async () => {
  const { key } = takeAccount();
  const order = { name: "large", createdAt: new Date(), payments: [{ payee: key.address, amount: 2n ** 60n }] };
  assert.equal((await new Payer(client, key).payOrder(order)).status, "rejected");
  while (Date.now() < checkpoint.genesis_timestamp_ms + 30_000) await setTimeout(200); // No anchor precedes the genesis.
  const recent = { ...order, name: "recent", createdAt: new Date() };
  for (const [offsetMs, isRepeat] of /** @type {const} */ ([[0, false], [1, true]])) {
    const payer = new Payer(new Client({ urls: [omittingURL], checkpoint }), key);
    const result = await payer.payOrder({ ...recent, createdAt: new Date(recent.createdAt.getTime() - offsetMs) });
    assert.deepEqual([result.status, result.debitIndex, result.isRepeat], ["rejected", 2n, isRepeat]);
  }
  const payer = new Payer(client, key);
  await assert.rejects(payer.payOrder({ ...order, createdAt: new Date(Date.now() + 60_000) }), /in the future/);
  for (const change of [{ name: 42 }, { createdAt: Date.now() }, { createdAt: new Date(NaN) }, { maxCharge: 5 }, { reference: 7 }, { created_at: new Date() }]) {
    await assert.rejects(payer.payOrder(/** @type {import("salvora").Order} */ ({ ...order, ...change })), TypeError);
  }
});

test("an order is refused only by a proof from after the call's start", async () => {
  const [payer, startTimeMs] = [new Payer(client, new SigningKey(new Uint8Array(32).fill(8))), Date.now()];
  await assert.rejects(payer.payOrder({ name: "unfunded", payments: [{ payee: takeAccount().key.address, amount: 50n }] }), FeeNotCoveredError);
  const { timestampMs } = await client.getBalance(takeAccount().key.address);
  assert(timestampMs > startTimeMs + 2000);
});

/** Returns a signer whose signatures are valid, but differ on each call. */
function createRandomizedSigner(/** @type {Uint8Array} */ seed) {
  const { scalar, pointBytes } = ed25519.utils.getExtendedPublicKey(seed);
  const { Fn, BASE } = ed25519.Point;
  const signMessage = (/** @type {Uint8Array} */ message) => {
    const nonce = Fn.create(bytesToNumberLE(randomBytes(64)));
    const commitment = BASE.multiply(nonce).toBytes();
    const challenge = Fn.create(bytesToNumberLE(createHash("sha512").update(commitment).update(pointBytes).update(message).digest()));
    return concatBytes(commitment, Fn.toBytes(Fn.create(nonce + challenge * scalar)));
  };
  return { address: new SigningKey(seed).address, signMessage };
}

test("a journal opens with a randomized signer, and after a failure of the signer", async () => {
  const signer = createRandomizedSigner(randomBytes(32));
  await client.settleTransfer(await client.createTransfer(takeAccount().key, { payments: [{ payee: signer.address, amount: 1000n }] }));
  /** @type {Uint8Array[]} */
  const records = [];
  let readCount = 0;
  const journal = { readRecords: () => (readCount++, records), appendRecord: (/** @type {Uint8Array} */ record) => void records.push(record) };
  const order = { name: "randomized", payments: [{ payee: signer.address, amount: 20n }] };
  const first = new Payer(client, signer, { journal });
  await first.payOrder(order);
  await first.flushJournal();
  const readRecords = (/** @type {import("salvora").Signer} */ reader) => new JournalWriter(journal, reader, checkpoint.network_id, () => "").readRecords(new AbortController().signal);
  assert.equal((await readRecords(signer)).flatMap(({ debits }) => debits).length, 1);
  assert.deepEqual(await readRecords(createRandomizedSigner(randomBytes(32))), []);

  let callCount = 0;
  const second = new Payer(client, { ...signer, signMessage: (message) => (callCount++ === 0 ? assert.fail("refused") : signer.signMessage(message)) }, { journal });
  readCount = 0;
  for (const name of ["second", "third"]) await second.payOrder({ ...order, name });
  assert.equal(readCount, 1);
});

test("a call ends with its signal although the signer or the journal is silent", { timeout: 60_000 }, async () => {
  const { key } = takeAccount();
  const payments = [{ payee: key.address, amount: 10n }];
  /** @type {((callback: () => Promise<never>, options: import("salvora").CallOptions) => Promise<unknown>)[]} */
  const calls = [
    (signMessage, options) => client.createTransfer({ address: key.address, signMessage }, { payments }, options),
    (signMessage, options) => new Payer(client, { address: key.address, signMessage }).payOrder({ name: "silent", payments }, options),
    (readRecords, options) => new Payer(client, key, { journal: { readRecords, appendRecord() {} } }).payOrder({ name: "silent", payments }, options),
  ];
  for (const call of calls) {
    const controller = new AbortController();
    await assert.rejects(call(() => new Promise(() => setImmediate(() => controller.abort(new Error("aborted")))), { signal: controller.signal }), /abort/);
  }
});

test("every call refuses an unknown option", async () => {
  const { key } = takeAccount();
  const payments = [{ payee: key.address, amount: 10n }];
  const [payer, transfer] = [new Payer(client, key), await client.createTransfer(key, { payments })];
  const options = { signal: undefined, after: [] };
  assert.throws(() => new Client({ urls: validatorURLs, checkpoint, ...options }), /has the key "signal"/);
  const calls = [
    ...[client.getBalance(key.address, options), client.checkRootBlock("", options), client.getRequiredCharge(payments, options)],
    ...[client.createTransfer(key, { payments }, options), client.createRequestedTransfer(key, "", options), client.verifyPayment({}, options)],
    ...[client.submitTransfer(transfer, options), client.settleTransfer(transfer, options), client.awaitOutcome(transfer, options)],
    ...[payer.payOrder({ name: "a", payments }, options), payer.findOrder({ name: "a", payments }, options), payer.flushJournal(options)],
    watchPayments({ url: gatewayURL, address: key.address, checkpoint, ...options }).next(),
  ];
  await Promise.all(calls.map((call) => assert.rejects(call, /has the key "after"/)));
  await assert.rejects(client.getBalance(key.address, /** @type {never} */ (AbortSignal.timeout(1))), /expected \{ signal \}/);
});

test("only a record that names another one as its ancestor spares that one's check", () => {
  const createRecord = (/** @type {number} */ height, /** @type {number[] | undefined} */ ancestors) => {
    const formatRoot = (/** @type {number} */ number) => `${number}-${number}-${"0".repeat(32)}`;
    return { boundaries: [], debits: [], rootBlock: formatRoot(height), ...(ancestors && { ancestors: ancestors.map(formatRoot) }) };
  };
  const records = [createRecord(1, undefined), createRecord(2, undefined), createRecord(3, [2]), createRecord(4, [2]), createRecord(5, [4]), createRecord(5, [5])];
  assert.deepEqual(listTips(records).map(Number.parseFloat), [3, 5]);
});
