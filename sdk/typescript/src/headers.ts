// Headers and their finality proofs. A hash covers the received bytes, so unused fields are only skipped.
import { hex } from "@scure/base";

import type { Decoder, Reader } from "./encoding.js";
import { computeHash, Domain, readPath } from "./hashing.js";

export const BLS_KEY_SIZE = 96;
const BLS_SIGNATURE_SIZE = 48;
const IMPORT_SEALED = 2;

export const RootKind = { closing: 1, filler: 2 };

export type ShardHeader = ReturnType<typeof readShardHeader>;
export type RootProof = ReturnType<typeof readRootProof>;
export type Transition = ReturnType<typeof readTransition>;
export type HeaderProof = ReturnType<typeof readHeaderProof>;

export function readHashed<T>(reader: Reader, domain: Domain, decoder: Decoder<T>): T & { hash: Uint8Array } {
  const [value, encoding] = reader.readWithEncoding(decoder);
  return { ...value, hash: computeHash(domain, encoding) };
}

export function readShardHeader(reader: Reader) {
  return readHashed(reader, Domain.ShardHeader, () => {
    const header = {
      networkId: reader.readFixed(16),
      shard: reader.readNumber(),
      epoch: reader.readUint(),
      term: reader.readUint(),
      height: reader.readUint(),
      parent: reader.readHash(),
      rootHeight: reader.readUint(),
      rootId: reader.readFixed(16),
      timestampMs: reader.readUint(),
      isClosing: reader.readEnum(1) === 1,
      payloadRoot: reader.readHash(),
      payloadSize: reader.readNumber(),
      transferCount: reader.readNumber(),
      outcomeRoot: reader.readHash(),
      stateRoot: reader.readHash(),
    };
    return { ...header, ...readValidatorFields(reader) };
  });
}

/** Reads the fields of a ShardHeader after state_root. */
function readValidatorFields(reader: Reader) {
  reader.readHash(); // outbox_root
  reader.readHash(); // claims_hash
  reader.skipUints(3); // fees, transfer_burst, log_size
  const sent = reader.readList(() => reader.readUint());
  const cursors = reader.readList(() => reader.readUint());
  reader.readList(() => reader.readHash()); // depositors
  reader.skipUints(3); // deposited, paid_out, payout_cursor
  const slotVersion = reader.readUint();
  reader.readUint(); // the import's start_height
  if (reader.readEnum(IMPORT_SEALED) === IMPORT_SEALED) reader.readHash();
  reader.readList(() => [reader.readUint(), reader.readHash()]); // exports
  reader.readList(() => reader.skipUints(3)); // slot_loads
  reader.readUint(); // size_kib
  const activeShardCount = sent.length - reader.readNumber();
  const [rules, nextRules] = [readRuleSet(reader), readRuleSet(reader)];
  reader.skipUints(6); // block_limit to commit_p99_ms
  reader.readFixed(16); // incarnation
  return { shardCount: sent.length, activeShardCount, sent, cursors, slotVersion, rules, nextRules };
}

/** Version 0 stands for no rule set, and has no prices. */
function readRuleSet(reader: Reader) {
  const version = reader.readNumber();
  const readPrice = () => (version > 0 ? reader.readUint() : 0n);
  return { version, fee: readPrice(), accountPrice: readPrice(), bond: readPrice() };
}

/** Reads the fields of a RootHeader between network and next_committee. */
function readLeadingRootFields(reader: Reader) {
  return {
    epoch: reader.readNumber(),
    view: reader.readUint(),
    height: reader.readUint(),
    parent: reader.readHash(),
    parentView: reader.readUint(),
    timestampMs: reader.readUint(),
    kind: reader.readEnum(RootKind.filler),
    bodyHash: reader.readHash(),
    headersRoot: reader.readHash(),
  };
}

function readTrailingRootFields(reader: Reader) {
  return {
    stateHash: reader.readHash(),
    protocolVersion: reader.readNumber(),
    parametersHash: reader.readHash(),
    ancestorsRoot: reader.readHash(),
    opening: reader.readHash(),
    incarnation: reader.readFixed(16),
  };
}

function readRootHeader(reader: Reader) {
  return readHashed(reader, Domain.RootHeader, () => ({
    networkId: reader.readFixed(16),
    ...readLeadingRootFields(reader),
    nextCommittee: reader.readHash(),
    ...readTrailingRootFields(reader),
  }));
}

function readFinality(reader: Reader) {
  return { descendants: reader.readList(readRootHeader), signers: reader.readBytes(), signature: reader.readFixed(BLS_SIGNATURE_SIZE) };
}

export function readRootProof(reader: Reader) {
  return { header: readRootHeader(reader), ...readFinality(reader) };
}

/** Reads the proof of a CompactTransition, and returns the function that adds the omitted network and next_committee. */
export function readCompactRootProof(reader: Reader): (networkId: Uint8Array, nextCommittee: Uint8Array) => RootProof {
  const [leading, leadingBytes] = reader.readWithEncoding(readLeadingRootFields);
  const [trailing, trailingBytes] = reader.readWithEncoding(readTrailingRootFields);
  const finality = readFinality(reader);
  return (networkId, nextCommittee) => {
    const hash = computeHash(Domain.RootHeader, networkId, leadingBytes, nextCommittee, trailingBytes);
    return { header: { networkId, ...leading, nextCommittee, ...trailing, hash }, ...finality };
  };
}

export function readHeaderProof(reader: Reader) {
  const header = readShardHeader(reader);
  const [{ confirmed, movedSlots }, status] = reader.readWithEncoding(() => ({
    confirmed: reader.readList(() => reader.readUint()),
    movedSlots: reader.readList(() => reader.readNumber()),
  }));
  const leaf = confirmed.length + movedSlots.length === 0 ? header.hash : computeHash(Domain.HeadStatus, header.hash, status);
  return { header, confirmed, movedSlots, leaf, path: readPath(reader), root: readRootProof(reader) };
}

export function readCommittee(reader: Reader) {
  return readHashed(reader, Domain.Committee, () => ({
    members: reader.readList(() => reader.readNumber()),
    keys: reader.readList(() => hex.encode(reader.readFixed(BLS_KEY_SIZE))),
  }));
}

export function readTransition(reader: Reader) {
  return { proof: readRootProof(reader), next: readCommittee(reader) };
}
