// Summarizes a status by its worst effect on answers.

/** @import {RegionStatus, Status} from "./api.js" */
import { formatCount } from "./dom.js";

/** @param {Status} status @param {string} region */
export function isRegionUnreachable(status, region) {
  return !status.nodes.some((node) => node.region === region && node.reachable);
}

/** @param {Status} status @returns {[text: string, className: string]} */
export function describeHealth(status) {
  if (status.healthy) return ["Healthy", "current"];
  const unreachableRegions = status.regions.filter(({ region }) => isRegionUnreachable(status, region));
  const observedRegions = status.regions.filter((region) => !unreachableRegions.includes(region));
  const outages = [...unreachableRegions.map(({ region }) => `Region ${region} unreachable`), ...describeShards(observedRegions, "missing")];
  const warnings = [...describeShards(observedRegions, "stale"), ...observedRegions.flatMap(({ region }) => describeRouters(status, region))];
  if (outages.length + warnings.length > 0) return [[...outages, ...warnings].join("; "), outages.length > 0 ? "missing" : "stale"];
  return [`All shards current; ${formatCount(status.nodes.filter((node) => !node.reachable).length, "node")} unreachable`, "accent"];
}

/** @param {RegionStatus[]} regions @param {"missing" | "stale"} state */
function describeShards(regions, state) {
  const affected = regions.filter((region) => region[`${state}_shards`].length > 0);
  const shards = new Set(affected.flatMap((region) => region[`${state}_shards`]));
  return shards.size > 0 ? [`${formatCount(shards.size, "shard")} ${state} in ${affected.map(({ region }) => region).join(", ")}`] : [];
}

/** @param {Status} status @param {string} region */
function describeRouters(status, region) {
  const routers = status.nodes.filter((node) => node.region === region && node.roles.includes("router"));
  return routers.length > 0 && !routers.some((node) => node.reachable) ? [`No router reachable in ${region}`] : [];
}
