// Follows accounts on a real cluster that charges fees.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Client, SigningKey, signTransfer, watchPayments } from "salvora";

import { startNetwork } from "../../../internal/service/dashboard/testnetwork.js";
import { Connection } from "../dist/connection.js";
import { FeedCheck } from "../dist/feedcheck.js";
import { readDebit } from "../dist/blocks.js";
import { Reader } from "../dist/encoding.js";
import { readTransfer } from "../dist/transfer.js";
import { PageStartSchema, WatchPaymentsRequestSchema, WatchPaymentsResponseSchema } from "../dist/generated/salvora/v1/gateway_pb.js";
import { LightClient } from "../dist/lightclient.js";

const FEE = 100n;
const ACCOUNT_PRICE = 1000n;
const OPENING_BALANCE = 1_000_000n;

const { directory, gatewayURL: url, runCommand, listValidators } = await startNetwork("--fee", `${FEE}`, "--account-price", `${ACCOUNT_PRICE}`);
const runJSONCommand = (/** @type {string[]} */ ...command) => /** @type {unknown} */ (JSON.parse(runCommand(...command)));
const checkpoint = /** @type {import("salvora").Checkpoint} */ (runJSONCommand("checkpoint", "--dir", "net"));
runCommand("key", "development", "--index", "0", "--out", "payer.json");
const payer = SigningKey.fromKeyFile(readFileSync(join(directory, "payer.json"), "utf8"));
const client = new Client({ urls: [url], checkpoint });

test("a payer's feed sums to its balance, with fees and account prices", async () => {
  for (const amounts of [[3n, 4n, ACCOUNT_PRICE], [2n ** 60n]]) {
    const payments = amounts.map((amount) => ({ payee: new SigningKey(randomBytes(32)).address, amount }));
    await client.submitTransfer(signTransfer(payer, { networkId: checkpoint.network_id, payments, maxCharge: BigInt(payments.length) * (FEE + ACCOUNT_PRICE) }));
  }
  let balance = OPENING_BALANCE;
  for await (const { events } of watchPayments({ url, address: payer.address, checkpoint, signal: AbortSignal.timeout(60_000) })) {
    for (const event of events) balance += event.received - event.sent - event.fee - event.accountPrice;
    if (events.at(-1)?.status === "rejected") break;
  }
  assert.equal(balance, OPENING_BALANCE - 1007n - 4n * FEE - 2n * ACCOUNT_PRICE);
  assert.equal(balance, (await client.getBalance(payer.address)).amount);
});

test("a null cursor from an empty store starts at the genesis", async () => {
  const feed = watchPayments({ url, address: payer.address, checkpoint, cursor: null, signal: AbortSignal.timeout(60_000) });
  for await (const { events } of feed) if (events.length > 0) return assert.equal(events[0]?.sent, 1007n);
  assert.fail("the feed has no event");
});

test("a feed outlasts 404 responses before its first page", async (context) => {
  const sendRequest = globalThis.fetch;
  let retryCount = 0;
  /** @type {typeof fetch} */
  const failGatewayRequest = (input, options) =>
    retryCount === 0 && new Request(input).url.includes("GatewayService") ? Promise.resolve(new Response(null, { status: 404 })) : sendRequest(input, options);
  context.mock.method(globalThis, "fetch", failGatewayRequest);
  const feed = watchPayments({ url, address: payer.address, checkpoint, signal: AbortSignal.timeout(60_000), onRetry: () => retryCount++ });
  assert.equal((await feed.next()).done, false);
  assert.notEqual(retryCount, 0);
  await feed.return();
});

test("known bug N58: a feed with a backlog verifies a signature for each root block", async (context) => {
  const paymentCount = 16;
  const address = new SigningKey(randomBytes(32)).address;
  const recentCheckpoint = /** @type {import("salvora").Checkpoint} */ (runJSONCommand("checkpoint", "--dir", "net"));
  // Each payment is final before the next is sent, so each has its own root block.
  for (let count = 0; count < paymentCount; count++) {
    await client.submitTransfer(signTransfer(payer, { networkId: checkpoint.network_id, payments: [{ payee: address, amount: ACCOUNT_PRICE }], maxCharge: FEE }));
  }
  const sumSignerKeys = context.mock.method(/** @type {{ sumSignerKeys: () => unknown }} */ (/** @type {unknown} */ (LightClient.prototype)), "sumSignerKeys");
  let eventCount = 0;
  for await (const { events } of watchPayments({ url, address, checkpoint: recentCheckpoint, signal: AbortSignal.timeout(90_000) })) {
    eventCount += events.length;
    if (eventCount >= paymentCount) break;
  }
  assert.equal(eventCount, paymentCount);
  assert.ok(sumSignerKeys.mock.callCount() >= paymentCount, "known bug N58 no longer occurs: invert this assertion, and update the README");
});

test("a feed from a validator's URL fails with the cause", async () => {
  const feed = watchPayments({ url: String(listValidators()[0]?.api_url), address: payer.address, checkpoint, signal: AbortSignal.timeout(60_000) });
  await assert.rejects(feed.next(), /is not a gateway/);
});

test("a validator's payouts sum to its balance", async () => {
  const { identity } = /** @type {{ identity: string }} */ (runJSONCommand("validator", "status", "--config", "net/validators/0/config.toml", "--json"));
  let balance = 0n;
  for await (const { payouts } of watchPayments({ url, address: identity, checkpoint, signal: AbortSignal.timeout(90_000) })) {
    for (const { amount } of payouts) balance += amount;
    if (balance > 0n && balance === (await client.getBalance(identity)).amount) return;
  }
  assert.fail(`the payouts sum to ${balance}, which is zero or not the balance`);
});

/** @typedef {import("../dist/generated/salvora/v1/gateway_pb.js").WatchPaymentsResponse} Message */

/**
 * Returns the first message of a feed.
 * @param {string} address
 * @param {string} [cursor]
 */
async function fetchFirstMessage(address, cursor) {
  const call = new AbortController();
  for await (const message of new Connection(url).gateway.watchPayments({ address, cursor }, { signal: call.signal })) {
    call.abort();
    return message;
  }
  return assert.fail("the feed has no message");
}

/** @param {Message} message */
function encodeEnvelope(message) {
  const data = toBinary(WatchPaymentsResponseSchema, message);
  const envelope = Buffer.concat([Buffer.alloc(5), data]);
  envelope.writeUInt32BE(data.length, 1);
  return envelope;
}

/**
 * Replaces the next feed by one message, whose bytes arrive in partCount parts. onPart runs before each of them.
 * @param {import("node:test").TestContext} context
 * @param {Message} message
 */
function replaceNextFeed(context, message, partCount = 1, onPart = () => {}) {
  const envelope = encodeEnvelope(message);
  /** @param {AbortSignal | null | undefined} signal */
  async function* generateParts(signal) {
    for (let index = 0, size = Math.ceil(envelope.length / partCount); index < partCount; index++) {
      await new Promise(setImmediate);
      onPart();
      signal?.throwIfAborted();
      yield envelope.subarray(index * size, (index + 1) * size);
    }
  }
  /** @type {typeof fetch} */
  const fetchMessage = (_, options) => {
    const body = /** @type {BodyInit} */ (/** @type {unknown} */ (generateParts(options?.signal)));
    return Promise.resolve(new Response(body, { headers: { "Content-Type": "application/connect+proto" } }));
  };
  context.mock.method(globalThis, "fetch", fetchMessage, { times: 1 });
}

/**
 * @param {string} address
 * @param {(error: Error) => void} [onRetry]
 */
async function readFirstPage(address, onRetry) {
  for await (const page of watchPayments({ url, address, checkpoint, onRetry, signal: AbortSignal.timeout(60_000) })) return page;
  return assert.fail("the feed has no page");
}

test("the page of another account or cursor skips no event", async (context) => {
  const { events, cursor } = await fetchFirstMessage(payer.address);
  assert(events.length > 0);
  for (const message of [await fetchFirstMessage(new SigningKey(randomBytes(32)).address), await fetchFirstMessage(payer.address, cursor)]) {
    replaceNextFeed(context, message);
    let failure = "";
    assert.equal((await readFirstPage(payer.address, (error) => (failure ||= error.message))).events.length, events.length);
    assert.match(failure, /not for this address and cursor/);
  }
});

test("a debit with an altered account price is invalid", async (context) => {
  const message = await fetchFirstMessage(payer.address);
  const { transferProof } = message.events[0] ?? assert.fail("the page has no event");
  const reader = new Reader(transferProof);
  reader.readList(readTransfer);
  const { encoding } = reader.readList(readDebit)[0] ?? assert.fail("the group has no debit");
  encoding.set([(encoding.at(-1) ?? 0) ^ 1], encoding.length - 1);
  replaceNextFeed(context, message);
  await assert.rejects(readFirstPage(payer.address), { name: "InvalidProofError", message: /does not match/ });
});

test("a page verifies its oldest epochs first, because the later ones can retire their committees", async (context) => {
  const { identity } = /** @type {{ identity: string }} */ (runJSONCommand("validator", "status", "--config", "net/validators/0/config.toml", "--json"));
  const verifyPastHeader = context.mock.method(Connection.prototype, "verifyPastHeader");
  const listEpochs = () => verifyPastHeader.mock.calls.map((call) => call.arguments[1].root.header.epoch);
  await readFirstPage(identity);
  const [payoutEpoch = assert.fail("the page has no payout")] = listEpochs();
  while (Math.max(...listEpochs()) <= payoutEpoch) await client.getBalance(identity);
  await client.submitTransfer(await client.createTransfer(payer, { payments: [{ payee: identity, amount: 1n }] }));
  do verifyPastHeader.mock.resetCalls();
  while ((await readFirstPage(identity)).events.length === 0);
  assert.deepEqual(listEpochs(), listEpochs().sort((first, second) => first - second));
});

test("a page whose bytes are arriving outlasts the timeout for silence", async (context) => {
  const cursor = "c1.1-0.1-0";
  const message = create(WatchPaymentsResponseSchema, { cursor, start: create(PageStartSchema, { address: payer.address }) });
  context.mock.timers.enable({ apis: ["setTimeout"] });
  replaceNextFeed(context, message, 6, () => context.mock.timers.tick(5_000));
  assert.equal((await readFirstPage(payer.address, (error) => assert.fail(error))).cursor, cursor);
});

/**
 * Returns the URL of a server that passes on the gateway's feeds without their events, and refuses all other calls.
 * @param {import("node:test").TestContext} context
 */
async function startOmittingGateway(context) {
  const server = createServer((request, response) => {
    const forwardFeed = async () => {
      assert.match(String(request.url), /WatchPayments$/);
      const call = new AbortController();
      response.writeHead(200, { "Content-Type": "application/connect+proto" }).on("close", () => call.abort());
      const query = fromBinary(WatchPaymentsRequestSchema, (await buffer(request)).subarray(5));
      for await (const message of new Connection(url).gateway.watchPayments(query, call)) response.write(encodeEnvelope({ ...message, events: [] }));
    };
    forwardFeed().catch(() => response.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

/**
 * Follows a feed until it has compared maxSampleCount balances, and calls onSample after each of the others.
 * @param {import("node:test").TestContext} context
 * @param {Omit<import("salvora").FeedOptions, "checkpoint">} options
 * @param {number} maxSampleCount
 * @param {() => Promise<unknown>} onSample
 */
async function readCheckedFeed(context, options, maxSampleCount, onSample) {
  const { mock } = context.mock.method(/** @type {{ checkSample: () => void }} */ (/** @type {unknown} */ (FeedCheck.prototype)), "checkSample");
  let sampleCount = 0;
  for await (const { cursor } of watchPayments({ ...options, checkpoint, signal: AbortSignal.timeout(120_000) })) {
    assert(cursor);
    if (mock.callCount() === sampleCount) continue;
    if (++sampleCount === maxSampleCount) return;
    await onSample();
  }
  assert.fail(`the feed has compared ${sampleCount} balances, expected ${maxSampleCount}`);
}

const sendPayment = async (/** @type {string} */ payee, /** @type {bigint} */ amount) =>
  client.submitTransfer(await client.createTransfer(payer, { payments: [{ payee, amount }] }));

test("a feed fails if the balance shows an omitted event", async (context) => {
  const options = { url: await startOmittingGateway(context), balanceUrls: [url], address: new SigningKey(randomBytes(32)).address };
  const feed = readCheckedFeed(context, options, 4, () => sendPayment(options.address, 7n));
  await assert.rejects(feed, { name: "InvalidProofError", message: /the gateway has omitted one/ });
});

test("a complete feed agrees with the balance, with fees, account prices and rejections", async (context) => {
  const sendPayments = () =>
    Promise.all([sendPayment(new SigningKey(randomBytes(32)).address, 1n), sendPayment(payer.address, 2n), sendPayment(payer.address, 2n ** 60n)]);
  await assert.doesNotReject(readCheckedFeed(context, { url, address: payer.address }, 3, sendPayments));
});
