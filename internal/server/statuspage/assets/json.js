// Parses JSON without rounding 64-bit integers.

// TypeScript's library does not declare JSON.rawJSON.
const createRawJSON = /** @type {{rawJSON?: (text: string) => object}} */ (JSON).rawJSON;

/**
 * An integer above 2^53 becomes an object that JSON.stringify writes with its original digits.
 * @param {string} text
 */
export function parseJSON(text) {
  return JSON.parse(text, keepLargeInteger);
}

/** @param {string} key @param {unknown} value @param {{source?: string}} [context] */
function keepLargeInteger(key, value, context) {
  const source = context?.source ?? "";
  return createRawJSON && /^-?\d+$/.test(source) && !Number.isSafeInteger(value) ? createRawJSON(source) : value;
}
