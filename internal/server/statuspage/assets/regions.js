// Shows each region's shards and nodes, and the links between regions.

/** @import {NodeStatus, ProcessState, RegionStatus, Status} from "./api.js" */
import { compareNames, createElement, fillTable, formatLag, formatNumber, getElement, setText } from "./dom.js";
import { findNodeFault, isRegionUnreachable } from "./health.js";

const BUTTON_LABELS = { running: "Kill", cut_off: "Kill", paused: "Resume", exited: "Restart" };

// Elements are rebuilt only when the nodes change, so that buttons keep their focus.
let layoutKey = "";
/** @type {((status: Status) => void)[]} */
let updaters = [];
/** @type {Status | undefined} */
let latestStatus;
/** @type {Map<string, ProcessState>} Empty in a deployment. */
let processStates = new Map();

/** @param {Record<string, ProcessState>} states */
export function renderProcessStates(states) {
  processStates = new Map(Object.entries(states));
  if (latestStatus) renderRegions(latestStatus);
}

/** @param {Status} status */
export function renderRegions(status) {
  latestStatus = status;
  const key = JSON.stringify([status.router, status.shard_count, status.nodes.map((node) => node.id)]);
  if (key !== layoutKey) {
    [layoutKey, updaters] = [key, []];
    getElement("#regions", HTMLElement).replaceChildren(...status.regions.map((_, index) => createRegionCard(status, index)));
  }
  for (const update of updaters) update(status);
  renderLinks(status);
}

/** @param {Status} status @param {number} regionIndex */
function createRegionCard(status, regionIndex) {
  const name = status.regions[regionIndex].region;
  const cells = Array.from({ length: status.shard_count }, () => createElement("i", {}));
  const counts = createElement("p", { class: "legend" });
  updaters.push((next) => updateShards(next, next.regions[regionIndex], cells, counts));
  const rows = status.nodes.flatMap((node, index) => (node.region === name ? [{ index, row: createNodeRow(status, index) }] : []));
  const table = createElement("table", { class: "nodes" });
  updaters.push((next) => {
    const ordered = [...rows].sort((a, b) => compareNodes(next.nodes[a.index], next.nodes[b.index])).map(({ row }) => row);
    // A row that moved under the pointer would put another node's button there.
    const isChanged = ordered.some((row, position) => table.children[position] !== row);
    if (isChanged && !table.querySelector("button:hover")) table.replaceChildren(...ordered);
  });
  const partitionButton = createElement("button", { class: "local", "data-action": "partition", "data-target": name }, "Cut off");
  return createElement("section", { class: "card", "data-region": name },
    createElement("div", { class: "heading" }, createElement("h3", {}, `Region ${name}`), partitionButton),
    counts,
    createElement("div", { class: "shards", "aria-hidden": "true" }, ...cells),
    createElement("div", { class: "scroll" }, table));
}

/** Puts the nodes with a fault first, where no scrolling hides them. @param {NodeStatus} a @param {NodeStatus} b */
function compareNodes(a, b) {
  return Number(!findNodeFault(a)) - Number(!findNodeFault(b)) || compareNames(a.id, b.id);
}

/** @param {Status} status @param {RegionStatus} region @param {Element[]} cells @param {Element} counts */
function updateShards(status, region, cells, counts) {
  const isUnknown = isRegionUnreachable(status, region.region) &&
    status.nodes.some((node) => node.region === region.region && processStates.get(node.id) !== "exited");
  const [missing, stale] = [new Set(region.missing_shards), new Set(region.stale_shards)];
  cells.forEach((cell, shard) => {
    const state = isUnknown ? "unknown" : missing.has(shard) ? "missing" : stale.has(shard) ? "stale" : "current";
    cell.setAttribute("class", `shard ${state}`);
    cell.setAttribute("title", `Shard ${shard}: ${state}`);
  });
  setText(counts, isUnknown ? `${status.router} cannot reach this region. If it is only cut off, it still serves its own clients.`
    : `${cells.length - missing.size - stale.size} current, ${stale.size} stale, ${missing.size} missing`);
}

/** @param {Status} status @param {number} nodeIndex */
function createNodeRow(status, nodeIndex) {
  const id = status.nodes[nodeIndex].id;
  const [roles, state] = [createElement("td", { class: "muted" }), createElement("td", {})];
  const button = createElement("button", { class: "local", "data-target": id });
  button.toggleAttribute("disabled", id === status.router); // Without its router the page could not restart it.
  updaters.push((next) => {
    const node = next.nodes[nodeIndex];
    setText(roles, node.roles.join(", "));
    setText(state, ...(node.reachable ? describeReachableNode(node) : describeUnreachableNode(next, node)));
    state.setAttribute("title", node.error ?? "");
    const label = BUTTON_LABELS[processStates.get(id) ?? "running"];
    setText(button, label);
    button.setAttribute("data-action", label.toLowerCase());
    button.setAttribute("aria-label", `${label} ${id}`);
  });
  return createElement("tr", {}, createElement("td", {}, id), roles, state, createElement("td", {}, button));
}

/** @param {Status} status @param {NodeStatus} node @returns {[text: string, className: string]} */
function describeUnreachableNode(status, { id, region }) {
  const state = processStates.get(id);
  if (state === "exited") return ["stopped", "missing"];
  if (state === "paused") return ["paused", "missing"];
  if (state === "cut_off") return ["cut off", "stale"];
  const hasLink = status.nodes.some(({ storage }) => storage?.links.some((link) => link.node === id && link.reachable));
  if (hasLink) return ["seen only by peers", "stale"];
  return ["unreachable", isRegionUnreachable(status, region) ? "muted" : "missing"];
}

/** @param {NodeStatus} node @returns {[text: string, className: string]} */
function describeReachableNode(node) {
  const [fault, { storage }] = [findNodeFault(node), node];
  if (fault) return [`${fault}, ${formatNumber(node.round_trip_ms)} ms`, "stale"];
  if (!storage) return ["up", "current"];
  if (storage.serving_shards < storage.assigned_shards) return [`${storage.serving_shards} of ${storage.assigned_shards} shards`, "missing"];
  if (storage.stale_shards > 0) return [`lag ${formatLag(storage.max_lag_ms)}`, "stale"];
  return [`${storage.serving_shards} shards`, "current"];
}

/** @param {Status} status */
function renderLinks(status) {
  const regionByNode = new Map(status.nodes.map((node) => [node.id, node.region]));
  /** @param {string} from @param {string} to */
  const listLinks = (from, to) =>
    status.nodes.filter((node) => node.region === from).flatMap((node) => node.storage?.links ?? []).filter((link) => regionByNode.get(link.node) === to);
  const names = status.regions.map(({ region }) => region);
  const rows = names.flatMap((first, index) => names.slice(index + 1).map((second) => {
    const links = [...listLinks(first, second), ...listLinks(second, first)];
    const roundTrips = links.filter((link) => link.reachable).map((link) => link.round_trip_ms);
    const [text, className] = describeLinks(roundTrips.length, links.length);
    return [`${first} ↔ ${second}`, createElement("span", { class: className }, text), roundTrips.length > 0 ? `${formatNumber(Math.min(...roundTrips))} ms` : ""];
  }));
  fillTable("#links", ["Regions", "State", "Round trip"], rows);
}

/** @param {number} reachableCount @param {number} linkCount */
function describeLinks(reachableCount, linkCount) {
  if (linkCount === 0) return ["unknown", "muted"];
  if (reachableCount === 0) return ["down", "missing"];
  return reachableCount < linkCount ? [`${reachableCount} of ${linkCount} up`, "stale"] : ["up", "current"];
}
