// The URI with which a payee asks for a payment. docs/wallets.md specifies it.
import { checkBigint, checkKeys, checkString } from "./arguments.js";
import { normalizeAddress } from "./keys.js";
import { parseReference, validateBody } from "./transfer.js";

const SCHEME = "salvora:";
// The scheme, the payee and the query, as in the Go client. The URL parsers of the two languages repair and refuse different inputs.
const URI_PATTERN = /^([A-Za-z]+:)([0-9A-Za-z]+)\?([^#\p{Cc}]*)$/u;
// String.trim has another set of characters than Unicode and Go.
const TRIMMED_PATTERN = /\P{White_Space}(.*\P{White_Space})?/su;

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

function decodeParameter(name: string, value: string): string {
  try {
    return decodeURIComponent(value.replaceAll("+", " "));
  } catch {
    throw new RangeError(`the parameter "${name}" is not form-encoded UTF-8`);
  }
}

/** Refuses an unknown or repeated parameter, whose meaning a payer would have to guess. */
export function parsePaymentRequest(uri: string): PaymentRequest {
  const [, scheme = "", payee = "", query = ""] = URI_PATTERN.exec(TRIMMED_PATTERN.exec(checkString("uri", uri))?.[0] ?? "") ?? [];
  if (scheme.toLowerCase() !== SCHEME) {
    throw new RangeError(`${JSON.stringify(uri.slice(0, 20))} does not start a URI of the form ${SCHEME}ADDRESS?PARAMETERS without a fragment or a control character`);
  }
  const values: Partial<Record<string, string>> = {};
  for (const parameter of query.split("&").filter(Boolean)) {
    const [name = "", ...value] = parameter.split("=");
    if (!["amount", "network", "reference"].includes(name) || name in values) throw new RangeError(`the parameter ${JSON.stringify(name.slice(0, 40))} is unknown or repeated`);
    values[name] = decodeParameter(name, value.join("="));
  }
  const { amount = "", network = "", reference = "" } = values;
  if (!/^\d+$/.test(amount)) throw new RangeError(`amount is ${JSON.stringify(amount)}, expected a decimal integer`);
  return validateRequest({ networkId: network, payee, amount: BigInt(amount), reference });
}
