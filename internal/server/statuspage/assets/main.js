// Polls the cluster's status, and handles the token form and a local cluster's fault buttons.

/** @import {Status} from "./api.js" */
import { APIError, callRouter, describeError, saveToken } from "./api.js";
import { renderCharts } from "./charts.js";
import { getElement, setText } from "./dom.js";
import { renderMerge } from "./merge.js";
import { bindQueryForm, renderCollections } from "./query.js";
import { renderRegions } from "./regions.js";

const MIN_POLL_INTERVAL_MS = 1000;
// One status request calls every node, so a large cluster is polled less often.
const POLL_INTERVAL_PER_NODE_MS = 5;

const content = getElement("main", HTMLElement);
const tokenForm = getElement("#token-form", HTMLFormElement);
let mayBeLocal = true;

async function pollStatus() {
  const startMS = performance.now();
  let nodeCount = 0;
  try {
    /** @type {Status} */
    const status = await callRouter("v1/status");
    nodeCount = status.nodes.length;
    renderStatus(status, startMS / 1000);
    if (mayBeLocal) await callRouter("local/faults").then(renderFaults, (error) => (mayBeLocal = error.status !== 404));
  } catch (error) {
    // An outdated grid would look like a healthy cluster, so it is hidden.
    content.hidden = true;
    tokenForm.hidden = !(error instanceof APIError && [401, 403].includes(error.status));
    setText("#health", "Unknown", "badge muted");
    setText("#summary", "");
    setText("#status-error", describeError(error));
  }
  setTimeout(pollStatus, startMS + Math.max(MIN_POLL_INTERVAL_MS, nodeCount * POLL_INTERVAL_PER_NODE_MS) - performance.now());
}

/** @param {Status} status @param {number} seconds */
function renderStatus(status, seconds) {
  [content.hidden, tokenForm.hidden] = [false, true];
  setText("#status-error", "");
  setText("#health", status.healthy ? "Healthy" : "Degraded", status.healthy ? "badge current" : "badge missing");
  const reachableCount = status.nodes.filter((node) => node.reachable).length;
  setText("#summary", `${status.router} reaches ${reachableCount} of ${status.nodes.length} nodes`);
  renderRegions(status);
  renderCharts(status, seconds);
  renderMerge(status, seconds);
  renderCollections(status.collections);
}

/** @param {{faults: string[]}} body */
function renderFaults({ faults }) {
  document.body.classList.add("is-local");
  setText("#faults", faults.join("; "));
  getElement("#heal", HTMLButtonElement).disabled = faults.length === 0;
}

document.addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLButtonElement) || !target.dataset.action) return;
  setText("#action-error", "");
  callRouter(`local/${target.dataset.action}?target=${encodeURIComponent(target.dataset.target ?? "")}`, "")
    .then(renderFaults, (error) => setText("#action-error", describeError(error)));
});
tokenForm.addEventListener("submit", (event) => {
  event.preventDefault();
  saveToken(getElement("#token", HTMLInputElement).value);
  tokenForm.reset();
});
bindQueryForm();
pollStatus();
