// TransferProof: the status of a transfer under a final header of its payer's shard.
import { bytesToNumberBE, concatBytes, equalBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { hex } from "@scure/base";

import { assertEqualBytes, assertValid, decodeValue, type Reader } from "./encoding.js";
import { computeHash, Domain, readPath, verifyPath } from "./hashing.js";
import { readHashed, type ShardHeader } from "./headers.js";
import { parseAddress } from "./keys.js";
import { computeBodyHash, EXECUTION_WINDOW_MS, getSigner, isSignedByPayer, type Transfer } from "./transfer.js";
import { readProvenRecord, readRoot } from "./trie.js";

const TRANSFER_PROOF_VERSION = 2;
const SLOT_KEY_MASK = 0xfff0n;
const SLOT_KEY_SHIFT = 4n;
/** The least block time for which the state keeps an outcome after its transfer's validity. */
const REPLAY_GRACE_MS = 61_000n;

// The layouts of two state tables, with the byte ranges of the fields in use.
const SLOTS = { recordSize: 32, partitionBits: 4, leafCapacity: 16, watermark: [2, 10], owner: [22, 24], ownedSince: [24, 32] } as const;
const REPLAY = {
  recordSize: 72, partitionBits: 4, leafCapacity: 12, key: [0, 16], bodyHash: [16, 48], result: 48, anchorTime: [49, 56],
  delay: [56, 58], debitIndex: [58, 64], destinationMask: [64, 72],
} as const;

export type ExecutionStatus = "committed" | "rejected";
export type ProvenStatus = ExecutionStatus | "expired" | "conflict" | "pruned";

/** What the ledger records about the transfer that has executed with a payer and id. */
export interface Outcome {
  bodyHash: Uint8Array;
  status: ExecutionStatus;
  timestampMs: bigint;
  anchorTimeMs: bigint;
  debitIndex: bigint;
}

type TransferResult = {
  /** Of the transfer or, with `conflict`, of the other body. */
  outcome?: Outcome;
  /** Of the transfer's outcome, or 0 without one. */
  destinationMask: bigint;
} & ({ status: Exclude<ProvenStatus, "pruned"> } | { status: "pruned"; watermarkMs: bigint });

export function convertResult(result: number | undefined): ExecutionStatus {
  return result === 0 ? "committed" : "rejected";
}

export function computeSlotKey(address: string): Uint8Array {
  return numberToBytesBE(bytesToNumberBE(computeHash(Domain.Address, parseAddress(address)).subarray(0, 2)) & SLOT_KEY_MASK, 2);
}

export function computeSlot(address: string): number {
  return Number(bytesToNumberBE(computeSlotKey(address)) >> SLOT_KEY_SHIFT);
}

/** Returns the status that an encoded TransferProof shows. The caller must have verified that header is final. */
export function verifyStatus(data: Uint8Array, header: ShardHeader, transfer: Transfer): TransferResult {
  return decodeValue(data, (reader) => {
    reader.readVersion("transfer proof", TRANSFER_PROOF_VERSION);
    return (reader.readEnum(1) === 0 ? verifyOutcome : verifyState)(reader, header, transfer);
  });
}

function verifyOutcome(reader: Reader, header: ShardHeader, transfer: Transfer): TransferResult {
  const outcome = readHashed(reader, Domain.Outcome, () => ({
    key: reader.readHash(),
    bodyHash: reader.readHash(),
    status: convertResult(reader.readEnum(0xff)),
    timestampMs: reader.readUint(),
    anchorTimeMs: reader.readUint(),
    debitIndex: reader.readUint(),
    destinationMask: reader.readUint(),
  }));
  verifyPath(readPath(reader), outcome.hash, header.outcomeRoot);
  if (equalBytes(outcome.bodyHash, computeBodyHash(transfer))) return { status: outcome.status, destinationMask: outcome.destinationMask, outcome };
  assertEqualBytes(outcome.key, computeTransferKey(transfer), "the outcome's key");
  // In a later block, the transfer may have executed and been pruned.
  const isRetained = header.timestampMs < transfer.validUntilMs + REPLAY_GRACE_MS;
  return verifyConflict(outcome, isRetained && !canOutlive(transfer, header, outcome.anchorTimeMs));
}

function computeTransferKey(transfer: Transfer): Uint8Array {
  const captureKey = isSignedByPayer(transfer) ? [] : [parseAddress(getSigner(transfer))];
  return computeHash(Domain.TransferKey, parseAddress(transfer.payer), hex.decode(transfer.id), ...captureKey);
}

/** Reports whether transfer can still execute once the outcome of another body with its id is pruned (S7). */
function canOutlive({ validUntilMs }: Transfer, header: ShardHeader, outcomeAnchorTimeMs: bigint): boolean {
  return validUntilMs >= header.timestampMs && validUntilMs >= outcomeAnchorTimeMs + EXECUTION_WINDOW_MS + REPLAY_GRACE_MS;
}

function verifyConflict(outcome: Outcome, isExcluded: boolean): TransferResult {
  assertValid(isExcluded, "the outcome of another body does not exclude this transfer");
  return { status: "conflict", destinationMask: 0n, outcome };
}

/** Reads a StateProof up to its record, and checks that the shard of header owns the slot of address. */
export function readSlotProof(reader: Reader, header: Pick<ShardHeader, "shard" | "stateRoot">, address: string) {
  const summary = readHashed(reader, Domain.ShardState, () => ({
    slots: readRoot(reader),
    accounts: readRoot(reader),
    replay: readRoot(reader),
    holds: readRoot(reader),
    payees: readRoot(reader),
    streamsRoot: reader.readHash(),
    inboxRoot: reader.readHash(),
  }));
  assertEqualBytes(summary.hash, header.stateRoot, "the state root");

  const slotKey = computeSlotKey(address);
  const slot = readProvenRecord(reader, SLOTS, summary.slots, slotKey);
  // Any other shard could prove the record absent.
  assertValid(slot && bytesToNumberBE(slot.subarray(...SLOTS.owner)) === BigInt(header.shard), `shard ${header.shard} does not own the account's slot`);
  return { summary, slotKey, slot, ownedSince: bytesToNumberBE(slot.subarray(...SLOTS.ownedSince)) };
}

function parseReplayRecord(record: Uint8Array): Outcome & { destinationMask: bigint } {
  const readField = (range: readonly [number, number]) => bytesToNumberBE(record.subarray(...range));
  const anchorTimeMs = readField(REPLAY.anchorTime);
  return {
    bodyHash: record.subarray(...REPLAY.bodyHash),
    status: convertResult(record[REPLAY.result]),
    timestampMs: anchorTimeMs + readField(REPLAY.delay),
    anchorTimeMs,
    debitIndex: readField(REPLAY.debitIndex),
    destinationMask: readField(REPLAY.destinationMask),
  };
}

function verifyState(reader: Reader, header: ShardHeader, transfer: Transfer): TransferResult {
  const { summary, slotKey, slot } = readSlotProof(reader, header, transfer.payer);
  const replayKey = concatBytes(slotKey, computeTransferKey(transfer)).subarray(...REPLAY.key);
  const record = readProvenRecord(reader, REPLAY, summary.replay, replayKey);
  const outcome = record && parseReplayRecord(record);
  if (outcome && equalBytes(outcome.bodyHash, computeBodyHash(transfer))) return { status: outcome.status, destinationMask: outcome.destinationMask, outcome };
  // Absence proves expiry only if the transfer's outcome cannot have been pruned (S7).
  const watermarkMs = bytesToNumberBE(slot.subarray(...SLOTS.watermark));
  if (transfer.validUntilMs <= watermarkMs) return { status: "pruned", destinationMask: 0n, watermarkMs };
  if (outcome) return verifyConflict(outcome, !canOutlive(transfer, header, outcome.anchorTimeMs));
  assertValid(transfer.validUntilMs < header.timestampMs, `absence at block time ${header.timestampMs} is not final for a transfer that is valid until ${transfer.validUntilMs}`);
  return { status: "expired", destinationMask: 0n };
}
