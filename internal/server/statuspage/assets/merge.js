// Shows the progress of merging a backlog of log entries.

/** @import {Status} from "./api.js" */
import { computeSum, formatNumber, getElement, setText } from "./dom.js";

// The largest backlog of the current merge, and when it was last seen.
let peak = { backlog: 0, seconds: 0 };

/** @param {Status} status @param {number} seconds */
export function renderMerge(status, seconds) {
  // A current node's backlog is only the writes in flight.
  const backlog = computeSum(status.nodes.map(({ storage }) =>
    (storage && (storage.stale_shards > 0 || storage.serving_shards < storage.assigned_shards) ? storage.backlog_entries : 0)));
  if (backlog === 0 || backlog >= peak.backlog) peak = { backlog, seconds };
  const isWaiting = status.regions.some((region) => region.stale_shards.length > 0);
  const progress = getElement("#merge-progress", HTMLProgressElement);
  if (backlog === 0) {
    progress.value = isWaiting ? 0 : 1;
    setText("#merge-text", isWaiting ? "Waiting for unreachable replicas. The merge starts when they return." : "Nothing to merge among the reachable nodes.");
    return;
  }
  const mergedCount = peak.backlog - backlog;
  const estimate = mergedCount > 0 ? `about ${Math.ceil((backlog * (seconds - peak.seconds)) / mergedCount)} s left` : "estimating the time left";
  progress.value = mergedCount / peak.backlog;
  setText("#merge-text", `${formatNumber(backlog)} entries to merge, ${estimate}.`);
}
