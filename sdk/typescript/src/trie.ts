// Proofs of one record of a state table, or of its absence.
import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";

import { assertEqualBytes, assertValid, type Reader } from "./encoding.js";
import { computeHash, computeListRoot, Domain } from "./hashing.js";

const NodeKind = { omitted: 0, partition: 1, branch: 2 };
const MAX_RUNS = 32;

export interface Layout {
  recordSize: number;
  partitionBits: number;
  leafCapacity: number;
}

export interface Root {
  hash: Uint8Array;
  count: number;
}

/** records is a window of the run from firstIndex on, and is empty for an omitted run. */
interface Run extends Root {
  firstIndex: number;
  records: Uint8Array[];
}

type TrieNode = Root | (Root & { left: TrieNode; right: TrieNode }) | (Root & { partition: number; runs: Run[] });

export function readRoot(reader: Reader): Root {
  return { hash: reader.readHash(), count: reader.readNumber() };
}

/** Reads a TrieProof, and returns the record with key under root, or undefined for a proof of absence. */
export function readProvenRecord(reader: Reader, layout: Layout, root: Root, key: Uint8Array): Uint8Array | undefined {
  let remainingNodes = reader.readNumber(2 * layout.partitionBits + 1); // One path, with its siblings.
  const readNode = (depth: number): TrieNode => {
    remainingNodes--;
    const kind = reader.readEnum(NodeKind.branch);
    if (kind === NodeKind.omitted) return readRoot(reader);
    if (kind === NodeKind.partition) {
      const partition = reader.readNumber(0xffff);
      const runs = reader.readList(() => readRun(reader, layout), MAX_RUNS);
      return { ...combineRoots(Domain.TriePartition, runs, numberToBytesBE(partition, 2)), partition, runs };
    }
    assertValid(depth < layout.partitionBits, `a branch has depth ${depth}, expected less than ${layout.partitionBits}`);
    const [left, right] = [readNode(depth + 1), readNode(depth + 1)];
    return { ...combineRoots(Domain.TrieBranch, [left, right]), left, right };
  };
  const top = readNode(0);
  assertValid(remainingNodes === 0 && top.count === root.count, "the trie's node count or record count does not match");
  assertEqualBytes(top.hash, root.hash, "the trie root");
  return findRecord(top, layout, key);
}

function combineRoots(domain: Domain, roots: Root[], ...prefix: Uint8Array[]): Root {
  const count = roots.reduce((sum, root) => sum + root.count, 0);
  assertValid(count < 2 ** 32, `record count ${count} overflows 32 bits`);
  return { hash: computeHash(domain, ...prefix, ...roots.flatMap((root) => [root.hash, numberToBytesBE(root.count, 4)])), count };
}

function readRun(reader: Reader, { recordSize, leafCapacity }: Layout): Run {
  const count = reader.readNumber();
  const window = reader.readBytes();
  if (window.length === 0) return { count, hash: reader.readHash(), firstIndex: 0, records: [] };
  assertValid(window.length % recordSize === 0, `window size ${window.length} is not a multiple of ${recordSize}`);
  const path = { index: reader.readNumber(), count: Math.ceil(count / leafCapacity), siblings: reader.readList(() => reader.readHash()) };
  const leaves = splitBytes(window, leafCapacity * recordSize).map((leaf) => computeHash(Domain.TrieLeaf, leaf));
  return { count, hash: computeListRoot(path, leaves), firstIndex: path.index * leafCapacity, records: splitBytes(window, recordSize) };
}

function splitBytes(bytes: Uint8Array, size: number): Uint8Array[] {
  return Array.from({ length: Math.ceil(bytes.length / size) }, (_, index) => bytes.subarray(index * size, (index + 1) * size));
}

function findRecord(node: TrieNode, layout: Layout, key: Uint8Array): Uint8Array | undefined {
  const partition = Number(bytesToNumberBE(key.subarray(0, 2))) >> (16 - layout.partitionBits);
  for (let bit = layout.partitionBits - 1; "left" in node; bit--) node = (partition >> bit) & 1 ? node.right : node.left;
  if (node.count === 0) return undefined;
  assertValid("runs" in node, `partition ${partition} is omitted`);
  if (node.partition !== partition) return undefined;

  const target = bytesToNumberBE(key);
  for (const { records, firstIndex, count } of node.runs) {
    const keys = records.map((record) => bytesToNumberBE(record.subarray(0, key.length)));
    if (keys.includes(target)) return records[keys.indexOf(target)];
    const hasLowerBound = firstIndex === 0 || keys.some((other) => other < target);
    const hasUpperBound = firstIndex + keys.length === count || keys.some((other) => other > target);
    assertValid(hasLowerBound && hasUpperBound, "a neighbor of the key is omitted");
  }
  return undefined;
}
