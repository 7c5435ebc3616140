import { concatBytes, randomBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";

import { checkBigint, checkKeys, checkString, copyBytes } from "./arguments.js";
import { decodeValue, encodeBytes, encodeUint, MAX_UINT64, type Reader } from "./encoding.js";
import { computeHash, Domain } from "./hashing.js";
import { encodeHoldAction, HOLD_KINDS, readHoldAction, type HoldAction } from "./hold.js";
import { hasSmallOrder, ID_SIZE, isSignedBy, normalizeAddress, parseAddress, readAddress, requestSignature, SIGNATURE_SIZE, SigningKey, type Signer } from "./keys.js";

const TRANSFER_VERSION = 2;
const MAX_PAYEES = 256;
const MAX_REFERENCE_SIZE = 32;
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
  /** They apply atomically. The open and the void of a hold have none. */
  payments: Payment[];
  /** Unset for a plain payment. */
  hold?: HoldAction;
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
  const body = buildBody(key.address, createTransferId(), options);
  const signature = key.signMessage(computeBodyHash(body));
  if (!(signature instanceof Uint8Array)) throw new TypeError("key signs asynchronously, expected a SigningKey; use Client.createTransfer");
  return { ...body, signature };
}

export function createTransferId(): string {
  return hex.encode(randomBytes(ID_SIZE));
}

export function buildBody(payer: string, id: string, options: TransferOptions): TransferBody {
  const { networkId, payments, reference = "", validUntilMs = BigInt(Date.now() + DEFAULT_VALIDITY_MS), maxCharge = 0n } = options;
  const body = {
    networkId: checkString("networkId", networkId),
    payer,
    id,
    validUntilMs: checkBigint("validUntilMs", validUntilMs),
    maxCharge: checkBigint("maxCharge", maxCharge),
    reference: parseReference(reference),
    payments: parsePayments(payments),
  };
  validateBody(body);
  return body;
}

/** Returns the address whose key signs the transfer: the capture key for a capture or a void, and otherwise the payer. */
export function getSigner({ payer, hold }: TransferBody): string {
  return hold && hold.kind !== "open" ? hold.terms.captureKey : payer;
}

/** Reports whether the id is one of the payer's own. A capture key has separate ones. */
export function isSignedByPayer({ hold }: TransferBody): boolean {
  return !hold || hold.kind === "open";
}

export function hasValidSignature(transfer: Transfer): boolean {
  return isSignedBy(getSigner(transfer), computeBodyHash(transfer), transfer.signature);
}

/** Checks the signature of an external signer, which may have used another key or hashed the message again. */
export async function signBody(key: Signer, body: TransferBody, signal?: AbortSignal): Promise<Transfer> {
  if (key.address !== getSigner(body)) throw new RangeError(`the key is that of ${key.address}, expected that of ${getSigner(body)}`);
  const transfer = { ...body, signature: copyBytes("the signature", await requestSignature(key, computeBodyHash(body), signal)) };
  if (!(key instanceof SigningKey) && (transfer.signature.length !== SIGNATURE_SIZE || !hasValidSignature(transfer))) {
    throw new RangeError(`the signer has not returned an Ed25519 signature by ${key.address}`);
  }
  return transfer;
}

/** Refuses a string with an unpaired surrogate, which UTF-8 would replace. */
export function parseReference(reference: unknown): Uint8Array {
  if (typeof reference === "string" && /\p{Surrogate}/u.test(reference)) throw new RangeError("reference has an unpaired surrogate");
  const bytes = typeof reference === "string" ? new TextEncoder().encode(reference) : copyBytes("reference", reference, "a string or a Uint8Array");
  if (bytes.length > MAX_REFERENCE_SIZE) throw new RangeError(`reference has ${bytes.length} bytes, expected at most ${MAX_REFERENCE_SIZE}`);
  return bytes;
}

export function parsePayments(payments: Payment[]): Payment[] {
  if (!Array.isArray(payments)) throw new TypeError("payments is not an array");
  return Array.from(payments, (payment) => {
    checkKeys("a payment", payment, ["payee", "amount"]);
    return { payee: normalizeAddress(payment.payee), amount: checkBigint("amount", payment.amount) };
  });
}

export function validateBody({ networkId, payments }: Pick<TransferBody, "networkId" | "payments">): void {
  if (networkId.length !== 2 * ID_SIZE) throw new RangeError(`networkId has ${networkId.length} digits, expected ${2 * ID_SIZE}`);
  if (payments.length === 0 || payments.length > MAX_PAYEES) throw new RangeError(`${payments.length} payments, expected 1 to ${MAX_PAYEES}`);
  for (const { payee, amount } of payments) {
    if (amount <= 0n) throw new RangeError(`amount is ${amount}, expected at least 1`);
    if (hasSmallOrder(parseAddress(payee))) throw new RangeError(`payee ${payee} is a small-order key, from which anyone could spend`);
  }
  if (sumAmounts(payments) > MAX_UINT64) throw new RangeError("the sum of the amounts overflows 64 bits");
}

export function sumAmounts(payments: Payment[]): bigint {
  return payments.reduce((sum, { amount }) => sum + amount, 0n);
}

/** Returns how many fees the transfer costs. */
export function countFees({ payments, hold }: TransferBody): number {
  return hold?.kind === "open" ? 1 : payments.length;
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
    Uint8Array.of(body.hold ? 1 + HOLD_KINDS.indexOf(body.hold.kind) : 0),
    encodeUint(body.maxCharge),
    encodeBytes(body.reference),
    encodeUint(body.payments.length),
    ...body.payments.flatMap(({ payee, amount }) => [parseAddress(payee), encodeUint(amount)]),
    ...(body.hold ? [encodeHoldAction(body.hold)] : []),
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
  const kind = HOLD_KINDS[reader.readEnum(HOLD_KINDS.length) - 1];
  return {
    ...head,
    maxCharge: reader.readUint(),
    reference: reader.readBytes(),
    payments: reader.readList(readPayment, MAX_PAYEES),
    ...(kind && { hold: readHoldAction(reader, kind, head.payer) }),
    signature: reader.readFixed(SIGNATURE_SIZE),
  };
}

export function readPayment(reader: Reader): Payment {
  return { payee: readAddress(reader), amount: reader.readUint() };
}
