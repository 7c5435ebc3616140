// Concurrent downloads for a scan that follows one shard backwards.
import { equalBytes } from "@noble/curves/utils.js";

import type { Segment, SegmentQuery } from "./archive.js";
import type { SegmentReader } from "./archivesearch.js";

/** The length of a range of heights. Validators store at most as many blocks in most segments. */
const RANGE_BLOCKS = 32n;
/** With the scan's own read, it is the number of segments that a node fetches at once for one caller. */
const MAX_RANGES = 3;

export interface PrefetchSource extends SegmentReader {
  /** Makes one attempt. The result is consistent, but its final is unverified: only the hash in a proved child proves its blocks. */
  prefetchSegment: (query: Omit<SegmentQuery, "child">, signal: AbortSignal) => Promise<Segment>;
}

interface PrefetchRange {
  controller: AbortController;
  segments: Segment[];
}

/**
 * Downloads the ranges below a scan. A read never waits for a prefetch or gets its error.
 * The reader's segments prove only the blocks up to linked, and no receipt. The caller must call close.
 */
export class SegmentPrefetcher {
  readonly reader: SegmentReader;
  /** By the first height of the range. */
  private readonly ranges = new Map<bigint, PrefetchRange>();
  private shard?: number;
  /** Of the consecutive reads of a parent in shard. */
  private readCount = 0;

  constructor(private readonly source: PrefetchSource) {
    this.reader = { ...source, fetchSegment: async (query) => (query.child && this.findParent(query.child)) ?? source.fetchSegment(query) };
  }

  close(): void {
    for (const { controller } of this.ranges.values()) controller.abort();
    this.ranges.clear();
    this.readCount = 0;
  }

  /** Moves the ranges below child, and returns a prefetched segment with its parent. */
  private findParent(child: NonNullable<SegmentQuery["child"]>): Segment | undefined {
    if (child.shard !== this.shard) this.close();
    this.shard = child.shard;
    this.moveRanges(child.shard, child.height - 1n);
    for (const segment of [...this.ranges.values()].flatMap(({ segments }) => segments)) {
      const linked = segment.blocks.find(({ header }) => equalBytes(header.hash, child.parent))?.header;
      if (linked) return { ...segment, linked };
    }
    return undefined;
  }

  private moveRanges(shard: number, height: bigint): void {
    for (const [first, { controller }] of this.ranges) {
      if (first <= height) continue;
      controller.abort();
      this.ranges.delete(first);
    }
    // Most scans end within a few segments, so the range count grows with the length of the scan.
    let first = height - ((height - 1n) % RANGE_BLOCKS);
    for (let count = Math.min(this.readCount++, MAX_RANGES); count > 0 && first > RANGE_BLOCKS; count--) {
      first -= RANGE_BLOCKS;
      if (this.ranges.has(first)) continue;
      const range = { controller: new AbortController(), segments: [] };
      this.ranges.set(first, range);
      this.prefetchRange(shard, first, range).catch(() => undefined); // The scan reads the remaining segments itself.
    }
  }

  private async prefetchRange(shard: number, first: bigint, { controller: { signal }, segments }: PrefetchRange): Promise<void> {
    for (let height = first + RANGE_BLOCKS - 1n; height >= first && !signal.aborted; ) {
      const segment = await this.source.prefetchSegment({ shard, timestampMs: 0n, height }, signal);
      segments.push(segment);
      height = segment.first.height - 1n;
    }
  }
}
