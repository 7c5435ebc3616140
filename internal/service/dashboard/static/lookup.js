/** @import { HistoryPage, Payment, PaymentEvent } from "./api.js" */
/** @import { Content } from "./elements.js" */
import { GapError, callMethod } from "./api.js";
import { createBadge, createElement, createErrorNotice, createFields, createLookupLink, createTable } from "./elements.js";
import { formatCapacity, formatDateTime, formatInteger, formatReference, formatTrust } from "./format.js";

const PAGE_SIZE = 20;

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
  return createElement("div", { className: "scrollable" }, createTable(rows));
}

/**
 * @param {PaymentEvent} event
 * @returns {Record<string, Content>}
 */
function describeEvent({ transfer, status, timestamp_ms }) {
  return {
    Time: formatDateTime(timestamp_ms),
    Status: createBadge(status === "STATUS_COMMITTED" ? "committed" : "rejected"),
    Reference: createElement("span", { className: "reference" }, formatReference(transfer.reference)),
    Payer: createLookupLink(transfer.payer),
  };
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
  const received = sumPayments(payments.filter((payment) => payment.payee === address));
  const change = event.status === "STATUS_COMMITTED" ? received - (payer === address ? sumPayments(payments) : 0n) : 0n;
  return {
    ...describeEvent(event),
    Payee: payments.length === 1 && payments[0] ? createLookupLink(payments[0].payee) : `${payments.length} payees`,
    Amount: `${change > 0n ? "+" : ""}${formatInteger(change)}`,
    Transfer: createLookupLink(id),
  };
}

/**
 * Returns an element that shows the first page of a history, and loads each further one on request.
 * @param {{ address: string } | { transfer_id: string }} subject
 * @param {(events: PaymentEvent[]) => HTMLElement[]} createContent
 * @returns {Promise<HTMLElement>}
 */
async function createHistory(subject, createContent) {
  const container = createElement("div", {});
  /** @type {PaymentEvent[]} */
  const events = [];
  /** @type {string[]} */
  const gaps = [];

  /** @type {(cursor: string) => Promise<HistoryPage>} */
  const fetchPage = (cursor) =>
    callMethod("GatewayService/GetHistory", { ...subject, cursor, limit: PAGE_SIZE, omit_proofs: true }).catch((error) => {
      if (!(error instanceof GapError)) throw error;
      gaps.push(`This list may be incomplete (${error.message}).`);
      return fetchPage(error.resumeCursor);
    });

  /** @type {(cursor: string) => Promise<void>} */
  const showMore = async (cursor) => {
    const expectedCount = events.length + PAGE_SIZE;
    do {
      const page = await fetchPage(cursor);
      events.push(...page.events);
      cursor = page.next_cursor;
    } while (cursor && events.length < expectedCount);
    const notes = events.length > 0 ? gaps : ["No final transfer was found.", ...gaps];
    container.replaceChildren(...createContent(events), ...notes.map((note) => createElement("p", { className: "muted" }, note)));
    if (!cursor) return;
    const button = container.appendChild(createElement("button", {}, "Show older"));
    button.addEventListener("click", () => {
      button.remove();
      showMore(cursor).catch((error) => container.append(createErrorNotice(error)));
    });
  };

  await showMore("");
  return container;
}

/**
 * @param {string} id
 * @returns {Promise<HTMLElement[]>}
 */
async function lookUpValidator(id) {
  const { validators, shards } = await callMethod("LedgerService/GetNetworkStatus", { include_validators: true });
  const validator = validators[Number(id)];
  if (!validator) throw new Error(`validator ${id} is not registered, expected 0 to ${validators.length - 1}`);
  const role = shards[validator.committee]?.leader === validator.id ? "leader" : "member";
  return createDetails(`Validator ${validator.id}`, validator.api_url || "No public API", {
    Committee: validator.unseated ? "no seat" : `${validator.committee} (${role})`,
    Trust: formatTrust(validator.trust),
    Capacity: formatCapacity(Number(validator.capacity)),
    "Next reshuffle": validator.leaving ? "leaves the committee" : "no move scheduled",
  });
}

/**
 * @param {string} address
 * @returns {Promise<HTMLElement[]>}
 */
async function lookUpAccount(address) {
  const [account, history] = await Promise.all([
    callMethod("LedgerService/GetBalance", { address }),
    createHistory({ address }, (events) => [createScrollableTable(events.map((event) => describeAccountEvent(event, address)))]),
  ]);
  const fields = { Balance: account.exists ? formatInteger(account.balance) : "no account yet", Committee: String(account.shard) };
  return [...createDetails("Account", address, fields), history];
}

/**
 * @param {PaymentEvent} event
 * @returns {HTMLElement[]}
 */
function createTransferDetails(event) {
  const { id, payments } = event.transfer;
  return [
    ...createDetails("Transfer", id, { ...describeEvent(event), Block: `${formatInteger(event.height)} of committee ${event.shard}` }),
    createScrollableTable(payments.map(({ payee, amount }) => ({ Payee: createLookupLink(payee), Amount: formatInteger(amount) }))),
  ];
}

/**
 * @param {string} query In lower case.
 * @returns {Promise<HTMLElement[]>}
 */
export async function lookUpQuery(query) {
  if (/^[0-9a-f]{32}$/.test(query)) return [await createHistory({ transfer_id: query }, (events) => events.flatMap(createTransferDetails))];
  if (/^\d+$/.test(query)) return lookUpValidator(query);
  if (query.startsWith("sal1")) return lookUpAccount(query);
  throw new Error("expected a validator number, an address that starts with sal1, or a transfer id of 32 hexadecimal digits");
}
