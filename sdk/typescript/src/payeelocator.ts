// Finds the shards that a committed transfer has credited, so that nothing waits for any other.
import { runWithTimeout } from "./cancellation.js";
import { MAX_UINT64 } from "./encoding.js";
import type { ShardHeader } from "./headers.js";
import { buildDestinationMask, estimateDestinationMask } from "./settlement.js";
import { computeSlot } from "./status.js";
import type { Transfer } from "./transfer.js";

const MAX_CONCURRENT_READS = 16;
const READ_TIMEOUT_MS = 8_000;

export class PayeeLocator {
  /** By slot: its owner at slotVersion or later. */
  private readonly owners = new Map<number, { shard: number; slotVersion: bigint }>();

  /** readOwner returns the proved shard of an account, at or after every root block that the client has verified. */
  constructor(private readonly readOwner: (address: string, signal: AbortSignal) => Promise<number>) {}

  /**
   * Takes a transfer that has executed at the slot version of header, which must be verified, or before it. A later owner is sufficient,
   * because a move carries all earlier credits. If a read fails, the mask covers every shard.
   */
  async readDestinationMask(header: ShardHeader, transfer: Transfer, signal?: AbortSignal): Promise<bigint> {
    const { slotVersion } = header;
    if (slotVersion === 0n) return estimateDestinationMask(header, transfer);
    const payees = new Map(transfer.payments.map(({ payee }) => [computeSlot(payee), payee])).entries();
    const shards: number[] = [];
    const readOwners = async () => {
      for (const [slot, payee] of payees) {
        let owner = this.owners.get(slot);
        if (!owner || owner.slotVersion < slotVersion) {
          owner = { shard: await runWithTimeout(READ_TIMEOUT_MS, signal, (readSignal) => this.readOwner(payee, readSignal)), slotVersion };
          this.owners.set(slot, owner);
        }
        shards.push(owner.shard);
      }
    };
    return Promise.all(Array.from({ length: MAX_CONCURRENT_READS }, readOwners)).then(() => buildDestinationMask(shards), () => MAX_UINT64);
  }
}
