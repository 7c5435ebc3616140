/// <reference types="node" />
import { setMaxListeners } from "node:events";

import { ChargeError } from "../charge.js";
import type { Client, HoldState } from "../client.js";
import { getCaptureLimit, type Hold } from "../hold.js";
import type { Signer } from "../keys.js";
import { EXECUTION_WINDOW_MS } from "../transfer.js";
import type { VoucherSession } from "./session.js";
import type { SessionStore } from "./store.js";

/** The time between two searches for due captures. */
const CAPTURE_TICK_MS = 1_000;
/** Ends an attempt, so that the first one after a stall has a current anchor. */
const CAPTURE_TIMEOUT_MS = 10_000;
/** Each takes tens of milliseconds of CPU, and must end within its timeout. */
const MAX_CONCURRENT_CAPTURES = 32;

export interface CapturerOptions {
  client: Client;
  captureKey: Signer;
  payTo: string;
  captureIntervalMs: number;
  captureMarginMs: number;
  onError: (error: unknown) => void;
}

export function isExpiring({ expiryMs }: Hold, marginMs: number): boolean {
  return Number(expiryMs) - Date.now() < marginMs;
}

/**
 * Stops the requests of a hold that is about to expire, or whose reserve does not cover the fee of its last capture.
 * A scheduled upgrade counts, so that capture precedes its activation.
 */
export function updateClosing(session: VoucherSession, { client, captureMarginMs }: CapturerOptions): void {
  session.isClosing ||= isExpiring(session.terms, captureMarginMs) || session.chargeReserve < client.computeFees(1);
}

/** payTo has not got the price of some served requests. */
export class UncollectedError extends Error {
  override name = "UncollectedError";

  constructor(
    readonly amount: bigint,
    detail: string,
    options?: ErrorOptions,
  ) {
    super(`charges of up to ${amount} were not collected ${detail}`, options);
  }
}

/** A hold has closed while the outcome of its capture was unknown. The history of payTo has it. */
export class CollectionUnknownError extends Error {
  override name = "CollectionUnknownError";

  constructor(
    readonly amount: bigint,
    detail: string,
  ) {
    super(`charges of ${amount} may or may not have been collected ${detail}`);
  }
}

/** Defers a capture until the hold's requests have ended. */
class LastCaptureError extends Error {}

/**
 * Moves the charges of sessions to the ledger. Each capture names the total that it reaches, so an attempt with an unknown
 * outcome can be repeated: at most one of it and its repetition executes.
 */
export class Capturer {
  private readonly shutdown = new AbortController();
  private readonly timer = setInterval(() => this.startDueCaptures(), CAPTURE_TICK_MS).unref();
  private readonly running = new Set<Promise<void>>();
  private priceRead?: Promise<void>;
  /** The sum of the losses that captureAll has yet to report. */
  private uncollected = 0n;
  /** The same for the charges with an unknown outcome. */
  private unknown = 0n;

  constructor(
    private readonly options: CapturerOptions,
    private readonly sessions: Map<string, VoucherSession>,
    private readonly store: SessionStore,
  ) {
    setMaxListeners(0, this.shutdown.signal); // Each capture adds one.
  }

  async stop(): Promise<void> {
    clearInterval(this.timer);
    this.shutdown.abort();
    await Promise.all([...this.running, this.priceRead]);
  }

  private startDueCaptures(): void {
    const { client, captureIntervalMs, onError } = this.options;
    // An idle server must learn of an upgrade too. The next tick repeats a failed read.
    if (this.sessions.size > 0) this.priceRead ??= client.refreshPrices(this.shutdown.signal).catch(() => undefined).finally(() => (this.priceRead = undefined));
    // The longest wait goes first, so that the holds of a stalled shard cannot take every attempt.
    for (const session of [...this.sessions.values()].sort((first, second) => first.captureTimeMs - second.captureTimeMs)) {
      if (session.isClosed && isExpiring(session.terms, 0) && this.sessions.delete(session.id)) this.store.deleteRecord(session.id);
      const isDue = this.isLastCaptureDue(session) || (session.getCapturableTotal(false) > session.captured && Date.now() - session.captureTimeMs >= captureIntervalMs);
      if (!isDue || session.isClosed || session.attempt || this.running.size >= MAX_CONCURRENT_CAPTURES) continue;
      session.captureTimeMs = Date.now();
      const capture: Promise<void> = this.startAttempt(session, true)
        .catch((error: unknown) => void (this.shutdown.signal.aborted || error instanceof LastCaptureError || onError(error)))
        .finally(() => this.running.delete(capture));
      this.running.add(capture);
    }
  }

  /** May set session.isClosing. */
  private isLastCaptureDue(session: VoucherSession): boolean {
    const isIdle = session.inFlight.size === 0;
    session.isClosing ||= isIdle && session.charged === session.terms.amount;
    updateClosing(session, this.options);
    // A client that keeps a request open must not delay the last capture beyond the expiry.
    return session.isClosing && (isIdle || isExpiring(session.terms, this.options.captureMarginMs / 2));
  }

  async captureAll(signal: AbortSignal): Promise<void> {
    const queue = [...this.sessions.values()];
    const runWorker = async () => {
      for (let session; (session = queue.shift()); ) {
        try {
          while (session.attempt) await session.attempt.catch(() => undefined); // The next attempt repeats a failed one.
          await this.startAttempt(session, false);
        } catch (error) {
          if (signal.aborted || this.shutdown.signal.aborted) throw error;
          queue.push(session);
          await new Promise((resolve) => setTimeout(resolve, CAPTURE_TICK_MS));
        }
      }
    };
    await Promise.all(Array.from({ length: MAX_CONCURRENT_CAPTURES }, runWorker));
    const { uncollected, unknown } = this;
    this.uncollected = this.unknown = 0n;
    const cause = unknown > 0n ? new CollectionUnknownError(unknown, "in total") : undefined;
    if (uncollected > 0n) throw new UncollectedError(uncollected, "in total", cause && { cause });
    if (cause) throw cause;
  }

  private startAttempt(session: VoucherSession, canDefer: boolean): Promise<void> {
    const controller = new AbortController();
    const abortAttempt = () => controller.abort();
    const timer = setTimeout(abortAttempt, CAPTURE_TIMEOUT_MS);
    this.shutdown.signal.addEventListener("abort", abortAttempt);
    return (session.attempt = this.captureSession(session, canDefer, controller.signal).finally(() => {
      session.attempt = undefined;
      clearTimeout(timer);
      this.shutdown.signal.removeEventListener("abort", abortAttempt);
    }));
  }

  /**
   * Makes one attempt to raise the hold's captured total to the session's charges. The reserve must always cover the last capture.
   * One that would leave less becomes the last, unless canDefer is set and the reserve covers it later.
   */
  private async captureSession(session: VoucherSession, canDefer: boolean, signal: AbortSignal): Promise<void> {
    if (session.isClosed) return;
    const [{ client, captureKey, payTo: payee }, { terms, voucher }, isFinal] = [this.options, session, this.isLastCaptureDue(session)];
    const maxCaptured = session.getCapturableTotal(isFinal);
    await this.syncSession(session, isFinal);
    const state = await client.getHold(terms, { signal });
    // After a restart, the read may be older than the open.
    if (!state.isOpen && state.payer.blockTimeMs <= terms.openTimeMs + EXECUTION_WINDOW_MS) throw new Error("the hold is not open");
    if (!state.isOpen) return this.closeSession(session);
    const owed = getCaptureLimit(terms, state, maxCaptured, 0n);
    const maxCharge = owed > 0n ? await this.getCharge(state, owed, isFinal, signal) : 0n;
    if (owed > 0n && !isFinal && state.chargeReserve < maxCharge + client.computeFees(1)) {
      session.chargeReserve = state.chargeReserve;
      if (canDefer && state.chargeReserve >= maxCharge) return;
      session.isClosing = true;
      throw new LastCaptureError("the reserve covers only the last capture, which waits for the requests in flight");
    }
    const amount = getCaptureLimit(terms, state, maxCaptured, maxCharge);
    if (amount > 0n || isFinal) {
      const capture = { voucher, maxCaptured, isFinal, maxCharge, payments: [{ payee, amount }] };
      const transfer = await (amount > 0n ? client.createCapture(captureKey, terms, capture, { signal }) : client.createVoid(captureKey, terms, { signal }));
      // The transfer may execute although its outcome stays unknown.
      const previous = session.submitted;
      session.shortfall = owed - amount;
      if (maxCaptured - session.shortfall > previous) session.submitted = maxCaptured - session.shortfall;
      await this.syncSession(session, isFinal);
      const receipt = await client.submitTransfer(transfer, { signal });
      if (receipt.status !== "committed") {
        session.submitted = previous; // The next attempt stores it.
        throw new Error(`the capture is ${receipt.status}: ${receipt.reason ?? "it has paid nothing"}`);
      }
    }
    [session.captured, session.chargeReserve] = [maxCaptured, state.chargeReserve > maxCharge ? state.chargeReserve - maxCharge : 0n];
    if (isFinal) this.closeSession(session);
    else this.store.writeRecord(session.toRecord());
  }

  /** Ignores a failure if isFinal is set: without a disk, a last capture still saves the revenue. */
  private async syncSession(session: VoucherSession, isFinal: boolean): Promise<void> {
    this.store.writeRecord(session.toRecord());
    await this.store.syncRecords().catch((error: unknown) => (isFinal ? undefined : Promise.reject(error as Error)));
  }

  /** Returns the maxCharge of a capture. The last one exceeds the reserve only if the current prices do. */
  private async getCharge({ chargeReserve }: HoldState, amount: bigint, isFinal: boolean, signal: AbortSignal): Promise<bigint> {
    const [{ client }, payments] = [this.options, [{ payee: this.options.payTo, amount }]];
    if (!isFinal) return client.getRequiredCharge(payments, { signal });
    return client.getLimitedCharge(payments, chargeReserve, { signal }).catch((error: unknown) => (error instanceof ChargeError ? error.required : Promise.reject(error as Error)));
  }

  /** Takes a session whose hold is no longer open, and reports its loss and the charges with an unknown outcome. */
  private closeSession(session: VoucherSession): void {
    const { charged, captured, submitted, terms } = session;
    let [loss, unknown, cause] = [session.shortfall, 0n, "the charge of its last capture exceeded its reserve"];
    if (charged > captured && (!session.isClosing || isExpiring(terms, 0))) {
      // The ledger has deleted the hold's record, so no read shows whether a submitted capture has executed.
      if (submitted > captured) unknown = (submitted < charged ? submitted : charged) - captured;
      [loss, cause] = [charged - captured - unknown, "it has expired or another program has closed it before its last capture"];
    }
    this.uncollected += loss;
    this.unknown += unknown;
    session.isClosed = session.isClosing = true;
    this.store.writeRecord(session.toRecord());
    if (loss > 0n) this.options.onError(new UncollectedError(loss, `from a hold of ${terms.payer}: ${cause}`));
    if (unknown > 0n) this.options.onError(new CollectionUnknownError(unknown, `from a hold of ${terms.payer}: it has closed while the outcome of its capture was unknown`));
  }
}
