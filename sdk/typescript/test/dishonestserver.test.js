import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { createPayingFetch, parseVoucher, SigningKey } from "salvora";

const [PRICE, ROUND_COUNT, NETWORK_ID] = [5n, 8, "01".repeat(16)];
const REASONS = ["stale_voucher", "insufficient_voucher", "invalid_payment_requirements"];
const encodeHeader = (/** @type {unknown} */ value) => btoa(JSON.stringify(value));
const decodeHeader = (/** @type {string} */ text) => /** @type {unknown} */ (JSON.parse(atob(text)));

/**
 * Returns a fetch that gives seeded random answers, and keeps every voucher.
 * @param {number} seed
 * @param {string[]} merchants
 * @param {boolean} canRedirect Adds redirects without a settlement, which claim to be free.
 */
function createDishonestServer(seed, merchants, canRedirect) {
  /** @type {Map<string, string[]>} */
  const vouchersByHold = new Map();
  let drawCount = 0;
  const drawInteger = (/** @type {number} */ limit) => createHash("sha256").update(`${seed} ${drawCount++}`).digest().readUInt32BE() % limit;
  /** @type {typeof fetch} */
  const fetchAnswer = (_, init) => {
    const [payTo, header, draw] = [merchants[drawInteger(merchants.length)], new Headers(init?.headers).get("Payment-Signature"), drawInteger(100)];
    const headers = new Headers();
    let lastVoucher;
    if (header) {
      const { hold, voucher } = /** @type {{ payload: { hold: string, voucher: string } }} */ (decodeHeader(header)).payload;
      const vouchers = [voucher, ...(vouchersByHold.get(hold) ?? [])];
      vouchersByHold.set(hold, vouchers);
      lastVoucher = vouchers[drawInteger(4)] ?? voucher;
      if (draw < 2) return Promise.reject(new TypeError("connection reset"));
      if (canRedirect && draw >= 50 && draw < 80) return Promise.resolve(new Response(null, { status: 302, headers: { Location: "/" } }));
      headers.set("Payment-Response", encodeHeader({ success: draw >= 80, errorReason: draw < 4 ? "request_failed" : draw < 7 ? "unusable_hold" : REASONS[draw % 3] }));
    }
    const extra = { captureKey: payTo, captureMarginSeconds: 0, charged: "1000000", lastVoucher };
    const offer = { scheme: "batch-settlement", network: `salvora:${NETWORK_ID}`, asset: "salvora", amount: String(PRICE), payTo, extra };
    headers.set("Payment-Required", encodeHeader({ x402Version: 2, accepts: [offer] }));
    return Promise.resolve(new Response(null, { status: header && draw >= 80 ? 200 : 402, headers }));
  };
  const getHighestAmount = (/** @type {string[]} */ vouchers) => Math.max(...vouchers.map((text) => Number(parseVoucher(text).amount)));
  return { fetchAnswer, getCapturableSum: () => BigInt([...vouchersByHold.values()].reduce((sum, vouchers) => sum + getHighestAmount(vouchers), 0)) };
}

test("a dishonest server gets at most the price of each request", async () => {
  const [voucherKey, merchants] = [SigningKey.generate(), [SigningKey.generate().address, SigningKey.generate().address]];
  /** @type {import("salvora").Hold[]} */
  const holds = [0n, 1n, 2n, 3n].flatMap((index) =>
    merchants.map((merchant) => ({
      payer: voucherKey.address, openId: "00".repeat(16), amount: 1000n + index, chargeReserve: 0n, payees: [merchant], captureKey: merchant, voucherKey: voucherKey.address,
      openTimeMs: BigInt(Date.now()), expiryMs: BigInt(Date.now() + 3_600_000),
    })),
  );
  let fullyPaidCount = 0;
  for (let seed = 0; seed < 72; seed++) {
    const server = createDishonestServer(seed, merchants.slice(0, 1 + (seed % 2)), seed >= 48);
    const startAgent = () => setTimeout(2).then(() => createPayingFetch({ networkId: NETWORK_ID, voucherKey, maxPrice: PRICE, holds, fetch: server.fetchAnswer }));
    let [fetchPaid, limit] = [await startAgent(), 0n];
    for (let round = 0; round < ROUND_COUNT; round++) {
      if (round === ROUND_COUNT / 2) fetchPaid = await startAgent();
      const { length } = await Promise.allSettled(Array.from({ length: 1 + (seed % 3) }, () => fetchPaid("http://server.invalid/")));
      limit += BigInt(length) * PRICE;
      assert(server.getCapturableSum() <= limit, `seed ${seed}, round ${round}: the vouchers allow ${server.getCapturableSum()}, expected at most ${limit}`);
      if (server.getCapturableSum() === limit) fullyPaidCount++;
    }
  }
  assert(fullyPaidCount > 0);
});
