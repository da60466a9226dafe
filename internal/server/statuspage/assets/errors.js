// Shows the errors of buttons, and removes each once its cause has ended.

import { APIError, describeError, isAccessError } from "./api.js";
import { setText } from "./dom.js";

const MIN_DISPLAY_MS = 3000;

/** @type {Map<string, {error: unknown, shownAtMS: number}>} */
const errorsBySelector = new Map();

/** @param {string} selector @param {unknown} error */
export function showError(selector, error) {
  errorsBySelector.set(selector, { error, shownAtMS: performance.now() });
  setText(selector, describeError(error));
}

/** @param {string} selector */
export function clearError(selector) {
  errorsBySelector.delete(selector);
  setText(selector, "");
}

/** @param {number} requestedAtMS When a status request that has succeeded was sent. */
export function clearOutageErrors(requestedAtMS) {
  for (const [selector, { error, shownAtMS }] of errorsBySelector) {
    const isOutage = !(error instanceof APIError) || error.status >= 500 || error.status === 429;
    if (isOutage && requestedAtMS - shownAtMS >= MIN_DISPLAY_MS) clearError(selector);
  }
}

export function clearAccessErrors() {
  for (const [selector, { error }] of errorsBySelector) {
    if (isAccessError(error)) clearError(selector);
  }
}
