// What a transfer costs beyond its payments.
import type { ShardHeader } from "./headers.js";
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

/** The version of a checkpoint that names none. */
export const FIRST_PROTOCOL_VERSION = 4;
/** No upgrade up to this version changes a price. */
export const LAST_VERSION_WITH_GENESIS_PRICES = 5;

export interface Prices {
  version: number;
  fee: bigint;
  accountPrice: bigint;
}

/**
 * Returns the current prices, and the limits that a new transfer allows. While an upgrade is scheduled, those are the higher of
 * each, so that the transfer stays valid across the activation. header is the newest verified one.
 */
export function derivePrices(checkpoint: Checkpoint, header: ShardHeader | undefined): { current: Prices; limits: Prices } {
  const initial = { version: checkpoint.protocol_version ?? FIRST_PROTOCOL_VERSION, fee: BigInt(checkpoint.fee), accountPrice: BigInt(checkpoint.account_price) };
  const current = header && header.rules.version > initial.version ? header.rules : initial;
  const next = header && header.nextRules.version > current.version ? header.nextRules : current;
  const getHigher = (a: bigint, b: bigint) => (a > b ? a : b);
  return { current, limits: { version: next.version, fee: getHigher(current.fee, next.fee), accountPrice: getHigher(current.accountPrice, next.accountPrice) } };
}

/** Returns the distinct payees for which payments can cost the account price. */
export function listSmallPayees(prices: Prices, payments: Payment[]): string[] {
  return [...new Set(payments.filter(({ amount }) => amount < prices.accountPrice).map(({ payee }) => payee))];
}

export function computeCharge(prices: Prices, paymentCount: number, newPayeeCount: number): bigint {
  return prices.fee * BigInt(paymentCount) + prices.accountPrice * BigInt(newPayeeCount);
}

/** Returns each value that Client.getRequiredCharge can have for payments. */
export function listPossibleCharges(prices: Prices, payments: Payment[]): bigint[] {
  return Array.from({ length: listSmallPayees(prices, payments).length + 1 }, (_, newPayeeCount) => computeCharge(prices, payments.length, newPayeeCount));
}
