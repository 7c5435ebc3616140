import { assertCurrent } from "./behind.js";
import { DEFAULT_VALIDITY_MS, EXECUTION_WINDOW_MS } from "./transfer.js";

/** Beyond this lead, validators refuse a transfer for now, but anyone who has seen it could execute it later. */
const MAX_CLOCK_LEAD_MS = Number(EXECUTION_WINDOW_MS) - DEFAULT_VALIDITY_MS;
/** The age up to which a root block is recent. */
export const MAX_ROOT_AGE_MS = 3_000;
/** The time for which a root block, or a rise of the root height, shows that the nodes are not frozen. */
const MAX_FRESH_AGE_MS = 10_000;
/** The root blocks by which nodes that were cut off together can differ. */
const MAX_ROOT_LAG = 4n;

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
  private progressTimeMs = -Infinity;

  observeBlock(timestampMs: bigint): void {
    if (timestampMs > this.blockTimeMs) [this.blockTimeMs, this.receiveTimeMs] = [Number(timestampMs), performance.now()];
  }

  /** Is also true before the first block. */
  isLocalClockAhead(): boolean {
    return this.computeLead() > MAX_CLOCK_LEAD_MS;
  }

  /** Returns the age of the newest block. In case the local clock is behind, the time since its arrival also counts, and so does its lead over that clock. */
  computeAgeMs(): number {
    return Math.max(Math.abs(Date.now() - this.blockTimeMs), performance.now() - this.receiveTimeMs);
  }

  /** Reports whether another call has verified a block that is too far after timestampMs for that to be the present. */
  hasLaterBlock(timestampMs: bigint): boolean {
    return this.blockTimeMs - Number(timestampMs) > MAX_ROOT_AGE_MS;
  }

  isFresh(): boolean {
    return Math.min(this.computeAgeMs(), performance.now() - this.progressTimeMs) <= MAX_FRESH_AGE_MS;
  }

  /**
   * Returns a check for the root heights of successive answers. An old root block shows frozen nodes, unless the root
   * advances from startHeight at the speed of the local clock: then that clock is ahead. A replay of old blocks advances
   * at that speed too, so this does not count beyond MAX_CLOCK_LEAD_MS.
   */
  createFreshnessCheck(startHeight: bigint): (answer: { rootHeight: bigint; timestampMs: bigint }) => void {
    let startLead = this.computeLead();
    const wasFresh = this.isFresh();
    return ({ rootHeight: height, timestampMs }) => {
      assertCurrent(wasFresh || !this.hasLaterBlock(timestampMs), `root height ${height} is behind a concurrent read`);
      if (Math.abs(this.computeLead() - startLead) > MAX_ROOT_AGE_MS) [startHeight, startLead] = [height, this.computeLead()];
      if (height > startHeight + MAX_ROOT_LAG && !this.isLocalClockAhead()) this.progressTimeMs = performance.now();
      const age = `${Math.round(this.computeAgeMs() / 1000)} s`;
      assertCurrent(
        this.isFresh(),
        `the newest root block that a node proves is ${age} old, so the nodes are cut off or the network has halted; ` +
          "check the local clock, try other nodes, or set acceptFrozen",
      );
    };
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
