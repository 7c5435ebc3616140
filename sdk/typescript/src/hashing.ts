// Domain-separated hashes and list trees.
import { concatBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";

import { assertEqualBytes, assertValid, type Reader } from "./encoding.js";

export enum Domain {
  Address = 1,
  TransferKey = 2,
  TransferBody = 3,
  Outcome = 4,
  ShardHeader = 5,
  ShardBody = 6,
  RootHeader = 7,
  Committee = 9,
  MerkleNode = 11,
  MerkleRoot = 12,
  TrieLeaf = 15,
  TrieBranch = 16,
  ShardState = 17,
  TransferGroup = 27,
  TriePartition = 29,
  HeadStatus = 34,
  InboxBucket = 35,
  Hold = 41,
  Voucher = 42,
}

export function computeHash(domain: Domain, ...fields: Uint8Array[]): Uint8Array {
  return sha256(concatBytes(Uint8Array.of(domain), ...fields));
}

export interface Path {
  index: number;
  count: number;
  siblings: Uint8Array[];
}

export function readPath(reader: Reader): Path {
  return { index: reader.readNumber(), count: reader.readNumber(), siblings: reader.readList(() => reader.readHash()) };
}

/** Returns the root of a list tree whose leaves from path.index on are given. */
export function computeListRoot(path: Path, leaves: Uint8Array[]): Uint8Array {
  assertValid(path.index + leaves.length <= path.count, `index ${path.index} is out of range for ${path.count} leaves`);
  const siblings = [...path.siblings];
  let level = [...leaves];
  for (let start = path.index, width = path.count; width > 1; start = Math.floor(start / 2), width = Math.ceil(width / 2)) {
    const end = start + level.length;
    if (start % 2 === 1) level.unshift(takeFirst(siblings));
    if (end % 2 === 1 && end < width) level.push(takeFirst(siblings));
    level = hashPairs(level);
  }
  assertValid(siblings.length === 0, `${siblings.length} unused siblings`);
  return computeHash(Domain.MerkleRoot, numberToBytesBE(path.count, 8), takeFirst(level));
}

/** Returns the siblings in the path of the leaf at index. */
export function listSiblings(leaves: Uint8Array[], index: number): Uint8Array[] {
  if (leaves.length === 1) return [];
  return [...leaves.slice(index ^ 1, (index ^ 1) + 1), ...listSiblings(hashPairs(leaves), index >> 1)];
}

function hashPairs(level: Uint8Array[]): Uint8Array[] {
  return level.flatMap((left, index) => {
    const right = level[index + 1];
    if (index % 2 === 1) return [];
    return [right ? computeHash(Domain.MerkleNode, left, right) : left];
  });
}

function takeFirst(nodes: Uint8Array[]): Uint8Array {
  const node = nodes.shift();
  assertValid(node, "the path has too few nodes");
  return node;
}

export function verifyPath(path: Path, leaf: Uint8Array, root: Uint8Array): void {
  assertEqualBytes(computeListRoot(path, [leaf]), root, "the list tree root");
}
