// Version 2 of x402 with the batch-settlement scheme. docs/paid-requests.md specifies the binding.
import { base64 } from "@scure/base";

export const HEADER_REQUIRED = "Payment-Required";
export const HEADER_SIGNATURE = "Payment-Signature";
export const HEADER_RESPONSE = "Payment-Response";
/** Tells a fetch the method of a refused request, which a redirect may have changed. */
export const HEADER_METHOD = "Payment-Request-Method";
export const PROTOCOL_VERSION = 2;
export const SCHEME = "batch-settlement";
export const ASSET = "salvora";
/** Several times that of a payment with the largest hold. */
const MAX_HEADER_SIZE = 16 * 1024;

export enum Reason {
  NoPayment = "payment_required",
  Requirements = "invalid_payment_requirements",
  Signature = "invalid_voucher_signature",
  Sequence = "stale_voucher",
  Amount = "insufficient_voucher",
  /** The hold is of another server, not open, used up or about to expire. */
  Hold = "unusable_hold",
  NotServed = "request_failed",
}

export interface Requirements {
  scheme: string;
  network: string;
  amount: string;
  asset: string;
  payTo: string;
  maxTimeoutSeconds: number;
  extra: {
    captureKey: string;
    /** The time before a hold's expiry from which the server refuses it. */
    captureMarginSeconds: number;
    /** With Reason.Amount, the server's total for the hold, and the voucher that shows that the client has allowed it. */
    charged?: string;
    lastVoucher?: string;
  };
}

export interface PaymentRequired {
  x402Version: number;
  error?: string;
  resource: { url: string };
  accepts: Requirements[];
}

export interface PaymentPayload {
  x402Version: number;
  accepted: Requirements;
  payload: { hold: string; voucher: string };
}

export interface SettlementResponse {
  success: boolean;
  errorReason?: Reason;
  /** Identifies the stored commitment: the hold's hash and the voucher's sequence. */
  transaction: string;
  network: string;
  payer?: string;
  amount?: string;
}

/** What another party has sent in place of a T. */
export type Unchecked<T> = T extends object ? { [Key in keyof T]?: Unchecked<T[Key]> | null } : unknown;

/** Returns the CAIP-2 identifier. */
export function formatNetwork(networkId: string): string {
  return `salvora:${networkId.toLowerCase()}`;
}

export function isSameOffer(first: Unchecked<Requirements> | null | undefined, second: Requirements): boolean {
  return (["scheme", "network", "amount", "asset", "payTo"] as const).every((key) => first?.[key] === second[key]);
}

export function encodeHeader(value: PaymentRequired | PaymentPayload | SettlementResponse): string {
  const text = JSON.stringify(value);
  return /^[ -~]*$/.test(text) ? btoa(text) : base64.encode(new TextEncoder().encode(text)); // btoa is native, but takes no UTF-8.
}

/** Returns undefined for a missing or malformed header. The fields that the binding reads are ASCII. */
export function decodeHeader<T>(text: unknown): Unchecked<T> | undefined {
  try {
    return typeof text === "string" && text.length <= MAX_HEADER_SIZE ? (Object(JSON.parse(atob(text))) as Unchecked<T>) : undefined;
  } catch {
    return undefined;
  }
}
