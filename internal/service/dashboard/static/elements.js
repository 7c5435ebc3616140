// Strings reach the page only as text nodes, so no data is ever parsed as HTML.

/** @typedef {Node | string} Content */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...Content} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/**
 * @param {Record<string, Content>} fields
 * @returns {HTMLElement[]} The children of a description list.
 */
export function createFields(fields) {
  return Object.entries(fields).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
  );
}

/**
 * @param {[string, Content]} entry The column's heading, which narrow layouts show in the cell, and the content.
 * @returns {HTMLElement}
 */
function createCell([heading, content]) {
  const cell = createElement("td", {}, content);
  cell.dataset.heading = heading;
  return cell;
}

/**
 * @param {Content} value
 * @param {string} explanation
 * @returns {HTMLElement}
 */
export function createExplained(value, explanation) {
  return createElement("span", {}, value, " ", createElement("small", { className: "muted" }, explanation));
}

/**
 * Leaves equal children in place, which keeps the selection and focus, and keeps screen readers from repeating them.
 * @param {HTMLElement} container
 * @param {HTMLElement[]} children
 * @returns {void}
 */
export function updateChildren(container, children) {
  const current = container.childNodes;
  if (children.length !== current.length || children.some((child, index) => !child.isEqualNode(current.item(index)))) container.replaceChildren(...children);
}

/**
 * @param {unknown} error
 * @returns {string}
 */
export function describeError(error) {
  if (!(error instanceof Error)) return String(error);
  return error.name === "TimeoutError" ? "the request timed out" : error.message;
}

/**
 * @param {Record<string, Content>[]} rows Cells by column heading.
 * @returns {HTMLTableElement}
 */
export function createTable(rows) {
  const headings = Object.keys(rows[0] ?? {}).map((heading) => createElement("th", {}, heading));
  const body = rows.map((row) => createElement("tr", {}, ...Object.entries(row).map(createCell)));
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  return createElement("table", {}, head, createElement("tbody", {}, ...body));
}

/**
 * @param {string} state Both the label and the class.
 * @returns {HTMLElement}
 */
export function createBadge(state) {
  return createElement("span", { className: `badge ${state}` }, state);
}

/**
 * @param {unknown} error
 * @returns {HTMLElement}
 */
export function createErrorNotice(error) {
  return createElement("p", { className: "notice failure" }, describeError(error));
}

/**
 * @param {string} query A validator number, an address or a transfer id.
 * @returns {HTMLAnchorElement}
 */
export function createLookupLink(query) {
  const label = query.length > 20 ? `${query.slice(0, 10)}…${query.slice(-6)}` : query;
  return createElement("a", { href: `#${new URLSearchParams({ query }).toString()}`, title: query }, label);
}
