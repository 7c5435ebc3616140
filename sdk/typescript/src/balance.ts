// BalanceProof: an account's record after its shard's head, plus its confirmed staged credits (S22).
import { bytesToNumberBE, concatBytes, equalBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";

import type { AccountTotals, Coverage } from "./accountcursor.js";
import { assertValid, decodeValue, type Reader } from "./encoding.js";
import { computeHash, Domain, readPath, verifyPath } from "./hashing.js";
import { readHashed, readHeaderProof, type HeaderProof, type ShardHeader } from "./headers.js";
import type { HoldRecord } from "./hold.js";
import { ADDRESS_SIZE, parseAddress } from "./keys.js";
import { getSettledPosition } from "./settlement.js";
import { computeSlot, readSlotProof } from "./status.js";
import { readProvenRecord, type readRoot } from "./trie.js";

const BALANCE_PROOF_VERSION = 3;
const ROOT_ID_SIZE = 16;
const ACCOUNTS = { recordSize: 36, partitionBits: 5, leafCapacity: 20, key: [0, 20], balance: [20, 28], flags: [28, 29], debitCount: [29, 36] } as const;
const HOLDS = { recordSize: 86, partitionBits: 7, leafCapacity: 10, remaining: [52, 60], chargeReserve: [60, 68], deposit: [68, 76] } as const;
/** Selects the record with the sum of an account's holds. */
const HELD_SUM_HASH = new Uint8Array(32);

/** A verified read of one account. */
export interface Balance {
  /** Excludes held. The account's events sum to both together. */
  amount: bigint;
  /** What the account's holds reserve, with their charge reserves and deposits. */
  held: bigint;
  exists: boolean;
  /** The index of the account's latest debit. Every later one executes at blockTimeMs or after it. */
  debitCount: bigint;
  blockTimeMs: bigint;
  shard: number;
  /** The root block at which the account had this amount, and its time: the time as of which the read holds. */
  rootHeight: bigint;
  timestampMs: bigint;
  /** @internal */
  readonly position: { coverage: Coverage; rootBlock: string };
}

/** Returns the balance that an encoded BalanceProof shows under final, and the record of the hold with holdHash. The caller must verify final. */
export function verifyBalance(data: Uint8Array, address: string, holdHash?: Uint8Array): { balance: Balance; hold: HoldRecord; final: HeaderProof } {
  return decodeValue(data, (reader) => {
    reader.readVersion("balance proof", BALANCE_PROOF_VERSION);
    const final = readHeaderProof(reader);
    const { shard } = final.header;
    const { height: rootHeight, timestampMs } = final.root.header;
    const slot = computeSlot(address);
    assertValid(final.path.index === shard && !final.movedSlots.includes(slot), `the header is not the head of the account's owner at root height ${rootHeight}`);

    const { summary, ownedSince, exists, balance, debitCount, hasHolds } = readAccount(reader, final.header, address);
    const amounts = readConfirmedCredits(reader, final, summary.inboxRoot, parseAddress(address));
    if (exists) amounts.push(balance);
    const held = readHoldRecord(reader, summary.holds, address, hasHolds ? HELD_SUM_HASH : undefined).remaining;
    const hold = readHoldRecord(reader, summary.holds, address, holdHash);
    const amount = amounts.reduce((sum, part) => sum + part, -held);
    const positions = final.header.cursors.map((_, source) => (source === shard ? final.header.height : getSettledPosition(final, source)));
    const rootBlock = `${rootHeight}-${timestampMs}-${hex.encode(final.root.header.hash.subarray(0, ROOT_ID_SIZE))}`;
    const position = { coverage: { rootHeight, owner: shard, ownedSince, positions }, rootBlock };
    return { final, hold, balance: { amount, held, exists: amounts.length > 0, debitCount, blockTimeMs: final.header.timestampMs, shard, rootHeight, timestampMs, position } };
  });
}

/** Returns the totals that an encoded StateProof shows at genesis. stateRoots are by shard. */
export function verifyOpeningTotals(data: Uint8Array, stateRoots: string[], address: string): AccountTotals {
  const shard = computeSlot(address) % stateRoots.length;
  const { balance, debitCount } = decodeValue(data, (reader) => readAccount(reader, { shard, stateRoot: hex.decode(stateRoots[shard] ?? "") }, address));
  return { balance, debitCount };
}

/** Reads the StateProof of an account. */
function readAccount(reader: Reader, header: Pick<ShardHeader, "shard" | "stateRoot">, address: string) {
  const { summary, ownedSince } = readSlotProof(reader, header, address);
  const record = readProvenRecord(reader, ACCOUNTS, summary.accounts, computeAccountKey(address));
  const readField = (range: readonly [number, number]) => (record ? bytesToNumberBE(record.subarray(...range)) : 0n);
  return { summary, ownedSince, exists: Boolean(record), balance: readField(ACCOUNTS.balance), debitCount: readField(ACCOUNTS.debitCount), hasHolds: readField(ACCOUNTS.flags) > 0n };
}

function computeAccountKey(address: string): Uint8Array {
  return computeHash(Domain.Address, parseAddress(address)).subarray(...ACCOUNTS.key);
}

/** Reads an optional HoldProof, which must be present exactly if hash is. */
function readHoldRecord(reader: Reader, root: ReturnType<typeof readRoot>, address: string, hash?: Uint8Array): HoldRecord {
  assertValid(reader.readEnum(1) === (hash ? 1 : 0) && (!hash || equalBytes(reader.readHash(), hash)), "the proof is not of the expected records of holds");
  const record = hash && readProvenRecord(reader, HOLDS, root, concatBytes(computeAccountKey(address), hash));
  const isOpen = record !== undefined && record.subarray(...HOLDS.remaining).some(Boolean);
  const readField = (range: readonly [number, number]) => (isOpen ? bytesToNumberBE(record.subarray(...range)) : 0n);
  return { isOpen, remaining: readField(HOLDS.remaining), chargeReserve: readField(HOLDS.chargeReserve), deposit: readField(HOLDS.deposit) };
}

/** Reads an InboxBucket and its path, and returns the amounts of payee's confirmed credits. */
function readConfirmedCredits(reader: Reader, final: HeaderProof, inboxRoot: Uint8Array, payee: Uint8Array): bigint[] {
  const { credits, hash } = readHashed(reader, Domain.InboxBucket, () => ({
    credits: reader.readList(() => ({ source: reader.readNumber(), position: reader.readUint(), payee: reader.readFixed(ADDRESS_SIZE), amount: reader.readUint() })),
  }));
  const path = readPath(reader);
  verifyPath(path, hash, inboxRoot);
  const expectedIndex = Number(bytesToNumberBE(payee.subarray(0, 2))) % path.count;
  assertValid(path.index === expectedIndex, `the inbox bucket's index is ${path.index}, expected ${expectedIndex}`);
  return credits.filter((credit) => equalBytes(credit.payee, payee) && credit.position < getSettledPosition(final, credit.source)).map(({ amount }) => amount);
}
