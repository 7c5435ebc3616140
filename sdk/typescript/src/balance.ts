// BalanceProof: an account's record after its shard's head, plus its confirmed staged credits (S22).
import { bytesToNumberBE, equalBytes } from "@noble/curves/utils.js";

import { assertValid, decodeValue, type Reader } from "./encoding.js";
import { computeHash, Domain, readPath, verifyPath } from "./hashing.js";
import { readHashed, readHeaderProof, type HeaderProof } from "./headers.js";
import { ADDRESS_SIZE, parseAddress } from "./keys.js";
import { getSettledPosition } from "./settlement.js";
import { computeSlot, readSlotProof } from "./status.js";
import { readProvenRecord } from "./trie.js";

const BALANCE_PROOF_VERSION = 3;
const ACCOUNTS = { recordSize: 36, partitionBits: 12, leafCapacity: 20, key: [0, 20], balance: [20, 28], debitCount: [28, 36] } as const;

/** A verified read of one account. */
export interface Balance {
  amount: bigint;
  exists: boolean;
  /** The index of the account's latest debit. Every later one executes at blockTimeMs or after it. */
  debitCount: bigint;
  blockTimeMs: bigint;
  shard: number;
  /** The root block at which the account had this amount, and its time. */
  rootHeight: bigint;
  timestampMs: bigint;
}

/** Returns the balance that an encoded BalanceProof shows under final. The caller must verify final. */
export function verifyBalance(data: Uint8Array, address: string): { balance: Balance; final: HeaderProof } {
  return decodeValue(data, (reader) => {
    reader.readVersion("balance proof", BALANCE_PROOF_VERSION);
    const final = readHeaderProof(reader);
    const { shard } = final.header;
    const { height: rootHeight, timestampMs } = final.root.header;
    const slot = computeSlot(address);
    assertValid(final.path.index === shard && !final.movedSlots.includes(slot), `the header is not the head of the account's owner at root height ${rootHeight}`);

    const { summary } = readSlotProof(reader, final.header, address);
    const publicKey = parseAddress(address);
    const record = readProvenRecord(reader, ACCOUNTS, summary.accounts, computeHash(Domain.Address, publicKey).subarray(...ACCOUNTS.key));
    const amounts = readConfirmedCredits(reader, final, summary.inboxRoot, publicKey);
    if (record) amounts.push(bytesToNumberBE(record.subarray(...ACCOUNTS.balance)));
    const amount = amounts.reduce((sum, part) => sum + part, 0n);
    const debitCount = record ? bytesToNumberBE(record.subarray(...ACCOUNTS.debitCount)) : 0n;
    return { final, balance: { amount, exists: amounts.length > 0, debitCount, blockTimeMs: final.header.timestampMs, shard, rootHeight, timestampMs } };
  });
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
