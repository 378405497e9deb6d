// @ts-check
// Elements and number formats. Strings only ever become text nodes.

/** @typedef {Node | string | false | undefined} Child A falsy child is left out. */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 * @returns {T}
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  for (const child of children) if (child) element.append(child);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children
 * @returns {SVGElement}
 */
export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * Makes the children of parent equal to nodes, and changes only what differs. A
 * selection, a tooltip and a screen reader's position survive that.
 * @param {Node} parent
 * @param {Node[]} nodes
 */
export function patchChildren(parent, nodes) {
  for (const [index, node] of nodes.entries()) {
    const present = parent.childNodes[index];
    if (!present) parent.appendChild(node);
    else if (present.nodeName !== node.nodeName) parent.replaceChild(node, present);
    else if (present instanceof Element && node instanceof Element) patchElement(present, node);
    else if (present instanceof Text && node instanceof Text) patchText(present, node.data);
  }
  while (parent.childNodes.length > nodes.length) parent.lastChild?.remove();
}

/**
 * Replaces only the part that differs, so that a selected id outlasts the age beside it.
 * @param {Text} present
 * @param {string} next
 */
function patchText(present, next) {
  const { data } = present;
  if (data === next) return;
  let [prefixLength, suffixLength] = [0, 0];
  while (data[prefixLength] === next[prefixLength]) prefixLength++;
  while (prefixLength + suffixLength < Math.min(data.length, next.length) && data.at(-1 - suffixLength) === next.at(-1 - suffixLength)) suffixLength++;
  present.replaceData(prefixLength, data.length - prefixLength - suffixLength, next.slice(prefixLength, next.length - suffixLength));
}

/**
 * @param {Element} present
 * @param {Element} next
 */
function patchElement(present, next) {
  for (const name of present.getAttributeNames()) if (!next.hasAttribute(name)) present.removeAttribute(name);
  for (const { name, value } of next.attributes) if (present.getAttribute(name) !== value) present.setAttribute(name, value);
  patchChildren(present, [...next.childNodes]);
}

/**
 * @param {string} health "healthy", "degraded", "failing", or "second" for information
 * @param {...Child} children
 * @returns {HTMLElement}
 */
export function createNotice(health, ...children) {
  return createElement("p", { class: `notice ${health}` }, ...children);
}

/**
 * @param {string} text
 * @param {Child} [aside]
 * @returns {HTMLElement}
 */
export function createTitle(text, aside) {
  return createElement("div", { class: "title" }, createElement("h2", {}, text), aside);
}

/**
 * @param {[label: string, value: string, detail: string][]} figures
 * @returns {HTMLElement}
 */
export function createFigures(figures) {
  return createElement("dl", { class: "figures" }, ...figures.map(([label, value, detail]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value, createElement("small", {}, detail)))));
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 * @returns {HTMLElement}
 */
export function createTable(headings, rows) {
  return createElement("table", {},
    createElement("tr", {}, ...headings.map((heading) => createElement("th", { scope: "col" }, heading))),
    ...rows.map((row) => createElement("tr", {}, ...row.map((cell) => createElement("td", {}, cell)))));
}

/** @type {(count: number) => string} */
export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

/** @type {(share: number) => string} */
export const formatShare = (share) => `${Number((100 * share).toFixed(1))}%`;

/**
 * @param {number} seconds
 * @returns {string}
 */
export function formatDuration(seconds) {
  /** @type {[minSeconds: number, unitSeconds: number, name: string][]} */
  const units = [[172800, 86400, "d"], [7200, 3600, "h"], [120, 60, "min"], [1, 1, "s"]];
  const [, unitSeconds, name] = units.find(([minSeconds]) => seconds >= minSeconds) ?? [0, 0.001, "ms"];
  const value = seconds / unitSeconds;
  return seconds === 0 ? "0 s" : `${Number(value.toFixed(value < 10 ? 1 : 0))} ${name}`;
}
