import type { VoucherSession } from "./session.js";

/** Bounds all attempts. A shard's own limit falls towards MIN_CONCURRENT_CAPTURES while its attempts fail. */
const MAX_CONCURRENT_CAPTURES = 64;
const MIN_CONCURRENT_CAPTURES = 4;
/** Keeps the attempts of an idle server from overstating its capacity, which one thread's checks of proofs bound. */
const MIN_ATTEMPT_TIME_MS = 1_500;
/** The time that the schedule allows for a capture, as a multiple of the measured one. */
const CAPACITY_FACTOR = 2;
/** The number of attempts over which captureCostMs is averaged. */
const COST_SAMPLE_COUNT = 64;
/** The time after its expiry by which a running ledger has released a hold. */
const RELEASE_DELAY_MS = 60_000;

/** The seller cannot collect the price of a request. The client gets the message with its 503. */
export class UncollectableError extends Error {
  override name = "UncollectableError";
}

/** Orders the due captures. */
enum Priority {
  /** Only a stall can have kept it open. The latest expiry goes first, and shows whether one has. */
  Overdue,
  /** The expiry is near, given the captures before this one. */
  Urgent,
  /** The same after a failure, so that it cannot block the others. */
  Repeated,
  Periodic,
  /** Most likely it only reports a loss. */
  Released,
  Void,
}

/** What an attempt shows about the ledger. After `read`, it has submitted nothing. */
export type AttemptResult = "failed" | "read" | "committed";

/** Limits the attempts on one shard, so that a stalled or rate-limited one takes few slots. */
interface ShardWindow {
  limit: number;
  attemptCount: number;
  /** The end of the first failed attempt since the latest success. */
  failureTimeMs?: number;
}

/**
 * Decides which capture is next, and which requests the server can still collect. It does no I/O.
 *
 * A hold with uncaptured charges needs one capture before its expiry. The schedule starts those captures by expiry, early
 * enough to end one margin before it, and admits a request only if the whole backlog ends half a margin before it.
 */
export class CaptureSchedule {
  private queue: VoucherSession[] = [];
  private readonly windows = new Map<number, ShardWindow>();
  private attemptCount = 0;
  /** Counts the holds with uncaptured charges or requests in flight. */
  private backlog = 0;
  /** The inverse of the measured rate of captures. */
  private captureCostMs = MIN_ATTEMPT_TIME_MS / MAX_CONCURRENT_CAPTURES;
  /** The latest expiry of a hold that was found closed after it. */
  private releasedExpiryMs = 0;

  constructor(
    private readonly intervalMs: number,
    private readonly marginMs: number,
  ) {}

  private getWindow({ shard }: VoucherSession): ShardWindow {
    const window = this.windows.get(shard) ?? { limit: MAX_CONCURRENT_CAPTURES, attemptCount: 0 };
    this.windows.set(shard, window);
    return window;
  }

  private getPlannedTimeMs(captureCount = this.backlog): number {
    return CAPACITY_FACTOR * captureCount * this.captureCostMs;
  }

  /** Reports whether admitRequest would accept a new hold, after pendingCount others and with a quarter of the margin to spare. */
  hasCapacity({ expiryMs }: VoucherSession, pendingCount: number, nowMs: number): boolean {
    return this.getPlannedTimeMs(this.backlog + pendingCount) <= expiryMs - nowMs - (3 * this.marginMs) / 4;
  }

  /** Throws if the server may be unable to collect a further request of session. */
  admitRequest(session: VoucherSession, nowMs: number): void {
    const failedMs = nowMs - (this.getWindow(session).failureTimeMs ?? nowMs);
    const createError = (cause: string) => new UncollectableError(`the seller's captures are behind: ${cause}`);
    if (failedMs > this.marginMs) throw createError(`all on shard ${session.shard} have failed for ${Math.round(failedMs / 1000)} s`);
    if (this.getPlannedTimeMs() > session.expiryMs - nowMs - this.marginMs / 2) {
      throw createError(`those of ${this.backlog} holds may take ${Math.round(this.getPlannedTimeMs() / 1000)} s, which is too close to this hold's expiry`);
    }
    if (!session.isInBacklog) this.backlog++;
    session.isInBacklog = true;
  }

  /** Waits for the requests that are not charged yet, but not so long that a client could delay the capture beyond the expiry. */
  isLastCaptureDue({ isClosing, reserved, expiryMs }: VoucherSession, nowMs: number): boolean {
    return isClosing && (reserved === 0n || expiryMs - nowMs < this.marginMs / 2);
  }

  /**
   * Spreads the fees of the reserve, but for the last, over the hold's remaining time and amount. The first half of the
   * reserve also serves a hold whose requests have paused.
   */
  private isPeriodicCaptureDue(session: VoucherSession, fee: bigint, nowMs: number): boolean {
    const { terms, charged, captured, chargeReserve, captureTimeMs } = session;
    if (nowMs - captureTimeMs < this.intervalMs) return false;
    if (fee === 0n) return true;
    const feeCount = chargeReserve / fee;
    if (feeCount < 2n) return false;
    return (
      nowMs - captureTimeMs >= (session.expiryMs - captureTimeMs - this.marginMs) / Number(feeCount) ||
      charged - captured >= (terms.amount - captured) / feeCount ||
      (nowMs - session.requestTimeMs >= this.intervalMs && chargeReserve > terms.chargeReserve / 2n)
    );
  }

  /** Replaces the queue. It takes the sessions that are not proved closed, and reorders them. */
  planCaptures(sessions: VoucherSession[], fee: bigint, nowMs: number): void {
    sessions.sort((first, second) => first.expiryMs - second.expiryMs);
    const isOverdue = ({ expiryMs }: VoucherSession) => nowMs - expiryMs > RELEASE_DELAY_MS;
    const isReleased = (session: VoucherSession) => isOverdue(session) && session.expiryMs <= this.releasedExpiryMs;
    let urgentCount = 0;
    this.backlog = 0;
    for (const [index, session] of sessions.entries()) {
      session.isInBacklog = !isReleased(session) && session.charged + session.reserved > session.captured;
      if (!session.isInBacklog) continue;
      this.backlog++;
      if (this.getPlannedTimeMs() > session.expiryMs - nowMs - this.marginMs) urgentCount = index + 1;
    }
    const getPriority = (session: VoucherSession, index: number): Priority | undefined => {
      const [{ hasFailed }, isLast] = [session, this.isLastCaptureDue(session, nowMs)];
      if (session.isCapturing) return undefined;
      if (session.charged <= session.captured && !session.isUnverified) return isLast ? Priority.Void : undefined;
      if (isReleased(session)) return Priority.Released;
      // The pause keeps a busy hold from taking the slots of those that expire after it.
      if (isLast || (index < urgentCount && (hasFailed || nowMs - session.attemptTimeMs >= Math.min(this.intervalMs, this.marginMs / 4)))) {
        return hasFailed ? Priority.Repeated : isOverdue(session) ? Priority.Overdue : Priority.Urgent;
      }
      return hasFailed || session.isUnverified || session.requiredTotal > session.captured || this.isPeriodicCaptureDue(session, fee, nowMs) ? Priority.Periodic : undefined;
    };
    const due = sessions.flatMap((session, index) => {
      const priority = getPriority(session, index);
      const order = priority === Priority.Overdue ? -index : priority === Priority.Urgent ? index : session.attemptTimeMs;
      return priority === undefined ? [] : [{ session, priority, order }];
    });
    this.queue = due.sort((first, second) => first.priority - second.priority || first.order - second.order).map(({ session }) => session);
  }

  isHalfIdle(): boolean {
    return this.attemptCount <= MAX_CONCURRENT_CAPTURES / 2;
  }

  /** Returns the next session that has a free slot. */
  startAttempt(nowMs: number): VoucherSession | undefined {
    const hasSlot = ({ attemptCount, limit }: ShardWindow) => attemptCount < limit;
    if (this.attemptCount >= MAX_CONCURRENT_CAPTURES) return undefined;
    const index = this.queue.findIndex((session) => hasSlot(this.getWindow(session)));
    const session = index < 0 ? undefined : this.queue.splice(index, 1)[0];
    if (!session) return undefined;
    this.attemptCount++;
    this.getWindow(session).attemptCount++;
    [session.isCapturing, session.attemptTimeMs] = [true, nowMs];
    return session;
  }

  finishAttempt(session: VoucherSession, result: AttemptResult, nowMs: number): void {
    const window = this.getWindow(session);
    this.attemptCount--;
    window.attemptCount--;
    [session.isCapturing, session.hasFailed] = [false, result === "failed"];
    if (session.hasFailed) {
      window.limit = Math.max(window.limit >> 1, MIN_CONCURRENT_CAPTURES);
      window.failureTimeMs ??= nowMs;
      return;
    }
    if (result === "read" && session.isClosed && nowMs > session.expiryMs) this.releasedExpiryMs = Math.max(this.releasedExpiryMs, session.expiryMs);
    if (result === "committed") this.captureCostMs += (Math.max(nowMs - session.attemptTimeMs, MIN_ATTEMPT_TIME_MS) / window.limit - this.captureCostMs) / COST_SAMPLE_COUNT;
    [window.limit, window.failureTimeMs] = [Math.min(window.limit + 1, MAX_CONCURRENT_CAPTURES), undefined];
  }
}
