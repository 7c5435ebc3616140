import { DEFAULT_VALIDITY_MS } from "./transfer.js";

const MAX_VALIDITY_MS = 120_000;
/** Beyond this lead, validators refuse a transfer for now, but anyone who has seen it could execute it later. */
const MAX_CLOCK_LEAD_MS = MAX_VALIDITY_MS - DEFAULT_VALIDITY_MS;

/** No transfer was signed, because the local clock is far ahead of block time. */
export class ClockAheadError extends Error {
  override name = "ClockAheadError";

  constructor(readonly leadMs: number) {
    super(
      `the local clock is ahead of the network by ${Math.round(leadMs / 1000)} s, so no transfer was signed: ` +
        "correct the clock or, if it is right, wait until the network finalizes blocks again",
    );
  }
}

/** Estimates block time from verified root blocks. A node can withhold blocks but not invent any, so that is a lower bound. */
export class NetworkClock {
  private blockTimeMs = 0;
  private receiveTimeMs = 0;

  observeBlock(timestampMs: bigint): void {
    if (timestampMs > this.blockTimeMs) [this.blockTimeMs, this.receiveTimeMs] = [Number(timestampMs), performance.now()];
  }

  /** Is also true before the first block. */
  isLocalClockAhead(): boolean {
    return this.computeLead() > MAX_CLOCK_LEAD_MS;
  }

  /** Returns the age of the newest block. The time since its arrival also counts, in case the local clock is behind. */
  computeAgeMs(): number {
    return Math.max(Date.now() - this.blockTimeMs, performance.now() - this.receiveTimeMs);
  }

  /** A block proves that a clock is behind, so that one is corrected. Nothing proves that one is ahead, so that throws. */
  getSigningTime(): number {
    if (this.isLocalClockAhead()) throw new ClockAheadError(this.computeLead());
    return Date.now() + Math.max(-this.computeLead(), 0);
  }

  private computeLead(): number {
    return this.blockTimeMs === 0 ? Infinity : Math.round(Date.now() - this.blockTimeMs - (performance.now() - this.receiveTimeMs));
  }
}
