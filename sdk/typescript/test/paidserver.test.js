// Tests the TypeScript seller and buyer against a ledger in memory.
import assert from "node:assert/strict";
import { once } from "node:events";
import fs, { cpSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import http2 from "node:http2";
import { syncBuiltinESMExports } from "node:module";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { createPayingFetch, OutcomeUnknownError, SigningKey } from "salvora";
import { PaymentServer } from "salvora/x402-server";

import { buildCaptureBody, buildOpenBody, buildVoidBody } from "../dist/holdbody.js";
import { createTransferId, signBody } from "../dist/transfer.js";
import { CaptureSchedule } from "../dist/x402/schedule.js";
import { VoucherSession } from "../dist/x402/session.js";
import { SessionStore } from "../dist/x402/store.js";

const [PRICE, HOUR_MS, networkId] = [5n, 3_600_000, "01".repeat(16)];

/** @typedef {import("node:test").TestContext} TestContext */
/** @typedef {import("salvora").Client} Client */
/** @typedef {(request: import("node:http").IncomingMessage, response: import("node:http").ServerResponse) => unknown} Handler */

const temporaryDirectory = mkdtempSync(join(tmpdir(), "salvora-"));
process.once("exit", () => rmSync(temporaryDirectory, { recursive: true, force: true }));

/** @param {TestContext} context */
function createDirectory(context) {
  const directory = mkdtempSync(join(temporaryDirectory, "test-"));
  return join(directory, context.name.repeat(2)); // It is longer than the path of a socket.
}

/** @param {() => unknown} isReady */
async function waitUntil(isReady) {
  for (const signal = AbortSignal.timeout(60_000); !(await isReady()); await setTimeout(20)) signal.throwIfAborted();
}

/** Returns a client whose ledger has one hold at a time. */
function createLedger() {
  const state = { isOpen: true, revenue: 0n, fee: 1n, openCount: 0 };
  const createHead = () => ({ networkId, id: createTransferId(), validUntilMs: BigInt(Date.now() + 30_000), maxCharge: state.fee });
  const methods = {
    getCheckpoint: () => ({ network_id: networkId }),
    getPrices: () => ({ limits: { accountPrice: 0n } }),
    computeFees: () => state.fee,
    refreshPrices: () => Promise.resolve(),
    getRequiredCharge: () => Promise.resolve(state.fee),
    getLimitedCharge: () => Promise.resolve(state.fee),
    getHold: (/** @type {import("salvora").Hold} */ { amount, expiryMs }) =>
      Promise.resolve({ isOpen: state.isOpen, remaining: amount - state.revenue, chargeReserve: 8n, payer: { shard: 0, blockTimeMs: expiryMs } }),
    createOpen: /** @type {Client["createOpen"]} */ ((key, options) => signBody(key, buildOpenBody(createHead(), key.address, BigInt(Date.now()), options))),
    createCapture: /** @type {Client["createCapture"]} */ ((key, hold, options) => signBody(key, buildCaptureBody(createHead(), hold, options))),
    createVoid: /** @type {Client["createVoid"]} */ ((key, hold) => signBody(key, buildVoidBody(createHead(), hold))),
    submitTransfer: (/** @type {import("salvora").Transfer} */ { payments, hold }) => {
      state.revenue += payments[0]?.amount ?? 0n;
      if (hold?.kind === "open") state.openCount++;
      return Promise.resolve({ status: "committed" });
    },
  };
  return { state, client: /** @type {Client} */ (/** @type {unknown} */ (methods)) };
}

/**
 * Starts a seller whose handler and options the test can replace, and a buyer with a wallet.
 * @param {TestContext} context
 */
async function startShop(context, createHTTPServer = createServer) {
  const [{ state, client }, key, errors] = [createLedger(), SigningKey.generate(), /** @type {string[]} */ ([])];
  const options = { client, captureKey: key, directory: createDirectory(context), onError: (/** @type {unknown} */ error) => errors.push(String(error)) };
  const shop = {
    state, client, errors, key, options, url: "",
    payments: await PaymentServer.open(options),
    /** @type {Handler} */
    runBefore: () => undefined,
    /** @type {Handler} */
    handleRequest: (_, response) => response.end("content"),
    async restartSeller(captureMarginMs = 600_000) {
      await shop.payments.close();
      shop.payments = await PaymentServer.open({ ...options, captureMarginMs });
    },
    createBuyer: (/** @type {Partial<import("salvora").PayingFetchOptions>} */ changes = {}) =>
      createPayingFetch({ networkId, voucherKey: key, maxPrice: PRICE, wallet: { client, key, holdAmount: 100n }, ...changes }),
    async collectRevenue() {
      await shop.payments.captureAll();
      return state.revenue;
    },
  };
  const server = createHTTPServer((request, response) => {
    shop.payments.requirePayment(PRICE)(request, response, () => void shop.handleRequest(request, response));
    shop.runBefore(request, response);
  });
  context.after(() => (server.close(), shop.payments.close()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  shop.url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  const fetchPaid = await shop.createBuyer();
  return Object.assign(shop, { fetchStatus: async (signal = AbortSignal.timeout(60_000)) => (await fetchPaid(shop.url, { signal })).status });
}

test("a request that the application has answered first, or whose handler throws, costs nothing", async (context) => {
  const shop = await startShop(context);
  assert.equal(await shop.fetchStatus(), 200);
  shop.runBefore = (_, response) => response.writeHead(504).end();
  assert.deepEqual([await shop.fetchStatus(), (await fetch(shop.url)).status], [504, 504]);
  shop.runBefore = () => undefined;
  shop.handleRequest = () => assert.fail("the handler has failed");
  assert.equal(await shop.fetchStatus(), 503);
  assert.match(String(shop.errors), /the handler has failed/);
  assert.equal(await shop.collectRevenue(), PRICE);
});

test("a seller under node:http2 charges by the same rule", async (context) => {
  const shop = await startShop(context, /** @type {typeof createServer} */ (/** @type {unknown} */ (http2.createServer)));
  const session = http2.connect(shop.url);
  /** @type {typeof fetch} */
  const fetchHTTP2 = async (_, init) => {
    const stream = session.request(Object.fromEntries(new Headers(init?.headers))).resume();
    const closing = once(stream, "close");
    /** @type {Record<string, string>} */
    const { ":status": status, ...headers } = await new Promise((resolve) => stream.once("response", resolve));
    await closing; // Node.js 20 can crash if a session is destroyed during respondWithFile.
    return new Response(null, { status: Number(status), headers: Object.entries(headers) });
  };
  const fetchPaid = await shop.createBuyer({ fetch: fetchHTTP2 });
  const statuses = [(await fetchPaid(shop.url)).status];
  for (const status of [201, 500]) {
    shop.handleRequest = (_, response) => response.writeHead(status).end();
    statuses.push((await fetchPaid(shop.url)).status);
  }
  assert.deepEqual([statuses, await shop.collectRevenue()], [[200, 201, 500], 2n * PRICE]);
  /** @type {((stream: http2.ServerHttp2Stream) => unknown)[]} */
  const streamHandlers = [
    (stream) => stream.respond({ ":status": 202 }, { endStream: true }),
    (stream) => stream.respond({ ":status": 500 }, { endStream: true }),
    (stream) => stream.respondWithFile(fileURLToPath(import.meta.url)),
    (stream) => stream.respondWithFile("missing-file", {}, { onError: () => stream.respond({ ":status": 404 }, { endStream: true }) }),
  ];
  for (const handleStream of streamHandlers) {
    shop.handleRequest = (_, response) => handleStream(/** @type {http2.Http2ServerResponse} */ (/** @type {unknown} */ (response)).stream);
    statuses.push((await fetchPaid(shop.url)).status);
  }
  session.destroy();
  assert.deepEqual([statuses.slice(3), await shop.collectRevenue()], [[202, 500, 200, 404], 4n * PRICE]);
});

test("a reset of the HTTP/2 stream does not change the charge", async (context) => {
  const path = fileURLToPath(import.meta.url);
  const descriptor = fs.openSync(path, "r");
  context.after(() => fs.closeSync(descriptor));
  /** @type {[string, (stream: http2.ServerHttp2Stream) => unknown, bigint][]} */
  const testCases = [
    ["status 200", (stream) => stream.respond(), PRICE],
    ["status 500", (stream) => stream.respond({ ":status": 500 }), 0n],
    ["file", (stream) => stream.respondWithFile(path), PRICE],
    ["descriptor", (stream) => stream.respondWithFD(descriptor), PRICE],
    ["file with status 404", (stream) => stream.respondWithFile(path, { ":status": 404 }), 0n],
    ["missing file", (stream) => stream.respondWithFile("missing-file"), 0n],
    ["directory", (stream) => stream.respondWithFile(temporaryDirectory), 0n],
    ["file that statCheck refuses", (stream) => stream.respondWithFile(path, {}, { statCheck: () => false }), 0n],
    ["reset during the open", (stream) => stream.respondWithFile(path), PRICE],
  ];
  for (const [name, handleStream, expectedRevenue] of testCases) {
    const shop = await startShop(context, /** @type {typeof createServer} */ (/** @type {unknown} */ (http2.createServer)));
    const session = http2.connect(shop.url);
    /** @type {typeof fetch} */
    const fetchWithReset = (_, init) => new Promise((resolve) => {
      const request = session.request(Object.fromEntries(new Headers(init?.headers))).resume();
      request.once("response", ({ ":status": status, ...headers }) => resolve(new Response(null, { status, headers: /** @type {[string, string][]} */ (Object.entries(headers)) })));
      shop.handleRequest = async (_request, response) => {
        const { stream } = /** @type {http2.Http2ServerResponse} */ (/** @type {unknown} */ (response));
        const isOpenPending = name === "reset during the open";
        if (isOpenPending) {
          const { mock } = context.mock.method(fs, "open", () => undefined);
          handleStream(stream);
          mock.restore();
        }
        request.close(http2.constants.NGHTTP2_CANCEL);
        await once(stream, "close");
        if (!isOpenPending) assert.throws(() => handleStream(stream), { code: "ERR_HTTP2_INVALID_STREAM" });
        resolve(new Response());
      };
    });
    await (await shop.createBuyer({ fetch: fetchWithReset }))(shop.url);
    session.destroy();
    assert.equal(await shop.collectRevenue(), expectedRevenue, name);
  }
});

test("output on the socket is charged by its status, also behind a pipelined request", async (context) => {
  const shop = await startShop(context);
  shop.handleRequest = ({ socket }, response) => {
    response.writeContinue();
    socket.write("HTTP/1.1 500 Internal Server Error\r\nConnection: close\r\n\r\n");
    socket.end("failure");
  };
  /** @type {typeof fetch} */
  const fetchPipelined = async (url, init) => {
    const payment = new Headers(init?.headers).get("PAYMENT-SIGNATURE");
    const socket = connect(Number(new URL(shop.url).port), "127.0.0.1");
    socket.write(`GET / HTTP/1.1\r\nHost: a\r\n\r\nGET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nPAYMENT-SIGNATURE: ${payment}\r\n\r\n`);
    const text = (await socket.toArray()).join("");
    const status = Number([...text.matchAll(/HTTP\/1.1 (\d+)/g)].at(-1)?.[1]);
    return payment && status !== 402 ? new Response(null, { status: status === 101 ? 200 : status }) : fetch(url, init);
  };
  const fetchPaid = await shop.createBuyer({ fetch: fetchPipelined });
  assert.deepEqual([(await fetchPaid(shop.url)).status, await shop.collectRevenue()], [500, 0n]);
  shop.handleRequest = ({ socket }) => socket.end("HTTP/1.1 101 Switching Protocols\r\n\r\n");
  assert.deepEqual([(await fetchPaid(shop.url)).status, await shop.collectRevenue()], [200, PRICE]);
});

test("a buyer keeps its signal through a garbage collection", async (context) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = () => void runInNewContext("gc()");
  const shop = await startShop(context);
  const fetchPaid = await shop.createBuyer();
  for (const hasRequest of [false, true]) {
    const controller = new AbortController();
    shop.handleRequest = async (_, response) => {
      await setTimeout(20);
      collectGarbage();
      controller.abort(new Error("aborted by the caller"));
      response.end();
    };
    const init = { method: "POST", body: new Uint8Array(8), signal: controller.signal };
    await assert.rejects(hasRequest ? fetchPaid(new Request(shop.url, init)) : fetchPaid(shop.url, init), /aborted by the caller/);
  }
});

test("a seller captures with a full disk, and serves once it has space", async (context) => {
  const shop = await startShop(context);
  const { handleRequest } = shop;
  assert.equal(await shop.fetchStatus(), 200);
  const { writeSync } = fs;
  shop.handleRequest = (_, response) => {
    // All but the newline of a record fits.
    context.mock.method(fs, "writeSync", (/** @type {number} */ descriptor, /** @type {string} */ text) => (text === "" ? -1 : writeSync(descriptor, text.slice(0, -1))));
    syncBuiltinESMExports();
    response.end("content");
  };
  assert.deepEqual([await shop.fetchStatus(), await shop.fetchStatus(), await shop.collectRevenue()], [503, 503, PRICE]);
  const copy = `${shop.options.directory}2`;
  cpSync(join(shop.options.directory, "vouchers.jsonl"), join(copy, "vouchers.jsonl"));
  context.mock.restoreAll();
  syncBuiltinESMExports();
  const { store, records } = await SessionStore.open(copy);
  await store.close();
  assert.deepEqual(records.map(({ charged }) => charged), ["5"]);
  shop.handleRequest = handleRequest;
  await waitUntil(async () => (await shop.fetchStatus()) === 200);
  await shop.restartSeller();
  assert.equal(await shop.collectRevenue(), 2n * PRICE);
});

test("a request in flight at the last capture is neither charged nor served", async (context) => {
  const shop = await startShop(context);
  assert.equal(await shop.fetchStatus(), 200);
  shop.handleRequest = (_, response) => {
    const nowMs = Date.now() + HOUR_MS + 500_000;
    context.mock.method(Date, "now", () => nowMs);
    void shop.payments.captureAll().then(() => response.setHeader("Location", "/content").end("content"));
  };
  assert.deepEqual([await shop.fetchStatus(), shop.state.revenue], [503, PRICE]);
});

test("the loss of a closing hold is reported after a restart", async (context) => {
  const shop = await startShop(context);
  assert.equal(await shop.fetchStatus(), 200);
  shop.state.isOpen = false;
  await shop.restartSeller(2 * HOUR_MS);
  await waitUntil(() => String(shop.errors).includes("UncollectedError"));
  writeFileSync(join(shop.options.directory, "lock"), String(process.ppid)); // The lock of format 4, after a reboot.
  await shop.restartSeller();
  await assert.rejects(shop.payments.captureAll(), { name: "UncollectedError", amount: PRICE });
  await shop.payments.captureAll();
});

test("a buyer ends with its signal while a signer hangs", async (context) => {
  const shop = await startShop(context);
  for (const name of ["voucherKey", "key"]) {
    const controller = new AbortController();
    const signer = { address: shop.key.address, signMessage: () => new Promise(() => void setImmediate(() => controller.abort(new Error(name)))) };
    const fetchPaid = await shop.createBuyer(name === "key" ? { wallet: { client: shop.client, key: signer, holdAmount: 100n } } : { voucherKey: signer });
    await assert.rejects(fetchPaid(shop.url, { signal: controller.signal }), { message: name });
  }
});

test("a wallet resolves a late open before it uses the hold, and repeats one that an upgrade has overtaken", async (context) => {
  const [shop, controller] = [await startShop(context), new AbortController()];
  const { mock } = context.mock.method(shop.client, "submitTransfer");
  mock.mockImplementationOnce(() => ((shop.state.fee = 2n), Promise.resolve({ status: "expired" })), 0);
  mock.mockImplementationOnce((transfer) => (controller.abort(), Promise.reject(new OutcomeUnknownError(transfer, "timeout"))), 1);
  await assert.rejects(shop.fetchStatus(controller.signal));
  assert.deepEqual([await shop.fetchStatus(), shop.state.openCount], [200, 1]);
  assert.equal(mock.calls[2]?.arguments[0], mock.calls[1]?.arguments[0]);
});

test("a wallet counts an open with an unknown outcome whose repetition is refused locally", async (context) => {
  const [shop, controller] = [await startShop(context), new AbortController()];
  const { mock } = context.mock.method(shop.client, "submitTransfer");
  mock.mockImplementationOnce((transfer) => (controller.abort(), Promise.reject(new OutcomeUnknownError(transfer, "timeout"))), 0);
  mock.mockImplementationOnce(() => Promise.reject(new RangeError("the charge is too low")), 1);
  await assert.rejects(shop.fetchStatus(controller.signal));
  await assert.rejects(shop.fetchStatus(), /too low/);
  assert.deepEqual([await shop.fetchStatus(), shop.state.openCount], [200, 0]);
});

test("a free redirect of a voucher does not lead to a second hold", async (context) => {
  const [shop, other] = [await startShop(context), await startShop(context)];
  const redirector = createServer((_, response) => response.writeHead(302, { Location: other.url }).end());
  context.after(() => redirector.close());
  await once(redirector.listen(0, "127.0.0.1"), "listening");
  const movedURL = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (redirector.address()).port}`;
  const wallet = { client: shop.client, key: shop.key, holdAmount: 100n, maxHolds: 2 };
  const fetchPaid = await shop.createBuyer({ wallet, fetch: (input, init) => fetch(input === `${shop.url}?moved` ? movedURL : input, init) });
  const statuses = [];
  for (const query of ["", "?moved", "?moved"]) statuses.push((await fetchPaid(shop.url + query)).status);
  assert.deepEqual(statuses, [200, 402, 200]);
});

test("a buyer whose clock went back continues its hold", async (context) => {
  const shop = await startShop(context);
  const { hold } = await shop.client.createOpen(shop.key, { amount: 2n * PRICE, payees: [shop.key.address], voucherKey: shop.key.address, durationMs: HOUR_MS });
  const { mock } = context.mock.method(Date, "now", () => Number(hold.terms.expiryMs));
  const earlier = await shop.createBuyer({ holds: [hold.terms], wallet: undefined });
  mock.restore();
  for (const fetchPaid of [earlier, await shop.createBuyer({ holds: [hold.terms], wallet: undefined })]) assert.equal((await fetchPaid(shop.url)).status, 200);
  assert.equal(await shop.collectRevenue(), 2n * PRICE);
});

// The server of format 4 has captured 3 requests of one hold, served 2 more, failed 1, and was killed during 4. It has closed another hold.
test("a directory of format 4 continues, and that of a Go server is refused", async (context) => {
  const openTestdata = (/** @type {string} */ name) => {
    const directory = createDirectory(context);
    cpSync(fileURLToPath(new URL(`../../../client/x402/testdata/${name}`, import.meta.url)), directory, { recursive: true });
    return SessionStore.open(directory);
  };
  await assert.rejects(openTestdata("format4-go"), /vouchers of a Go server/);
  const { store, records } = await openTestdata("format4-typescript");
  await store.close();
  const sessions = records.map((record) => new VoucherSession(record));
  assert.deepEqual(sessions.map(({ charged, captured, isClosed }) => [charged, captured, isClosed]), [[25n, 15n, false], [10n, 10n, true]]);
  const [session] = sessions;
  assert(session?.voucher);
  for (const sequence of Object.keys(records[0]?.unfinished ?? {})) {
    const request = session.acceptRequest({ ...session.voucher, sequence: BigInt(sequence) }, PRICE);
    assert(typeof request !== "string");
    session.setCharged(request, true);
    session.finishRequest(request, true);
  }
  assert.deepEqual([new VoucherSession(session.toRecord()).charged, session.acceptRequest(session.voucher, PRICE)], [45n, "stale_voucher"]);
});

test("the schedule collects all that it admits from a ledger that commits 5 captures a second", () => {
  const [rate, marginMs] = [5, 600_000];
  const schedule = new CaptureSchedule(60_000, marginMs);
  let [sessions, attempts, servedCount] = [/** @type {VoucherSession[]} */ ([]), /** @type {VoucherSession[]} */ ([]), 0];
  for (let nowMs = HOUR_MS, second = 0; second < 600 || sessions.length > 0; second++, nowMs += 1000) {
    for (let index = 0; index < 20 && second < 600; index++) {
      const amounts = { terms: { amount: 1000n, chargeReserve: 8n }, chargeReserve: 8n, charged: PRICE, reserved: 0n, captured: 0n, requiredTotal: 0n };
      const fields = { ...amounts, shard: 0, expiryMs: nowMs + 900_000, captureTimeMs: nowMs, requestTimeMs: nowMs, attemptTimeMs: 0 };
      const session = /** @type {VoucherSession} */ (/** @type {unknown} */ (fields));
      try {
        schedule.admitRequest(session, nowMs);
        servedCount += Math.sign(sessions.push(session));
      } catch (error) {
        assert.match(String(error), /captures are behind/);
      }
    }
    for (const session of sessions) {
      assert(session.expiryMs > nowMs, "a hold has expired with uncaptured charges");
      session.isClosing = session.expiryMs - nowMs < marginMs;
    }
    for (const [index, session] of attempts.entries()) {
      if (index < rate) session.captured = session.charged;
      if (index < rate || nowMs - session.attemptTimeMs >= 10_000) schedule.finishAttempt(session, index < rate ? "committed" : "failed", nowMs);
    }
    [attempts, sessions] = [attempts.filter(({ isCapturing }) => isCapturing), sessions.filter(({ captured }) => captured === 0n)];
    schedule.planCaptures(sessions, 1n, nowMs);
    for (let session; (session = schedule.startAttempt(nowMs)); ) attempts.push(session);
  }
  assert(servedCount > 600 * rate, `it has served ${servedCount} requests`);
});

test("expected failure skipped-response: a handler that skips its response after a disconnect is paid", async (context) => {
  const [shop, buyer] = [await startShop(context), new AbortController()];
  assert.equal(await shop.fetchStatus(), 200);
  /** @type {Promise<unknown>} */
  const closed = new Promise((resolve) => {
    shop.handleRequest = (_, response) => {
      response.once("close", resolve);
      buyer.abort();
    };
  });
  await assert.rejects(shop.fetchStatus(buyer.signal));
  await closed;
  const revenue = await shop.collectRevenue();
  assert.notEqual(revenue, 2n * PRICE, "bug skipped-response no longer occurs; expect this revenue, and remove the entry in docs/known-issues.md");
  assert.equal(revenue, PRICE);
});

test("after a move, a seller repeats exactly the captures that a rollback has undone", async (context) => {
  const cases = [
    { name: "no rollback", ledger: {}, expectedRevenue: PRICE },
    { name: "no rollback of a closed hold", holdAmount: PRICE, ledger: { isOpen: false }, expectedRevenue: PRICE },
    { name: "a rollback of a capture", ledger: { revenue: 0n }, expectedRevenue: PRICE },
    { name: "a rollback of the last capture", holdAmount: PRICE, ledger: { revenue: 0n }, expectedRevenue: PRICE },
    { name: "a rollback of the open", ledger: { revenue: 0n, isOpen: false }, expectedRevenue: "CollectionUnknownError" },
  ];
  for (const { name, holdAmount = 100n, ledger, expectedRevenue } of cases) {
    const shop = await startShop(context);
    const fetchPaid = await shop.createBuyer({ wallet: { client: shop.client, key: shop.key, holdAmount } });
    assert.deepEqual([(await fetchPaid(shop.url)).status, await shop.collectRevenue()], [200, PRICE], name);
    const getHold = shop.client.getHold.bind(shop.client);
    Object.assign(shop.state, ledger);
    Object.assign(shop.client, {
      getCheckpoint: () => ({ network_id: "02".repeat(16) }),
      getHold: (/** @type {import("salvora").Hold} */ hold) => getHold({ ...hold, expiryMs: hold.expiryMs - 1n }), // It sets the block time.
    });
    await shop.restartSeller();
    assert.equal(await shop.collectRevenue().catch((/** @type {Error} */ error) => error.name), expectedRevenue, name);
  }
});

/**
 * Returns the revenue of one complete response, one that a crash cuts, and its repetition.
 * @param {TestContext} context
 */
async function repeatCutResponse(context) {
  const [shop, crashDirectory] = [await startShop(context), createDirectory(context)];
  const fetchPaid = await shop.createBuyer();
  const complete = await fetchPaid(shop.url);
  assert.deepEqual([complete.url, complete.clone().url, complete.headers.has("PAYMENT-RESPONSE"), await complete.text()], [`${shop.url}/`, `${shop.url}/`, true, "content"]);
  /** @type {Promise<import("node:http").ServerResponse>} */
  const streaming = new Promise((resolve) => (shop.handleRequest = (_, response) => (response.write("part"), resolve(response))));
  const cut = await fetchPaid(shop.url);
  cpSync(join(shop.options.directory, "vouchers.jsonl"), join(crashDirectory, "vouchers.jsonl"));
  (await streaming).destroy();
  await assert.rejects(cut.text());
  [shop.options.directory, shop.handleRequest] = [crashDirectory, (_, response) => response.end("content")];
  await shop.restartSeller();
  assert.equal(await (await fetchPaid(shop.url)).text(), "content");
  return shop.collectRevenue();
}

test("the repetition of a response that a crash has cut is free", async (context) => {
  assert.equal(await repeatCutResponse(context), 2n * PRICE);
});

test("expected failure record10-2: that repetition is also free without the modules of Node.js", async (context) => {
  context.mock.method(process, "getBuiltinModule", () => undefined);
  const revenue = await repeatCutResponse(context);
  assert.notEqual(revenue, 2n * PRICE, "bug record10-2 no longer occurs; expect this revenue, and remove the entry in docs/known-issues.md");
  assert.equal(revenue, 3n * PRICE);
});

test("the caller gets the response of fetch itself, with an unread byte stream", async (context) => {
  const [shop, responses] = [await startShop(context), /** @type {Response[]} */ ([])];
  const fetchPaid = await shop.createBuyer({ fetch: (input, init) => fetch(input, init).then((response) => (responses.push(response), response)) });
  const response = await fetchPaid(shop.url);
  assert.equal(response, responses.at(-1));
  assert.equal(response.bodyUsed, false);
  const result = await response.body?.getReader({ mode: "byob" }).read(new Uint8Array(1));
  assert.deepEqual(result?.value, new TextEncoder().encode("c"));
});

test("failed bodies cause no 402, and those that the caller has aborted cost no round trip", async (context) => {
  const count = 70; // It exceeds MAX_ATTEMPTS.
  for (const isAborted of [true, false]) {
    const [shop, controller] = [await startShop(context), new AbortController()];
    const [responses, streams] = [/** @type {Response[]} */ ([]), /** @type {import("node:http").ServerResponse[]} */ ([])];
    const baseFetch = context.mock.fn(fetch);
    const fetchPaid = await shop.createBuyer({ fetch: baseFetch, wallet: { client: shop.client, key: shop.key, holdAmount: BigInt(count + 1) * PRICE } });
    shop.handleRequest = (_, response) => (response.write("part"), streams.push(response));
    while (responses.length < count) responses.push(await fetchPaid(shop.url, { signal: controller.signal }));
    const closed = streams.map((stream) => once(stream, "close"));
    const failures = responses.map((response) => assert.rejects(response.text()));
    if (isAborted) controller.abort();
    else for (const stream of streams) stream.destroy();
    await Promise.all([...closed, ...failures]);
    await setTimeout(0); // The buyer learns of a failure in a later tick.
    shop.handleRequest = (_, response) => response.end("content");
    baseFetch.mock.resetCalls();
    assert.equal((await fetchPaid(shop.url)).status, 200);
    assert.equal(baseFetch.mock.callCount(), isAborted ? 1 : count + 1);
    assert.equal(await shop.collectRevenue(), BigInt(count + 1) * PRICE);
  }
});

test("a proxy's 429 that a later request has overtaken takes nothing from the hold", async (context) => {
  const shop = await startShop(context);
  let isRefusing = false;
  /** @type {typeof fetch} */
  const fetchThroughProxy = async (input, init) => {
    if (!isRefusing) return fetch(input, init);
    isRefusing = false;
    assert.equal((await fetchPaid(shop.url)).status, 200);
    return new Response(null, { status: 429 });
  };
  const fetchPaid = await shop.createBuyer({ fetch: fetchThroughProxy, wallet: { client: shop.client, key: shop.key, holdAmount: 3n * PRICE } });
  assert.equal((await fetchPaid(shop.url)).status, 200);
  isRefusing = true;
  assert.deepEqual([(await fetchPaid(shop.url)).status, (await fetchPaid(shop.url)).status, await shop.collectRevenue()], [429, 200, 3n * PRICE]);
});
