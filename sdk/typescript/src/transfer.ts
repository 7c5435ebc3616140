import { concatBytes, randomBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";

import { decodeValue, encodeBytes, encodeUint, MAX_UINT64, type Reader } from "./encoding.js";
import { computeHash, Domain } from "./hashing.js";
import { ADDRESS_SIZE, formatAddress, hasSmallOrder, normalizeAddress, parseAddress, type SigningKey } from "./keys.js";

const TRANSFER_VERSION = 1;
const ID_SIZE = 16;
const ID_NONCE_SIZE = 7;
const DATED_ID_SUFFIX = "d7a7ed1dc5";
const DATED_ID_WINDOW_MS = 121_000n;
const MAX_PAYEES = 256;
const MAX_REFERENCE_SIZE = 32;
export const SIGNATURE_SIZE = 64;
export const DEFAULT_VALIDITY_MS = 30_000;

export interface Payment {
  payee: string;
  amount: bigint;
}

interface TransferBody {
  /** In hexadecimal, as is id. */
  networkId: string;
  payer: string;
  id: string;
  /** The last block time at which the transfer may execute. */
  validUntilMs: bigint;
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
  /** At most 120 s ahead. The default is 30 s ahead by the local clock, which only Client.createTransfer checks. */
  validUntilMs?: bigint;
}

/** Returns a transfer with a random, dated id. To survive a crash without paying twice, store it before submitting it. */
export function signTransfer(key: SigningKey, { networkId, payments, reference = "", validUntilMs }: TransferOptions): Transfer {
  validUntilMs ??= BigInt(Date.now() + DEFAULT_VALIDITY_MS);
  const body = {
    networkId,
    payer: key.address,
    id: createDatedId(BigInt(validUntilMs) - BigInt(DEFAULT_VALIDITY_MS)),
    validUntilMs,
    reference: typeof reference === "string" ? new TextEncoder().encode(reference) : Uint8Array.from(reference),
    payments: payments.map(({ payee, amount }) => ({ payee: normalizeAddress(payee), amount })),
  };
  validateBody(body);
  return { ...body, signature: key.signMessage(computeBodyHash(body)) };
}

/** Returns an id that validators accept only with a validUntilMs in the 121 s from windowStartMs, so it cannot pay twice (S7). */
function createDatedId(windowStartMs: bigint): string {
  const startSeconds = BigInt.asUintN(32, windowStartMs / 1000n);
  return hex.encode(randomBytes(ID_NONCE_SIZE)) + startSeconds.toString(16).padStart(8, "0") + DATED_ID_SUFFIX;
}

/**
 * Returns the inclusive range of validUntilMs of all valid bodies with this id. Other bodies with an undated id have
 * no bound, so the range then holds only this body's. Throws RangeError if this body is outside the range.
 */
export function getIdWindow({ id, validUntilMs }: TransferBody): { firstMs: bigint; lastMs: bigint } {
  if (!id.toLowerCase().endsWith(DATED_ID_SUFFIX)) return { firstMs: validUntilMs, lastMs: validUntilMs };
  const startSeconds = BigInt(`0x${id.slice(2 * ID_NONCE_SIZE, -DATED_ID_SUFFIX.length)}`);
  const seconds = BigInt(validUntilMs) / 1000n;
  const firstMs = (seconds - BigInt.asUintN(32, seconds - startSeconds)) * 1000n;
  const lastMs = firstMs + DATED_ID_WINDOW_MS - 1n;
  if (validUntilMs > lastMs) {
    throw new RangeError(
      `validUntilMs is ${validUntilMs}, and id ${id} allows ${DATED_ID_WINDOW_MS} ms from ${startSeconds * 1000n}; ` +
        "resolve the earlier transfer with this id before signing one with a new id",
    );
  }
  return { firstMs, lastMs };
}

function validateBody({ networkId, reference, payments }: TransferBody): void {
  if (networkId.length !== 2 * ID_SIZE) throw new RangeError(`networkId has ${networkId.length} digits, expected ${2 * ID_SIZE}`);
  if (reference.length > MAX_REFERENCE_SIZE) throw new RangeError(`reference has ${reference.length} bytes, expected at most ${MAX_REFERENCE_SIZE}`);
  if (payments.length === 0 || payments.length > MAX_PAYEES) throw new RangeError(`${payments.length} payments, expected 1 to ${MAX_PAYEES}`);
  for (const { payee, amount } of payments) {
    if (typeof amount !== "bigint") throw new TypeError(`amount is a ${typeof amount}, expected a bigint`);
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
    encodeUint(body.validUntilMs),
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
  return decodeValue(Uint8Array.from(data), readTransfer);
}

export function readTransfer(reader: Reader): Transfer {
  reader.readVersion("transfer", TRANSFER_VERSION);
  return {
    networkId: hex.encode(reader.readFixed(ID_SIZE)),
    payer: readAddress(reader),
    id: hex.encode(reader.readFixed(ID_SIZE)),
    validUntilMs: reader.readUint(),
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
