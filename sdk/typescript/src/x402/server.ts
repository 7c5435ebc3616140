/// <reference types="node" />
// The entry point "salvora/x402-server". Unlike the main one, it needs Node.js.
import type { IncomingMessage, ServerResponse } from "node:http";

import { checkBigint, checkKeys, checkString } from "../arguments.js";
import type { CallOptions, Client } from "../client.js";
import { formatHold, parseHold, parseVoucher, type Hold, type Voucher } from "../hold.js";
import { normalizeAddress, type Signer } from "../keys.js";
import { EXECUTION_WINDOW_MS } from "../transfer.js";
import { Capturer, isExpiring, updateClosing, type CapturerOptions } from "./capturer.js";
import { ASSET, decodeHeader, encodeHeader, formatNetwork, HEADER_REQUIRED, HEADER_RESPONSE, HEADER_SIGNATURE, isSameOffer, PROTOCOL_VERSION, Reason, SCHEME } from "./messages.js";
import type { PaymentPayload, Requirements } from "./messages.js";
import { VoucherSession } from "./session.js";
import { SessionStore } from "./store.js";

const DEFAULT_CAPTURE_INTERVAL_MS = 60_000;
const DEFAULT_CAPTURE_MARGIN_MS = 600_000;
/** Bounds the first request of a hold, which waits for the ledger. */
const HOLD_READ_TIMEOUT_MS = 10_000;
/** Bounds the concurrent reads of unknown holds and of payTo, which anyone can cause. */
const MAX_HOLD_READS = 128;

export { CollectionUnknownError, UncollectedError } from "./capturer.js";

class NoAccountError extends Error {
  override name = "NoAccountError";
}

export interface PaymentServerOptions {
  client: Client;
  /** Signs the captures. It can pay only payTo. */
  captureKey: Signer;
  /** Gets the payments. The default is the account of captureKey. Until it has an account, a request that costs less than the account price gets 503, because that price would exceed its capture. */
  payTo?: string;
  /** Keeps the vouchers. Only one server may use it, and each directory needs its own captureKey: two would both accept one voucher. */
  directory: string;
  /** The time between two captures of one hold. The default is a minute. */
  captureIntervalMs?: number;
  /** The time before a hold's expiry at which the server refuses and closes it. A server that is down for longer can lose the vouchers that it has not captured. The default is 10 minutes. */
  captureMarginMs?: number;
  /** Gets failed captures, which are repeated, charges that are uncollected or have an unknown outcome, and failed checks of payments. The default is console.error. */
  onError?: (error: unknown) => void;
}

/** It has the signature of Express and Connect. */
export type Middleware = (request: IncomingMessage, response: ServerResponse, next: () => void) => void;

/** Charges for HTTP requests. It stores each voucher before the handler runs, and captures in the background. */
export class PaymentServer {
  private readonly offer: Omit<Requirements, "amount">;
  private readonly capturer: Capturer;
  private holdReadCount = 0;
  /** Is set once payTo is proved to have an account, which is never deleted. */
  private hasAccount: boolean;

  private constructor(
    private readonly options: CapturerOptions,
    /** By hold id. */
    private readonly sessions: Map<string, VoucherSession>,
    private readonly store: SessionStore,
  ) {
    const { client, payTo, captureKey, captureMarginMs } = options;
    const extra = { captureKey: captureKey.address, captureMarginSeconds: Math.ceil(captureMarginMs / 1000) };
    this.offer = { scheme: SCHEME, network: formatNetwork(client.getCheckpoint().network_id), asset: ASSET, payTo, maxTimeoutSeconds: Number(EXECUTION_WINDOW_MS / 1000n), extra };
    this.hasAccount = [...sessions.values()].some(({ provedPayee }) => provedPayee === payTo);
    this.capturer = new Capturer(options, sessions, store);
  }

  /** Loads the vouchers in directory, without waiting for the ledger. */
  static async open(options: PaymentServerOptions): Promise<PaymentServer> {
    checkKeys("options", options, ["client", "captureKey", "payTo", "directory", "captureIntervalMs", "captureMarginMs", "onError"]);
    const { client, captureKey, captureIntervalMs = DEFAULT_CAPTURE_INTERVAL_MS, captureMarginMs = DEFAULT_CAPTURE_MARGIN_MS, onError = console.error } = options;
    if (![captureIntervalMs, captureMarginMs].every((value) => Number.isSafeInteger(value) && value > 0)) {
      throw new RangeError(`captureIntervalMs is ${captureIntervalMs} and captureMarginMs is ${captureMarginMs}, expected positive integers`);
    }
    const payTo = normalizeAddress(options.payTo ?? captureKey.address);
    const { store, records } = await SessionStore.open(checkString("directory", options.directory));
    const sessions = new Map(records.map((record) => [record.hold, new VoucherSession(record)]));
    const server = new PaymentServer({ client, captureKey, payTo, captureIntervalMs, captureMarginMs, onError }, sessions, store);
    const foreign = [...sessions.values()].find(({ isClosed, terms }) => !isClosed && !server.isOwnHold(terms));
    if (foreign) {
      await server.close();
      throw new RangeError(`${options.directory} has vouchers for capture key ${foreign.terms.captureKey}, expected ${captureKey.address} and the payee ${payTo}`);
    }
    return server;
  }

  /**
   * Captures what each hold owes, and waits until that is committed. A hold stays open if it can buy more requests, and its reserve
   * covers another capture. UncollectedError and CollectionUnknownError cover all captures since the previous call, also in the
   * background. If both apply, the second is the cause of the first.
   */
  captureAll({ signal = AbortSignal.timeout(2 * Number(EXECUTION_WINDOW_MS)) }: CallOptions = {}): Promise<void> {
    return this.capturer.captureAll(signal);
  }

  /** Stops the captures. The next server with the same directory continues them. */
  async close(): Promise<void> {
    await this.capturer.stop();
    await this.store.close();
  }

  /** Returns a middleware that charges price for each request before it calls next. A response with a status from 400 on costs nothing. */
  requirePayment(price: bigint): Middleware {
    if (checkBigint("price", price) <= 0n) throw new RangeError(`price is ${price}, expected at least 1`);
    const offer = { ...this.offer, amount: String(price) };
    const handleError = (response: ServerResponse, error: unknown) => {
      this.options.onError(error);
      response.setHeader(HEADER_RESPONSE, encodeHeader({ success: false, errorReason: Reason.NotServed, transaction: "", network: offer.network }));
      const text = error instanceof NoAccountError ? error.message : "the payment could not be checked, and nothing was charged";
      response.writeHead(503, { "Content-Type": "text/plain" }).end(`${text}\n`);
    };
    return (request, response, next) => {
      void this.acceptPayment(request, response, offer).then((isPaid) => isPaid && next(), (error: unknown) => handleError(response, error));
    };
  }

  private isOwnHold({ captureKey, voucherKey, payees }: Hold): boolean {
    return captureKey === this.offer.extra.captureKey && voucherKey !== undefined && payees.includes(this.offer.payTo);
  }

  /** Durably charges offer.amount, or answers the request. */
  private async acceptPayment(request: IncomingMessage, response: ServerResponse, offer: Requirements): Promise<boolean> {
    response.appendHeader("Access-Control-Expose-Headers", `${HEADER_REQUIRED}, ${HEADER_RESPONSE}`).setHeader("Cache-Control", "private, no-store");
    const header = request.headers[HEADER_SIGNATURE.toLowerCase()];
    if (!header) {
      await this.checkPayee(BigInt(offer.amount)); // The client would open a hold in vain.
      return writeRefusal(request, response, offer, Reason.NoPayment);
    }
    const payment = parsePayment(header);
    if (!payment) {
      response.writeHead(400, { "Content-Type": "text/plain" }).end(`${HEADER_SIGNATURE} is not an x402 payload of version ${PROTOCOL_VERSION} with a hold and a voucher\n`);
      return false;
    }
    if (!isSameOffer(payment.accepted, offer)) return writeRefusal(request, response, offer, Reason.Requirements);
    const session = await this.findSession(payment.hold, payment.voucher);
    if (typeof session === "string") return writeRefusal(request, response, offer, session);
    await this.checkPayee(BigInt(offer.amount));
    if (this.hasAccount) session.provedPayee = offer.payTo;
    updateClosing(session, this.options);
    const reason = session.chargeRequest(payment.voucher, BigInt(offer.amount));
    if (reason) {
      const state = reason === Reason.Amount && { charged: String(session.charged), lastVoucher: session.voucherText };
      return writeRefusal(request, response, { ...offer, extra: { ...offer.extra, ...state } }, reason);
    }
    const { sequence } = payment.voucher;
    this.store.writeRecord(session.toRecord());
    await this.store.syncRecords().catch((error: unknown) => {
      session.finishRequest(sequence, false);
      throw error;
    });
    if (response.destroyed) session.interruptRequest(sequence);
    else this.watchResponse(response, session, sequence, offer);
    return !response.destroyed;
  }

  /** Checks the voucher's signature, and reads a hold that the server does not know. */
  private async findSession(id: string, voucher: Voucher): Promise<VoucherSession | Reason> {
    const session = this.sessions.get(id) ?? this.createSession(id);
    if (!session) return Reason.Hold;
    if (!session.hasValidSignature(voucher)) return Reason.Signature;
    const known = this.sessions.get(session.id);
    if (known) return known;
    const { client } = this.options;
    const state = await this.readLedger((options) => client.getHold(session.terms, options));
    if (!this.sessions.has(session.id)) {
      if (!state.isOpen || state.chargeReserve < client.computeFees(1)) return Reason.Hold; // The last capture's fee could exceed the revenue.
      session.charged = session.captured = session.terms.amount - state.remaining;
      session.chargeReserve = state.chargeReserve;
      this.sessions.set(session.id, session);
    }
    return this.sessions.get(session.id) ?? session;
  }

  /** Throws unless a capture of price costs only its fee. */
  private async checkPayee(price: bigint): Promise<void> {
    const { client, payTo } = this.options;
    if (this.hasAccount || price >= client.getPrices().limits.accountPrice) return;
    const { exists } = await this.readLedger((options) => client.getBalance(payTo, options));
    const { accountPrice } = client.getPrices().limits;
    if (exists) this.hasAccount = true;
    else if (price < accountPrice) {
      throw new NoAccountError(`the seller cannot collect the price of ${price}, because ${payTo} has no account; a payment of at least ${accountPrice} to that address creates it`);
    }
  }

  private async readLedger<T>(read: (options: CallOptions) => Promise<T>): Promise<T> {
    if (this.holdReadCount >= MAX_HOLD_READS) throw new Error(`${MAX_HOLD_READS} reads of the ledger are pending`);
    this.holdReadCount++;
    return read({ signal: AbortSignal.timeout(HOLD_READ_TIMEOUT_MS) }).finally(() => this.holdReadCount--);
  }

  /** Uses the canonical id, so that another spelling of a hold gets the same session. */
  private createSession(id: string): VoucherSession | undefined {
    try {
      const terms = parseHold(id);
      return this.isOwnHold(terms) && !isExpiring(terms, this.options.captureMarginMs) ? new VoucherSession({ hold: formatHold(terms), charged: "0" }) : undefined;
    } catch {
      return undefined;
    }
  }

  /** Decides the charge by the response's status, and reports it in a header. */
  private watchResponse(response: ServerResponse, session: VoucherSession, sequence: bigint, { network, amount }: Requirements): void {
    let isFinished = false;
    const finishRequest = (isServed: boolean) => {
      if (isFinished) return;
      isFinished = true;
      session.finishRequest(sequence, isServed);
      this.store.writeRecord(session.toRecord());
    };
    const writeHead = response.writeHead.bind(response) as (status: number, ...rest: unknown[]) => ServerResponse;
    response.writeHead = (status: number, ...rest: unknown[]) => {
      const result = status < 400 ? { success: true, transaction: `${session.hash.toString("hex")}:${sequence}`, amount } : { success: false, transaction: "", errorReason: Reason.NotServed };
      if (!result.success) finishRequest(false);
      response.setHeader(HEADER_RESPONSE, encodeHeader({ ...result, network, payer: session.terms.payer }));
      return writeHead(status, ...rest);
    };
    // The handler runs on after its client has gone, so that request is charged too.
    response.once("close", () => finishRequest(true));
  }
}

function parsePayment(header: unknown) {
  const { x402Version, accepted, payload } = decodeHeader<PaymentPayload>(header) ?? {};
  try {
    return x402Version === PROTOCOL_VERSION ? { accepted, hold: checkString("hold", payload?.hold), voucher: parseVoucher(payload?.voucher as string) } : undefined;
  } catch {
    return undefined;
  }
}

function writeRefusal(request: IncomingMessage, response: ServerResponse, offer: Requirements, reason: Reason): false {
  const path = ((request as { originalUrl?: string }).originalUrl ?? request.url ?? "/").replace(/\?.*/s, "");
  const url = `${"encrypted" in request.socket ? "https" : "http"}://${request.headers.host}${path}`;
  const required = { x402Version: PROTOCOL_VERSION, error: reason, resource: { url }, accepts: [offer] };
  if (reason !== Reason.NoPayment) response.setHeader(HEADER_RESPONSE, encodeHeader({ success: false, errorReason: reason, transaction: "", network: offer.network }));
  response.writeHead(402, { "Content-Type": "application/json", [HEADER_REQUIRED]: encodeHeader(required) }).end(JSON.stringify(required));
  return false;
}
