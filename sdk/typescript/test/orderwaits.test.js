// Checks the bounds on a payer's waits for its journal and for other shards.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Payer, SigningKey } from "salvora";

import { JournalWriter } from "../dist/orderjournal.js";
import { PayeeLocator } from "../dist/payeelocator.js";

const key = new SigningKey(new Uint8Array(32));

test("a silent journal delays only the reads before its timeout, and its late answer counts", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  /** @type {((records: Uint8Array[]) => void)[]} */
  const answers = [];
  const writer = new JournalWriter({ readRecords: () => new Promise((resolve) => answers.push(resolve)), appendRecord() {} }, key, "00".repeat(16), () => "");
  const { signal } = new AbortController();
  const firstRead = writer.readRecords(signal);
  await assert.rejects(writer.readRecords(AbortSignal.abort()), { name: "AbortError" });
  context.mock.timers.tick(30_000);
  await assert.rejects(firstRead, { name: "TimeoutError" });
  await assert.rejects(writer.readRecords(signal), { name: "TimeoutError" });
  await new Promise(setImmediate);
  assert.equal(answers.length, 1);
  answers[0]?.([]);
  await new Promise(setImmediate);
  assert.deepEqual(await writer.readRecords(signal), []);
});

test("S11: a payee's owner is read once for each slot version, and a failed read covers every shard", async () => {
  const owners = [2, 3];
  const locator = new PayeeLocator(async () => (await Promise.resolve(owners.shift())) ?? assert.fail("unavailable"));
  const readMask = (/** @type {bigint} */ slotVersion) =>
    locator.readDestinationMask(/** @type {never} */ ({ slotVersion }), /** @type {never} */ ({ payments: [{ payee: key.address }] }));
  assert.deepEqual([await readMask(1n), await readMask(1n), await readMask(2n), await readMask(3n)], [4n, 4n, 8n, 2n ** 64n - 1n]);
});

test("after a slot move, neither an order nor its repetition waits for a credit to a stalled shard", async () => {
  const [stalledShard, payerShard, payeeShard] = [0, 1, 2];
  const timestampMs = BigInt(Date.now());
  const heads = [stalledShard, payerShard, payeeShard].map((shard) => ({
    header: { shard, slotVersion: 1n, sent: shard === payerShard ? [1n, 0n, 1n] : [0n, 0n, 0n], cursors: [0n, shard === payeeShard ? 1n : 0n, 0n] },
    confirmed: [],
    root: { header: { height: 0n } },
  }));
  const outcome = { debitIndex: 1n, status: "committed", timestampMs };
  /** @type {bigint[]} */
  const recordedMasks = [];
  const client = {
    getCheckpoint: () => ({ network_id: "00".repeat(16), genesis_timestamp_ms: 1 }),
    getBalance: () => Promise.resolve({ exists: true, amount: 9n, debitCount: 0n, blockTimeMs: timestampMs, timestampMs }),
    getPrices: () => ({ current: { fee: 0n, accountPrice: 0n } }),
    computeFees: () => 0n,
    getLimitedCharge: () => Promise.resolve(0n),
    fetchOutcome: () => Promise.resolve({ status: "committed", outcome, final: heads[payerShard], destinationMask: 1n << BigInt(payeeShard) }),
    getRootHeight: () => 0n,
    readHeads: (/** @type {AbortSignal} */ _, /** @type {bigint} */ minRootHeight) => Promise.resolve(minRootHeight === 0n ? heads : assert.fail("the order waits")),
    recordCredits: (/** @type {unknown} */ _, /** @type {bigint} */ mask) => recordedMasks.push(mask),
    payees: new PayeeLocator(() => Promise.resolve(payeeShard)),
  };
  const payer = new Payer(/** @type {never} */ (client), key);
  for (const expectedIsRepeat of [false, true]) {
    const { status, isRepeat } = await payer.payOrder({ name: "invoice", payments: [{ payee: key.address, amount: 1n }] });
    assert.deepEqual([status, isRepeat], ["settled", expectedIsRepeat]);
  }
  assert.deepEqual(recordedMasks, [4n, 4n, 4n]);
});
