import { computeHoldHash, computeVoucherMessage, formatHold, formatVoucher, isValidVoucher, parseVoucher, type Hold } from "../hold.js";
import type { Signer } from "../keys.js";
import { Reason, type Requirements } from "./messages.js";

/** A voucher that raises the total by price. */
export interface VoucherPayment {
  voucher: Promise<string>;
  price: bigint;
  /** What the voucher covers without price and without the corrections of correctTotal. */
  uncorrected: bigint;
  /** The corrections that it includes. */
  corrected: bigint;
  /** Is set once a request with it has had no answer. */
  isUnconfirmed?: boolean;
}

/** Signs the vouchers of one hold. */
export class Channel {
  readonly id: string;
  private readonly hash: Uint8Array;
  /** The creation time in microseconds, so the vouchers of an earlier process have lower sequences. */
  private readonly firstSequence = BigInt(Date.now()) * 1000n;
  private sequence = this.firstSequence;
  /** The sum of the prices that the server may have charged, and the part that correctTotal has added. */
  private owed = 0n;
  private corrected = 0n;
  /** Grows by the price of each request, so a lying server gets at most twice the prices. */
  correctionBudget = 0n;
  /** The payments that got no answer. The server may have charged one without serving its request. */
  private readonly unconfirmed: VoucherPayment[] = [];
  private isRefused = false;

  constructor(
    private readonly key: Signer,
    readonly terms: Hold,
  ) {
    [this.id, this.hash] = [formatHold(terms), computeHoldHash(terms)];
  }

  /** Returns undefined if the hold cannot pay for offer. */
  signPayment({ amount, payTo, extra }: Requirements): VoucherPayment | undefined {
    const { terms } = this;
    const isExpiring = Number(terms.expiryMs) - Date.now() < extra.captureMarginSeconds * 1000;
    if (this.isRefused || isExpiring || terms.captureKey !== extra.captureKey || !terms.payees.includes(payTo)) return undefined;
    const price = BigInt(amount);
    const index = this.unconfirmed.findIndex((payment) => payment.price === price);
    if (index >= 0) return this.unconfirmed.splice(index, 1)[0];
    if (this.owed + price > terms.amount) return undefined;
    const [uncorrected, corrected] = [this.owed - this.corrected, this.corrected];
    return { voucher: this.signVoucher({ sequence: ++this.sequence, amount: (this.owed += price) }), price, uncorrected, corrected };
  }

  private async signVoucher(body: { sequence: bigint; amount: bigint }): Promise<string> {
    return formatVoucher({ ...body, signature: await this.key.signMessage(computeVoucherMessage(this.hash, body)) });
  }

  addUnconfirmed(payment: VoucherPayment): void {
    this.unconfirmed.push({ ...payment, isUnconfirmed: true });
  }

  /** Takes a payment that was not sent, or that the server has answered without a charge. It may have charged an earlier attempt. */
  cancelPayment({ price, isUnconfirmed }: VoucherPayment, reason?: unknown): void {
    this.isRefused ||= reason === Reason.Hold;
    if (!isUnconfirmed) this.owed -= price;
  }

  /**
   * Adds what the refused payment lacked: the charges of an earlier process, or of a request that a proxy or a browser has sent
   * twice. It believes only what a signed voucher allows. It reports whether a new voucher includes more corrections.
   */
  correctTotal(refused: VoucherPayment, chargedText: unknown, voucherText: unknown): boolean {
    let last, charged;
    try {
      [last, charged] = [parseVoucher(voucherText as string), BigInt((chargedText ?? 0) as string)];
    } catch {
      return false;
    }
    if (!isValidVoucher(this.terms, last)) return false;
    // A concurrent request may have corrected the total since the signature.
    let deficit = (charged < last.amount ? charged : last.amount) - refused.uncorrected - this.corrected;
    if (deficit < 0n) deficit = 0n;
    if (last.sequence > this.firstSequence) {
      if (deficit > this.correctionBudget) deficit = this.correctionBudget;
      this.correctionBudget -= deficit;
    }
    [this.owed, this.corrected] = [this.owed + deficit, this.corrected + deficit];
    return this.corrected > refused.corrected;
  }
}
