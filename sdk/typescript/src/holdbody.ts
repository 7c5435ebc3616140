// The bodies of the transfers that open, capture and void a hold.
import { checkBigint, checkKeys } from "./arguments.js";
import { isValidVoucher, MAX_HOLD_PAYEES, validateHold, type Hold, type Voucher } from "./hold.js";
import { normalizeAddress } from "./keys.js";
import { buildBody, EXECUTION_WINDOW_MS, parseReference, sumAmounts, type Payment, type TransferBody } from "./transfer.js";

/** The number of captures to every payee whose fees a hold reserves by default. */
const DEFAULT_RESERVED_CAPTURES = 8n;

export interface HoldOptions {
  amount: bigint;
  /** The only accounts that captures may pay: 1 to 16. */
  payees: string[];
  durationMs: number;
  /** The address whose key signs captures and the void. The default is the first payee. */
  captureKey?: string;
  /** If set, its key must sign for every amount that is captured. */
  voucherKey?: string;
  /** Is held as well, and pays the charges of captures. The default is the fees of 8 captures to every payee. */
  chargeReserve?: bigint;
  reference?: string | Uint8Array;
}

export interface CaptureOptions {
  /** They apply atomically. */
  payments: Payment[];
  /** Releases the rest of the hold. */
  isFinal?: boolean;
  /** Required if the hold has a voucher key. */
  voucher?: Voucher;
  /**
   * Bounds the total of all captures after this one. With the total that it should reach, a repetition cannot pay twice.
   * The default is the amount of voucher, or else of the hold.
   */
  maxCaptured?: bigint;
  /** Bounds the fees and account prices, which the hold pays. The default is the fees alone. */
  maxCharge?: bigint;
  reference?: string | Uint8Array;
}

/** The fields that the client chooses for each new transfer. */
export type TransferHead = Pick<TransferBody, "networkId" | "id" | "validUntilMs" | "maxCharge">;

/** head.maxCharge is one fee. */
export function buildOpenBody(head: TransferHead, payer: string, blockTimeMs: bigint, options: HoldOptions): TransferBody {
  checkKeys("options", options, ["amount", "payees", "durationMs", "captureKey", "voucherKey", "chargeReserve", "reference"]);
  const { amount, durationMs, captureKey, voucherKey, chargeReserve, reference = "" } = options;
  if (!Array.isArray(options.payees)) throw new TypeError("payees is not an array");
  if (!Number.isSafeInteger(durationMs) || durationMs <= 0) throw new RangeError(`durationMs is ${durationMs}, expected a positive integer`);
  const payees = Array.from(options.payees, normalizeAddress);
  const terms: Hold = {
    payer,
    openId: head.id,
    openTimeMs: head.validUntilMs - EXECUTION_WINDOW_MS,
    expiryMs: blockTimeMs + BigInt(durationMs),
    amount,
    chargeReserve: chargeReserve ?? DEFAULT_RESERVED_CAPTURES * BigInt(payees.length) * head.maxCharge,
    captureKey: captureKey === undefined ? (payees[0] ?? "") : normalizeAddress(captureKey),
    ...(voucherKey !== undefined && { voucherKey: normalizeAddress(voucherKey) }),
    payees,
  };
  validateHold(terms);
  return { ...head, payer, reference: parseReference(reference), payments: [], hold: { kind: "open", terms } };
}

export function buildCaptureBody({ id, ...head }: TransferHead, terms: Hold, options: CaptureOptions): TransferBody {
  checkKeys("options", options, ["payments", "isFinal", "voucher", "maxCaptured", "maxCharge", "reference"]);
  const { payments, reference, isFinal = false, voucher } = options;
  const maxCaptured = checkBigint("maxCaptured", options.maxCaptured ?? voucher?.amount ?? terms.amount);
  if (typeof isFinal !== "boolean") throw new TypeError("isFinal is not a boolean");
  const body = buildBody(terms.payer, id, { ...head, payments, reference });
  const stranger = body.payments.find(({ payee }) => !terms.payees.includes(payee));
  if (stranger) throw new RangeError(`${stranger.payee} is not one of the hold's payees`);
  if (payments.length > MAX_HOLD_PAYEES) throw new RangeError(`${payments.length} payments, expected at most ${MAX_HOLD_PAYEES}`);
  const [total, limit] = [sumAmounts(body.payments), maxCaptured < terms.amount ? maxCaptured : terms.amount];
  if (total > limit) throw new RangeError(`the payments total ${total}, expected at most ${limit}`);
  if (voucher ? voucher.amount < maxCaptured || !isValidVoucher(terms, voucher) : terms.voucherKey !== undefined) {
    throw new RangeError(`expected a voucher of at least ${maxCaptured} for this hold exactly if it has a voucher key`);
  }
  return { ...body, hold: { kind: "capture", terms, maxCaptured, isFinal, ...(voucher && { voucher }) } };
}

export function buildVoidBody(head: TransferHead, terms: Hold): TransferBody {
  return { ...head, payer: terms.payer, reference: new Uint8Array(), payments: [], hold: { kind: "void", terms } };
}
