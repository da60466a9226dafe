// JSON with exact 64-bit integers. In Node.js 20, JSON.parse and JSON.stringify can neither read nor write a number's text,
// so such an integer passes through them as a string with a random prefix. Text without one takes the native path alone.

import { randomUUID } from "node:crypto";

const INTEGER_PREFIX = randomUUID();
const PREFIXED_INTEGER = new RegExp(`"${INTEGER_PREFIX}(-?\\d+)"`, "g");
const POSSIBLE_LONG_INTEGER = /(?:^|[:,[\s])-?\d{16}/;
/** With the flag u, a whole pair is one code point, and does not match. */
const LONE_SURROGATE = /\p{Surrogate}/u;
/** The routers' limit for the arrays and objects of a body. */
const MAX_NESTING_DEPTH = 64;

/** @internal Returns the index after the string that starts at text[start], or the length of text if it does not end. */
export function findStringEnd(text: string, start: number): number {
  for (let end = text.indexOf('"', start + 1); end >= 0; end = text.indexOf('"', end + 1)) {
    let backslashCount = 0;
    while (text[end - backslashCount - 1] === "\\") backslashCount++;
    if (backslashCount % 2 === 0) return end + 1;
  }
  return text.length;
}

/** JSON.parse, except that an integer beyond Number.MAX_SAFE_INTEGER becomes a bigint. */
export function parseJSON(text: string): unknown {
  const rounded: unknown = JSON.parse(text);
  if (!POSSIBLE_LONG_INTEGER.test(text)) return rounded;
  const token = /"|-?\d[\d.eE+-]*/g;
  let prefixed = "";
  let copiedLength = 0;
  for (let match = token.exec(text); match; match = token.exec(text)) {
    if (match[0] === '"') {
      token.lastIndex = findStringEnd(text, match.index);
    } else if (/^-?\d{16,}$/.test(match[0]) && !Number.isSafeInteger(Number(match[0]))) {
      prefixed += `${text.slice(copiedLength, match.index)}"${INTEGER_PREFIX}${match[0]}"`;
      copiedLength = token.lastIndex;
    }
  }
  if (copiedLength === 0) return rounded;
  return JSON.parse(prefixed + text.slice(copiedLength), (_, value: unknown) =>
    typeof value === "string" && value.startsWith(INTEGER_PREFIX) ? BigInt(value.slice(INTEGER_PREFIX.length)) : value,
  );
}

/** JSON.stringify, except that it writes a bigint, and refuses the values that would silently become null or {}. */
export function stringifyJSON(value: unknown): string {
  return stringifyAtDepth(value, 0);
}

/** @internal stringifyJSON for a value that will be inside depth arrays and objects. */
export function stringifyAtDepth(value: unknown, depth: number): string {
  if (!checkValue("", value, depth)) return JSON.stringify(value);
  const prefixed = JSON.stringify(value, (_, member: unknown) => (typeof member === "bigint" ? INTEGER_PREFIX + member.toString() : member));
  return prefixed.replace(PREFIXED_INTEGER, "$1");
}

/** Throws for a value without an exact JSON form, and reports whether it holds a bigint. */
function checkValue(key: string | number, value: unknown, depth: number): boolean {
  if (typeof value === "number" || value instanceof Date) {
    if (!Number.isFinite(Number(value))) throw new RangeError(`the value of the key "${key}" is ${String(value)}, which JSON cannot hold`);
    return false;
  }
  if (typeof value === "string" && LONE_SURROGATE.test(value)) {
    throw new RangeError(`the value of the key "${key}" has half of a surrogate pair, which UTF-8 cannot hold; use String.toWellFormed`);
  }
  if (typeof value !== "object" || value === null) return typeof value === "bigint";
  if (depth >= MAX_NESTING_DEPTH) throw new RangeError(`the value of the key "${key}" has a nesting depth above the limit of ${MAX_NESTING_DEPTH}`);
  let hasBigint = false;
  if (Array.isArray(value)) {
    for (const element of value) hasBigint = checkValue(key, element, depth + 1) || hasBigint;
  } else if (Symbol.iterator in value || value instanceof Promise) {
    throw new TypeError(`the value of the key "${key}" is a ${value.constructor.name}; expected an array or a plain object`);
  } else if (!("toJSON" in value && typeof value.toJSON === "function")) {
    for (const [name, member] of Object.entries(value)) {
      checkValue(key, name, depth);
      hasBigint = checkValue(name, member, depth + 1) || hasBigint;
    }
  }
  return hasBigint;
}
