// The cursor of a verified feed. docs/protocol.md specifies its coverage, and protocol/doc.go its text.
import { hex } from "@scure/base";

import { formatOffsets, GENESIS_OFFSET, parseOffsetList } from "./cursor.js";
import type { ShardHeader } from "./headers.js";
import { parseAddress } from "./keys.js";

const TAG_SIZE = 8;
const NO_ROOT_BLOCK = `0-0-${"0".repeat(32)}`;
const CURSOR_PATTERN = /^c3\.([0-9a-f]{32})\.([\d.-]+)~feed~([0-9a-f]{16})~(-?\d{1,40})~(\d{1,19})~(\d+(?:\.\d+){2,})~(\d{1,20})~([\d.-]*)~(gap)?~(\d+-\d+-[0-9a-f]{32})$/;

/** The blocks whose events one proof of an account counts. */
export interface Coverage {
  rootHeight: bigint;
  owner: number;
  /** The slot version from which owner has had the account's slot. */
  ownedSince: bigint;
  /** The settled position of each shard's stream to owner, and at index owner the height of its head. Empty if no block is covered. */
  positions: bigint[];
}

/** An account's balance at genesis plus the effects of a set of its events. */
export interface AccountTotals {
  balance: bigint;
  debitCount: bigint;
}

/** What one event does to an account. */
export interface Effect extends AccountTotals {
  header: ShardHeader;
  offset: bigint;
}

/** Follows the events that coverage covers and those before offsets. Its totals are proved. */
export interface AccountCursor extends AccountTotals {
  networkId: string;
  tag: string;
  offsets: bigint[];
  coverage: Coverage;
  /** Of the cursor's latest account proof. */
  rootBlock: string;
  /** The later events before these offsets count, but were delivered already. May be empty. */
  bound: bigint[];
  /** The reader has accepted the loss of events that the totals still count. */
  hasGap: boolean;
  timestampMs: bigint;
}

export function getAccountTag(address: string): string {
  return hex.encode(parseAddress(address).subarray(0, TAG_SIZE));
}

export function getRootHeight({ rootBlock }: AccountCursor): bigint {
  return BigInt(rootBlock.slice(0, rootBlock.indexOf("-")));
}

export function createGenesisCursor(networkId: string, address: string, shardCount: number): AccountCursor {
  return {
    networkId, tag: getAccountTag(address), offsets: new Array<bigint>(shardCount).fill(GENESIS_OFFSET), balance: 0n, debitCount: 0n,
    coverage: { rootHeight: 0n, owner: 0, ownedSince: 0n, positions: [] }, rootBlock: NO_ROOT_BLOCK, bound: [], hasGap: false, timestampMs: 0n,
  };
}

function isCovered({ rootHeight, owner, ownedSince, positions }: Coverage, header: ShardHeader): boolean {
  const position = positions[header.shard];
  if (position === undefined) return false;
  if (header.slotVersion < ownedSince) return true; // A slot moves only after all its credits are applied.
  if (header.shard === owner) return header.height <= position;
  return header.rootHeight <= rootHeight && (header.sent[owner] ?? 0n) <= position;
}

export function isBeforeCursor({ header, offset }: Effect, cursor: AccountCursor): boolean {
  return offset < (cursor.offsets[header.shard] ?? 0n) || isCovered(cursor.coverage, header);
}

/** effect must be of the account's next event in its shard. */
export function advanceCursor(cursor: AccountCursor, { header, offset, balance, debitCount }: Effect): AccountCursor {
  return {
    ...cursor, balance: cursor.balance + balance, debitCount: cursor.debitCount + debitCount,
    offsets: cursor.offsets.map((own, shard) => (shard === header.shard ? offset + 1n : own)),
    timestampMs: header.timestampMs > cursor.timestampMs ? header.timestampMs : cursor.timestampMs,
  };
}

export function formatAccountCursor({ networkId, offsets, tag, balance, debitCount, coverage, rootBlock, bound, hasGap, timestampMs }: AccountCursor): string {
  const coverageText = [coverage.rootHeight, coverage.owner, coverage.ownedSince, ...coverage.positions].join(".");
  return [`c3.${networkId}.${formatOffsets(offsets)}`, "feed", tag, balance, debitCount, coverageText, timestampMs, formatOffsets(bound), hasGap ? "gap" : "", rootBlock].join("~");
}

/** Throws RangeError unless text is a feed's cursor of the network and the account of genesis. */
export function parseAccountCursor(text: string, genesis: AccountCursor): AccountCursor {
  const createError = (reason: string) => new RangeError(`invalid cursor ${JSON.stringify(text.slice(0, 80))}: ${reason}`);
  if (/^c[123]\./.test(text) && text.slice(3, 35) !== genesis.networkId) {
    throw createError('it is from before a migration or from another network. Read the rest of that network with "salvora ledger history", and continue from the genesis');
  }
  const [, networkId, offsetText = "", tag, balance = "", debitCount = "", coverageText = "", timestampMs = "", boundText = "", gap, rootBlock = ""] = CURSOR_PATTERN.exec(text) ?? [];
  if (!networkId) throw createError('expected "now", or the c3 cursor of a page of watchPayments or of "salvora watch --json"');
  if (tag !== genesis.tag) throw createError("it belongs to another account");
  const [rootHeight = 0n, owner = 0n, ownedSince = 0n, ...positions] = coverageText.split(".").map(BigInt);
  const [offsets, bound, shardCount] = [parseOffsetList(offsetText), parseOffsetList(boundText), genesis.offsets.length];
  if (offsets.length !== shardCount || owner >= shardCount || [positions, bound].some(({ length }) => length > 0 && length !== shardCount)) {
    throw createError(`expected ${shardCount} shards`);
  }
  const coverage = { rootHeight, owner: Number(owner), ownedSince, positions };
  return { networkId, tag, offsets, balance: BigInt(balance), debitCount: BigInt(debitCount), coverage, rootBlock, bound, hasGap: Boolean(gap), timestampMs: BigInt(timestampMs) };
}
