// Runs many searches in an archive whose holders divide the blocks differently.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { SegmentQueue } from "../dist/segmentqueue.js";

/** @typedef {import("../dist/archive.js").SegmentQuery} SegmentQuery */
/** @typedef {import("../dist/archive.js").Segment} Segment */

const SEGMENT_BLOCKS = 6;
const SEARCHED_BLOCKS = 120n;

const computeHash = (/** @type {bigint} */ height) => new TextEncoder().encode(String(height));
const buildHeader = (/** @type {bigint} */ height) => ({ shard: 0, height, timestampMs: height, hash: computeHash(height), parent: computeHash(height - 1n) });
const buildQuery = (/** @type {bigint} */ height) => ({ shard: 0, timestampMs: 0n, child: buildHeader(height + 1n) });

/** @param {SegmentQuery} query */
async function downloadSegment({ child }) {
  await setImmediate();
  const firstHeight = (child?.height ?? 0n) - BigInt(SEGMENT_BLOCKS);
  const blocks = Array.from({ length: SEGMENT_BLOCKS }, (_, index) => ({ header: buildHeader(firstHeight + BigInt(index)) }));
  return /** @type {Segment} */ (/** @type {unknown} */ ({ blocks, first: blocks[0]?.header, linked: blocks.at(-1)?.header }));
}

test("concurrent searches share their downloads", async () => {
  let downloadCount = 0;
  const queue = new SegmentQueue((query) => (downloadCount++, downloadSegment(query)), 60_000);
  const runSearch = async (/** @type {bigint} */ lastHeight) => {
    for (let height = lastHeight; height > lastHeight - SEARCHED_BLOCKS; ) {
      const segment = await queue.fetchSegment(buildQuery(height));
      assert.equal(segment?.linked?.height, height);
      height = segment.first.height - 1n;
    }
  };
  await Promise.all(Array.from({ length: 120 }, (_, index) => runSearch(1000n + BigInt(index))));
  assert(downloadCount <= 240 / SEGMENT_BLOCKS + 1, `downloadCount is ${downloadCount}`);
});

test("a download ends with its last reader, and a failure reaches only the readers of that segment", async () => {
  /** @type {AbortSignal[]} */
  const signals = [];
  const queue = new SegmentQueue((query, signal) => {
    if (query.child?.height === 101n) return downloadSegment(query);
    signals.push(signal);
    return new Promise((_, reject) => signal.addEventListener("abort", () => reject(new Error("the download was aborted"))));
  }, 60_000);
  const [first, second] = [new AbortController(), new AbortController()];
  const [firstRead, secondRead] = [queue.fetchSegment(buildQuery(200n), first.signal), queue.fetchSegment(buildQuery(200n), second.signal)];
  const olderRead = queue.fetchSegment(buildQuery(100n), new AbortController().signal);
  while (signals.length === 0) await setImmediate();
  first.abort();
  await assert.rejects(firstRead, { name: "AbortError" });
  assert.equal(signals[0]?.aborted, false);
  second.abort();
  await assert.rejects(secondRead, { name: "AbortError" });
  assert.equal((await olderRead)?.linked?.height, 100n);
  assert.equal(signals.length, 1);
});
