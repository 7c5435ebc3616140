// What a transfer costs beyond its payments.
import type { Checkpoint } from "./lightclient.js";
import type { Payment } from "./transfer.js";

/** The transfer would cost more than its limit. The call has signed none with that cost. */
export class ChargeError extends RangeError {
  override name = "ChargeError";

  constructor(
    readonly required: bigint,
    readonly limit: bigint,
  ) {
    super(`maxCharge is ${limit}, expected at least ${required} for the fees and for the account price of each new payee that gets less than that price`);
  }
}

/** Returns the distinct payees for which payments can cost the account price. */
export function listSmallPayees(checkpoint: Checkpoint, payments: Payment[]): string[] {
  return [...new Set(payments.filter(({ amount }) => amount < BigInt(checkpoint.account_price)).map(({ payee }) => payee))];
}

export function computeCharge(checkpoint: Checkpoint, paymentCount: number, newPayeeCount: number): bigint {
  return BigInt(checkpoint.fee) * BigInt(paymentCount) + BigInt(checkpoint.account_price) * BigInt(newPayeeCount);
}

/** Returns each value that Client.getRequiredCharge can have for payments. */
export function listPossibleCharges(checkpoint: Checkpoint, payments: Payment[]): bigint[] {
  return Array.from({ length: listSmallPayees(checkpoint, payments).length + 1 }, (_, newPayeeCount) => computeCharge(checkpoint, payments.length, newPayeeCount));
}
