// The URI with which a payee asks for a payment. docs/wallets.md specifies it.
import { checkBigint, checkKeys, checkString } from "./arguments.js";
import { normalizeAddress } from "./keys.js";
import { parseReference, validateBody } from "./transfer.js";

const SCHEME = "salvora:";

export interface PaymentRequest {
  /** In hexadecimal. */
  networkId: string;
  payee: string;
  amount: bigint;
  /** At most 32 bytes of UTF-8. It may be empty. */
  reference: string;
}

function validateRequest({ networkId, payee, amount, reference }: PaymentRequest): PaymentRequest {
  if (!/^[0-9a-f]{32}$/i.test(checkString("networkId", networkId))) throw new RangeError(`network is ${JSON.stringify(networkId)}, expected 32 hexadecimal digits`);
  const request = { networkId: networkId.toLowerCase(), payee: normalizeAddress(payee), amount: checkBigint("amount", amount), reference: checkString("reference", reference) };
  parseReference(reference);
  validateBody({ networkId, payments: [request] });
  return request;
}

/** Returns a URI for a link or a QR code. */
export function formatPaymentRequest(options: Omit<PaymentRequest, "reference"> & { reference?: string }): string {
  checkKeys("options", options, ["networkId", "payee", "amount", "reference"]);
  const { networkId, payee, amount, reference } = validateRequest({ reference: "", ...options });
  return `${SCHEME}${payee}?${new URLSearchParams({ amount: String(amount), network: networkId, ...(reference && { reference }) }).toString()}`;
}

/** Refuses an unknown or repeated parameter, whose meaning a payer would have to guess. */
export function parsePaymentRequest(uri: string): PaymentRequest {
  const url = URL.canParse(checkString("uri", uri)) ? new URL(uri) : undefined;
  if (url?.protocol !== SCHEME || url.hash) throw new RangeError(`${JSON.stringify(uri.slice(0, 20))} does not start a "${SCHEME}" URI without a fragment`);
  const { amount = "", network = "", reference = "", ...others } = Object.fromEntries(url.searchParams);
  const names = [...url.searchParams.keys()];
  const extra = Object.keys(others)[0] ?? names.find((name, index) => names.indexOf(name) !== index);
  if (extra !== undefined) throw new RangeError(`the parameter ${JSON.stringify(extra)} is unknown or repeated`);
  if (!/^\d+$/.test(amount)) throw new RangeError(`amount is ${JSON.stringify(amount)}, expected a decimal integer`);
  if (reference.includes("\ufffd")) throw new RangeError("reference is not valid UTF-8");
  return validateRequest({ networkId: network, payee: url.pathname, amount: BigInt(amount), reference });
}
