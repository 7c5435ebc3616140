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
 * @param {Record<string, Content>[]} rows Cells by column heading.
 * @returns {HTMLTableElement}
 */
export function createTable(rows) {
  const headings = Object.keys(rows[0] ?? {}).map((heading) => createElement("th", {}, heading));
  const body = rows.map((row) => createElement("tr", {}, ...Object.values(row).map((cell) => createElement("td", {}, cell))));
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
  return createElement("p", { className: "notice failure" }, error instanceof Error ? error.message : String(error));
}

/**
 * @param {string} query A validator number, an address or a transfer id.
 * @returns {HTMLAnchorElement}
 */
export function createLookupLink(query) {
  const label = query.length > 20 ? `${query.slice(0, 10)}…${query.slice(-6)}` : query;
  return createElement("a", { href: `#${new URLSearchParams({ query }).toString()}`, title: query }, label);
}
