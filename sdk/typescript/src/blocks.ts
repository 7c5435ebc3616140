// Proofs about the transfers of a block.
import { assertEqualBytes, decodeValue, encodeUint, type Reader } from "./encoding.js";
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

/** What a block records beside each transfer. */
export interface Debit {
  result: number;
  /** Counts the payer's executed transfers from 1. */
  index: bigint;
  fee: bigint;
  accountPrice: bigint;
  encoding: Uint8Array;
}

export function readDebit(reader: Reader): Debit {
  const [debit, encoding] = reader.readWithEncoding(() => ({
    result: reader.readEnum(1),
    index: reader.readUint(),
    fee: reader.readUint(),
    accountPrice: reader.readUint(),
  }));
  return { ...debit, encoding };
}

/** Returns the leaf of a TransferGroup in the payload tree. */
export function hashGroup(transfers: Transfer[], debits: Debit[]): Uint8Array {
  const signedHashes = transfers.flatMap((transfer) => [computeBodyHash(transfer), transfer.signature]);
  return computeHash(Domain.TransferGroup, encodeUint(debits.length), ...debits.map(({ encoding }) => encoding), ...signedHashes);
}

/** Decodes a TransferGroup, and checks that the block of header holds it. */
export function verifyGroup(data: Uint8Array, header: ShardHeader) {
  const group = decodeValue(data, (reader) => ({
    transfers: reader.readList(readTransfer, TRANSFER_GROUP_SIZE),
    debits: reader.readList(readDebit, TRANSFER_GROUP_SIZE),
    path: readPath(reader),
  }));
  verifyPath(group.path, hashGroup(group.transfers, group.debits), header.payloadRoot);
  return group;
}
