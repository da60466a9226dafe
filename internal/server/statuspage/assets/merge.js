// Shows the progress of merging a backlog of log entries.

/** @import {Status} from "./api.js" */
import { computeSum, formatCount, formatNumber, getElement, setText } from "./dom.js";

// The largest backlog of the current merge, and when it was last seen.
let peak = { backlog: 0, seconds: 0 };
/** @type {Map<string, number | undefined>} */
let previousAppliedCounts = new Map();

/** @param {Status} status @param {number} seconds */
export function renderMerge(status, seconds) {
  const laggingNodes = status.nodes.flatMap(({ id, storage }) =>
    (storage && (storage.stale_shards > 0 || storage.serving_shards < storage.assigned_shards) ? [{ id, ...storage }] : []));
  const backlog = computeSum(laggingNodes.map((node) => node.backlog_entries));
  const appliedCount = computeSum(laggingNodes.map((node) => Math.max(0, node.applied_entries - (previousAppliedCounts.get(node.id) ?? Infinity))));
  previousAppliedCounts = new Map(status.nodes.map((node) => [node.id, node.storage?.applied_entries]));
  // backlog omits what unreachable peers hold. If it is less than one poll interval's work, it is only the writes in flight.
  const unreachablePeers = new Set(laggingNodes.flatMap((node) => node.links.filter((link) => !link.reachable).map((link) => link.node)));
  const isMerging = backlog > appliedCount;
  if (!isMerging || backlog >= peak.backlog) peak = { backlog: isMerging ? backlog : 0, seconds };

  const progress = getElement("#merge-progress", HTMLProgressElement);
  progress.hidden = !isMerging;
  if (!isMerging) {
    setText("#merge-text", describeWait(laggingNodes.length, unreachablePeers.size));
    return;
  }
  const mergedCount = peak.backlog - backlog;
  const estimate = mergedCount > 0 ? `about ${Math.ceil((backlog * (seconds - peak.seconds)) / mergedCount)} s left` : "estimating the time left";
  progress.value = mergedCount / peak.backlog;
  const omission = unreachablePeers.size > 0 ? ` That omits the entries of ${formatCount(unreachablePeers.size, "unreachable node")}.` : "";
  setText("#merge-text", `${formatNumber(backlog)} entries to merge, ${estimate}.${omission}`);
}

/** @param {number} laggingCount @param {number} unreachableCount */
function describeWait(laggingCount, unreachableCount) {
  if (unreachableCount > 0) return `Waiting for ${formatCount(unreachableCount, "unreachable node")}. The amount to merge is unknown until the links return.`;
  if (laggingCount > 0) return `No backlog. Waiting for ${formatCount(laggingCount, "node")} to prove that every write has arrived.`;
  return "Nothing to merge among the reachable nodes.";
}
