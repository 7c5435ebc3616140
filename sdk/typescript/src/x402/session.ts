/// <reference types="node" />
import { createPublicKey, verify, type KeyObject } from "node:crypto";

import { computeHoldHash, computeVoucherMessage, formatVoucher, parseHold, parseVoucher, type Hold, type Voucher } from "../hold.js";
import { parseAddress } from "../keys.js";
import { Reason } from "./messages.js";

/** Bounds the concurrent requests of one hold, and so the size of its record. */
const MAX_UNFINISHED = 256;

/** The durable state of one hold at a server. A later record replaces it. */
export interface SessionRecord {
  hold: string;
  voucher?: string;
  charged: string;
  unfinished?: Record<string, string>;
  captured?: string;
  submitted?: string;
  chargeReserve?: string;
  provedPayee?: string;
  closing?: boolean;
  closed?: boolean;
}

/** Decides which vouchers of one hold buy a request. */
export class VoucherSession {
  readonly id: string;
  readonly terms: Hold;
  readonly hash: Buffer;
  private readonly publicKey: KeyObject;
  /** The last accepted one. It covers charged, the sum of the prices of the accepted requests. */
  voucher?: Voucher;
  voucherText?: string;
  charged: bigint;
  /** By sequence, the price of each charged request whose response may not have been sent. */
  private readonly unfinished: Map<bigint, bigint>;
  /** The keys of unfinished that this process serves. A crash has interrupted the others. */
  readonly inFlight = new Set<bigint>();
  /** Is set once the hold buys no more requests. It is durable before the last capture is sent. */
  isClosing: boolean;
  /** Keeps the record until the hold's expiry, because a lagging node could still prove the hold open. */
  isClosed: boolean;

  /** What the hold has left for the charges of captures. */
  chargeReserve: bigint;
  /** Is payTo, if that is proved to have an account. A restart then needs no read of it. */
  provedPayee?: string;

  /** The running attempt. A concurrent one would wait for its timeout. */
  attempt?: Promise<void>;
  /** Of the latest attempt in the background. */
  captureTimeMs = Date.now();
  /** The value of charged that the ledger is known to have reached. */
  captured: bigint;
  /** The highest value of charged that a capture may have reached. It is durable before that capture is sent. */
  submitted: bigint;
  /** The part of charged that the last capture cannot collect. */
  shortfall = 0n;

  constructor({ hold, voucher, charged, unfinished = {}, captured = "0", submitted = "0", chargeReserve = "0", provedPayee, closing = false, closed = false }: SessionRecord) {
    [this.id, this.terms, this.charged, this.isClosing, this.isClosed] = [hold, parseHold(hold), BigInt(charged), closing, closed];
    [this.captured, this.submitted, this.chargeReserve, this.provedPayee] = [BigInt(captured), BigInt(submitted), BigInt(chargeReserve), provedPayee];
    const jwk = { kty: "OKP", crv: "Ed25519", x: Buffer.from(parseAddress(this.terms.voucherKey ?? "")).toString("base64url") };
    [this.hash, this.publicKey] = [Buffer.from(computeHoldHash(this.terms)), createPublicKey({ key: jwk, format: "jwk" })];
    if (voucher !== undefined) [this.voucher, this.voucherText] = [parseVoucher(voucher), voucher];
    this.unfinished = new Map(Object.entries(unfinished).map(([sequence, price]) => [BigInt(sequence), BigInt(price)]));
  }

  toRecord(): SessionRecord {
    const unfinished = Object.fromEntries(Array.from(this.unfinished, ([sequence, price]) => [String(sequence), String(price)]));
    return {
      hold: this.id, voucher: this.voucherText, charged: String(this.charged), unfinished, captured: String(this.captured),
      submitted: String(this.submitted), chargeReserve: String(this.chargeReserve), provedPayee: this.provedPayee, closing: this.isClosing, closed: this.isClosed,
    };
  }

  /** It can refuse a signature that the validators accept, but never the reverse. WebCrypto's thread pool would cost a third more. */
  hasValidSignature(voucher: Voucher): boolean {
    return verify(null, computeVoucherMessage(this.hash, voucher), this.publicKey, voucher.signature);
  }

  /** Accepts a voucher with a valid signature for one request, or returns the reason why not. */
  chargeRequest(voucher: Voucher, price: bigint): Reason | undefined {
    const { sequence } = voucher;
    if (this.isClosing) return Reason.Hold;
    const isResponseLost = this.unfinished.get(sequence) === price && !this.inFlight.has(sequence);
    if (!isResponseLost) {
      if ((this.voucher && sequence <= this.voucher.sequence) || this.inFlight.size >= MAX_UNFINISHED) return Reason.Sequence;
      if (this.charged + price > this.terms.amount) return Reason.Hold;
      if (voucher.amount < this.charged + price) return Reason.Amount;
      if (this.unfinished.size >= MAX_UNFINISHED) {
        // No client has come back for the interrupted ones.
        for (const other of this.unfinished.keys()) if (!this.inFlight.has(other)) this.unfinished.delete(other);
      }
      [this.voucher, this.voucherText, this.charged] = [voucher, formatVoucher(voucher), this.charged + price];
      this.unfinished.set(sequence, price);
    }
    this.inFlight.add(sequence);
    return undefined;
  }

  /** Omits the requests in flight, which may still fail. A final capture cannot wait for them. */
  getCapturableTotal(isFinal: boolean): bigint {
    return isFinal ? this.charged : [...this.inFlight].reduce((total, sequence) => total - (this.unfinished.get(sequence) ?? 0n), this.charged);
  }

  /** Ends a request that chargeRequest has accepted. One that was not served costs nothing. */
  finishRequest(sequence: bigint, isServed: boolean): void {
    if (!isServed) this.charged -= this.unfinished.get(sequence) ?? 0n;
    this.unfinished.delete(sequence);
    this.inFlight.delete(sequence);
  }

  /** Leaves a request whose client has gone before the response. It stays charged, and its voucher buys one repetition. */
  interruptRequest(sequence: bigint): void {
    this.inFlight.delete(sequence);
  }
}
