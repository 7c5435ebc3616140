/** @import { GatewayStatus, LoadSample, NetworkStatus } from "./api.js" */
import { STATUS_TIMEOUT_MS, callMethod, callValidators } from "./api.js";
import { createErrorNotice, describeError, getElement, updateChildren } from "./elements.js";
import { PAGE_SIZE, lookUpQuery } from "./lookup.js";
import { renderOverview } from "./overview.js";

const OVERVIEW_INTERVAL_MS = 750;
const LOOKUP_INTERVAL_MS = 3000;
const CHART_SPAN_MS = 600_000;

const queryInput = /** @type {HTMLInputElement} */ (getElement("query"));
const lookupResult = getElement("lookup");
let lookup = { query: "", rowCount: PAGE_SIZE };
/** @type {typeof lookup | undefined} A second refresh of it could be overwritten by the first one's older result. */
let pendingLookup;
/** @type {{ network: NetworkStatus, gateway: GatewayStatus } | undefined} */
let latest;
/** @type {Pick<NetworkStatus, "epoch" | "validators">} The registry is large, and its scores change once in an epoch. */
const registry = { epoch: "", validators: [] };

/**
 * @param {string} epoch
 * @returns {Promise<void>}
 */
async function refreshRegistry(epoch) {
  registry.epoch = epoch;
  const status = await callMethod("LedgerService/GetNetworkStatus", { include_validators: true }).catch(() => ({ ...registry, epoch: "" }));
  [registry.epoch, registry.validators] = [status.epoch, status.validators];
}

/**
 * A restarted gateway has only the samples since its start.
 * @param {LoadSample[]} earlier
 * @param {LoadSample[]} current
 * @returns {LoadSample[]}
 */
function mergeSamples(earlier, current) {
  const merged = [...earlier.filter(({ start_ms }) => Number(start_ms) < Number(current[0]?.start_ms ?? Infinity)), ...current];
  return merged.filter(({ start_ms }) => Number(start_ms) > Number(merged.at(-1)?.start_ms) - CHART_SPAN_MS);
}

/** @returns {Promise<void>} */
async function refreshOverview() {
  try {
    const [network, gateway] = await Promise.all([
      callValidators("LedgerService/GetNetworkStatus", {}),
      callMethod("GatewayService/GetGatewayStatus", {}, AbortSignal.timeout(STATUS_TIMEOUT_MS)),
    ]);
    if (network.epoch !== registry.epoch) void refreshRegistry(network.epoch);
    const earlier = latest?.network.network_id === network.network_id ? latest.gateway.samples : [];
    latest = { network: { ...network, validators: registry.validators }, gateway: { ...gateway, samples: mergeSamples(earlier, gateway.samples) } };
    renderOverview(latest.network, latest.gateway);
  } catch (error) {
    const problem = `The figures are not current: ${describeError(error)}`;
    if (latest) renderOverview({ ...latest.network, stale: true, problems: [problem], repairs: [] }, { ...latest.gateway, lag_ms: "" });
    else updateChildren(getElement("notices"), [createErrorNotice(problem)]);
  }
}

/** @returns {Promise<void>} */
async function refreshLookup() {
  const started = lookup;
  if (!started.query || started === pendingLookup) return;
  pendingLookup = started;
  const content = await lookUpQuery(started.query, started.rowCount).catch((error) => [createErrorNotice(error)]);
  if (started === pendingLookup) pendingLookup = undefined;
  if (started === lookup) updateChildren(lookupResult, content);
}

/**
 * Shows the query in the URL's fragment, so that each result has a link and a history entry.
 * @returns {Promise<void>}
 */
async function showLookup() {
  const query = new URLSearchParams(location.hash.slice(1)).get("query")?.trim().toLowerCase() ?? "";
  lookup = { query, rowCount: PAGE_SIZE };
  queryInput.value = query;
  lookupResult.textContent = query ? "Searching…" : "";
  if (query) scrollTo(0, 0);
  await refreshLookup();
}

/**
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMs
 * @returns {void}
 */
function scheduleRefresh(refresh, intervalMs) {
  // A hidden tab gets no animation frames, so it stops polling.
  setTimeout(() => requestAnimationFrame(() => void refresh().finally(() => scheduleRefresh(refresh, intervalMs))), intervalMs);
}

lookupResult.addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLButtonElement)) return;
  target.disabled = true;
  lookup = { ...lookup, rowCount: lookup.rowCount + PAGE_SIZE };
  void refreshLookup();
});
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${new URLSearchParams({ query: queryInput.value }).toString()}`);
  void showLookup();
});
addEventListener("hashchange", () => void showLookup());
void showLookup().then(() => scheduleRefresh(refreshLookup, LOOKUP_INTERVAL_MS));
void refreshOverview().then(() => scheduleRefresh(refreshOverview, OVERVIEW_INTERVAL_MS));
