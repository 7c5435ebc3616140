// Runs the cases of the Go client's rule for orders.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { computeOrderId, DebitLog, getEarliestTime, isCreationTimeValid, isProofRecent } from "../dist/debitlog.js";

/**
 * @typedef {{ count: bigint, timestamp_ms: bigint }} BoundaryCase
 * @typedef {object} PolicyCases
 * @property {{ name: string, id: string }[]} ids
 * @property {{ created_at_ms: bigint, now_ms: bigint, block_time_ms: bigint, is_valid: boolean, earliest_ms: bigint }[]} creation_times
 * @property {{ block_time_ms: bigint, now_ms: bigint, is_recent: boolean }[]} proof_ages
 * @property {{ name: string, debits: { index: bigint, timestamp_ms: bigint }[], boundaries: BoundaryCase[], account: BoundaryCase,
 *   earliest_ms: bigint, genesis_ms: bigint, anchor_ms: bigint, is_usable: boolean, gap: bigint[] }[]} anchors
 */

const text = readFileSync(new URL("../../../internal/core/orders/testdata/policy.json", import.meta.url), "utf8");
/** @type {unknown} */
const parsed = JSON.parse(text, (_, /** @type {unknown} */ value) => (typeof value === "number" ? BigInt(value) : value));
const cases = /** @type {PolicyCases} */ (parsed);

test("ids, creation times and proof ages follow the shared cases", () => {
  for (const { name, id } of cases.ids) assert.equal(computeOrderId(name), id);
  for (const name of ["", "\ud800"]) assert.throws(() => computeOrderId(name), RangeError);
  for (const row of cases.creation_times) {
    assert.deepEqual([isCreationTimeValid(row.created_at_ms, row.now_ms, row.block_time_ms), getEarliestTime(row.created_at_ms)], [row.is_valid, row.earliest_ms]);
  }
  for (const row of cases.proof_ages) assert.equal(isProofRecent(row.block_time_ms, row.now_ms), row.is_recent);
});

for (const row of cases.anchors) {
  test(`anchor: ${row.name}`, () => {
    const log = new DebitLog();
    const transfer = /** @type {import("salvora").Transfer} */ ({ id: "" });
    for (const { index, timestamp_ms } of row.debits) log.addDebit({ transfer, index, status: "committed", timestampMs: timestamp_ms });
    for (const { count, timestamp_ms } of [...row.boundaries, row.account]) log.addBoundary({ count, timestampMs: timestamp_ms });
    assert.deepEqual(log.selectAnchor(row.earliest_ms, row.account.timestamp_ms, row.genesis_ms), { anchorMs: row.anchor_ms, isUsable: row.is_usable });
    assert.deepEqual(log.getGap(row.account.count), row.gap);
  });
}
