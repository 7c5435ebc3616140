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
 * @param {Node} node
 * @returns {string} A new node updates the old one with its key.
 */
function getKey(node) {
  return `${node.nodeName} ${node instanceof HTMLElement ? (node.dataset.key ?? "") : ""}`;
}

/**
 * Edits the present children instead of replacing them, which keeps the focus, the selection, the scroll position and a
 * click in progress, and keeps screen readers from repeating them.
 * @param {Element} container
 * @param {ChildNode[]} children
 * @returns {void}
 */
export function updateChildren(container, children) {
  /** @type {Map<string, ChildNode[]>} */
  const unused = new Map();
  for (const child of Array.from(container.childNodes)) unused.set(getKey(child), [...(unused.get(getKey(child)) ?? []), child]);
  const updated = children.map((child) => updateNode(unused.get(getKey(child))?.shift(), child));
  for (const child of [...unused.values()].flat()) child.remove();
  for (const [index, child] of updated.entries()) {
    // A node that moves loses the focus, so its neighbors move instead.
    while (child.contains(document.activeElement) && container.childNodes.item(index) !== child) container.childNodes.item(index).remove();
    if (container.childNodes.item(index) !== child) container.insertBefore(child, container.childNodes.item(index));
  }
}

/**
 * @param {ChildNode | undefined} current
 * @param {ChildNode} next
 * @returns {ChildNode} current with the content of next, or else next.
 */
function updateNode(current, next) {
  if (current instanceof Element && next instanceof Element) {
    for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
    for (const { name, value } of Array.from(next.attributes)) if (current.getAttribute(name) !== value) current.setAttribute(name, value);
    updateChildren(current, Array.from(next.childNodes));
  } else if (current && current.nodeValue !== next.nodeValue) {
    current.nodeValue = next.nodeValue;
  }
  return current ?? next;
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
 * @param {string} [keyHeading] Of the column that identifies a row when the table is updated.
 * @returns {HTMLTableElement}
 */
export function createTable(rows, keyHeading) {
  const headings = Object.keys(rows[0] ?? {}).map((heading) => createElement("th", {}, heading));
  const body = rows.map((row) => createElement("tr", {}, ...Object.entries(row).map(createCell)));
  for (const row of keyHeading ? body : []) row.dataset.key = row.querySelector(`[data-heading="${keyHeading}"]`)?.textContent ?? "";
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
