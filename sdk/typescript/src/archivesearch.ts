// Outcomes that the state has pruned, from the archive.
import { equalBytes } from "@noble/curves/utils.js";

import { buildReceipt, type Segment, type SegmentQuery } from "./archive.js";
import type { ShardHeader } from "./headers.js";
import { normalizeAddress } from "./keys.js";
import type { Receipt } from "./paymentproof.js";
import { computeSlot } from "./status.js";
import { computeBodyHash, EXECUTION_WINDOW_MS, type Transfer } from "./transfer.js";

/** The most by which a search rounds a time, so that transfers of about one age share their first download. */
const TIME_RESOLUTION_MS = 4_096n;

/** The nodes do not have a segment. */
export class MissingSegmentError extends Error {
  override name = "MissingSegmentError";
}

/** The holders of a segment cannot be reached at present. */
export class UnavailableSegmentError extends MissingSegmentError {}

/** Supplies verified data. */
export interface SegmentReader {
  /** Returns undefined for a query without a child whose segment is from before the checkpoint. */
  fetchSegment: (query: SegmentQuery) => Promise<Segment | undefined>;
  fetchHead: (shard: number) => Promise<ShardHeader>;
  /** Returns the head of each shard. They are not older than any earlier proof. */
  fetchHeads: () => Promise<ShardHeader[]>;
}

/** An inclusive range of block times. */
interface BlockPeriod {
  startMs: bigint;
  endMs: bigint;
}

interface Outcome {
  receipt: Receipt;
  /** Of the block that holds the transfer. */
  header?: ShardHeader;
}

interface BlockIndex {
  entriesById: Map<string, [number, Transfer][]>;
  payerSlots: Set<number>;
}

/** Many searches read one block. */
const blockIndexes = new WeakMap<object, BlockIndex>();

function getBlockIndex(block: Segment["blocks"][number]): BlockIndex {
  let blockIndex = blockIndexes.get(block);
  if (blockIndex) return blockIndex;
  blockIndex = { entriesById: new Map(), payerSlots: new Set() };
  for (const [index, transfer] of block.transfers.entries()) {
    blockIndex.entriesById.set(transfer.id, [...(blockIndex.entriesById.get(transfer.id) ?? []), [index, transfer]]);
    blockIndex.payerSlots.add(computeSlot(transfer.payer));
  }
  blockIndexes.set(block, blockIndex);
  return blockIndex;
}

/**
 * Decides a transfer whose outcome the state of owner has pruned. It can have executed only in its validity period,
 * in the shard that then owned its payer (S7). Unless the blocks show that to be the shard of owner, all are searched.
 */
export class ArchiveSearch {
  private readonly bodyHash: Uint8Array;
  private found?: Outcome;
  private gap?: MissingSegmentError;
  private heads?: ShardHeader[];

  constructor(
    private readonly transfer: Transfer,
    private readonly owner: ShardHeader,
    private readonly reader: SegmentReader,
  ) {
    this.bodyHash = computeBodyHash(transfer);
  }

  /**
   * Searches the transfer's execution window. The state still
   * has the outcomes of all blocks after watermarkMs. Throws MissingSegmentError if it finds nothing and a block is missing.
   */
  async findOutcome(watermarkMs: bigint): Promise<Outcome> {
    const { validUntilMs } = this.transfer;
    await this.searchPeriod({ startMs: validUntilMs - EXECUTION_WINDOW_MS, endMs: validUntilMs < watermarkMs ? validUntilMs : watermarkMs });
    return this.found ?? { receipt: { status: "expired" } };
  }

  private async searchPeriod(period: BlockPeriod): Promise<void> {
    const { shard: ownerShard, shardCount, slotVersion } = this.owner;
    let isDecided = false;
    for (let offset = 0; !isDecided && offset < (slotVersion > 0n ? shardCount : 1); offset++) {
      const shard = (ownerShard + offset) % shardCount;
      isDecided = (await this.recordGap(this.searchBackwards(shard, period))) ?? (await this.recordGap(this.searchForwards(shard, period))) ?? false;
    }
    if (!isDecided && this.gap) throw this.gap;
  }

  /** Returns undefined if search reaches a missing block. */
  private async recordGap(search: Promise<boolean>): Promise<boolean | undefined> {
    try {
      return await search;
    } catch (error) {
      if (!(error instanceof MissingSegmentError)) throw error;
      if (!this.gap || error instanceof UnavailableSegmentError) this.gap = error;
      return undefined;
    }
  }

  /** Reports whether it found the transfer, or else that shard owned the payer throughout. */
  private async searchBackwards(shard: number, { startMs, endMs }: BlockPeriod): Promise<boolean> {
    const slot = computeSlot(this.transfer.payer);
    const isOwnerByVersion = new Map(shard === this.owner.shard ? [[this.owner.slotVersion, true]] : []);
    const head = await this.findInactiveHead(shard);
    // An inactive shard owns no slot before its next block is final.
    if (head && (head.height === 0n || head.timestampMs < startMs)) return false;
    const roundedMs = endMs | (TIME_RESOLUTION_MS - 1n);
    const last = head && head.timestampMs <= roundedMs ? readParent(this.reader, buildChild(head)) : readAfter(this.reader, shard, roundedMs);
    for (let segment = await last; ; segment = await readParent(this.reader, segment.first)) {
      if (this.searchSegment(segment)) return true;
      for (const block of listProvenBlocks(segment)) {
        const { slotVersion } = block.header;
        if (!isOwnerByVersion.get(slotVersion)) isOwnerByVersion.set(slotVersion, getBlockIndex(block).payerSlots.has(slot));
      }
      if (segment.first.height === 1n || segment.first.timestampMs < startMs) return [...isOwnerByVersion.values()].every(Boolean);
    }
  }

  private async findInactiveHead(shard: number): Promise<ShardHeader | undefined> {
    if (shard < this.owner.activeShardCount) return undefined;
    const head = (this.heads ??= await this.reader.fetchHeads())[shard];
    return head && isInactive(head) ? head : undefined;
  }

  /** Reports whether the transfer is between the start of the period and the first missing block. */
  private async searchForwards(shard: number, { startMs, endMs }: BlockPeriod): Promise<boolean> {
    for (let timestampMs = startMs - (startMs % TIME_RESOLUTION_MS) - 1n; timestampMs <= endMs; ) {
      const segment = await readAfter(this.reader, shard, timestampMs);
      if (this.searchSegment(segment)) return true;
      timestampMs = segment.last.timestampMs;
    }
    return false;
  }

  /** Reports whether segment holds the transfer itself. Another body with its id counts only if no block does. */
  private searchSegment(segment: Segment): boolean {
    const [payer, id] = [normalizeAddress(this.transfer.payer), this.transfer.id.toLowerCase()];
    for (const block of listProvenBlocks(segment)) {
      for (const [index, other] of getBlockIndex(block).entriesById.get(id) ?? []) {
        if (equalBytes(computeBodyHash(other), this.bodyHash)) {
          this.found = { receipt: buildReceipt(segment, block, index), header: block.header };
          return true;
        }
        if (other.payer === payer) this.found = { receipt: { status: "conflict" } };
      }
    }
    return false;
  }
}

/** Doubles its distance from timestampMs until the checkpoint can prove a segment, whose hashes then prove the earlier ones. */
export async function readAfter(reader: SegmentReader, shard: number, timestampMs: bigint): Promise<Segment> {
  for (let step = TIME_RESOLUTION_MS, queryTimeMs = timestampMs; ; step *= 2n) {
    const segment = await reader.fetchSegment({ shard, timestampMs: queryTimeMs });
    if (segment) return segment;
    const head = await reader.fetchHead(shard);
    if (head.timestampMs <= timestampMs) throw new MissingSegmentError(`shard ${shard} has no block after time ${timestampMs}`);
    queryTimeMs += step;
    if (queryTimeMs >= head.timestampMs) return readParent(reader, head);
  }
}

export function isInactive(header: ShardHeader): boolean {
  return header.shard >= header.activeShardCount;
}

/** Returns an argument for which readParent reads the block of parent. */
export function buildChild({ shard, height, hash }: ShardHeader): NonNullable<SegmentQuery["child"]> {
  return { shard, height: height + 1n, parent: hash };
}

export async function readParent(reader: SegmentReader, child: NonNullable<SegmentQuery["child"]>): Promise<Segment> {
  return (await reader.fetchSegment({ shard: child.shard, timestampMs: 0n, child })) as Segment;
}

/** The blocks after the linked one have been searched, and may be unproven. */
export function listProvenBlocks({ blocks, linked }: Segment) {
  return linked ? blocks.slice(0, blocks.findIndex(({ header }) => header === linked) + 1) : blocks;
}
