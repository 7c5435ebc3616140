/** @import { HistoryPage, Payment, PaymentEvent, PayoutEvent } from "./api.js" */
/** @import { Content } from "./elements.js" */
import { GapError, MAX_GATEWAY_LAG_MS, STATUS_TIMEOUT_MS, callMethod, callValidators } from "./api.js";
import { createBadge, createElement, createExplained, createFields, createLookupLink, createTable, describeError } from "./elements.js";
import { formatCapacity, formatDateTime, formatInteger, formatReference, formatTrust } from "./format.js";

export const PAGE_SIZE = 20;
const MAX_REQUEST_ROWS = 1000;

/** The highest root height of a balance so far. A gateway that was replaced, or another behind one URL, can be below it. */
let minRootHeight = 0n;

/**
 * @param {string} kind
 * @param {string} name
 * @param {Record<string, Content>} fields
 * @returns {HTMLElement[]}
 */
function createDetails(kind, name, fields) {
  return [createElement("h2", {}, kind, createElement("small", {}, name)), createElement("dl", {}, ...createFields(fields))];
}

/**
 * @param {Record<string, Content>[]} rows
 * @returns {HTMLElement}
 */
function createScrollableTable(rows) {
  return createElement("div", { className: "scrollable" }, createTable(rows, "Transfer"));
}

/**
 * @param {PaymentEvent} event
 * @returns {Record<string, Content>}
 */
function describeEvent({ transfer, status, timestamp_ms, reason, fee, account_price }) {
  const badge = createBadge(status === "STATUS_COMMITTED" ? "committed" : "rejected");
  const explanation = [transfer.hold && `${transfer.hold.kind} of a hold`, reason].filter(Boolean).join(": ");
  return {
    Time: formatDateTime(timestamp_ms),
    Status: explanation ? createExplained(badge, explanation) : badge,
    Fee: account_price === "0" ? formatInteger(fee) : createExplained(formatInteger(fee), `and ${formatInteger(account_price)} for new accounts`),
    Reference: createElement("span", { className: "reference" }, formatReference(transfer.reference)),
    Payer: createLookupLink(transfer.payer),
  };
}

/**
 * @param {PaymentEvent} event
 * @returns {Record<string, Content> | undefined} The terms of an open or a void, which has no payments.
 */
function describeHold({ transfer, hold_amount, hold_capture_key }) {
  if (!transfer.hold || transfer.payments.length > 0) return undefined;
  return { Payee: createLookupLink(hold_capture_key), Amount: `hold of ${formatInteger(hold_amount)}` };
}

/**
 * @param {Payment[]} payments
 * @returns {bigint}
 */
function sumPayments(payments) {
  return payments.reduce((sum, payment) => sum + BigInt(payment.amount), 0n);
}

/**
 * @param {PaymentEvent} event
 * @param {string} address
 * @returns {Record<string, Content>}
 */
function describeAccountEvent(event, address) {
  const { payer, payments, id } = event.transfer;
  const hold = describeHold(event);
  const received = sumPayments(payments.filter((payment) => payment.payee === address));
  const changes = event.status === "STATUS_COMMITTED" ? [payer === address ? -sumPayments(payments) : 0n, received].filter((change) => change !== 0n) : [];
  return {
    Amount: changes.map((change) => `${change > 0n ? "+" : ""}${formatInteger(change)}`).join(", ") || "0",
    ...describeEvent(event),
    ...(payer === address ? {} : { Fee: "" }),
    Payee: payments.length === 1 && payments[0] ? createLookupLink(payments[0].payee) : payments.length > 0 ? `${payments.length} payees` : "",
    ...hold,
    Transfer: createLookupLink(id),
  };
}

/**
 * @param {PayoutEvent} payout
 * @returns {Record<string, Content>} A row with the columns of describeAccountEvent.
 */
function describePayout({ amount, timestamp_ms }) {
  const status = createExplained(createBadge("payout"), "reward or returned bond");
  return { Amount: `+${formatInteger(amount)}`, Time: formatDateTime(timestamp_ms), Status: status, Fee: "", Reference: "", Payer: "treasury", Payee: "", Transfer: "" };
}

/**
 * Shows the newest rowCount entries of a history, and a button if it may have older ones.
 * @param {{ address: string } | { transfer_id: string }} subject
 * @param {number} rowCount
 * @param {(events: PaymentEvent[], payouts: PayoutEvent[]) => HTMLElement[]} createContent
 * @returns {Promise<HTMLElement[]>}
 */
async function createHistory(subject, rowCount, createContent) {
  /** @type {HistoryPage[]} */
  const pages = [];
  // The default cursor would need an answer from the validators.
  const gateway = await callMethod("GatewayService/GetGatewayStatus", {});
  const notes = Number(gateway.lag_ms) < MAX_GATEWAY_LAG_MS ? [] : ["The newest transfers may be missing: the gateway has no recent block of some committee."];
  let remainingCount = rowCount;
  let cursor = gateway.cursor;
  do {
    try {
      const page = await callMethod("GatewayService/GetHistory", { ...subject, cursor, limit: Math.min(remainingCount, MAX_REQUEST_ROWS), omit_proofs: true });
      pages.push(page);
      remainingCount -= page.events.length + page.payouts.length;
      cursor = page.next_cursor;
      if (Number(page.opening_balance) > 0) notes.push(`Opening balance: ${formatInteger(page.opening_balance)}`);
    } catch (error) {
      if (!(error instanceof GapError) && remainingCount === rowCount) throw error;
      notes.push(`This list may be incomplete (${describeError(error)}).`);
      cursor = error instanceof GapError ? error.resumeCursor : "";
    }
  } while (cursor && remainingCount > 0);
  if ("transfer_id" in subject && gateway.keeps_chosen_accounts) {
    notes.unshift("This gateway keeps only chosen accounts. To find the transfers of others, ask a gateway that keeps all.");
  } else if (remainingCount === rowCount) {
    notes.unshift("No final transfer was found.");
  }
  return [
    ...createContent(pages.flatMap((page) => page.events), pages.flatMap((page) => page.payouts)),
    ...notes.map((note) => createElement("p", { className: "muted" }, note)),
    ...(cursor ? [createElement("button", {}, "Show older")] : []),
  ];
}

/**
 * @param {string} query A validator's number or address.
 * @returns {Promise<HTMLElement[]>}
 */
async function lookUpValidator(query) {
  const { validator_details: details, shards } = await callValidators("LedgerService/GetNetworkStatus", { describe_validator: query });
  if (!details) throw new Error(`validator ${query} is not registered`);
  const validator = details.status;
  const role = shards[validator.committee]?.leader === validator.id ? "leader" : "member";
  const evidence =
    `${details.vote_count} votes on ${details.sample_count} sample blocks, ` +
    `${details.led_term_count} terms completed, ${details.failed_term_count} failed, ` +
    `seated for ${details.seated_epoch_count} of ${details.window_epoch_count} epochs`;
  return createDetails(`Validator ${validator.id}`, validator.api_url || "No public API", {
    Committee: validator.unseated ? "no seat" : `${validator.committee} (${role})`,
    Trust: createExplained(formatTrust(validator.trust), details.trust_reason),
    "Work share": createExplained(formatTrust(validator.work_share), evidence),
    Capacity: createExplained(formatCapacity(Number(validator.capacity)), details.capacity_reason),
    "Next reshuffle": validator.leaving ? "leaves the committee" : validator.unseated ? "unknown" : "no move scheduled",
    Bond: formatInteger(details.bond),
    "Reward account": createLookupLink(details.address),
  });
}

/**
 * A gateway returns no balance from before its newest blocks, so its lag bounds the balance's age.
 * @param {string} address
 * @returns {Promise<Record<string, Content>>}
 */
async function describeBalance(address) {
  const signal = AbortSignal.timeout(STATUS_TIMEOUT_MS);
  const { lag_ms } = await callMethod("GatewayService/GetGatewayStatus", {}, signal);
  const { exists, balance, held, shard, root_height } = await callMethod("LedgerService/GetBalance", { address }, signal);
  if (BigInt(root_height) < minRootHeight) {
    throw new Error(`the answer is of root height ${root_height}, expected at least ${minRootHeight}; reload the page if the network was replaced`);
  }
  minRootHeight = BigInt(root_height);
  const notes = [
    ...(exists ? [] : ["nothing received yet"]),
    ...(Number(lag_ms) < MAX_GATEWAY_LAG_MS ? [] : ["may be outdated: the gateway has no recent block of some committee"]),
  ];
  return {
    Balance: notes.length > 0 ? createExplained(formatInteger(balance), notes.join("; ")) : formatInteger(balance),
    ...(Number(held) > 0 && { Held: createExplained(formatInteger(held), "reserved by holds, in addition to the balance") }),
    Committee: String(shard),
  };
}

/**
 * @param {string} address
 * @param {number} rowCount
 * @returns {Promise<HTMLElement[]>}
 */
async function lookUpAccount(address, rowCount) {
  // The history needs only the gateway, so it is shown whether or not validators answer.
  const [fields, validator, history] = await Promise.all([
    describeBalance(address).catch((error) => ({ Balance: createExplained("unknown", describeError(error)) })),
    lookUpValidator(address).catch(() => []),
    createHistory({ address }, rowCount, (events, payouts) => {
      const entries = [...events, ...payouts].sort((first, second) => Number(second.timestamp_ms) - Number(first.timestamp_ms));
      return [createScrollableTable(entries.map((entry) => ("transfer" in entry ? describeAccountEvent(entry, address) : describePayout(entry))))];
    }),
  ]);
  return [...validator, ...createDetails("Account", address, fields), ...history];
}

/**
 * @param {PaymentEvent} event
 * @returns {HTMLElement[]}
 */
function createTransferDetails(event) {
  const { id, payments } = event.transfer;
  const hold = describeHold(event);
  return [
    ...createDetails("Transfer", id, { ...describeEvent(event), Block: `${formatInteger(event.height)} of committee ${event.shard}` }),
    createScrollableTable(hold ? [hold] : payments.map(({ payee, amount }) => ({ Payee: createLookupLink(payee), Amount: formatInteger(amount) }))),
  ];
}

/**
 * @param {string} query In lower case.
 * @param {number} rowCount The most entries of a history.
 * @returns {Promise<HTMLElement[]>}
 */
export async function lookUpQuery(query, rowCount) {
  if (/^[0-9a-f]{32}$/.test(query)) return createHistory({ transfer_id: query }, rowCount, (events) => events.flatMap(createTransferDetails));
  if (/^\d+$/.test(query)) return lookUpValidator(query);
  if (query.startsWith("sal1")) return lookUpAccount(query, rowCount);
  throw new Error("expected a validator number, an address that starts with sal1, or a transfer id of 32 hexadecimal digits");
}
