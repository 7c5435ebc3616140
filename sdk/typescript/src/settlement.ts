// The proof that the payees' shards hold the credits of a committed transfer.
import { MAX_UINT64 } from "./encoding.js";
import type { HeaderProof, ShardHeader } from "./headers.js";
import { computeSlot } from "./status.js";
import type { Transfer } from "./transfer.js";

const DESTINATION_MASK_BITS = 64;

/** Returns the number of credits from source that the shard of head has applied, or holds as confirmed. */
export function getSettledPosition(head: HeaderProof, source: number): bigint {
  return (head.header.cursors[source] ?? 0n) + (head.confirmed[source] ?? 0n);
}

/** A block does not name the shards that a transfer credits. They follow from the genesis until a slot moves; then the mask covers all. */
export function estimateDestinationMask({ slotVersion, activeShardCount }: ShardHeader, { payments }: Transfer): bigint {
  if (slotVersion > 0n) return MAX_UINT64;
  return buildDestinationMask(payments.map(({ payee }) => computeSlot(payee) % activeShardCount));
}

export function buildDestinationMask(shards: number[]): bigint {
  return shards.reduce((mask, shard) => mask | (1n << BigInt(shard % DESTINATION_MASK_BITS)), 0n);
}

/** Returns the heads whose shards can have executed a transfer of payer. Before any slot move, that is only one. */
export function listPossibleSources(heads: HeaderProof[], payer: string): HeaderProof[] {
  return heads.filter(({ header }) => header.slotVersion > 0n || header.shard === computeSlot(payer) % header.activeShardCount);
}

/** Returns each other shard in destinationMask, with the number of credits that source has sent to it. */
export function listCredited(source: ShardHeader, destinationMask: bigint): [shard: number, position: bigint][] {
  return [...source.sent.entries()].filter(([shard]) => shard !== source.shard && (destinationMask >> BigInt(shard % DESTINATION_MASK_BITS)) & 1n);
}

/** Reports whether heads, which must be verified, settle all that source has sent to the shards in destinationMask. */
export function isSettled(source: ShardHeader, destinationMask: bigint, heads: HeaderProof[]): boolean {
  return listCredited(source, destinationMask).every(([shard, position]) =>
    heads.some((head) => head.header.shard === shard && getSettledPosition(head, source.shard) >= position),
  );
}
