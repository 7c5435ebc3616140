// The proof that the payees' shards hold the credits of a committed transfer.
import type { HeaderProof, ShardHeader } from "./headers.js";

const DESTINATION_MASK_BITS = 64;

/** Returns the number of credits from source that the shard of head has applied, or holds as confirmed. */
function getSettledPosition(head: HeaderProof, source: number): bigint {
  return (head.header.cursors[source] ?? 0n) + (head.confirmed[source] ?? 0n);
}

/** Reports whether heads, which must be verified, settle all that source has sent to the shards in destinationMask. */
export function isSettled(source: ShardHeader, destinationMask: bigint, heads: HeaderProof[]): boolean {
  return source.sent.every((position, shard) => {
    const isCredited = shard !== source.shard && (destinationMask >> BigInt(shard % DESTINATION_MASK_BITS)) & 1n;
    return !isCredited || heads.some((head) => head.header.shard === shard && getSettledPosition(head, source.shard) >= position);
  });
}
