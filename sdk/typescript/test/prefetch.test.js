// Reads an archive backwards, in which each download takes one step.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { SegmentPrefetcher } from "../dist/prefetch.js";

const SEGMENT_COUNT = 100;
const SEGMENT_BLOCKS = 6n;

const computeHash = (/** @type {bigint} */ height) => new TextEncoder().encode(String(height));
const buildHeader = (/** @type {bigint} */ height) => ({ shard: 0, height, hash: computeHash(height), parent: computeHash(height - 1n) });

/** @param {bigint} height */
async function downloadSegment(height) {
  await setImmediate();
  const firstHeight = height - ((height - 1n) % SEGMENT_BLOCKS);
  const blocks = Array.from({ length: Number(SEGMENT_BLOCKS) }, (_, index) => ({ header: buildHeader(firstHeight + BigInt(index)) }));
  return { blocks, first: buildHeader(firstHeight), linked: buildHeader(height) };
}

/**
 * Returns the number of downloads for which the scan has waited.
 * @param {(query: { height: bigint }, signal: AbortSignal) => Promise<unknown>} prefetchSegment
 */
async function runScan(prefetchSegment) {
  let waitCount = 0;
  const fetchSegment = (/** @type {{ child: { height: bigint } }} */ { child }) => {
    waitCount++;
    return downloadSegment(child.height - 1n);
  };
  /** @type {unknown} */
  const source = { fetchSegment, prefetchSegment };
  const prefetcher = new SegmentPrefetcher(/** @type {ConstructorParameters<typeof SegmentPrefetcher>[0]} */ (source));
  for (let height = BigInt(SEGMENT_COUNT) * SEGMENT_BLOCKS; height > 0n; height -= SEGMENT_BLOCKS) {
    const segment = await prefetcher.reader.fetchSegment({ shard: 0, timestampMs: 0n, child: buildHeader(height + 1n) });
    assert.equal(segment?.linked?.height, height);
  }
  prefetcher.close();
  return waitCount;
}

test("a long scan downloads segments concurrently", async () => {
  const waitCount = await runScan(({ height }) => downloadSegment(height));
  assert(waitCount < SEGMENT_COUNT / 2, `waitCount is ${waitCount}`);
});

test("a silent or failing prefetch neither delays nor fails a scan", async () => {
  /** @type {AbortSignal[]} */
  const signals = [];
  assert.equal(await runScan((_, signal) => new Promise(() => signals.push(signal))), SEGMENT_COUNT);
  assert(signals.length > 0 && signals.every(({ aborted }) => aborted));
  assert.equal(await runScan(() => Promise.reject(new Error("pruned"))), SEGMENT_COUNT);
});

test("a prefetched segment without the parent's hash is not used", async () => {
  const forgeSegment = async (/** @type {{ height: bigint }} */ { height }) => {
    const segment = await downloadSegment(height);
    for (const { header } of segment.blocks) header.hash = computeHash(-header.height);
    return segment;
  };
  assert.equal(await runScan(forgeSegment), SEGMENT_COUNT);
});
