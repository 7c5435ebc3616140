// Lets concurrent searches of the archive share one pass over each shard.
import { equalBytes } from "@noble/curves/utils.js";

import type { Segment, SegmentQuery } from "./archive.js";
import { listProvenBlocks } from "./archivesearch.js";

type Download = (query: SegmentQuery, signal: AbortSignal) => Promise<Segment | undefined>;

interface Read {
  query: SegmentQuery;
  /** The block time at which it reads. */
  timeMs: number;
  signal?: AbortSignal;
  resolve: (segment: Segment | undefined) => void;
  reject: (error: unknown) => void;
}

interface ShardPass {
  reads: Set<Read>;
  /** The download in progress, and the reads that have its query. */
  download?: { controller: AbortController; reads: Set<Read> };
}

/**
 * Downloads one segment of a shard at a time, from newer blocks to older ones, and then starts again from the newest read.
 * A search of older blocks thus waits until the others have reached it, and from there on all use the same downloads.
 */
export class SegmentQueue {
  private readonly passes = new Map<number, ShardPass>();

  constructor(
    private readonly download: Download,
    private readonly downloadTimeoutMs: number,
  ) {}

  /** Implements SegmentReader.fetchSegment. A read with a signal outlasts the timeout of a download, and gets another turn. */
  async fetchSegment(query: SegmentQuery, signal?: AbortSignal): Promise<Segment | undefined> {
    signal?.throwIfAborted();
    const pass = this.passes.get(query.shard) ?? { reads: new Set() };
    let read!: Read;
    const result = new Promise<Segment | undefined>((resolve, reject) => {
      read = { query, timeMs: Number(query.child ? (query.child.timestampMs ?? Infinity) : query.timestampMs), signal, resolve, reject };
    });
    const cancelRead = () => {
      read.reject(signal?.reason);
      if (pass.download?.reads.delete(read) && pass.download.reads.size === 0) pass.download.controller.abort();
    };
    signal?.addEventListener("abort", cancelRead);
    pass.reads.add(read);
    if (!this.passes.has(query.shard)) void this.runPass(query.shard, pass);
    try {
      return await result;
    } finally {
      signal?.removeEventListener("abort", cancelRead);
      pass.reads.delete(read);
    }
  }

  private async runPass(shard: number, pass: ShardPass): Promise<void> {
    this.passes.set(shard, pass);
    for (let timeMs = Infinity; ; ) {
      await new Promise((resolve) => setTimeout(resolve)); // The searches that have got a segment add their next reads.
      if (pass.reads.size === 0) break;
      const reads = [...pass.reads];
      const older = reads.filter((read) => read.timeMs < timeMs);
      const next = (older.length > 0 ? older : reads).reduce((newest, read) => (read.timeMs > newest.timeMs ? read : newest));
      timeMs = next.timeMs;
      pass.download = { controller: new AbortController(), reads: new Set(reads.filter(({ query }) => isSameQuery(query, next.query))) };
      const { controller } = pass.download;
      const timer = setTimeout(() => controller.abort(new DOMException(`a segment of shard ${shard} took over ${this.downloadTimeoutMs} ms`, "TimeoutError")), this.downloadTimeoutMs);
      try {
        const segment = await this.download(next.query, controller.signal);
        for (const read of pass.download.reads) read.resolve(segment);
        if (segment) shareSegment(segment, pass.reads);
      } catch (error) {
        for (const read of pass.download.reads) if (!controller.signal.aborted || !read.signal) read.reject(error);
      }
      clearTimeout(timer);
    }
    this.passes.delete(shard);
  }
}

function isSameQuery(first: SegmentQuery, second: SegmentQuery): boolean {
  return first.child && second.child ? equalBytes(first.child.parent, second.child.parent) : first.child === second.child && first.timestampMs === second.timestampMs;
}

/** Answers each read whose parent is a proven block of segment. Holders divide the blocks into different segments. */
function shareSegment(segment: Segment, reads: Set<Read>): void {
  const headers = new Map(listProvenBlocks(segment).map(({ header }) => [header.height + 1n, header]));
  for (const { query, resolve } of reads) {
    const linked = query.child && headers.get(query.child.height);
    if (linked && query.child && equalBytes(linked.hash, query.child.parent)) resolve({ ...segment, linked });
  }
}
