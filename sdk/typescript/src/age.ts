// The age of a read. A delayed replay looks exactly like a clock that is ahead, so no other evidence can replace this check.
import { BehindError } from "./behind.js";

export const DEFAULT_MAX_AGE_MS = 10_000;
/** The value of max_age_ms that leaves the check to the client's own clock. */
export const UNLIMITED_AGE_MS = 2n ** 63n;
/** A read with a larger maxAgeMs accepts an older answer only after this many stale ones. */
const MIN_STALE_ANSWERS = 3;
/** After this many, it no longer insists on the newest of them, and notes its time to tell a halt from a wrong clock. */
const MAX_STALE_ANSWERS = 8;
const MIN_PROGRESS_MS = 3_000;

export interface AgeOptions {
  /** The largest distance between the local clock and the root time of a read. The default is 10,000. */
  maxAgeMs?: number;
  /** A maxAgeMs without limit, to read a halted network. */
  acceptFrozen?: boolean;
}

/** No node has proved a root block within maxAgeMs of the local clock. */
export class StaleError extends BehindError {
  override name = "StaleError";

  /** ageMs is negative if the block proves that the clock is behind. */
  constructor(
    readonly asOfMs: number,
    readonly ageMs: number,
    readonly maxAgeMs: number,
  ) {
    const [asOf, age, limit] = [new Date(asOfMs).toISOString(), `${Math.round(Math.abs(ageMs) / 100) / 10} s`, `maxAgeMs is ${maxAgeMs}`];
    super(
      ageMs < 0
        ? `stale: the local clock is wrong: a final root block of ${asOf} is ${age} ahead of it, and ${limit}`
        : `stale: the newest proved state is as of ${asOf}, ${age} behind the local clock, and ${limit}; either the local clock is ahead, ` +
            "the nodes are cut off or the network has halted. To read that state, set acceptFrozen or raise maxAgeMs",
    );
  }
}

/** A StaleError although the root advances: the local clock is ahead, unless every node that answers delays its blocks. */
export class ClockAheadError extends StaleError {
  override name = "ClockAheadError";
  readonly leadMs = this.ageMs;
}

export function getMaxAgeMs({ maxAgeMs = DEFAULT_MAX_AGE_MS, acceptFrozen = false }: AgeOptions): number {
  if (typeof maxAgeMs !== "number" || !(maxAgeMs > 0)) throw new RangeError(`maxAgeMs is ${String(maxAgeMs)}, expected a number above 0`);
  return acceptFrozen ? Infinity : maxAgeMs;
}

export function isWithinAge(asOfMs: bigint, maxAgeMs: number): boolean {
  return Math.abs(Date.now() - Number(asOfMs)) <= maxAgeMs;
}

export function assertAge(asOfMs: bigint, maxAgeMs: number): void {
  if (!isWithinAge(asOfMs, maxAgeMs)) throw new StaleError(Number(asOfMs), Date.now() - Number(asOfMs), maxAgeMs);
}

/** The stale answers that one read has received. */
export class StaleAnswers {
  newest?: StaleError;
  finalError?: StaleError;
  private count = 0;
  private polledAsOfMs = 0;

  /** Throws finalError if waiting cannot help: a block proves that the clock is behind, or the root advances and is still stale. */
  recordError(error: unknown, hasRecentBlock = false): void {
    if (!(error instanceof StaleError)) return;
    if (error.ageMs < 0) throw (this.finalError = error);
    if (!this.newest || error.asOfMs >= this.newest.asOfMs) this.newest = error;
    if (++this.count <= MAX_STALE_ANSWERS) this.polledAsOfMs = this.newest.asOfMs;
    if (!hasRecentBlock && error.asOfMs - this.polledAsOfMs > MIN_PROGRESS_MS) throw (this.finalError = new ClockAheadError(error.asOfMs, error.ageMs, error.maxAgeMs));
  }

  /** A large maxAgeMs is meant for a halt, and must not make a read settle for one lagging node while others are current. */
  assertAge(asOfMs: bigint, maxAgeMs: number): void {
    assertAge(asOfMs, maxAgeMs);
    const canImprove = this.count < MIN_STALE_ANSWERS || (this.count < MAX_STALE_ANSWERS && asOfMs < this.polledAsOfMs);
    if (canImprove && asOfMs < Date.now()) assertAge(asOfMs, DEFAULT_MAX_AGE_MS);
  }
}
