// Proofs that one root block is an ancestor of another (S25).
import { hex } from "@scure/base";

import { checkString } from "./arguments.js";
import { assertValid, decodeValue } from "./encoding.js";
import { readPath, verifyPath } from "./hashing.js";
import type { RootProof } from "./headers.js";

/** The number of newest root blocks whose ancestry validators prove. */
export const ANCESTRY_HORIZON = 2n ** 26n;
export const MAX_ANCESTOR_PROOFS = 256;
const ROOT_ID_SIZE = 16;

export type RootHeader = RootProof["header"];

/** Names one root block, and thereby the chain up to it. */
export interface RootReference {
  height: bigint;
  timestampMs: bigint;
  id: string;
}

/** The live chain is proved not to contain a root block that was final. That takes a reverted root quorum. */
export class ForkedError extends Error {
  override name = "ForkedError";

  constructor(newest: RootReference, lost: RootReference) {
    super(`forked: the chain that ends at root block ${formatRootReference(newest)} does not contain root block ${formatRootReference(lost)}, so what that block showed may be undone`);
  }
}

/** The root block is too old for any validator to prove whether the live chain has it. */
export class BeyondHorizonError extends Error {
  override name = "BeyondHorizonError";

  constructor(reference: RootReference) {
    super(`root block ${formatRootReference(reference)} is over ${ANCESTRY_HORIZON} blocks old, so nothing shows whether the live chain has it`);
  }
}

/** Reports whether error is a result that no other node can change. */
export function isAncestryError(error: unknown): error is ForkedError | BeyondHorizonError {
  return error instanceof ForkedError || error instanceof BeyondHorizonError;
}

export function getRootId(hash: Uint8Array): string {
  return hex.encode(hash.subarray(0, ROOT_ID_SIZE));
}

export function getRootReference({ height, timestampMs, hash }: RootHeader): RootReference {
  return { height, timestampMs, id: getRootId(hash) };
}

export function formatRootReference({ height, timestampMs, id }: RootReference): string {
  return `${height}-${timestampMs}-${id}`;
}

/** Takes HEIGHT-TIME-ID, or a read token, which ends in one. */
export function parseRootReference(text: string): RootReference {
  const [, height, timestampMs, id] = /^(?:t2(?:\.\d+){4}\.)?(\d{1,19})-(\d{1,15})-([0-9a-f]{32})$/.exec(checkString("the root block", text).trim()) ?? [];
  if (!height || !timestampMs || !id) throw new RangeError(`the root block is ${JSON.stringify(text.slice(0, 120))}, expected HEIGHT-TIME-ID or a token t2.…`);
  return { height: BigInt(height), timestampMs: BigInt(timestampMs), id };
}

/** Returns the id of the ancestor of header at height, from an encoded AncestorProof. */
export function verifyAncestor(data: Uint8Array | undefined, header: Pick<RootHeader, "ancestorsRoot">, height: bigint): string {
  assertValid(data, `the ancestor at root height ${height} is missing`);
  const { hash, path } = decodeValue(data, (reader) => ({ hash: reader.readHash(), path: readPath(reader) }));
  assertValid(BigInt(path.index) === height, `the ancestor is of root height ${path.index}, expected ${height}`);
  verifyPath(path, hash, header.ancestorsRoot);
  return getRootId(hash);
}
