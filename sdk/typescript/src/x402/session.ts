/// <reference types="node" />
import { createPublicKey, verify, type KeyObject } from "node:crypto";

import { computeHoldHash, computeVoucherMessage, formatVoucher, parseHold, parseVoucher, type Hold, type Voucher } from "../hold.js";
import { parseAddress } from "../keys.js";
import { Reason } from "./messages.js";

/** Bounds the size of a record. The voucher of an older request buys no repetition, and is charged by the same rule. */
const MAX_REPEATABLE = 256;

/** The durable state of one hold at a server. A later record replaces it. docs/paid-requests.md has the states. */
export interface SessionRecord {
  hold: string;
  network?: string;
  voucher?: string;
  charged: string;
  repeatable?: Record<string, string>;
  /** Occurs only in records of format 4, whose charged includes these prices of requests without a response. */
  unfinished?: Record<string, string>;
  captured?: string;
  submitted?: string;
  lastCaptures?: string[];
  captureTimeMs?: number;
  chargeReserve?: string;
  provedPayee?: string;
  shard?: number;
  closing?: boolean;
  closed?: boolean;
  uncollected?: string;
  unknown?: string;
}

/** A request whose voucher is accepted. */
export interface PaidRequest {
  readonly session: VoucherSession;
  readonly sequence: bigint;
  readonly price: bigint;
  /** Is set from the start for the repetition of a charged request. */
  isCharged: boolean;
}

/** Decides which vouchers of one hold buy a request. */
export class VoucherSession {
  readonly id: string;
  readonly terms: Hold;
  readonly expiryMs: number;
  readonly hash: Buffer;
  private readonly publicKey: KeyObject;
  /** The last accepted one. It covers charged and reserved. */
  voucher?: Voucher;
  voucherText?: string;
  /** The sum of the prices of the requests whose successful response has begun. */
  charged: bigint;
  /** The sum of the prices of the requests in flight that are not charged yet. */
  reserved = 0n;
  /** By sequence, the charge so far of each request whose client may get no answer. Its voucher buys one repetition. */
  private readonly repeatable: Map<bigint, bigint>;
  /** The sequences of the requests that this process serves. */
  readonly inFlight = new Set<bigint>();
  /** Is 0 after a restart, which so postpones no capture. */
  requestTimeMs = 0;
  /** Is set once the hold buys no more requests. It is synced before the last capture is sent. */
  isClosing: boolean;
  /** Is set once the last capture has fixed its total. No request is charged afterwards. */
  isTotalFinal = false;
  /** Keeps the record until the hold's expiry, because a lagging node could still prove the hold open. */
  isClosed: boolean;

  /** The network that has proved captured and isClosed. Records of format 4 lack it. */
  network?: string;
  /** Is set while that is not the server's network. A move with a rollback can have undone the captures. */
  isUnverified = false;
  /** What the hold has left for the charges of captures. */
  chargeReserve: bigint;
  /** Is payTo, if that is proved to have an account. A restart then needs no read of it. */
  provedPayee?: string;
  /** The payer's, by the read that has opened the session. */
  shard: number;
  /** The time of the latest capture, or else of the first request. */
  captureTimeMs: number;
  /** The value of charged that the ledger is proved to have reached. */
  captured: bigint;
  /** The highest value of charged that a capture may have reached. It is synced before that capture is sent. */
  submitted: bigint;
  /** The encoded attempts of the last capture. Once the hold is closed, only their outcomes prove submitted. */
  lastCaptures?: string[];
  /** The loss and the unproved charges of a closed hold, until captureAll has reported them. */
  uncollected: bigint;
  unknown: bigint;

  // The volatile part of its schedule.
  isCapturing = false;
  hasFailed = false;
  /** Is set while the schedule's backlog counts the session. */
  isInBacklog = false;
  attemptTimeMs = 0;
  /** The value of captured for which captureAll waits. */
  requiredTotal = 0n;

  constructor(record: SessionRecord, terms = parseHold(record.hold)) {
    const { hold, voucher, charged, repeatable = {}, unfinished = {}, captured = "0", submitted = "0", chargeReserve = "0", uncollected = "0", unknown = "0" } = record;
    [this.id, this.terms, this.charged, this.isClosing, this.isClosed] = [hold, terms, BigInt(charged), record.closing ?? false, record.closed ?? false];
    [this.captured, this.submitted, this.chargeReserve, this.provedPayee] = [BigInt(captured), BigInt(submitted), BigInt(chargeReserve), record.provedPayee];
    [this.uncollected, this.unknown, this.lastCaptures, this.shard] = [BigInt(uncollected), BigInt(unknown), record.lastCaptures, record.shard ?? 0];
    [this.network, this.expiryMs, this.captureTimeMs] = [record.network, Number(this.terms.expiryMs), Math.min(record.captureTimeMs ?? Infinity, Date.now())];
    const jwk = { kty: "OKP", crv: "Ed25519", x: Buffer.from(parseAddress(this.terms.voucherKey ?? "")).toString("base64url") };
    [this.hash, this.publicKey] = [Buffer.from(computeHoldHash(this.terms)), createPublicKey({ key: jwk, format: "jwk" })];
    if (voucher !== undefined) [this.voucher, this.voucherText] = [parseVoucher(voucher), voucher];
    this.repeatable = new Map(Object.entries(repeatable).map(([sequence, charge]) => [BigInt(sequence), BigInt(charge)]));
    for (const [sequence, price] of Object.entries(unfinished)) {
      this.charged -= BigInt(price);
      this.repeatable.set(BigInt(sequence), 0n);
    }
  }

  toRecord(): SessionRecord {
    const repeatable: Record<string, string> = Object.create(null) as Record<string, string>;
    for (const [sequence, charge] of this.repeatable) repeatable[String(sequence)] = String(charge);
    return {
      hold: this.id, network: this.network, voucher: this.voucherText, charged: String(this.charged), repeatable, captured: String(this.captured), submitted: String(this.submitted),
      lastCaptures: this.lastCaptures, captureTimeMs: this.captureTimeMs, chargeReserve: String(this.chargeReserve), provedPayee: this.provedPayee, shard: this.shard,
      closing: this.isClosing, closed: this.isClosed, uncollected: String(this.uncollected), unknown: String(this.unknown),
    };
  }

  /** It can refuse a signature that the validators accept, but never the reverse. WebCrypto's thread pool would cost a third more. */
  hasValidSignature(voucher: Voucher): boolean {
    return verify(null, computeVoucherMessage(this.hash, voucher), this.publicKey, voucher.signature);
  }

  /** Reserves price under a voucher with a valid signature, or returns the reason why not. */
  acceptRequest(voucher: Voucher, price: bigint): PaidRequest | Reason {
    const [{ sequence }, total] = [voucher, this.charged + this.reserved + price];
    const charge = this.inFlight.has(sequence) ? undefined : this.repeatable.get(sequence);
    if (charge !== price) {
      if (this.isClosing) return Reason.Hold;
      if (charge !== 0n || total > this.terms.amount || total > (this.voucher?.amount ?? 0n)) {
        if (this.voucher && sequence <= this.voucher.sequence && voucher.amount > 0n) return Reason.Sequence; // A probe learns the sequence too.
        if (total > this.terms.amount) return Reason.Hold;
        if (total > voucher.amount) return Reason.Amount;
        [this.voucher, this.voucherText] = [voucher, formatVoucher(voucher)];
        this.setRepeatable(sequence, 0n);
      }
      this.reserved += price;
    }
    this.inFlight.add(sequence);
    this.requestTimeMs = Date.now();
    return { session: this, sequence, price, isCharged: charge === price };
  }

  private setRepeatable(sequence: bigint, charge: bigint): void {
    const [oldest] = this.repeatable.set(sequence, charge).keys();
    if (oldest !== undefined && this.repeatable.size > MAX_REPEATABLE) this.repeatable.delete(oldest);
  }

  /** Moves the price of request from reserved to charged, or back. */
  setCharged(request: PaidRequest, isCharged: boolean): void {
    const change = isCharged ? request.price : -request.price;
    [this.reserved, this.charged, request.isCharged] = [this.reserved - change, this.charged + change, isCharged];
    this.setRepeatable(request.sequence, isCharged ? request.price : 0n);
  }

  /** Releases a price that is not charged. The voucher stays repeatable if its client has got no answer. */
  finishRequest({ sequence, price, isCharged }: PaidRequest, isAnswered: boolean): void {
    if (!isCharged) this.reserved -= price;
    this.inFlight.delete(sequence);
    if (isAnswered) this.repeatable.delete(sequence);
  }
}
