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
import { Client, InvalidProofError, SigningKey, signTransfer, watchPayments } from "salvora";

import { startNetwork } from "../../../internal/service/dashboard/testnetwork.js";
import { advanceCursor, createGenesisCursor } from "../dist/accountcursor.js";
import { readDebits } from "../dist/debits.js";
import { FeedBuffer } from "../dist/feedbuffer.js";
import { Connection } from "../dist/connection.js";
import { readDebit, verifyAncestry } from "../dist/blocks.js";
import { Reader } from "../dist/encoding.js";
import { readTransfer } from "../dist/transfer.js";
import { GapSchema, PageStartSchema, WatchPaymentsRequestSchema, WatchPaymentsResponseSchema } from "../dist/generated/salvora/v1/gateway_pb.js";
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

test("a feed with a backlog verifies no signature for each root block", async (context) => {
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
  assert.ok(sumSignerKeys.mock.callCount() < paymentCount / 2, `${sumSignerKeys.mock.callCount()} signatures were verified`);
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

test("a feed proves events from before its checkpoint, and refuses one whose root block is not in the chain", async (context) => {
  let recent = checkpoint;
  while (recent.epoch <= checkpoint.epoch + 1) recent = /** @type {import("salvora").Checkpoint} */ (runJSONCommand("checkpoint", "--dir", "net"));
  assert.equal((await readNextPage({ address: payer.address, checkpoint: recent })).events[0]?.sent, 1007n);

  const message = await fetchFirstMessage(payer.address);
  const { blockProof } = message.events[0] ?? assert.fail("the page has no event");
  const { bodyHash } = verifyAncestry(blockProof).final.root.header;
  const index = Buffer.from(blockProof).indexOf(bodyHash);
  blockProof[index] = (blockProof[index] ?? 0) ^ 1;
  replaceNextFeed(context, message);
  await assert.rejects(readFirstPage(payer.address), { name: "InvalidProofError", message: /not in the live chain/ });
});

test("a page whose bytes are arriving outlasts the timeout for silence", async (context) => {
  const address = new SigningKey(randomBytes(32)).address;
  const message = create(WatchPaymentsResponseSchema, { cursor: "c1.1-0.1-0", start: create(PageStartSchema, { address }) });
  context.mock.timers.enable({ apis: ["setTimeout"] });
  let remainingParts = 6;
  replaceNextFeed(context, message, remainingParts, () => {
    context.mock.timers.tick(5_000);
    if (--remainingParts === 0) context.mock.timers.reset(); // The read of the balance is real.
  });
  assert.match((await readFirstPage(address, (error) => assert.fail(error))).cursor, /^c3\./);
});

/**
 * Returns the URL of a server that passes on the gateway's feeds without the omitted transfers, and every other call unless refusesBalances.
 * @param {import("node:test").TestContext} context
 * @param {(id: string) => boolean} isOmitted
 */
async function startOmittingGateway(context, isOmitted, refusesBalances = false) {
  const server = createServer((request, response) => {
    const forwardCall = async () => {
      const [path, body] = [String(request.url), await buffer(request)];
      assert(!(refusesBalances && path.endsWith("GetBalance")));
      if (!path.endsWith("WatchPayments")) {
        const answer = await fetch(url + path, { method: "POST", body, headers: { "Content-Type": "application/proto" } });
        return void response.writeHead(answer.status, { "Content-Type": String(answer.headers.get("Content-Type")) }).end(Buffer.from(await answer.arrayBuffer()));
      }
      const call = new AbortController();
      response.writeHead(200, { "Content-Type": "application/connect+proto" }).on("close", () => call.abort());
      for await (const message of new Connection(url).gateway.watchPayments(fromBinary(WatchPaymentsRequestSchema, body.subarray(5)), call)) {
        let blockProof = message.events[0]?.blockProof ?? new Uint8Array();
        const events = message.events.map((event) => ({ ...event, blockProof: (blockProof = event.blockProof.length > 0 ? event.blockProof : blockProof) }));
        response.write(encodeEnvelope({ ...message, events: events.filter(({ transfer }) => !isOmitted(String(transfer?.id))) }));
      }
    };
    forwardCall().catch(() => response.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

/**
 * Returns the id of a transfer that is settled or rejected.
 * @param {SigningKey} key
 * @param {string} payee
 * @param {bigint} amount
 */
async function sendPayment(key, payee, amount) {
  const transfer = signTransfer(key, { networkId: checkpoint.network_id, payments: [{ payee, amount }], maxCharge: FEE + ACCOUNT_PRICE });
  await client.settleTransfer(transfer);
  return transfer.id;
}

/** @param {Partial<import("salvora").FeedOptions> & { address: string }} options */
const openFeed = (options) => watchPayments({ url, checkpoint: client.getCheckpoint(), signal: AbortSignal.timeout(120_000), ...options });

/** @param {Parameters<typeof openFeed>[0]} options */
async function readNextPage(options) {
  for await (const page of openFeed(options)) return page;
  return assert.fail("the feed has no page");
}

test("no subset of omitted events is accepted, also of amounts that cancel", async (context) => {
  const merchant = new SigningKey(randomBytes(32));
  const { address } = merchant;
  await sendPayment(payer, address, 10n * ACCOUNT_PRICE);
  const start = await readNextPage({ address, cursor: "now" });
  const ids = await Promise.all([
    sendPayment(payer, address, 500n),
    sendPayment(payer, address, 500n),
    sendPayment(merchant, payer.address, 500n - FEE),
    sendPayment(merchant, payer.address, 2n ** 60n),
  ]);
  const position = { address, cursor: start.cursor, checkpoint: start.checkpoint };
  const checkSubset = async (/** @type {number} */ subset) => {
    const proxyUrl = await startOmittingGateway(context, (id) => Boolean((subset >> ids.indexOf(id)) & 1));
    await assert.rejects(readNextPage({ ...position, url: proxyUrl }), { name: "IncompleteError", message: /the events lack/ }, `subset ${subset}`);
  };
  // The feeds share one thread, so more of them would delay each other's reads beyond their timeout.
  for (let subset = 1; subset < 2 ** ids.length; subset += 3) await Promise.all([subset, subset + 1, subset + 2].map(checkSubset));
  const page = await readNextPage({ ...position, url: await startOmittingGateway(context, () => false) });
  assert.deepEqual(page.events.map(({ transfer }) => transfer.id).sort(), [...ids].sort());

  const debits = [];
  for await (const events of readDebits({ url, checkpoint: start.checkpoint, payer: address, firstIndex: 1n, lastIndex: 2n })) debits.push(...events);
  assert.deepEqual(debits.map(({ debitIndex }) => debitIndex), [2n, 1n]);
  await assert.rejects(readDebits({ url, checkpoint: start.checkpoint, payer: address, firstIndex: 1n, lastIndex: 3n }).next(), /does not prove debit 3/);
});

test("a feed fails if the balance shows an omitted event", async (context) => {
  const address = new SigningKey(randomBytes(32)).address;
  const feed = openFeed({ address, url: await startOmittingGateway(context, () => true) });
  let { cursor } = (await feed.next()).value ?? assert.fail("the feed has no page");
  const id = await sendPayment(payer, address, 7n);
  await assert.rejects(async () => {
    for await (const page of feed) ({ cursor } = page);
  }, InvalidProofError);
  assert.equal((await readNextPage({ address, cursor, checkpoint })).events[0]?.transfer.id, id, "the last cursor is before the omitted event");
});

test("a gateway that is the only node cannot prevent the check", async (context) => {
  const proxyUrl = await startOmittingGateway(context, () => true, true);
  await assert.rejects(readNextPage({ address: payer.address, url: proxyUrl, timeoutMs: 2_000 }), { name: "IncompleteError", message: /no node proves the account/ });
});

test("the Go and TypeScript feeds continue from each other's cursors, and refuse that of another account", async () => {
  const address = new SigningKey(randomBytes(32)).address;
  const { cursor } = await readNextPage({ address, cursor: "now" });
  await sendPayment(payer, address, 7n);
  const statement = /** @type {{ closing_balance: string, cursor: string }} */ (
    runJSONCommand("statement", address, "--dir", "net", "--gateway", url, "--url", url, "--cursor", cursor, "--out", "statement.csv", "--json")
  );
  assert.equal(statement.closing_balance, "7");
  const id = await sendPayment(payer, address, 8n);
  assert.deepEqual((await readNextPage({ address, cursor: statement.cursor })).events.map(({ transfer }) => transfer.id), [id]);
  await assert.rejects(readNextPage({ address: payer.address, cursor }), /belongs to another account/);
  await assert.rejects(readNextPage({ address, cursor: "c2.00000000000000000000000000000000.5-0.5-0" }), /before a migration/);
});

test("a long backlog is proved before its first page, and is then read again", () => {
  const start = createGenesisCursor(checkpoint.network_id, payer.address, 1);
  const events = Array.from({ length: 2500 }, (_, index) => ({
    header: /** @type {import("../dist/headers.js").ShardHeader} */ ({ shard: 0, timestampMs: 0n }), offset: BigInt(65536 + index), balance: 1n, debitCount: 0n,
  }));
  const end = events.reduce(advanceCursor, start);
  const feedBuffer = new FeedBuffer(start, 1);
  feedBuffer.setTargets([end]);
  feedBuffer.addEvents(events);
  assert.deepEqual(feedBuffer.takePages(end), []);
  feedBuffer.addEvents(events);
  const pages = [...feedBuffer.targets].flatMap((target) => {
    assert.deepEqual(feedBuffer.getShortfall(target), { balance: 0n, debitCount: 0n });
    return feedBuffer.takePages(target);
  });
  assert.deepEqual(pages.map(({ cursor }) => cursor.balance), [1000n, 2000n, 2500n]);
  assert.deepEqual(pages.flatMap((page) => page.events), events);
});

test("a feed fails if a gateway repeats a gap", async (context) => {
  const address = new SigningKey(randomBytes(32)).address;
  const { cursor } = await readNextPage({ address, cursor: "now" });
  await sendPayment(payer, address, ACCOUNT_PRICE);
  const gap = toBinary(GapSchema, create(GapSchema, { resumeCursor: cursor, start: { address, cursor } }));
  const end = Buffer.from(JSON.stringify({ error: { code: "not_found", message: "pruned", details: [{ type: GapSchema.typeName, value: Buffer.from(gap).toString("base64") }] } }));
  const envelope = Buffer.concat([Buffer.from([2, 0, 0, 0, 0]), end]);
  envelope.writeUInt32BE(end.length, 1);
  const sendRequest = globalThis.fetch;
  /** @type {typeof fetch} */
  const answerWithGap = (input, options) =>
    new Request(input).url.endsWith("WatchPayments") ? Promise.resolve(new Response(envelope, { headers: { "Content-Type": "application/connect+proto" } })) : sendRequest(input, options);
  context.mock.method(globalThis, "fetch", answerWithGap);
  await assert.rejects(readNextPage({ address, cursor, timeoutMs: 3_000, signal: AbortSignal.timeout(30_000) }), { name: "IncompleteError", message: /the events lack credits of 1000/ });
});

test("the cursor after a repeated gap outlasts the pruning during two reads, and skips no stored event of a quiet account", () => {
  const start = { ...createGenesisCursor(checkpoint.network_id, payer.address, 1), hasGap: true };
  for (const [eventCount, minSkippedCount, maxSkippedCount] of /** @type {const} */ ([[16_000, 2000, 2200], [800, 0, 0]])) {
    const events = Array.from({ length: eventCount }, (_, index) => ({
      header: /** @type {import("../dist/headers.js").ShardHeader} */ ({ shard: 0, timestampMs: BigInt((index * 160_000) / eventCount) }),
      offset: BigInt(65536 + index), balance: 1n, debitCount: 0n,
    }));
    const end = { ...events.reduce(advanceCursor, start), rootBlock: `9-160000-${"0".repeat(32)}` };
    const feedBuffer = new FeedBuffer(start);
    feedBuffer.setTargets([end]);
    feedBuffer.addEvents(events);
    const { cursor } = feedBuffer.ages.skipOldest(start, 5000);
    assert.ok(cursor.balance >= minSkippedCount && cursor.balance <= maxSkippedCount, `${cursor.balance} of ${eventCount} events are skipped`);
    const resumed = new FeedBuffer(cursor);
    resumed.setTargets([end]);
    resumed.addEvents(events.slice(minSkippedCount));
    assert.deepEqual(resumed.getShortfall(end), { balance: 0n, debitCount: 0n });
  }
});
