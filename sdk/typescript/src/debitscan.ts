// A payer's debits from the archive.
import type { Segment, SegmentQuery } from "./archive.js";
import { buildChild, isInactive, listProvenBlocks, MissingSegmentError, readAfter, readParent, type SegmentReader } from "./archivesearch.js";
import type { Balance } from "./balance.js";
import { selectMax, selectMin, type OrderDebit } from "./debitlog.js";
import type { ShardHeader } from "./headers.js";
import { computeSlot, convertResult } from "./status.js";

/** The length from which a scan skips a period whose debits are known. */
const MAX_KNOWN_PERIOD_MS = 60_000n;
/** The wait for a shard that may not have owned the payer, after which the scan also reads the others. */
const HEDGE_DELAY_MS = 1_000;

/** The outcome of one read. With isOwner, the shard owned the payer from the cursor until the scan's start. */
interface ReadResult {
  cursor: ScanCursor;
  debits: OrderDebit[];
  isOwner: boolean;
  failure?: { error: unknown };
}

/** The position of a scan in one shard. */
interface ScanCursor {
  head: ShardHeader;
  /** Of the latest segment. */
  first?: SegmentQuery["child"];
  /** It is not before any unread block. */
  timestampMs: bigint;
  seekTimeMs: bigint;
  /** Of the payer, at first. */
  isOwner: boolean;
  error?: MissingSegmentError;
  /** Its result has not been returned. */
  read?: Promise<ReadResult>;
}

interface ScanOptions {
  reader: SegmentReader;
  payer: string;
  account: Balance;
  /** Of every shard, and not older than account. */
  heads: ShardHeader[];
  genesisTimeMs: bigint;
}

/** Reads blocks backwards from an account proof. It follows one shard while the blocks show that it owned the payer, and otherwise reads every shard. */
export class DebitScan {
  /** The latest known owner is first. */
  private readonly cursors: ScanCursor[];
  /** Of the latest read, until that has returned or is late. */
  private awaited?: ScanCursor;

  constructor(private readonly options: ScanOptions) {
    const cursors = options.heads.map((head): ScanCursor => {
      if (!isInactive(head)) return { head, timestampMs: 0n, seekTimeMs: 0n, isOwner: false };
      // Its last block may have expired, so it is read only if the scan reaches its time.
      const timestampMs = head.height === 0n ? options.genesisTimeMs - 1n : head.timestampMs;
      return { head, first: buildChild(head), timestampMs, seekTimeMs: timestampMs, isOwner: false };
    });
    // If the slot has never moved, no other shard can replace an unavailable segment.
    this.cursors = [...cursors.splice(options.account.shard, 1), ...(options.account.position.coverage.ownedSince > 0n ? cursors : [])];
  }

  /** Returns the debits of at most one segment. startMs is that of the account proof's span, which moves back to the result once it has the debits. */
  async readBefore(startMs: bigint): Promise<{ debits: OrderDebit[]; startMs: bigint }> {
    if (startMs < this.options.genesisTimeMs) throw new MissingSegmentError("the debits precede the genesis");
    this.awaited ??= this.startRead(startMs);
    const reads = this.cursors.map(({ read }) => read).filter((read) => read !== undefined);
    if (reads.length === 0) {
      const error = this.cursors.find(({ error }) => error)?.error;
      if (error) throw error;
      return { debits: [], startMs: this.cursors.map(({ timestampMs }) => timestampMs).reduce(selectMax) };
    }
    let timer: ReturnType<typeof setTimeout> | undefined;
    const hedgeDelay = new Promise<undefined>((resolve) => {
      if (this.awaited && !this.awaited.isOwner) timer = setTimeout(() => resolve(undefined), HEDGE_DELAY_MS);
    });
    const result = await Promise.race([...reads, hedgeDelay]);
    clearTimeout(timer);
    if (!result || result.cursor === this.awaited) this.awaited = undefined;
    if (!result) return { debits: [], startMs };
    const { cursor, debits, isOwner, failure } = result;
    cursor.read = undefined;
    if (failure) {
      if (!(failure.error instanceof MissingSegmentError)) throw failure.error;
      cursor.error = failure.error;
    }
    if (isOwner) this.cursors.unshift(...this.cursors.splice(this.cursors.indexOf(cursor), 1));
    return { debits, startMs: isOwner ? selectMin(startMs, cursor.timestampMs) : startMs };
  }

  /** Starts a read that startMs needs. While only late ones remain, it reads the other shards further back, which may have the missing debits. */
  private startRead(startMs: bigint): ScanCursor | undefined {
    const idle = this.cursors.filter(({ error, read }) => !error && !read);
    const needed = idle.find(({ first, timestampMs }) => !first || timestampMs >= startMs);
    const unfinished = this.cursors.some(({ read }) => read !== undefined) ? idle.filter(({ timestampMs }) => timestampMs >= this.options.genesisTimeMs) : [];
    const cursor = needed ?? unfinished.sort((first, second) => Number(second.timestampMs - first.timestampMs))[0];
    if (!cursor) return undefined;
    cursor.read = this.readSegment(cursor, startMs).then(
      ({ debits, isOwner }) => ({ cursor, debits, isOwner: isOwner && cursor === needed }),
      (error: unknown) => ({ cursor, debits: [], isOwner: false, failure: { error } }),
    );
    return cursor;
  }

  /** Advances cursor, and reports whether its shard owned the payer from there until startMs. */
  private async readSegment(cursor: ScanCursor, startMs: bigint): Promise<{ debits: OrderDebit[]; isOwner: boolean }> {
    const { reader, payer, account, genesisTimeMs } = this.options;
    const isAccountShard = cursor.head.shard === account.shard;
    let { isOwner } = cursor;
    let segment: Segment;
    if (!cursor.first || selectMin(cursor.timestampMs, cursor.seekTimeMs) - startMs > MAX_KNOWN_PERIOD_MS) {
      segment = await this.readThrough(cursor.head, startMs);
      // A shard that has no block after startMs may have lost the slot since its head.
      [cursor.seekTimeMs, isOwner] = [startMs, isAccountShard || (segment.linked ?? segment.last).timestampMs > startMs];
    } else {
      segment = await readParent(reader, cursor.first);
    }
    const [blocks, slot] = [listProvenBlocks(segment), computeSlot(payer)];
    const debits: OrderDebit[] = [];
    const ownership = new Map<bigint, boolean>();
    const showsOwnership = (version: bigint) =>
      blocks.some(({ header, transfers }) => header.slotVersion === version && transfers.some((transfer) => computeSlot(transfer.payer) === slot));
    for (const { header, transfers, debits: results } of blocks.toReversed()) {
      const version = header.slotVersion;
      // The shard can have lost the slot after the proof, but only in blocks that execute none of its debits.
      cursor.isOwner = ownership.get(version) ?? ((isAccountShard && version >= account.position.coverage.ownedSince) || showsOwnership(version));
      ownership.set(version, cursor.isOwner);
      isOwner &&= cursor.isOwner;
      for (const [offset, { index, result }] of [...results.entries()].reverse()) {
        const transfer = transfers[offset];
        if (transfer?.payer === payer && index <= account.debitCount) debits.push({ transfer, index, status: convertResult(result), timestampMs: header.timestampMs });
      }
    }
    [cursor.first, cursor.timestampMs] = [segment.first, segment.first.height === 1n ? genesisTimeMs - 1n : segment.first.timestampMs];
    return { debits, isOwner };
  }

  private readThrough(head: ShardHeader, timestampMs: bigint): Promise<Segment> {
    const { reader } = this.options;
    return head.timestampMs > timestampMs ? readAfter(reader, head.shard, timestampMs) : readParent(reader, buildChild(head));
  }
}
