import { computeHoldHash, computeVoucherMessage, formatHold, formatVoucher, isValidVoucher, parseVoucher, type Hold, type Voucher } from "../hold.js";
import type { Signer } from "../keys.js";
import type { Requirements } from "./messages.js";

/** The voucher of one attempt. */
export interface VoucherPayment {
  channel: Channel;
  voucher: Promise<string>;
  /** Its part of the channel's total. It is 0 for a probe, whose voucher has the amount 0. */
  price: bigint;
  /** What its own request has added to the total. It is 0 if price belongs to an earlier request, which got no answer. */
  reservation: bigint;
  /** The channel's earlierTotal that the voucher includes. */
  earlierTotal: bigint;
}

/** The time before a hold's expiry from which no new request uses it. The tenth beyond the server's margin covers clock skew and requests in flight. */
export function getClientMarginMs({ extra }: Requirements): number {
  return extra.captureMarginSeconds * 1100;
}

/**
 * Signs the vouchers of one hold. A server can capture the highest voucher that it has seen, whatever it answers. So no answer
 * raises total: only a request of the caller does, by its price, or the key's own signature from an earlier process.
 */
export class Channel {
  readonly id: string;
  isRefused = false;
  private readonly hash: Uint8Array;
  /** At least the sequence of each voucher of an earlier process. It starts at the time in microseconds. */
  private firstSequence = BigInt(Date.now()) * 1000n;
  private sequence = this.firstSequence;
  /** earlierTotal plus the price of each request that is in flight or may have been charged. */
  private total = 0n;
  private earlierTotal = 0n;
  /** The payments that got no answer. The server may have charged one without serving its request. */
  private readonly unconfirmed: VoucherPayment[] = [];
  /** Is set once the server has accepted the hold and reported its charges. */
  private isProbed = false;

  constructor(
    private readonly key: Signer,
    readonly terms: Hold,
  ) {
    [this.id, this.hash] = [formatHold(terms), computeHoldHash(terms)];
  }

  /** Replaces a request's reservation by the price of offer. Returns undefined, and changes nothing, if the hold cannot pay that. */
  signPayment(offer: Requirements, reservation = 0n): VoucherPayment | undefined {
    const { terms, earlierTotal } = this;
    const isExpiring = reservation === 0n && Number(terms.expiryMs) - Date.now() < getClientMarginMs(offer);
    if (this.isRefused || isExpiring || terms.captureKey !== offer.extra.captureKey || !terms.payees.includes(offer.payTo)) return undefined;
    const price = BigInt(offer.amount);
    const index = reservation === 0n ? this.unconfirmed.findIndex((payment) => payment.price === price) : -1;
    if (index >= 0) return this.unconfirmed.splice(index, 1)[0];
    if (this.total - reservation + price > terms.amount) return undefined;
    if (!this.isProbed) return { channel: this, voucher: this.signVoucher(0n), price: 0n, reservation: 0n, earlierTotal };
    this.total += price - reservation;
    return { channel: this, voucher: this.signVoucher(this.total), price, reservation: price, earlierTotal };
  }

  private async signVoucher(amount: bigint): Promise<string> {
    const body = { sequence: ++this.sequence, amount };
    return formatVoucher({ ...body, signature: await this.key.signMessage(computeVoucherMessage(this.hash, body)) });
  }

  /** Takes a payment that got no answer. */
  addUnconfirmed(payment: VoucherPayment): void {
    if (payment.price > 0n) this.unconfirmed.push({ ...payment, reservation: 0n });
  }

  /** Takes the last payment of a request that has cost nothing. */
  releaseReservation({ reservation }: VoucherPayment): void {
    this.total -= reservation;
  }

  /**
   * Takes the server's state after Reason.Amount, and believes it as far as a voucher of an earlier process covers it.
   * Reports whether total now includes more such charges than the refused payment.
   */
  addEarlierCharges(refused: VoucherPayment, chargedText: unknown, voucherText: unknown): boolean {
    const state = this.parseState(chargedText, voucherText);
    // This process has signed no amount yet, and its clock may be behind.
    if (state && !this.isProbed && state.last.sequence > this.firstSequence) this.firstSequence = state.last.sequence;
    if (this.sequence < this.firstSequence) this.sequence = this.firstSequence;
    this.isProbed = true;
    if (state && state.last.sequence <= this.firstSequence) {
      const increase = (state.charged < state.last.amount ? state.charged : state.last.amount) - this.earlierTotal;
      if (increase > 0n) [this.total, this.earlierTotal] = [this.total + increase, this.earlierTotal + increase];
    }
    return this.earlierTotal > refused.earlierTotal;
  }

  private parseState(chargedText: unknown, voucherText: unknown): { last: Voucher; charged: bigint } | undefined {
    try {
      const [last, charged] = [parseVoucher(voucherText as string), BigInt((chargedText ?? 0) as string)];
      return isValidVoucher(this.terms, last) ? { last, charged } : undefined;
    } catch {
      return undefined;
    }
  }
}
