// Scans random archives in which shards stall while the payer's slot moves between them.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";

import { SigningKey } from "salvora";

import { DebitLog } from "../dist/debitlog.js";
import { DebitScan } from "../dist/debitscan.js";

/** @typedef {{ header: { shard: number, height: bigint, timestampMs: bigint, slotVersion: bigint }, transfers: object[], debits: object[] }} Block */

const SHARDS = [0, 1, 2];
const ROUND_COUNT = 60;
const GENESIS_TIME_MS = 1_000_000n;
const payer = new SigningKey(new Uint8Array(32)).address;

/**
 * @param {number} seed
 * @param {boolean} [hasSilentShard] Adds a shard that has never owned the payer, and answers no read.
 */
function createArchive(seed, hasSilentShard = false) {
  let drawCount = 0;
  const drawInteger = (/** @type {number} */ limit) => createHash("sha256").update(`${seed} ${drawCount++}`).digest().readUInt32BE() % limit;
  const chains = SHARDS.map(() => ({ blocks: /** @type {Block[]} */ ([]), stallEnd: 0 }));
  /** @type {bigint[]} */
  const debitTimes = [];
  let [owner, slotVersion, ownedSince, timestampMs] = [0, 0n, 0n, GENESIS_TIME_MS];
  for (let round = 0; round <= ROUND_COUNT; round++) {
    timestampMs += BigInt(1 + 3000 * drawInteger(3));
    const next = round < ROUND_COUNT && drawInteger(10) === 0 ? drawInteger(SHARDS.length) : undefined;
    for (const [shard, chain] of chains.entries()) {
      if (round > 0 && drawInteger(20) === 0) chain.stallEnd = round + drawInteger(60);
      const isNeeded = shard === next || (shard === owner && (next !== undefined || round === ROUND_COUNT)); // A move needs a block of both shards.
      if (chain.stallEnd > round && !isNeeded) continue;
      const debits = shard === owner && drawInteger(4) === 0 ? [{ result: 0, index: BigInt(debitTimes.push(timestampMs)) }] : [];
      chain.blocks.push({ header: { shard, height: BigInt(chain.blocks.length + 1), timestampMs, slotVersion }, debits, transfers: debits.map(() => ({ payer })) });
    }
    if (next !== undefined) [slotVersion, ownedSince, owner] = [slotVersion + 1n, next === owner ? ownedSince : slotVersion + 1n, next];
  }
  const fetchSegment = (/** @type {{ shard: number, timestampMs: bigint, child?: { height: bigint } }} */ query) => {
    if (query.shard === SHARDS.length) return new Promise(() => {});
    const all = chains[query.shard]?.blocks ?? [];
    const end = query.child ? Number(query.child.height) - 1 : all.findIndex(({ header }) => header.timestampMs > query.timestampMs) + 1;
    const blocks = all.slice(Math.max(end - 1 - drawInteger(6), 0), end);
    return Promise.resolve({ blocks, first: blocks[0]?.header, last: blocks.at(-1)?.header });
  };
  const account = { shard: owner, debitCount: BigInt(debitTimes.length), blockTimeMs: timestampMs, position: { coverage: { ownedSince } } };
  const heads = chains.map(({ blocks }) => blocks.at(-1)?.header);
  if (hasSilentShard) heads.push({ shard: SHARDS.length, height: 1n, timestampMs, slotVersion });
  /** @type {unknown} */
  const options = { reader: { fetchSegment }, payer, account, heads, genesisTimeMs: GENESIS_TIME_MS };
  return { account, debitTimes, scan: new DebitScan(/** @type {ConstructorParameters<typeof DebitScan>[0]} */ (options)) };
}

/**
 * Scans until every debit is known, and requires that no step passes one.
 * @param {number} seed
 * @param {boolean} [hasSilentShard]
 */
async function runScan(seed, hasSilentShard) {
  const { account, debitTimes, scan } = createArchive(seed, hasSilentShard);
  const log = new DebitLog();
  log.addBoundary({ count: account.debitCount, timestampMs: account.blockTimeMs });
  const getStart = () => log.getSpan(account.debitCount).start;
  while (getStart().count > 0n) {
    const { debits, startMs } = await scan.readBefore(getStart().timestampMs);
    for (const debit of debits) log.addDebit(debit);
    const { count } = getStart();
    assert((debitTimes[Number(count) - 1] ?? 0n) <= startMs, `seed ${seed}`);
    if (startMs < getStart().timestampMs) log.addBoundary({ count, timestampMs: startMs });
  }
}

test("S7: a scan passes no debit while slots move and shards stall", async () => {
  for (let seed = 0; seed < 300; seed++) await runScan(seed);
});

test("S7: a scan finds every debit while a shard that has never owned the payer is silent", async () => {
  await Promise.all(Array.from({ length: 300 }, (_, seed) => runScan(seed, true)));
});
