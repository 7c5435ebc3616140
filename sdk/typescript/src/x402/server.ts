/// <reference types="node" />
// The entry point "salvora/x402-server". Unlike the main one, it needs Node.js.
import { once } from "node:events";
import type { IncomingMessage, ServerResponse } from "node:http";
import { setTimeout } from "node:timers/promises";

import { checkBigint, checkKeys, checkString } from "../arguments.js";
import type { CallOptions } from "../cancellation.js";
import type { Client } from "../client.js";
import { formatHold, parseHold, parseVoucher, type Hold, type Voucher } from "../hold.js";
import { normalizeAddress, type Signer } from "../keys.js";
import { EXECUTION_WINDOW_MS } from "../transfer.js";
import { isExpiring, updateClosing, type CapturerOptions } from "./attempt.js";
import { Capturer } from "./capturer.js";
import { ASSET, decodeHeader, encodeHeader, formatNetwork, HEADER_METHOD, HEADER_REQUIRED, HEADER_RESPONSE, HEADER_SIGNATURE, isSameOffer, PROTOCOL_VERSION, Reason, SCHEME } from "./messages.js";
import type { PaymentPayload, Requirements } from "./messages.js";
import { hasEnded, isQueued, PaidResponse, writeFailure } from "./paidresponse.js";
import { UncollectableError } from "./schedule.js";
import { VoucherSession, type PaidRequest } from "./session.js";
import { SessionStore } from "./store.js";

const DEFAULT_CAPTURE_INTERVAL_MS = 60_000;
const DEFAULT_CAPTURE_MARGIN_MS = 600_000;
/** Bounds the first request of a hold, which waits for the ledger. */
const HOLD_READ_TIMEOUT_MS = 10_000;
/** Bounds the concurrent reads of unknown holds and of payTo, which anyone can cause. */
const MAX_HOLD_READS = 128;
/** Bounds the wait of a new hold for the captures, and is followed by the check of any request. */
const CAPACITY_TIMEOUT_MS = 10_000;
const CAPACITY_TICK_MS = 50;

export { CollectionUnknownError, UncollectedError } from "./attempt.js";

export interface PaymentServerOptions {
  client: Client;
  /** Signs the captures. It can pay only payTo. */
  captureKey: Signer;
  /** Gets the payments. The default is the account of captureKey. Until it has an account, a request that costs less than the account price gets 503, because that price would exceed its capture. */
  payTo?: string;
  /** Keeps the vouchers. Only one server may use it, and each directory needs its own captureKey: two would both accept one voucher. */
  directory: string;
  /** The time between two captures of one hold. It is longer if the hold's reserve lacks that many fees. The default is a minute. */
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
  /** The pending ones, by hold id or address. */
  private readonly reads = new Map<string, Promise<unknown>>();
  private lastCapacityWait = Promise.resolve();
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
    for (const session of sessions.values()) session.isUnverified = session.network !== this.offer.network;
    this.hasAccount = [...sessions.values()].some(({ network = this.offer.network, provedPayee }) => network === this.offer.network && provedPayee === payTo);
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
   * covers another capture. UncollectedError and CollectionUnknownError cover all captures since the previous call, also those in the
   * background and before a restart. If both apply, the second is the cause of the first.
   */
  captureAll({ signal }: CallOptions = {}): Promise<void> {
    return this.capturer.captureAll(signal);
  }

  /** Stops the captures. The next server with the same directory continues them. A request in flight is not served, so close the HTTP server first. */
  async close(): Promise<void> {
    await this.capturer.stop();
    await this.store.close();
  }

  /** Returns a middleware that reserves price before it calls next, and charges it when the handler begins a response with a status below 400. */
  requirePayment(price: bigint): Middleware {
    if (checkBigint("price", price) <= 0n) throw new RangeError(`price is ${price}, expected at least 1`);
    const [offer, { onError, captureMarginMs }] = [{ ...this.offer, amount: String(price) }, this.options];
    const serveRequest: (...parameters: Parameters<Middleware>) => Promise<void> = async (request, response, next) => {
      if (isQueued(request, response)) await once(response, "socket"); // Then each write to the socket belongs to this request.
      const accepted = await this.acceptPayment(request, response, offer);
      if (!accepted) return;
      const paid = new PaidResponse(response, accepted, { store: this.store, network: offer.network, captureMarginMs, onError });
      if (hasEnded(response)) paid.finishRequest(false);
      else await paid.runHandler(request, next);
    };
    return (request, response, next) => {
      serveRequest(request, response, next).catch((error: unknown) => {
        if (!hasEnded(response)) writeFailure(response, offer.network, error);
        onError(error);
      });
    };
  }

  private isOwnHold({ captureKey, voucherKey, payees }: Hold): boolean {
    return captureKey === this.offer.extra.captureKey && voucherKey !== undefined && payees.includes(this.offer.payTo);
  }

  /** Syncs the voucher and reserves offer.amount, or answers the request. */
  private async acceptPayment(request: IncomingMessage, response: ServerResponse, offer: Requirements): Promise<PaidRequest | false> {
    if (hasEnded(response)) return false;
    response.appendHeader("Access-Control-Expose-Headers", `${HEADER_REQUIRED}, ${HEADER_RESPONSE}, ${HEADER_METHOD}`);
    response.setHeader("Cache-Control", "private, no-store");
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
    if (!session.isClosing) this.capturer.schedule.admitRequest(session, Date.now());
    const accepted = session.acceptRequest(payment.voucher, BigInt(offer.amount));
    if (typeof accepted === "string") {
      const state = accepted === Reason.Amount && { charged: String(session.charged + session.reserved), lastVoucher: session.voucherText };
      return writeRefusal(request, response, { ...offer, extra: { ...offer.extra, ...state } }, accepted);
    }
    this.store.writeRecord(session.toRecord());
    await this.store.syncRecords().catch((error: unknown) => {
      session.finishRequest(accepted, !accepted.isCharged);
      this.store.writeRecord(session.toRecord());
      throw error;
    });
    return accepted;
  }

  /** Checks the voucher's signature, and reads a hold that the server does not know. */
  private async findSession(id: string, voucher: Voucher): Promise<VoucherSession | Reason> {
    const session = this.sessions.get(id) ?? this.createSession(id);
    if (!session) return Reason.Hold;
    if (!session.hasValidSignature(voucher)) return Reason.Signature;
    const known = this.sessions.get(session.id);
    if (known) return known;
    const { client } = this.options;
    await this.waitForCapacity(session);
    const state = await this.readLedger(session.id, (options) => client.getHold(session.terms, options));
    if (!this.sessions.has(session.id)) {
      // A client never returns to a refused hold.
      if (!state.isOpen && state.payer.blockTimeMs <= session.terms.openTimeMs + EXECUTION_WINDOW_MS) throw new Error("the hold is absent, but its open may still execute");
      if (!state.isOpen || state.chargeReserve < client.computeFees(1)) return Reason.Hold; // The last capture's fee could exceed the revenue.
      session.charged = session.captured = session.terms.amount - state.remaining;
      [session.chargeReserve, session.shard] = [state.chargeReserve, state.payer.shard];
      this.sessions.set(session.id, session);
    }
    return this.sessions.get(session.id) ?? session;
  }

  /** Slows new holds to the rate of captures, in the order of their arrival. A refusal would waste the read of the hold. */
  private waitForCapacity(session: VoucherSession): Promise<void> {
    const endMs = Date.now() + CAPACITY_TIMEOUT_MS;
    return (this.lastCapacityWait = this.lastCapacityWait.then(async () => {
      while (Date.now() < endMs && !this.capturer.schedule.hasCapacity(session, this.reads.size, Date.now())) await setTimeout(CAPACITY_TICK_MS);
    }));
  }

  /** Throws unless a capture of price costs only its fee. */
  private async checkPayee(price: bigint): Promise<void> {
    const { client, payTo } = this.options;
    if (this.hasAccount || price >= client.getPrices().limits.accountPrice) return;
    const { exists } = await this.readLedger(payTo, (options) => client.getBalance(payTo, options));
    const { accountPrice } = client.getPrices().limits;
    if (exists) this.hasAccount = true;
    else if (price < accountPrice) {
      throw new UncollectableError(`the seller cannot collect the price of ${price}, because ${payTo} has no account; a payment of at least ${accountPrice} to that address creates it`);
    }
  }

  /** Concurrent requests share the read of one key. */
  private readLedger<T>(key: string, read: (options: CallOptions) => Promise<T>): Promise<T> {
    if (!this.reads.has(key)) {
      if (this.reads.size >= MAX_HOLD_READS) throw new Error(`${MAX_HOLD_READS} reads of the ledger are pending`);
      this.reads.set(key, read({ signal: AbortSignal.timeout(HOLD_READ_TIMEOUT_MS) }).finally(() => this.reads.delete(key)));
    }
    return this.reads.get(key) as Promise<T>;
  }

  /** Uses the canonical id, so that another spelling of a hold gets the same session. */
  private createSession(id: string): VoucherSession | undefined {
    try {
      const terms = parseHold(id);
      return this.isOwnHold(terms) && !isExpiring(terms, this.options.captureMarginMs) ? new VoucherSession({ hold: formatHold(terms), network: this.offer.network, charged: "0" }, terms) : undefined;
    } catch {
      return undefined;
    }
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
  if (hasEnded(response)) return false;
  const path = ((request as { originalUrl?: string }).originalUrl ?? request.url ?? "/").replace(/\?.*/s, "");
  const url = `${"encrypted" in request.socket ? "https" : "http"}://${request.headers.host ?? String(request.headers[":authority"])}${path}`;
  const required = { x402Version: PROTOCOL_VERSION, error: reason, resource: { url }, accepts: [offer] };
  if (reason !== Reason.NoPayment) response.setHeader(HEADER_RESPONSE, encodeHeader({ success: false, errorReason: reason, transaction: "", network: offer.network }));
  response.writeHead(402, { "Content-Type": "application/json", [HEADER_METHOD]: request.method, [HEADER_REQUIRED]: encodeHeader(required) }).end(JSON.stringify(required));
  return false;
}
