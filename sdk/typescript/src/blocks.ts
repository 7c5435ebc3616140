// Proofs about the transfers of a block.
import { assertEqualBytes, decodeValue, encodeBytes } from "./encoding.js";
import { computeHash, Domain, readPath, verifyPath } from "./hashing.js";
import { readHeaderProof, readShardHeader, type HeaderProof, type ShardHeader } from "./headers.js";
import { computeBodyHash, readTransfer, type Transfer } from "./transfer.js";

export const TRANSFER_GROUP_SIZE = 8;

/** Returns the header that an encoded BlockProof proves. The caller must verify final. */
export function verifyAncestry(data: Uint8Array): { header: ShardHeader; final: HeaderProof } {
  const { ancestors, final } = decodeValue(data, (reader) => ({ ancestors: reader.readList(readShardHeader), final: readHeaderProof(reader) }));
  const header = ancestors.reduceRight((child, parent) => {
    assertEqualBytes(parent.hash, child.parent, `the parent of height ${child.height}`);
    return parent;
  }, final.header);
  return { header, final };
}

/** Returns the leaf of a TransferGroup in the payload tree. */
export function hashGroup(transfers: Transfer[], results: Uint8Array): Uint8Array {
  return computeHash(Domain.TransferGroup, encodeBytes(results), ...transfers.flatMap((transfer) => [computeBodyHash(transfer), transfer.signature]));
}

/** Decodes a TransferGroup, and checks that the block of header holds it. */
export function verifyGroup(data: Uint8Array, header: ShardHeader) {
  const group = decodeValue(data, (reader) => ({
    transfers: reader.readList(readTransfer, TRANSFER_GROUP_SIZE),
    results: reader.readBytes(),
    path: readPath(reader),
  }));
  verifyPath(group.path, hashGroup(group.transfers, group.results), header.payloadRoot);
  return group;
}
