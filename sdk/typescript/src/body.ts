// Proofs about the payouts of a block.
import { readDebit } from "./blocks.js";
import { decodeValue, type Reader } from "./encoding.js";
import { Domain, readPath, verifyPath } from "./hashing.js";
import { readHashed, type ShardHeader } from "./headers.js";
import { readPayment, readTransfer } from "./transfer.js";

/** The index, in a cursor, of a block's first payout. */
export const FIRST_PAYOUT_INDEX = 8192;

/** Decodes a BodyProof, and checks that the block of header holds it. */
export function verifyBody(data: Uint8Array, header: Pick<ShardHeader, "payloadRoot">) {
  const { body, path } = decodeValue(data, (reader) => ({ body: readHashed(reader, Domain.ShardBody, readBody), path: readPath(reader) }));
  verifyPath(path, body.hash, header.payloadRoot);
  return body;
}

/** Reads a ShardBody without transfers. */
function readBody(reader: Reader) {
  const readNumbers = () => reader.readList(() => reader.readNumber());
  reader.readList(() => reader.skipUints(2)); // resolutions
  reader.readList(skipDelivery);
  reader.readList(() => [skipDelivery(reader), reader.readUint(), reader.readHash()]); // staged
  reader.readList(readTransfer, 0);
  reader.readList(readDebit);
  reader.readList(() => reader.readUint()); // acknowledged
  const payouts = reader.readList(readPayment);
  reader.readList(() => [readNumbers(), reader.skipUints(2)]); // slot_changes
  reader.readList(() => [readNumbers(), reader.readUint()]); // slot_exports
  if (reader.readEnum(1)) {
    reader.skipUints(2); // slot_import's start_height and stage
    readNumbers();
    for (let table = 0; table < 4; table++) reader.readBytes();
  }
  reader.readEnum(1); // blocks_captures
  if (reader.readEnum(1)) reader.readHash(); // witness_hash
  return { payouts };
}

function skipDelivery(reader: Reader): void {
  reader.skipUints(3);
  reader.readList(() => reader.readList(() => [reader.readHash(), reader.readUint()]));
  reader.readList(() => reader.readHash());
  readPath(reader);
}
