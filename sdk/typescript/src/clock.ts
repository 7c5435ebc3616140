import { DEFAULT_MAX_AGE_MS } from "./age.js";

/** Estimates block time from verified root blocks. A node can withhold blocks but not invent any, so that is a lower bound. */
export class NetworkClock {
  private blockTimeMs = 0;
  private receiveTimeMs = 0;

  observeBlock(timestampMs: bigint): void {
    if (timestampMs > this.blockTimeMs) [this.blockTimeMs, this.receiveTimeMs] = [Number(timestampMs), performance.now()];
  }

  /** Is also true before the first block, and after the machine has been suspended. */
  needsBlock(): boolean {
    return Math.abs(Date.now() - this.getTimeMs()) > DEFAULT_MAX_AGE_MS;
  }

  /** Does not use the local clock: one that is ahead would leave a transfer executable for longer than its signer expects. */
  getTimeMs(): number {
    return Math.floor(this.blockTimeMs + performance.now() - this.receiveTimeMs);
  }
}
