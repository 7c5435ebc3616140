// The proof that the payees' shards hold the credits of a committed transfer.
import type { HeaderProof, ShardHeader } from "./headers.js";

const DESTINATION_MASK_BITS = 64;

/** Returns the number of credits from source that the shard of head has applied, or holds as confirmed. */
export function getSettledPosition(head: HeaderProof, source: number): bigint {
  return (head.header.cursors[source] ?? 0n) + (head.confirmed[source] ?? 0n);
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
