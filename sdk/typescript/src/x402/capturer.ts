/// <reference types="node" />
import { setMaxListeners } from "node:events";

import type { Client, HoldState } from "../client.js";
import { getCaptureLimit, type Hold } from "../hold.js";
import type { CaptureOptions } from "../holdbody.js";
import type { Signer } from "../keys.js";
import { EXECUTION_WINDOW_MS, type Transfer } from "../transfer.js";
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
 * Moves the charges of sessions to the ledger. Each capture names the total that it reaches, so an attempt with an unknown
 * outcome needs no record: at most one of it and its repetition executes.
 */
export class Capturer {
  private readonly shutdown = new AbortController();
  private readonly timer = setInterval(() => this.startDueCaptures(), CAPTURE_TICK_MS).unref();
  private readonly running = new Set<Promise<void>>();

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
    await Promise.all(this.running);
  }

  private startDueCaptures(): void {
    const { client, captureIntervalMs, captureMarginMs, onError } = this.options;
    // The longest wait goes first, so that the holds of a stalled shard cannot take every attempt.
    for (const session of [...this.sessions.values()].sort((first, second) => first.captureTimeMs - second.captureTimeMs)) {
      const [isIdle, isExpired] = [session.inFlight.size === 0, isExpiring(session.terms, 0)];
      if (session.isClosed && isExpired && this.sessions.delete(session.id)) this.store.deleteRecord(session.id);
      session.isClosing ||= isExpiring(session.terms, captureMarginMs) || (isIdle && session.charged === session.terms.amount);
      // A client that keeps a request open must not delay the last capture beyond the expiry.
      const isFinal = session.isClosing && (isIdle || isExpiring(session.terms, captureMarginMs / 2));
      const isDue = isFinal || (session.getCapturableTotal(false) > session.captured && Date.now() - session.captureTimeMs >= captureIntervalMs);
      if (!isDue || session.isClosed || session.isCapturing || this.running.size >= MAX_CONCURRENT_CAPTURES) continue;
      [session.isCapturing, session.captureTimeMs] = [true, Date.now()];
      // The reserve keeps one fee for the last capture.
      const capture: Promise<void> = this.captureSession(session, isFinal, client.computeFees(2))
        .catch((error: unknown) => void (this.shutdown.signal.aborted || onError(error)))
        .finally(() => (session.isCapturing = !this.running.delete(capture)));
      this.running.add(capture);
    }
  }

  async captureAll(signal: AbortSignal): Promise<void> {
    const queue = [...this.sessions.values()];
    const runWorker = async () => {
      for (let session; (session = queue.shift()); ) {
        try {
          await this.captureSession(session, false, 0n);
        } catch (error) {
          if (signal.aborted || this.shutdown.signal.aborted) throw error;
          queue.push(session);
          await new Promise((resolve) => setTimeout(resolve, CAPTURE_TICK_MS));
        }
      }
    };
    await Promise.all(Array.from({ length: MAX_CONCURRENT_CAPTURES }, runWorker));
  }

  /** Makes one attempt to raise the hold's captured total to the session's charges. Unless isFinal, it skips a hold whose charge reserve is below minReserve. */
  private async captureSession(session: VoucherSession, isFinal: boolean, minReserve: bigint): Promise<void> {
    const [{ terms, voucher }, charged] = [session, session.getCapturableTotal(isFinal)];
    if (session.isClosed) return;
    const attempt = new AbortController();
    const abortAttempt = () => attempt.abort();
    const timer = setTimeout(abortAttempt, CAPTURE_TIMEOUT_MS);
    this.shutdown.signal.addEventListener("abort", abortAttempt);
    try {
      const [{ client }, { signal }] = [this.options, attempt];
      // Without a disk, a last capture still saves the revenue.
      await this.store.syncRecords().catch((error: unknown) => (isFinal ? undefined : Promise.reject(error as Error)));
      const state = await client.getHold(terms, { signal });
      // After a restart, the read may be older than the open.
      if (!state.isOpen && state.payer.blockTimeMs <= terms.openTimeMs + EXECUTION_WINDOW_MS) throw new Error("the hold is not open");
      if (!state.isOpen) return this.closeSession(session);
      if (!isFinal && state.chargeReserve < minReserve) return;
      const transfer = await this.createTransfer(terms, state, { voucher, maxCaptured: charged, isFinal }, signal);
      const receipt = transfer && (await client.submitTransfer(transfer, { signal }));
      if (receipt && receipt.status !== "committed") throw new Error(`the capture is ${receipt.status}: ${receipt.reason}`);
      if (charged > session.captured) session.captured = charged;
      if (isFinal || (transfer && charged === terms.amount)) this.closeSession(session);
    } finally {
      clearTimeout(timer);
      this.shutdown.signal.removeEventListener("abort", abortAttempt);
    }
  }

  /** Returns the transfer that pays all that capture allows. If that is nothing, it returns a void, or undefined. */
  private async createTransfer(terms: Hold, state: HoldState, capture: Omit<CaptureOptions, "payments"> & { maxCaptured: bigint }, signal: AbortSignal): Promise<Transfer | undefined> {
    const { client, captureKey, payTo: payee } = this.options;
    let amount = getCaptureLimit(terms, state, capture.maxCaptured, client.computeFees(1));
    const maxCharge = amount > 0n ? await client.getRequiredCharge([{ payee, amount }], { signal }) : client.computeFees(1);
    amount = getCaptureLimit(terms, state, capture.maxCaptured, maxCharge);
    if (amount > 0n) return client.createCapture(captureKey, terms, { ...capture, maxCharge, payments: [{ payee, amount }] }, { signal });
    return capture.isFinal ? client.createVoid(captureKey, terms, { signal }) : undefined;
  }

  private closeSession(session: VoucherSession): void {
    if (session.charged > session.captured && isExpiring(session.terms, 0)) {
      this.options.onError(new Error(`a hold of ${session.terms.payer} has expired, possibly before its last capture; it owed ${session.charged} in total`));
    }
    session.isClosed = session.isClosing = true;
    this.store.writeRecord(session.toRecord());
  }
}
