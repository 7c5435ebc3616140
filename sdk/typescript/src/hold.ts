// Holds and vouchers. docs/holds.md has the rules.
import { concatBytes } from "@noble/curves/utils.js";
import { base64urlnopad, hex } from "@scure/base";

import { checkBigint, checkString } from "./arguments.js";
import { getSignal, type CallOptions } from "./cancellation.js";
import { decodeValue, encodeList, encodeUint, MAX_UINT64, type Decoder, type Reader } from "./encoding.js";
import { computeHash, Domain } from "./hashing.js";
import { BOND_ADDRESS, hasSmallOrder, ID_SIZE, isSignedBy, parseAddress, readAddress, requestSignature, SIGNATURE_SIZE, type Signer } from "./keys.js";

const HOLD_VERSION = 1;
const HOLD_PREFIX = "hold_";
const VOUCHER_PREFIX = "voucher_";
export const MAX_HOLD_PAYEES = 16;
const MAX_HOLD_DURATION_MS = 366n * 24n * 3_600_000n;
/** By their number in the encoding, after that of a payment. */
export const HOLD_KINDS = ["open", "capture", "void"] as const;

/** The terms under which a payer has reserved funds. formatHold returns them as the hold's id. */
export interface Hold {
  payer: string;
  /** The id and the anchor time of the transfer that opens it. */
  openId: string;
  openTimeMs: bigint;
  /** The block time before which only captureKey can release the funds. */
  expiryMs: bigint;
  /** The most that captures may take. */
  amount: bigint;
  /** Is held as well, and pays the charges of captures. Any further charge counts as captured. */
  chargeReserve: bigint;
  /** The address whose key signs captures and the void. */
  captureKey: string;
  /** If set, the captured total never exceeds the amount of a voucher that this key has signed. */
  voucherKey?: string;
  /** The only accounts that captures may pay. */
  payees: string[];
}

/** Lets the captures of one hold take amount in total. */
export interface Voucher {
  /** Lets a recipient refuse a repeated or reordered voucher. The ledger ignores it. */
  sequence: bigint;
  amount: bigint;
  signature: Uint8Array;
}

/** The part of a transfer that opens, captures or voids a hold. */
export type HoldAction = { terms: Hold } & ({ kind: "open" | "void" } | { kind: "capture"; maxCaptured: bigint; isFinal: boolean; voucher?: Voucher });

/** The record of a hold in the state. All amounts are 0 unless it is open. */
export interface HoldRecord {
  isOpen: boolean;
  /** What captures can still take. */
  remaining: bigint;
  chargeReserve: bigint;
  deposit: bigint;
}

function encodeOptional<T>(value: T | undefined, encode: (value: T) => Uint8Array): Uint8Array {
  return value === undefined ? Uint8Array.of(0) : concatBytes(Uint8Array.of(1), encode(value));
}

function encodeOwnFields(hold: Hold): Uint8Array {
  return concatBytes(
    hex.decode(hold.openId),
    ...[hold.openTimeMs, hold.expiryMs, hold.amount, hold.chargeReserve].map(encodeUint),
    parseAddress(hold.captureKey),
    encodeOptional(hold.voucherKey, parseAddress),
    encodeList(hold.payees.map(parseAddress)),
  );
}

function readOwnFields(reader: Reader, payer: string): Hold {
  return {
    payer,
    openId: hex.encode(reader.readFixed(ID_SIZE)),
    openTimeMs: reader.readUint(),
    expiryMs: reader.readUint(),
    amount: reader.readUint(),
    chargeReserve: reader.readUint(),
    captureKey: readAddress(reader),
    ...(reader.readEnum(1) === 1 && { voucherKey: readAddress(reader) }),
    payees: reader.readList(readAddress, MAX_HOLD_PAYEES),
  };
}

function encodeHold(hold: Hold): Uint8Array {
  return concatBytes(Uint8Array.of(HOLD_VERSION), parseAddress(hold.payer), encodeOwnFields(hold));
}

export function computeHoldHash(hold: Hold): Uint8Array {
  return computeHash(Domain.Hold, encodeHold(hold));
}

/** Returns the hold's id. */
export function formatHold(hold: Hold): string {
  return HOLD_PREFIX + base64urlnopad.encode(encodeHold(hold));
}

/** Returns the terms in a hold's id. It does not show that the hold is open. */
export function parseHold(id: string): Hold {
  const hold = parsePrefixed(HOLD_PREFIX, id, (reader) => {
    reader.readVersion("hold", HOLD_VERSION);
    return readOwnFields(reader, readAddress(reader));
  });
  validateHold(hold);
  return hold;
}

function parsePrefixed<T>(prefix: string, text: string, decoder: Decoder<T>): T {
  const trimmed = checkString("text", text).trim();
  const start = JSON.stringify(trimmed.slice(0, 20));
  if (!trimmed.startsWith(prefix)) throw new RangeError(`${start} does not start with "${prefix}"`);
  try {
    return decodeValue(base64urlnopad.decode(trimmed.slice(prefix.length)), decoder);
  } catch (cause) {
    throw new RangeError(`the text that starts with ${start} is truncated or altered`, { cause });
  }
}

export function validateHold({ amount, chargeReserve, openTimeMs, expiryMs, payees, captureKey, voucherKey }: Hold): void {
  if (checkBigint("amount", amount) <= 0n || checkBigint("chargeReserve", chargeReserve) < 0n || amount + chargeReserve > MAX_UINT64) {
    throw new RangeError(`amount is ${amount} and chargeReserve is ${chargeReserve}, expected at least 1 and 0, with a sum of 64 bits`);
  }
  if (expiryMs <= openTimeMs || expiryMs - openTimeMs > MAX_HOLD_DURATION_MS) throw new RangeError(`expiryMs is ${expiryMs}, expected at most 366 days after ${openTimeMs}`);
  if (payees.length === 0 || payees.length > MAX_HOLD_PAYEES) throw new RangeError(`${payees.length} payees, expected 1 to ${MAX_HOLD_PAYEES}`);
  for (const address of new Set([...payees, captureKey, voucherKey ?? captureKey])) {
    if (address === BOND_ADDRESS || hasSmallOrder(parseAddress(address))) throw new RangeError(`${address} is a small-order key or the bond address`);
  }
}

/** Returns the most that a capture can pay, if it has maxCaptured and costs charge. */
export function getCaptureLimit(hold: Hold, record: HoldRecord, maxCaptured: bigint, charge: bigint): bigint {
  const allowed = maxCaptured - (hold.amount - record.remaining);
  const limit = (allowed < record.remaining ? allowed : record.remaining) - (charge > record.chargeReserve ? charge - record.chargeReserve : 0n);
  return limit > 0n ? limit : 0n;
}

function encodeVoucher({ sequence, amount, signature }: Voucher): Uint8Array {
  return concatBytes(encodeUint(sequence), encodeUint(amount), signature);
}

function readVoucher(reader: Reader): Voucher {
  return { sequence: reader.readUint(), amount: reader.readUint(), signature: reader.readFixed(SIGNATURE_SIZE) };
}

export function formatVoucher(voucher: Voucher): string {
  return VOUCHER_PREFIX + base64urlnopad.encode(encodeVoucher(voucher));
}

export function parseVoucher(text: string): Voucher {
  return parsePrefixed(VOUCHER_PREFIX, text, readVoucher);
}

/** Returns the hash that the voucher key signs. */
export function computeVoucherMessage(holdHash: Uint8Array, { sequence, amount }: Omit<Voucher, "signature">): Uint8Array {
  return computeHash(Domain.Voucher, holdHash, encodeUint(sequence), encodeUint(amount));
}

/** key must be the hold's voucher key. amount is cumulative. */
export async function signVoucher(key: Signer, hold: Hold, { sequence, amount }: Omit<Voucher, "signature">, options: CallOptions = {}): Promise<Voucher> {
  const signal = getSignal(options);
  if (key.address !== hold.voucherKey) throw new RangeError(`the key is that of ${key.address}, expected the hold's voucher key ${hold.voucherKey}`);
  const body = { sequence: checkBigint("sequence", sequence), amount: checkBigint("amount", amount) };
  return { ...body, signature: await requestSignature(key, computeVoucherMessage(computeHoldHash(hold), body), signal) };
}

/** Reports whether the hold's voucher key has signed voucher for that hold. */
export function isValidVoucher(hold: Hold, voucher: Voucher): boolean {
  return hold.voucherKey !== undefined && isSignedBy(hold.voucherKey, computeVoucherMessage(computeHoldHash(hold), voucher), voucher.signature);
}

/** Returns the fields of a transfer that follow its payments. */
export function encodeHoldAction(action: HoldAction): Uint8Array {
  const terms = encodeOwnFields(action.terms);
  if (action.kind !== "capture") return terms;
  return concatBytes(terms, encodeUint(action.maxCaptured), Uint8Array.of(Number(action.isFinal)), encodeOptional(action.voucher, encodeVoucher));
}

export function readHoldAction(reader: Reader, kind: HoldAction["kind"], payer: string): HoldAction {
  const terms = readOwnFields(reader, payer);
  if (kind !== "capture") return { kind, terms };
  return { kind, terms, maxCaptured: reader.readUint(), isFinal: reader.readEnum(1) === 1, ...(reader.readEnum(1) === 1 && { voucher: readVoucher(reader) }) };
}
