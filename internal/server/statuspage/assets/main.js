// Polls the cluster's status, and shows how old the result is.

/** @import {Status} from "./api.js" */
import { renderAnswerAge } from "./answer.js";
import { callRouter, describeError, isAccessError } from "./api.js";
import { renderCharts } from "./charts.js";
import { bindControls, clearFaults, refreshControls } from "./controls.js";
import { formatAge, getElement, setText } from "./dom.js";
import { clearOutageErrors } from "./errors.js";
import { describeHealth } from "./health.js";
import { renderMerge } from "./merge.js";
import { bindQueryForm, renderCollections } from "./query.js";
import { renderRegions } from "./regions.js";
import { bindTokenForm, showTokenForm } from "./token.js";

const MIN_POLL_INTERVAL_MS = 1000;
// One status request calls every node, so a large cluster is polled less often.
const POLL_INTERVAL_PER_NODE_MS = 5;
// A working router waits at most 2 s for a silent node before it answers.
const OVERDUE_MS = 2200;
const AGE_INTERVAL_MS = 500;

const content = getElement("main", HTMLElement);
/** @type {number | undefined} */
let updatedAtMS;

async function pollStatus() {
  const startMS = performance.now();
  const overdueTimer = setTimeout(renderOverdue, OVERDUE_MS);
  let nodeCount = 0;
  try {
    /** @type {Status} */
    const status = await callRouter("v1/status");
    [nodeCount, updatedAtMS] = [status.nodes.length, performance.now()];
    renderStatus(status, startMS / 1000);
    clearOutageErrors(startMS);
    refreshControls();
  } catch (error) {
    // An outdated grid would look like a healthy cluster, so it is hidden.
    content.hidden = true;
    renderUnknown(describeError(error));
    if (isAccessError(error)) showTokenForm();
  }
  clearTimeout(overdueTimer);
  renderAges();
  setTimeout(pollStatus, startMS + Math.max(MIN_POLL_INTERVAL_MS, nodeCount * POLL_INTERVAL_PER_NODE_MS) - performance.now());
}

/** @param {Status} status @param {number} seconds */
function renderStatus(status, seconds) {
  content.hidden = false;
  content.classList.remove("is-outdated");
  setText("#status-error", "");
  const [health, className] = describeHealth(status);
  setText("#health", health, `badge ${className}`);
  const reachableCount = status.nodes.filter((node) => node.reachable).length;
  setText("#summary", `${status.router} reaches ${reachableCount} of ${status.nodes.length} nodes.`);
  renderRegions(status);
  renderCharts(status, seconds);
  renderMerge(status, seconds);
  renderCollections(status.collections);
}

function renderOverdue() {
  content.classList.add("is-outdated");
  renderUnknown("The router does not answer. Another router's page may show the cluster.");
}

/** @param {string} cause */
function renderUnknown(cause) {
  setText("#health", "Unknown", "badge muted");
  setText("#summary", "");
  clearFaults();
  setText("#status-error", cause);
}

function renderAges() {
  if (updatedAtMS !== undefined) setText("#status-age", `Updated ${formatAge(updatedAtMS)}.`);
  renderAnswerAge();
}

bindTokenForm();
bindControls();
bindQueryForm();
setInterval(renderAges, AGE_INTERVAL_MS);
pollStatus();
