// Builds elements. Strings become text nodes and are never parsed as HTML.

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 */
export function getElement(selector, type) {
  const element = document.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`${selector} is not a ${type.name}`);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {...(Node | string)} children
 */
export function createElement(tag, attributes, ...children) {
  const isSVG = ["svg", "path", "line", "text"].includes(tag);
  const element = isSVG ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * Leaves unchanged text alone, which keeps a selection and spares screen readers a repetition.
 * @param {Element | string} target An element or a selector.
 * @param {string} text
 * @param {string} [className]
 */
export function setText(target, text, className) {
  const element = typeof target === "string" ? getElement(target, Element) : target;
  if (element.textContent !== text) element.textContent = text;
  if (className !== undefined) element.setAttribute("class", className);
}

/**
 * @param {string} selector
 * @param {string[]} headings
 * @param {(Node | string)[][]} rows
 */
export function fillTable(selector, headings, rows) {
  getElement(selector, HTMLTableElement).replaceChildren(
    ...[headings, ...rows].map((cells, index) => createElement("tr", {}, ...cells.map((cell) => createElement(index === 0 ? "th" : "td", {}, cell)))),
  );
}

export const formatNumber = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

/** Puts node-2 before node-10. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @param {number} count @param {string} noun */
export function formatCount(count, noun) {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} eventMS A past value of performance.now(). */
export function formatAge(eventMS) {
  const seconds = Math.floor((performance.now() - eventMS) / 1000);
  return seconds < 120 ? `${seconds} s ago` : `${Math.floor(seconds / 60)} min ago`;
}

// A node that has had no freshness proof since it started reports at least this lag.
const UNKNOWN_LAG_MS = 365 * 24 * 3600 * 1000;

/** @param {number} lagMS */
export function formatLag(lagMS) {
  return lagMS >= UNKNOWN_LAG_MS ? "unknown" : `${Math.ceil(lagMS / 1000)} s`;
}

/** @param {number[]} values */
export function computeSum(values) {
  return values.reduce((sum, value) => sum + value, 0);
}
