/// <reference types="node" />
import { setMaxListeners } from "node:events";
import { setTimeout } from "node:timers/promises";

import { EXECUTION_WINDOW_MS } from "../transfer.js";
import { CaptureAttempt, CollectionUnknownError, UncollectedError, updateClosing, type CapturerOptions } from "./attempt.js";
import { runWithTimeout } from "../cancellation.js";
import { CaptureSchedule, type AttemptResult } from "./schedule.js";
import type { VoucherSession } from "./session.js";
import type { SessionStore } from "./store.js";

/** The time between two searches for due captures, and between two syncs of the charges. */
const CAPTURE_TICK_MS = 1_000;
/** Ends an attempt, so that the first one after a stall has a current anchor. */
const CAPTURE_TIMEOUT_MS = 10_000;
/** The time between two checks of captureAll. */
const COMPLETION_TICK_MS = 50;
/** Ends a captureAll without a signal, once no hold has completed for that long. */
const PROGRESS_TIMEOUT_MS = 2 * Number(EXECUTION_WINDOW_MS);

/** Runs the attempts that its schedule selects. */
export class Capturer {
  readonly schedule: CaptureSchedule;
  private readonly shutdown = new AbortController();
  private readonly timer = setInterval(() => this.handleTick(), CAPTURE_TICK_MS).unref();
  private readonly running = new Set<Promise<void>>();
  private priceRead?: Promise<void>;
  /** The error of the latest attempt that has failed. */
  private failure: unknown;

  constructor(
    private readonly options: CapturerOptions,
    private readonly sessions: Map<string, VoucherSession>,
    private readonly store: SessionStore,
  ) {
    this.schedule = new CaptureSchedule(options.captureIntervalMs, options.captureMarginMs);
    setMaxListeners(0, this.shutdown.signal); // Each capture adds one.
  }

  async stop(): Promise<void> {
    clearInterval(this.timer);
    this.shutdown.abort(new Error("the server is closed"));
    await Promise.all([...this.running, this.priceRead]);
  }

  private handleTick(): void {
    // An idle server must learn of an upgrade too. The next tick repeats a failed read.
    if (this.sessions.size > 0) this.priceRead ??= this.options.client.refreshPrices(this.shutdown.signal).catch(() => undefined).finally(() => (this.priceRead = undefined));
    this.store.flushRecords().catch(() => undefined); // Each request reports the failure.
    this.planCaptures();
  }

  private planCaptures(): void {
    const [open, nowMs]: [VoucherSession[], number] = [[], Date.now()];
    for (const session of this.sessions.values()) {
      if (!session.isClosed || session.isUnverified) {
        updateClosing(session, this.options);
        open.push(session);
      } else if (nowMs > session.expiryMs && session.uncollected + session.unknown === 0n && session.inFlight.size === 0) {
        this.sessions.delete(session.id);
        this.store.deleteRecord(session.id);
      }
    }
    this.schedule.planCaptures(open, this.options.client.computeFees(1), nowMs);
    this.startAttempts();
  }

  private startAttempts(): void {
    for (let session; !this.shutdown.signal.aborted && (session = this.schedule.startAttempt(Date.now())); ) {
      const attempt: Promise<void> = this.runAttempt(session).finally(() => this.running.delete(attempt));
      this.running.add(attempt);
    }
  }

  private async runAttempt(session: VoucherSession): Promise<void> {
    const [{ store, schedule }, shutdown] = [this, this.shutdown.signal];
    let result: AttemptResult = "failed";
    try {
      result = await runWithTimeout(CAPTURE_TIMEOUT_MS, shutdown, (signal) => new CaptureAttempt({ ...this.options, store, schedule, shutdown }, session, signal).runCapture());
    } catch (error) {
      this.failure = error;
      if (!shutdown.aborted) this.options.onError(error);
    } finally {
      schedule.finishAttempt(session, result, Date.now());
      // Reads that start together share the check of one root block, which costs more than the rest of an attempt.
      if (schedule.isHalfIdle()) this.startAttempts();
    }
  }

  async captureAll(signal?: AbortSignal): Promise<void> {
    let pending = Array.from(this.sessions.values(), (session) => ({ session, total: (session.requiredTotal = session.charged) }));
    this.failure = undefined;
    this.planCaptures();
    for (let progressTimeMs = Date.now(); ; await setTimeout(COMPLETION_TICK_MS)) {
      const [{ length }, nowMs] = [pending, Date.now()];
      pending = pending.filter(({ session, total }) => session.isUnverified || (!session.isClosed && (session.captured < total || this.schedule.isLastCaptureDue(session, nowMs))));
      if (pending.length === 0) return this.reportLosses();
      if (pending.length < length) progressTimeMs = nowMs;
      if (this.shutdown.signal.aborted || (signal ? signal.aborted : nowMs - progressTimeMs > PROGRESS_TIMEOUT_MS)) {
        throw new Error(`the captures of ${pending.length} holds are pending`, { cause: this.failure ?? signal?.reason ?? this.shutdown.signal.reason });
      }
    }
  }

  /** Throws each loss once. After a crash it may throw one again. */
  private reportLosses(): void {
    let [uncollected, unknown] = [0n, 0n];
    for (const session of this.sessions.values()) {
      if (session.uncollected + session.unknown === 0n) continue;
      [uncollected, unknown] = [uncollected + session.uncollected, unknown + session.unknown];
      session.uncollected = session.unknown = 0n;
      this.store.writeRecord(session.toRecord());
    }
    const cause = unknown > 0n ? new CollectionUnknownError(unknown, "in total") : undefined;
    if (uncollected > 0n) throw new UncollectedError(uncollected, "in total", cause && { cause });
    if (cause) throw cause;
  }
}
