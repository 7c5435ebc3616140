import { callMethod } from "./api.js";
import { createErrorNotice, getElement } from "./elements.js";
import { lookUpQuery } from "./lookup.js";
import { renderOverview } from "./overview.js";

const REFRESH_INTERVAL_MS = 2000;

const queryInput = /** @type {HTMLInputElement} */ (getElement("query"));
let lookupCount = 0;

/** @returns {Promise<void>} */
async function refreshOverview() {
  try {
    const [network, gateway] = await Promise.all([
      callMethod("LedgerService/GetNetworkStatus", { include_validators: true }),
      callMethod("GatewayService/GetGatewayStatus", {}),
    ]);
    renderOverview(network, gateway);
  } catch (error) {
    const notice = createErrorNotice(error);
    notice.prepend("The figures are not current: ");
    getElement("notices").replaceChildren(notice);
  }
  // A hidden tab gets no animation frames, so it stops polling.
  setTimeout(() => requestAnimationFrame(() => void refreshOverview()), REFRESH_INTERVAL_MS);
}

/**
 * Shows the query in the URL's fragment, so that each result has a link and a history entry.
 * @returns {Promise<void>}
 */
async function showLookup() {
  const query = new URLSearchParams(location.hash.slice(1)).get("query")?.trim().toLowerCase() ?? "";
  const lookupNumber = ++lookupCount;
  const container = getElement("lookup");
  queryInput.value = query;
  container.textContent = query ? "Searching…" : "";
  if (!query) return;
  scrollTo(0, 0);
  const content = await lookUpQuery(query).catch((error) => [createErrorNotice(error)]);
  if (lookupNumber === lookupCount) container.replaceChildren(...content);
}

getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${new URLSearchParams({ query: queryInput.value }).toString()}`);
  void showLookup();
});
addEventListener("hashchange", () => void showLookup());
void showLookup();
void refreshOverview();
