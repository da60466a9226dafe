// Summarizes a status by its worst effect on answers, and names the nodes that cause it.

/** @import {NodeStatus, RegionStatus, Status} from "./api.js" */
import { compareNames, formatCount } from "./dom.js";

const MAX_NAMED_NODES = 3;
const NODE_FAULTS = /** @type {const} */ (["unreachable", "failing", "slow"]);

/** @param {Status} status @param {string} region */
export function isRegionUnreachable(status, region) {
  return !status.nodes.some((node) => node.region === region && node.reachable);
}

/** @param {NodeStatus} node @returns {typeof NODE_FAULTS[number] | undefined} */
export function findNodeFault(node) {
  if (!node.reachable) return "unreachable";
  if (node.slow) return "slow";
  return node.breaker === "open" ? "failing" : undefined;
}

/** @param {Status} status @returns {[text: string, className: string]} */
export function describeHealth(status) {
  const unreachableRegions = status.regions.filter(({ region }) => isRegionUnreachable(status, region));
  const regions = status.regions.filter((region) => !unreachableRegions.includes(region));
  const causes = describeNodeFaults(status.nodes.filter((node) => regions.some(({ region }) => region === node.region)));
  if (status.healthy && causes.length === 0) return ["Healthy", "current"];
  const lostShards = new Set(regions[0]?.missing_shards.filter((shard) => regions.every((region) => region.missing_shards.includes(shard))));
  const outages = [
    ...unreachableRegions.map(({ region }) => `Region ${region} unreachable`),
    ...(lostShards.size > 0 ? [`${formatCount(lostShards.size, "shard")} missing`] : []),
  ];
  const warnings = [
    ...describeShards(regions, (region) => region.missing_shards.filter((shard) => !lostShards.has(shard)), "read remotely"),
    ...describeShards(regions, (region) => region.stale_shards, "stale"),
    ...regions.flatMap(({ region }) => describeRouters(status, region)),
  ];
  if (outages.length + warnings.length === 0) return [["All shards current", ...causes].join("; "), "accent"];
  return [[...outages, ...warnings, ...causes].join("; "), outages.length > 0 ? "missing" : "stale"];
}

/** @param {NodeStatus[]} nodes */
function describeNodeFaults(nodes) {
  return NODE_FAULTS.flatMap((fault) => {
    const ids = nodes.filter((node) => findNodeFault(node) === fault).map((node) => node.id).sort(compareNames);
    const others = ids.length > MAX_NAMED_NODES ? ` and ${ids.length - MAX_NAMED_NODES} more` : "";
    return ids.length > 0 ? [`${ids.slice(0, MAX_NAMED_NODES).join(", ")}${others} ${fault}`] : [];
  });
}

/** @param {RegionStatus[]} regions @param {(region: RegionStatus) => number[]} listShards @param {string} state */
function describeShards(regions, listShards, state) {
  const affected = regions.filter((region) => listShards(region).length > 0);
  const shards = new Set(affected.flatMap(listShards));
  return shards.size > 0 ? [`${formatCount(shards.size, "shard")} ${state} in ${affected.map(({ region }) => region).join(", ")}`] : [];
}

/** @param {Status} status @param {string} region */
function describeRouters(status, region) {
  const routers = status.nodes.filter((node) => node.region === region && node.roles.includes("router"));
  return routers.length > 0 && !routers.some((node) => node.reachable) ? [`No router reachable in ${region}`] : [];
}
