// Element constructors. Every string becomes a text node, never markup.

/** @typedef {Node | string} Child */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** @template {Element} T @param {T} element @param {Record<string, string | number>} attributes @param {Child[]} children */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Child[]} children */
export function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Child[]} children */
export function createSvg(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @param {Element} parent @param {Node[]} children */
function updateChildren(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (current instanceof Element && child instanceof Element && current.tagName === child.tagName) {
      for (const name of current.getAttributeNames()) if (!child.hasAttribute(name)) current.removeAttribute(name);
      for (const { name, value } of child.attributes) {
        if (current.getAttribute(name) !== value) current.setAttribute(name, value);
      }
      updateChildren(current, [...child.childNodes]);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  }
}

/**
 * Sets an element's content, and keeps each node that is unchanged, and so the focus and the text selection.
 * @param {string | Element} target is an element or its id. @param {Child[]} children
 */
export function updateElement(target, ...children) {
  updateChildren(
    typeof target === "string" ? getElement(target) : target,
    children.map((child) => (typeof child === "string" ? new Text(child) : child)),
  );
}

/** @param {string} text @param {string} color */
export function createBadge(text, color, title = "") {
  return createHtml("span", { class: `badge ${color}`, title }, text);
}

/** @param {Child[]} headings @param {Child[][]} rows */
export function createTable(headings, rows) {
  const createRow = (/** @type {string} */ tag, /** @type {Child[]} */ cells) =>
    createHtml("tr", {}, ...cells.map((cell) => createHtml(tag, {}, cell)));
  const body = createHtml("tbody", {}, ...rows.map((cells) => createRow("td", cells)));
  return createHtml("table", {}, createHtml("thead", {}, createRow("th", headings)), body);
}

const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/** @param {number} value is NaN if it is unknown. */
export function formatNumber(value) {
  return Number.isNaN(value) ? "–" : integerFormat.format(value);
}

/** @param {number} count is NaN if it is unknown. @param {boolean} isIncomplete */
export function formatCount(count, isIncomplete) {
  return formatNumber(count) + (isIncomplete && !Number.isNaN(count) ? "?" : "");
}

/** @param {number} unixSeconds */
export function formatTime(unixSeconds) {
  return new Date(unixSeconds * 1000).toISOString().slice(11, 19);
}
