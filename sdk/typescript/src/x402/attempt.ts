/// <reference types="node" />
import { ChargeError } from "../charge.js";
import type { Client, HoldState } from "../client.js";
import { getCaptureLimit, type Hold } from "../hold.js";
import type { Signer } from "../keys.js";
import { decodeTransfer, encodeTransfer, EXECUTION_WINDOW_MS } from "../transfer.js";
import { awaitWithSignal } from "../cancellation.js";
import { formatNetwork } from "./messages.js";
import type { AttemptResult, CaptureSchedule } from "./schedule.js";
import type { VoucherSession } from "./session.js";
import type { SessionStore } from "./store.js";

/** Bounds VoucherSession.lastCaptures. Its attempts span more than an execution window. */
const MAX_LAST_CAPTURES = 8;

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
 * Stops the requests of a hold that is used up or about to expire, or whose reserve does not cover the fee of its last capture.
 * A scheduled upgrade counts, so that capture precedes its activation.
 */
export function updateClosing(session: VoucherSession, { client, captureMarginMs }: CapturerOptions): void {
  session.isClosing ||= session.charged === session.terms.amount || isExpiring(session.terms, captureMarginMs) || session.chargeReserve < client.computeFees(1);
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

const getMin = (first: bigint, second: bigint) => (first < second ? first : second);
const getMax = (first: bigint, second: bigint) => (first > second ? first : second);

/**
 * Raises a hold's captured total to its session's charges. Each capture names the total that it reaches, so an attempt with an
 * unknown outcome can be repeated: at most one of it and its repetition executes.
 */
export class CaptureAttempt {
  constructor(
    private readonly options: CapturerOptions & { store: SessionStore; schedule: CaptureSchedule; shutdown: AbortSignal },
    private readonly session: VoucherSession,
    private readonly signal: AbortSignal,
  ) {}

  async runCapture(): Promise<AttemptResult> {
    const state = await this.options.client.getHold(this.session.terms, { signal: this.signal });
    if (this.session.isUnverified && !this.verifySession(state)) return "read";
    if (state.isOpen) return this.captureOpenHold(state);
    await this.resolveClosedHold(state);
    return "read";
  }

  /** Replaces what another network has proved by state. It reports whether the hold needs a capture or a resolution now. */
  private verifySession(state: HoldState): boolean {
    const [{ session }, { client, store }] = [this, this.options];
    const hasMoved = session.network !== undefined;
    if (state.isOpen) {
      [session.captured, session.chargeReserve] = [getMin(session.terms.amount - state.remaining, session.charged), state.chargeReserve];
      [session.isClosed, session.uncollected, session.unknown] = [false, 0n, 0n];
      if (hasMoved) [session.submitted, session.lastCaptures] = [session.captured, undefined]; // The transfers of another network cannot execute.
    } else if (hasMoved && !session.isClosing && state.payer.blockTimeMs < session.terms.expiryMs) {
      [session.captured, session.submitted] = [0n, getMax(session.submitted, session.captured)]; // A rollback may have undone its open.
      this.closeSession("the network after a move lacks it");
    }
    [session.network, session.provedPayee, session.isUnverified] = [formatNetwork(client.getCheckpoint().network_id), undefined, false];
    store.writeRecord(session.toRecord()); // If it is lost, the next server reads the hold again.
    return !session.isClosed && (!state.isOpen || session.isClosing || session.requiredTotal > session.captured);
  }

  /** Keeps the fee of the last capture in the reserve. A capture that would leave less becomes the last. */
  private async captureOpenHold(state: HoldState): Promise<AttemptResult> {
    const { session, options } = this;
    const isLastDue = () => options.schedule.isLastCaptureDue(session, Date.now());
    [session.chargeReserve, session.captured] = [state.chargeReserve, getMax(session.captured, getMin(session.terms.amount - state.remaining, session.charged))];
    updateClosing(session, options);
    const [{ voucher, charged: maxCaptured }, isFinal] = [session, (session.isTotalFinal ||= isLastDue())];
    const owed = getCaptureLimit(session.terms, state, maxCaptured, 0n);
    if (owed === 0n && !isFinal) return "read";
    const maxCharge = owed > 0n ? await this.getCharge(state, owed, isFinal) : 0n;
    if (!isFinal && state.chargeReserve < maxCharge + options.client.computeFees(1)) {
      session.isClosing = true;
      return isLastDue() ? this.captureOpenHold(state) : "read";
    }
    await this.submitCapture(state, { voucher, maxCaptured, isFinal, maxCharge }, owed);
    return "committed";
  }

  /** Returns the maxCharge of a capture. The last one exceeds the reserve only if the current prices do. */
  private async getCharge({ chargeReserve }: HoldState, amount: bigint, isFinal: boolean): Promise<bigint> {
    const [{ client }, { signal }, payments] = [this.options, this, [{ payee: this.options.payTo, amount }]];
    if (!isFinal) return client.getRequiredCharge(payments, { signal });
    return client.getLimitedCharge(payments, chargeReserve, { signal }).catch((error: unknown) => (error instanceof ChargeError ? error.required : Promise.reject(error as Error)));
  }

  /** Pays what capture.maxCharge leaves of owed. If that is nothing, it sends only the void of a final capture. */
  private async submitCapture(state: HoldState, capture: Pick<VoucherSession, "voucher"> & { maxCaptured: bigint; isFinal: boolean; maxCharge: bigint }, owed: bigint): Promise<void> {
    const [{ session, signal }, { client, captureKey, payTo: payee, store }] = [this, this.options];
    const amount = getCaptureLimit(session.terms, state, capture.maxCaptured, capture.maxCharge);
    const signing = amount > 0n ? client.createCapture(captureKey, session.terms, { ...capture, payments: [{ payee, amount }] }, { signal }) : client.createVoid(captureKey, session.terms, { signal });
    const transfer = await awaitWithSignal(signing, signal);
    const [previous, total] = [session.submitted, capture.maxCaptured - (owed - amount)];
    session.submitted = getMax(previous, total); // The transfer may execute although its outcome stays unknown.
    if (capture.isFinal && amount > 0n) session.lastCaptures = [...(session.lastCaptures ?? []), Buffer.from(encodeTransfer(transfer)).toString("base64")].slice(-MAX_LAST_CAPTURES);
    await this.syncSession();
    const receipt = await client.submitTransfer(transfer, { signal });
    if (receipt.status !== "committed") {
      session.submitted = previous; // The next attempt stores it.
      throw new Error(`the capture is ${receipt.status}: ${receipt.reason ?? "it has paid nothing"}`);
    }
    [session.captured, session.captureTimeMs, session.chargeReserve] = [getMax(session.captured, total), Date.now(), getMax(state.chargeReserve - capture.maxCharge, 0n)];
    if (capture.isFinal) {
      session.submitted = total;
      this.closeSession("the charge of its last capture exceeded its reserve");
    }
    store.writeRecord(session.toRecord()); // If it is lost, the next attempt reads the ledger.
  }

  /** Ignores a failure: without a disk, a capture still saves the revenue. */
  private async syncSession(): Promise<void> {
    this.options.store.writeRecord(this.session.toRecord());
    await this.options.store.syncRecords().catch(() => undefined);
  }

  /** Takes a hold that state proves absent. The ledger has deleted its record, and so its captured total. */
  private async resolveClosedHold({ payer: { blockTimeMs } }: HoldState): Promise<void> {
    const { session, signal } = this;
    const checkCommitted = async (encoding: string) => {
      const { status } = await this.options.client.awaitOutcome(decodeTransfer(new Uint8Array(Buffer.from(encoding, "base64"))), { signal });
      if (status !== "committed") throw new Error(`the capture is ${status}`);
      return true;
    };
    const isCommitted = await Promise.any((session.lastCaptures ?? []).map(checkCommitted)).catch(() => false);
    if (isCommitted) session.captured = getMax(session.captured, session.submitted);
    else {
      (blockTimeMs <= session.terms.expiryMs + EXECUTION_WINDOW_MS ? signal : this.options.shutdown).throwIfAborted();
      if (blockTimeMs <= session.terms.openTimeMs + EXECUTION_WINDOW_MS) return; // After a restart, the read may be older than the open.
    }
    this.closeSession("it has expired or another program has closed it before its last capture");
    await this.syncSession();
  }

  /** Records each charge that is not proved captured as unknown or uncollected. */
  private closeSession(cause: string): void {
    const [{ session }, { onError }] = [this, this.options];
    const [captured, submitted] = [getMin(session.captured, session.charged), getMin(getMax(session.submitted, session.captured), session.charged)];
    [session.uncollected, session.unknown, session.lastCaptures] = [session.charged - submitted, submitted - captured, undefined];
    session.isClosed = session.isClosing = session.isTotalFinal = true;
    const source = `from a hold of ${session.terms.payer}`;
    if (session.uncollected > 0n) onError(new UncollectedError(session.uncollected, `${source}: ${cause}`));
    if (session.unknown > 0n) onError(new CollectionUnknownError(session.unknown, `${source}: it has closed while the outcome of its capture was unknown`));
  }
}
