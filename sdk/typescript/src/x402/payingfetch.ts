import { checkBigint, checkKeys, checkString } from "../arguments.js";
import { OutcomeUnknownError, type Client } from "../client.js";
import type { Hold } from "../hold.js";
import { SigningKey, type Signer } from "../keys.js";
import { EXECUTION_WINDOW_MS, type Transfer } from "../transfer.js";
import { WebCryptoKey } from "../webcryptokey.js";
import { awaitWithSignal, runWithTimeout } from "../cancellation.js";
import { observeBodyFailure } from "./bodyfailure.js";
import { Channel, getClientMarginMs, type VoucherPayment } from "./channel.js";
import { ASSET, decodeHeader, encodeHeader, formatNetwork, HEADER_METHOD, HEADER_REQUIRED, HEADER_RESPONSE, HEADER_SIGNATURE, isSameOffer, PROTOCOL_VERSION, Reason, SCHEME } from "./messages.js";
import type { PaymentRequired, Requirements, SettlementResponse } from "./messages.js";

const DEFAULT_HOLD_DURATION_MS = 3_600_000;
/** Bounds the new vouchers for one request. Of concurrent requests, each round serves at least one. */
const MAX_ATTEMPTS = 64;
/** Bounds the random delay after a stale voucher, which doubles with each attempt. */
const MAX_REPETITION_DELAY_MS = 1_000;
/** It outlasts the validity of an open. */
const OPEN_TIMEOUT_MS = 2 * Number(EXECUTION_WINDOW_MS);
const MAX_OFFERS = 4096;
/** Bounds the time by which a server can prolong a new hold. */
const MAX_CAPTURE_MARGIN_SECONDS = 86_400;

/** It needs holds, a wallet or both. */
export interface PayingFetchOptions {
  /** The only network on which it pays. */
  networkId: string;
  /** Signs the vouchers. It needs no account, and can spend only the holds. */
  voucherKey: Signer;
  /** The most that one request may cost. */
  maxPrice: bigint;
  /** They have been opened for voucherKey. Only one process at a time may use each. */
  holds?: Hold[];
  /** Opens a hold for any server that asks for payment, when none can pay. */
  wallet?: {
    client: Client;
    key: Signer;
    holdAmount: bigint;
    /** The time for which each hold buys requests. The default is an hour. */
    holdDurationMs?: number;
    /** Bounds the holds that it opens, and so what it spends. The default is 1. */
    maxHolds?: number;
  };
  fetch?: typeof fetch;
}

/** The price exceeds maxPrice, or no hold can pay it. An honest server has charged nothing. */
export class PaymentRefusedError extends Error {
  override name = "PaymentRefusedError";
}

/**
 * Returns a fetch that pays when a server answers 402. It remembers prices, so later requests take one round trip. Whatever a server
 * answers, it gets at most the price of each call. It follows no redirect of a paid request, and returns a 402 that no further voucher can change.
 */
export async function createPayingFetch(options: PayingFetchOptions): Promise<typeof fetch> {
  checkKeys("options", options, ["networkId", "voucherKey", "maxPrice", "holds", "wallet", "fetch"]);
  const { networkId, voucherKey, maxPrice, holds = [], wallet } = options;
  checkString("networkId", networkId);
  checkBigint("maxPrice", maxPrice);
  if (holds.some((hold) => hold.voucherKey !== voucherKey.address)) throw new RangeError(`a hold does not have the voucher key ${voucherKey.address}`);
  if (wallet) {
    checkKeys("wallet", wallet, ["client", "key", "holdAmount", "holdDurationMs", "maxHolds"]);
    checkBigint("holdAmount", wallet.holdAmount);
    if (formatNetwork(wallet.client.getCheckpoint().network_id) !== formatNetwork(networkId)) throw new RangeError(`the wallet's client is not of network ${networkId}`);
  }
  // WebCrypto signs several times faster, but a page without HTTPS lacks it.
  const key = voucherKey instanceof SigningKey && "subtle" in crypto ? await WebCryptoKey.fromSigningKey(voucherKey) : voucherKey;
  const payer = new RequestPayer({ ...options, voucherKey: key });
  return (input, init) => payer.fetchPaid(input, init, true);
}

type FetchInput = Parameters<typeof fetch>[0];
type OpenTransfer = Transfer & { hold: { terms: Hold } };

/** Returns the request to url that unpaid redirects of original have led to, as fetch derives it. Returns undefined if its method is unknown. */
async function deriveRedirectedRequest(original: Request, url: URL, redirectedMethod: string | null): Promise<Request | undefined> {
  const method = ["GET", "HEAD"].includes(original.method) ? original.method : redirectedMethod;
  if (method !== original.method && method !== "GET") return undefined;
  const [headers, { credentials, mode, cache, referrerPolicy }] = [new Headers(original.headers), original];
  if (url.origin !== new URL(original.url).origin) for (const name of ["Authorization", "Proxy-Authorization", "Cookie", "Host"]) headers.delete(name);
  if (method !== original.method) for (const name of ["Type", "Length", "Encoding", "Language", "Location"]) headers.delete(`Content-${name}`);
  const body = method === original.method && original.body ? await original.blob() : undefined;
  return new Request(url, { method, headers, body, credentials, mode, cache, referrerPolicy });
}

/** Returns the request that fetch would send after the redirect in response, or undefined if it would send none. */
async function deriveNextRequest(original: Request, { status, headers }: Response): Promise<Request | undefined> {
  const url = new URL(headers.get("Location") ?? "", original.url);
  if (original.redirect !== "follow" || !/^https?:$/.test(url.protocol)) return undefined;
  return deriveRedirectedRequest(original, url, status === 303 || (status < 303 && original.method === "POST") ? "GET" : original.method);
}

/** Reports whether response is a redirect that has ignored its request's payment. */
function isFreeRedirect({ status, headers }: Response): boolean {
  return [301, 302, 303, 307, 308].includes(status) && headers.has("Location") && !headers.has(HEADER_RESPONSE);
}

class RequestPayer {
  private channels: Channel[];
  /** By method and URL, without the query. */
  private readonly offers = new Map<string, Requirements>();
  private opening?: Promise<void>;
  private openedCount = 0;
  /** Its outcome is unknown. */
  private pendingOpen?: OpenTransfer;

  constructor(private readonly options: PayingFetchOptions) {
    this.channels = (options.holds ?? []).map((hold) => new Channel(options.voucherKey, hold));
  }

  /** A server can capture a voucher that it has answered with a free redirect. Only its channel, which is exposed, may then pay for the call. */
  async fetchPaid(input: FetchInput, init: RequestInit | undefined, canPayRedirect: boolean, exposed?: Channel): Promise<Response> {
    // Only a Request can repeat a stream, and it costs more than a payment.
    const request = input instanceof Request || (init?.body && typeof init.body !== "string") ? new Request(input, init) : undefined;
    const url = request?.url ?? (input as string | URL).toString();
    const offerKey = `${(request ?? init)?.method?.toUpperCase() ?? "GET"} ${url.replace(/[?#].*/s, "")}`;
    const { fetch: baseFetch = fetch } = this.options;
    // The signal of a derived Request stops following the caller's once that Request is garbage.
    const signal = (init?.signal === undefined && input instanceof Request ? input.signal : init?.signal) ?? undefined;
    const commonInit = { ...init, method: undefined, headers: undefined, body: undefined, signal };
    const sendRequest = (payment?: string) => {
      const headers = new Headers((request ?? init)?.headers);
      if (payment !== undefined) headers.set(HEADER_SIGNATURE, payment);
      const overrides: RequestInit = { headers, ...(payment !== undefined && { redirect: "manual" }) };
      return request ? baseFetch(request.clone(), { ...commonInit, ...overrides }) : baseFetch(input, { ...init, ...overrides });
    };
    signal?.throwIfAborted();
    let offer = this.offers.get(offerKey);
    let payment = offer && this.signWithKnownHold(offer, exposed); // Without one it asks again, because another query of the URL may be free.
    for (let attempt = 1, isFirst = true; ; isFirst = false) {
      const { response, next } = offer && payment ? await this.sendPayment(sendRequest, offer, payment, isFirst, signal) : await this.sendUnpaid(sendRequest);
      const fetchTarget = (target: Request | undefined, canPayNext: boolean, channel?: Channel) => {
        if (!target) return response;
        void response.body?.cancel().catch(() => undefined);
        return this.fetchPaid(target, commonInit, canPayNext, channel);
      };
      // A browser hides the headers of a redirect, so only the next call can follow a free one.
      if (payment && isFirst && (response.type === "opaqueredirect" || isFreeRedirect(response))) {
        this.offers.delete(offerKey);
        if (response.type === "opaqueredirect") return response;
        return fetchTarget(await deriveNextRequest(request ?? new Request(input, init), response), canPayRedirect, payment.reservation ? payment.channel : exposed);
      }
      if (!next) return response;
      if (!payment && response.redirected) {
        if (!canPayRedirect) return response;
        return fetchTarget(await deriveRedirectedRequest(request ?? new Request(input, init), new URL(response.url), response.headers.get(HEADER_METHOD)), false, exposed);
      }
      const previous = payment;
      try {
        payment = attempt < MAX_ATTEMPTS ? await this.signNextPayment(offerKey, (offer = next), previous, exposed, attempt, signal) : undefined;
      } catch (error) {
        previous?.channel.releaseReservation(previous);
        void response.body?.cancel().catch(() => undefined);
        throw error;
      }
      if (!payment) {
        previous?.channel.releaseReservation(previous);
        return response;
      }
      void response.body?.cancel().catch(() => undefined);
      // A refusal removes a reused voucher, so the caller's earlier requests bound those attempts.
      if (!previous?.price || previous.reservation) attempt++;
    }
  }

  /** Returns undefined if the hold of previous cannot pay for offer. A server can capture a refused voucher too, so one request pays from one hold. */
  private async signNextPayment(offerKey: string, offer: Requirements, previous: VoucherPayment | undefined, exposed: Channel | undefined, attempt: number, signal?: AbortSignal): Promise<VoucherPayment | undefined> {
    if (BigInt(offer.amount) > this.options.maxPrice) throw new PaymentRefusedError(`the price is ${offer.amount}, expected at most the maxPrice of ${this.options.maxPrice}`);
    if (this.offers.size >= MAX_OFFERS) this.offers.clear();
    this.offers.set(offerKey, offer);
    if (!previous?.reservation) return exposed ? exposed.signPayment(offer) : this.signPayment(offer, signal);
    // Concurrent requests that repeat at once would overtake each other again.
    await awaitWithSignal(new Promise((resolve) => setTimeout(resolve, Math.random() * Math.min(2 ** attempt / 4, MAX_REPETITION_DELAY_MS))), signal);
    return previous.channel.signPayment(offer, previous.reservation);
  }

  private async sendUnpaid(sendRequest: () => Promise<Response>) {
    const response = await sendRequest();
    return { response, next: this.readOffer(response)?.offer };
  }

  /** Also returns the offer for a further attempt. */
  private async sendPayment(sendRequest: (payment: string) => Promise<Response>, offer: Requirements, payment: VoucherPayment, isOfferCached: boolean, signal?: AbortSignal): Promise<{ response: Response; next?: Requirements }> {
    const { channel } = payment;
    const voucher = await awaitWithSignal(payment.voucher, signal).catch((error: unknown) => {
      channel.releaseReservation(payment);
      throw error;
    });
    const response = await sendRequest(encodeHeader({ x402Version: PROTOCOL_VERSION, accepted: offer, payload: { hold: channel.id, voucher } })).catch((error: unknown) => {
      channel.addUnconfirmed(payment);
      throw error;
    });
    const settlement = decodeHeader<SettlementResponse>(response.headers.get(HEADER_RESPONSE));
    const isRefusedByProxy = !settlement && response.status >= 400 && response.status < 500;
    if (payment.reservation && (isRefusedByProxy || (isOfferCached && isFreeRedirect(response)))) channel.releaseReservation(payment);
    else if (!settlement) channel.addUnconfirmed(payment);
    // If a crash of the server cuts the response, its voucher buys one free repetition.
    if (settlement?.success === true) {
      observeBodyFailure(response.body, () => {
        if (!signal?.aborted) channel.addUnconfirmed(payment);
      });
    }
    if (settlement?.success !== false) return { response };
    const refusal = this.readOffer(response);
    const reason = refusal && settlement.errorReason;
    channel.isRefused ||= reason === Reason.Hold;
    const canSucceed =
      reason === Reason.Sequence ||
      reason === Reason.Hold ||
      (reason === Reason.Requirements && !isSameOffer(refusal?.offer, offer)) ||
      (reason === Reason.Amount && (channel.addEarlierCharges(payment, refusal?.charged, refusal?.lastVoucher) || payment.reservation === 0n));
    if (refusal && canSucceed) return { response, next: refusal.offer };
    // After Reason.Amount, a proxy or a browser has sent a request twice. The reservation pays for the lost response.
    if (reason !== Reason.Amount) channel.releaseReservation(payment);
    return { response };
  }

  /** Returns the requirements of a 402 that this client can meet, and separately their fields about one hold. */
  private readOffer(response: Response) {
    const required = response.status === 402 ? decodeHeader<PaymentRequired>(response.headers.get(HEADER_REQUIRED)) : undefined;
    if (required?.x402Version !== PROTOCOL_VERSION || !Array.isArray(required.accepts)) return undefined;
    const network = formatNetwork(this.options.networkId);
    const found = required.accepts.find((offer) => offer?.scheme === SCHEME && offer.network === network && offer.asset === ASSET);
    const { charged, lastVoucher, ...extra } = found?.extra ?? {};
    const isValid = typeof found?.amount === "string" && /^[1-9]\d{0,19}$/.test(found.amount) && Number.isSafeInteger(extra.captureMarginSeconds);
    return isValid ? { offer: { ...found, extra } as Requirements, charged, lastVoucher } : undefined;
  }

  private signWithKnownHold(offer: Requirements, exposed?: Channel): VoucherPayment | undefined {
    for (const channel of exposed ? [exposed] : this.channels) {
      const payment = channel.signPayment(offer);
      if (payment) return payment;
    }
    return undefined;
  }

  private async signPayment(offer: Requirements, signal?: AbortSignal): Promise<VoucherPayment> {
    const startOpening = () => runWithTimeout(OPEN_TIMEOUT_MS, signal, (openSignal) => this.openHold(offer, openSignal)).finally(() => (this.opening = undefined));
    for (;;) {
      const payment = this.signWithKnownHold(offer);
      if (payment) return payment;
      // Another request's failure may concern another server, or its own signal.
      await awaitWithSignal(this.opening?.catch(() => undefined) ?? (this.opening = startOpening()), signal);
    }
  }

  /** Opens a hold for offer, or first resolves an earlier open. If it returns, the caller looks for a hold again. */
  private async openHold(offer: Requirements, signal: AbortSignal): Promise<void> {
    const { amount, payTo, extra } = offer;
    const { wallet, voucherKey } = this.options;
    const createError = (cause: string) => new PaymentRefusedError(`no hold can pay ${amount} to ${JSON.stringify(payTo)}: ${cause}`);
    if (!wallet) throw createError("each hold is for another server, used up, about to expire or refused, and there is no wallet");
    const { client, key, holdAmount, holdDurationMs = DEFAULT_HOLD_DURATION_MS, maxHolds = 1 } = wallet;
    if (this.pendingOpen) return void (await this.submitOpen(client, this.pendingOpen, signal));
    if (this.openedCount >= maxHolds) throw createError(`the wallet has opened its maxHolds of ${maxHolds}`);
    if (BigInt(amount) > holdAmount || extra.captureMarginSeconds > MAX_CAPTURE_MARGIN_SECONDS) {
      throw createError(`holdAmount is ${holdAmount} and the server's margin is ${extra.captureMarginSeconds} s, expected at least the price and at most a day`);
    }
    const durationMs = holdDurationMs + getClientMarginMs(offer);
    const terms = { amount: holdAmount, payees: [payTo], durationMs, captureKey: checkString("captureKey", extra.captureKey), voucherKey: voucherKey.address };
    const open = await awaitWithSignal(client.createOpen(key, terms, { signal }), signal);
    const receipt = await this.submitOpen(client, open, signal);
    const isOvertakenByUpgrade = receipt.status === "expired" && open.maxCharge < client.computeFees(1);
    if (receipt.status !== "committed" && !isOvertakenByUpgrade) {
      const reason = receipt.reason ?? (receipt.status === "rejected" ? "insufficient funds" : "it was not executed");
      throw createError(`the open of a hold is ${receipt.status}: ${reason}`);
    }
  }

  /** Offers a hold to servers only once its open can no longer execute, because a refusal is permanent. */
  private async submitOpen(client: Client, open: OpenTransfer, signal: AbortSignal) {
    const isRepetition = this.pendingOpen === open;
    this.pendingOpen = undefined;
    const addChannel = () => {
      this.openedCount++;
      this.channels = [...this.channels.filter(({ terms }) => terms.expiryMs > Date.now()), new Channel(this.options.voucherKey, open.hold.terms)];
    };
    const receipt = await client.submitTransfer(open, { signal }).catch((error: unknown) => {
      // Without an abort, no node has its outcome any more.
      const isUnknown = isRepetition || error instanceof OutcomeUnknownError;
      if (isUnknown && signal.aborted) this.pendingOpen = open;
      else if (isUnknown) addChannel();
      throw error;
    });
    if (receipt.status === "committed") addChannel();
    return receipt;
  }
}
