import { concatBytes, randomBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";

import { checkBigint, checkKeys, checkString, copyBytes } from "./arguments.js";
import { decodeValue, encodeBytes, encodeUint, MAX_UINT64, type Reader } from "./encoding.js";
import { computeHash, Domain } from "./hashing.js";
import { ADDRESS_SIZE, formatAddress, hasSmallOrder, normalizeAddress, parseAddress, type SigningKey } from "./keys.js";

const TRANSFER_VERSION = 2;
const PAYMENT_KIND = 0;
export const ID_SIZE = 16;
const MAX_PAYEES = 256;
const MAX_REFERENCE_SIZE = 32;
export const SIGNATURE_SIZE = 64;
export const DEFAULT_VALIDITY_MS = 30_000;
/** The block time from a transfer's anchor to its validUntilMs. */
export const EXECUTION_WINDOW_MS = 60_000n;

export interface Payment {
  payee: string;
  amount: bigint;
}

export interface TransferBody {
  /** In hexadecimal, as is id. */
  networkId: string;
  payer: string;
  /** The ledger refuses a second transfer with it only if the anchors differ by at most 60 s. Payer.payOrder makes a key permanent. */
  id: string;
  /** The last block time at which the transfer may execute. The first, its anchor, is 60 s earlier. */
  validUntilMs: bigint;
  /** The most that fees and account prices may cost. */
  maxCharge: bigint;
  reference: Uint8Array;
  /** They apply atomically. */
  payments: Payment[];
}

export interface Transfer extends TransferBody {
  signature: Uint8Array;
}

export interface TransferOptions {
  networkId: string;
  payments: Payment[];
  /** At most 32 bytes. A string is encoded as UTF-8. */
  reference?: string | Uint8Array;
  /** At most 60 s after block time. The default is 30 s ahead by the local clock, which only Client.createTransfer checks. */
  validUntilMs?: bigint;
  /** The most that fees and account prices may cost. The default is 0, and the fees in Client.createTransfer. */
  maxCharge?: bigint;
}

/** Returns a transfer with a random id. To survive a crash without paying twice, store it before submitting it. */
export function signTransfer(key: SigningKey, options: TransferOptions): Transfer {
  checkKeys("options", options, ["networkId", "payments", "reference", "validUntilMs", "maxCharge"]);
  return signBody(key, buildBody(key, hex.encode(randomBytes(ID_SIZE)), options));
}

export function buildBody(key: SigningKey, id: string, options: TransferOptions): TransferBody {
  const { networkId, payments, reference = "", validUntilMs = BigInt(Date.now() + DEFAULT_VALIDITY_MS), maxCharge = 0n } = options;
  const body = {
    networkId: checkString("networkId", networkId),
    payer: key.address,
    id,
    validUntilMs: checkBigint("validUntilMs", validUntilMs),
    maxCharge: checkBigint("maxCharge", maxCharge),
    reference: parseReference(reference),
    payments: parsePayments(payments),
  };
  validateBody(body);
  return body;
}

export function signBody(key: SigningKey, body: TransferBody): Transfer {
  return { ...body, signature: key.signMessage(computeBodyHash(body)) };
}

/** Refuses a string with an unpaired surrogate, which UTF-8 would replace. */
export function parseReference(reference: unknown): Uint8Array {
  if (typeof reference !== "string") return copyBytes("reference", reference, "a string or a Uint8Array");
  if (/\p{Surrogate}/u.test(reference)) throw new RangeError("reference has an unpaired surrogate");
  return new TextEncoder().encode(reference);
}

export function parsePayments(payments: Payment[]): Payment[] {
  if (!Array.isArray(payments)) throw new TypeError("payments is not an array");
  return Array.from(payments, (payment) => {
    checkKeys("a payment", payment, ["payee", "amount"]);
    return { payee: normalizeAddress(payment.payee), amount: checkBigint("amount", payment.amount) };
  });
}

function validateBody({ networkId, reference, payments }: TransferBody): void {
  if (networkId.length !== 2 * ID_SIZE) throw new RangeError(`networkId has ${networkId.length} digits, expected ${2 * ID_SIZE}`);
  if (reference.length > MAX_REFERENCE_SIZE) throw new RangeError(`reference has ${reference.length} bytes, expected at most ${MAX_REFERENCE_SIZE}`);
  if (payments.length === 0 || payments.length > MAX_PAYEES) throw new RangeError(`${payments.length} payments, expected 1 to ${MAX_PAYEES}`);
  for (const { payee, amount } of payments) {
    if (amount <= 0n) throw new RangeError(`amount is ${amount}, expected at least 1`);
    if (hasSmallOrder(parseAddress(payee))) throw new RangeError(`payee ${payee} is a small-order key, from which anyone could spend`);
  }
  if (sumAmounts(payments) > MAX_UINT64) throw new RangeError("the sum of the amounts overflows 64 bits");
}

function sumAmounts(payments: Payment[]): bigint {
  return payments.reduce((sum, { amount }) => sum + amount, 0n);
}

/** Returns what address receives if the transfer commits. */
export function sumPaymentsTo(transfer: TransferBody, address: string): bigint {
  const normalized = normalizeAddress(address);
  return sumAmounts(transfer.payments.filter(({ payee }) => payee === normalized));
}

function encodeBody(body: TransferBody): Uint8Array {
  return concatBytes(
    Uint8Array.of(TRANSFER_VERSION),
    hex.decode(body.networkId),
    parseAddress(body.payer),
    hex.decode(body.id),
    encodeUint(body.validUntilMs - EXECUTION_WINDOW_MS),
    Uint8Array.of(PAYMENT_KIND),
    encodeUint(body.maxCharge),
    encodeBytes(body.reference),
    encodeUint(body.payments.length),
    ...body.payments.flatMap(({ payee, amount }) => [parseAddress(payee), encodeUint(amount)]),
  );
}

/** Returns the hash that the payer signs. It identifies a payment, because a body executes at most once (S7). */
export function computeBodyHash(body: TransferBody): Uint8Array {
  return computeHash(Domain.TransferBody, encodeBody(body));
}

export function encodeTransfer(transfer: Transfer): Uint8Array {
  return concatBytes(encodeBody(transfer), transfer.signature);
}

export function decodeTransfer(data: Uint8Array): Transfer {
  return decodeValue(copyBytes("data", data), readTransfer);
}

export function readTransfer(reader: Reader): Transfer {
  reader.readVersion("transfer", TRANSFER_VERSION);
  const head = {
    networkId: hex.encode(reader.readFixed(ID_SIZE)),
    payer: readAddress(reader),
    id: hex.encode(reader.readFixed(ID_SIZE)),
    validUntilMs: reader.readUint() + EXECUTION_WINDOW_MS,
  };
  reader.readEnum(PAYMENT_KIND);
  return {
    ...head,
    maxCharge: reader.readUint(),
    reference: reader.readBytes(),
    payments: reader.readList(readPayment, MAX_PAYEES),
    signature: reader.readFixed(SIGNATURE_SIZE),
  };
}

export function readPayment(reader: Reader): Payment {
  return { payee: readAddress(reader), amount: reader.readUint() };
}

function readAddress(reader: Reader): string {
  return formatAddress(reader.readFixed(ADDRESS_SIZE));
}
