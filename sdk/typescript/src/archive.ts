// Segments of the blocks that validators keep for 24 hours.
import { concatBytes, equalBytes } from "@noble/curves/utils.js";

import { hashGroup, readDebit, TRANSFER_GROUP_SIZE, verifyAncestry } from "./blocks.js";
import { assertEqualBytes, assertValid, decodeValue, encodeList, encodeUint, Reader } from "./encoding.js";
import type { BlockTransfers, GetSegmentResponse } from "./generated/salvora/v1/archive_pb.js";
import { computeListRoot, listSiblings } from "./hashing.js";
import { readShardHeader, type HeaderProof, type ShardHeader } from "./headers.js";
import { buildArchivedPaymentProof, type Receipt } from "./paymentproof.js";
import { convertResult } from "./status.js";
import { decodeTransfer } from "./transfer.js";

/** Selects the segment with the parent of child, or else the one with the block at height, or else the one with the first block after timestampMs. */
export interface SegmentQuery {
  shard: number;
  timestampMs: bigint;
  child?: Pick<ShardHeader, "shard" | "height" | "parent"> & { timestampMs?: bigint };
  height?: bigint;
}

type Block = ReturnType<typeof verifyBlock>;

export interface Segment {
  blocks: Block[];
  first: ShardHeader;
  last: ShardHeader;
  /** The parent of the query's child, if it has one. */
  linked?: ShardHeader;
  final: HeaderProof;
  blockProof: Uint8Array;
}

/** Checks that response answers query. The caller must verify the result's final. */
export function verifySegment({ blocks: messages, blockProof, parent }: GetSegmentResponse, { shard, timestampMs, child, height }: SegmentQuery): Segment {
  const { header: last, final } = verifyAncestry(blockProof);
  const blocks = messages.map(verifyBlock);
  blocks.reduceRight((expectedHash, { header }) => {
    assertEqualBytes(header.hash, expectedHash, `the block at height ${header.height}`);
    return header.parent;
  }, last.hash);
  const first = blocks[0]?.header;
  assertValid(first?.shard === shard, `the segment has no block of shard ${shard}`);
  const oldest = parent.length > 0 ? decodeValue(parent, readShardHeader) : first;
  if (oldest !== first) assertEqualBytes(oldest.hash, first.parent, "the segment's parent");
  const hasTime = (oldest.timestampMs <= timestampMs || first.height === 1n) && timestampMs < last.timestampMs;
  const linked = blocks.find(({ header }) => child && equalBytes(header.hash, child.parent))?.header;
  const isSelected = height === undefined ? hasTime : first.height <= height && height <= last.height;
  assertValid(child ? linked : isSelected, "the segment has other blocks");
  return { blocks, first, last, linked, final, blockProof };
}

function verifyBlock(message: BlockTransfers) {
  const header = decodeValue(message.header, readShardHeader);
  const transfers = message.transfers.map(decodeTransfer);
  const debits = message.debits.map((debit) => decodeValue(debit, readDebit));
  const leaves = [decodeValue(message.firstLeaf, (reader) => reader.readHash())];
  for (let start = 0; start < transfers.length; start += TRANSFER_GROUP_SIZE) {
    leaves.push(hashGroup(transfers.slice(start, start + TRANSFER_GROUP_SIZE), debits.slice(start, start + TRANSFER_GROUP_SIZE)));
  }
  assertEqualBytes(computeListRoot({ index: 0, count: leaves.length, siblings: [] }, leaves), header.payloadRoot, "the payload root");
  return { header, transfers, debits, leaves, message };
}

export function buildReceipt({ blocks, blockProof }: Segment, block: Block, index: number): Receipt {
  const { transfers, debits } = block.message;
  const transfer = block.transfers[index];
  if (!transfer || convertResult(block.debits[index]?.result) === "rejected") return { status: "rejected" };

  const ancestors = blocks.slice(blocks.indexOf(block), -1).map(({ message }) => message.header);
  const [laterCount, prefix] = new Reader(blockProof).readWithEncoding((reader) => reader.readNumber());
  const ancestry = concatBytes(encodeUint(ancestors.length + laterCount), ...ancestors, blockProof.subarray(prefix.length));

  const start = index - (index % TRANSFER_GROUP_SIZE);
  const [end, leafIndex] = [start + TRANSFER_GROUP_SIZE, 1 + start / TRANSFER_GROUP_SIZE];
  const path = [encodeUint(leafIndex), encodeUint(block.leaves.length), encodeList(listSiblings(block.leaves, leafIndex))];
  const group = concatBytes(encodeList(transfers.slice(start, end)), encodeList(debits.slice(start, end)), ...path);
  return { status: "committed", proof: buildArchivedPaymentProof(transfer, ancestry, group) };
}
