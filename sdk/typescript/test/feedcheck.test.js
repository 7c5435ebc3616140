// Runs the comparison of a feed with balances on scripted pages.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { formatAddress } from "salvora";

import { FeedCheck } from "../dist/feedcheck.js";

/** @import { PaymentEvent } from "salvora" */
/** @typedef {Partial<Pick<PaymentEvent, "received" | "sent" | "feeCount">>} Change */
/** @typedef {{ before?: Change, during?: Change, payout?: bigint, balance?: bigint }} Sample The read fails without a balance. */

const OMISSION = { name: "InvalidProofError", message: /omitted one; read from the genesis at another gateway/ };

/**
 * Delivers three pages for each sample. The second still precedes the sample's end.
 * @param {import("node:test").TestContext} context
 * @param {Sample[]} samples
 */
async function checkSamples(context, samples, address = formatAddress(new Uint8Array(32))) {
  let height = 0;
  /** @type {bigint | undefined} */
  let amount;
  const clock = context.mock.method(performance, "now", () => height * 60_000);
  const sampleBalance = () => (amount === undefined ? Promise.reject(new Error("unavailable")) : Promise.resolve({ amount, endCursor: `c1.${height + 2}-0` }));
  const check = new FeedCheck({ sampleBalance }, address, "", context.signal);
  const deliverPage = async (/** @type {Change} */ change = {}, payout = 0n) => {
    const event = /** @type {PaymentEvent} */ ({ received: 0n, sent: 0n, feeCount: 0n, ...change });
    check.checkPage({ events: [event], payouts: [{ amount: payout, timestampMs: 0n }], cursor: `c1.${++height}-0` });
    await setImmediate();
  };
  try {
    for (const { before, during, payout, balance } of samples) {
      amount = balance;
      await deliverPage(before, payout);
      await deliverPage();
      await deliverPage(during);
    }
  } finally {
    clock.mock.restore();
  }
}

test("a balance that the events do not explain fails the feed, also after a failed read", async (context) => {
  for (const balance of [104n, 106n]) {
    await assert.rejects(checkSamples(context, [{ balance: 100n }, {}, { before: { received: 5n }, balance }]), OMISSION);
  }
});

test("a balance may or may not include the events during its read", async (context) => {
  const during = { received: 5n, sent: 20n, feeCount: 1n };
  for (const balance of [107n, 112n, 84n, 89n]) {
    await assert.doesNotReject(checkSamples(context, [{ balance: 100n }, { payout: 7n, during, balance }, { balance: 89n }]));
  }
});

test("an unknown fee explains no rise of the balance, and no later fall", async (context) => {
  const [first, before] = [{ balance: 100n }, { sent: 20n, feeCount: 1n }];
  await assert.doesNotReject(checkSamples(context, [first, { before, balance: 70n }, { balance: 70n }]));
  await assert.rejects(checkSamples(context, [first, { before, balance: 81n }]), OMISSION);
  for (const balance of [69n, 71n]) await assert.rejects(checkSamples(context, [first, { before, balance: 70n }, { balance }]), OMISSION);
});

test("the credits of the bond address need no balance", async (context) => {
  const address = formatAddress(Buffer.from("Salvora validator bond, format 1"));
  await assert.doesNotReject(checkSamples(context, [{ balance: 0n }, { before: { received: 5n }, balance: 0n }], address));
});
