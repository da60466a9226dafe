// Calls the router that served the page. api/openapi.yaml defines the bodies.

import { parseJSON } from "./json.js";

/**
 * @typedef {{node: string, reachable: boolean, round_trip_ms: number}} Link
 * @typedef {{assigned_shards: number, serving_shards: number, stale_shards: number, max_lag_ms: number,
 *   backlog_entries: number, applied_entries: number, links: Link[]}} StorageStatus
 * @typedef {"queries" | "degraded_queries" | "refused_requests" | "acknowledged_ops" | "failed_ops"} Counter
 * @typedef {{upper_bound_ms: number, count: number}} LatencyBucket
 * @typedef {Record<Counter, number> & {query_latency: LatencyBucket[]}} Traffic
 * @typedef {{id: string, region: string, roles: string[], reachable: boolean, error?: string,
 *   round_trip_ms: number, slow?: boolean, breaker?: string, storage?: StorageStatus, traffic?: Traffic}} NodeStatus
 * @typedef {{region: string, missing_shards: number[], stale_shards: number[]}} RegionStatus
 * @typedef {{router: string, healthy: boolean, shard_count: number, collections: string[],
 *   regions: RegionStatus[], nodes: NodeStatus[]}} Status
 * @typedef {{id: string, shard: number, score: number, fields: Record<string, unknown>}} Hit Optional keys may follow.
 * @typedef {{hits: Hit[], degraded: boolean, missing_shards: number[], stale_shards: number[],
 *   max_lag_ms: number, reasons: string[], took_ms: number, viewer_found?: boolean, viewer_missing: boolean,
 *   count?: {value: number, exact: boolean, at_least?: boolean}, omitted?: {id: string, reason: string}[],
 *   explain?: Record<string, unknown>[]}} Answer
 * @typedef {"running" | "cut_off" | "paused" | "exited"} ProcessState
 * @typedef {{faults: string[], nodes: Record<string, ProcessState>}} LocalState
 */

const TIMEOUT_MS = 10_000;
const TOKEN_KEY = "feeddb-token";
const ACCESS_STATUSES = [401, 403];

export class APIError extends Error {
  /** @param {number} status @param {{code: string, message: string}} body */
  constructor(status, body) {
    super(`${body.code}: ${body.message}`);
    this.status = status;
  }
}

/** @param {string} token Kept until the tab closes. */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

export function hasToken() {
  return Boolean(sessionStorage.getItem(TOKEN_KEY));
}

/**
 * @param {string} path
 * @param {string} [body] If given, the request is a POST.
 * @returns {Promise<any>}
 */
export async function callRouter(path, body) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(path, {
    method: body === undefined ? "GET" : "POST",
    headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
    body,
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const text = await response.text();
  // The refusal of a token that has been replaced meanwhile must not reopen the token form.
  if (ACCESS_STATUSES.includes(response.status) && token !== sessionStorage.getItem(TOKEN_KEY)) return callRouter(path, body);
  if (!response.headers.get("Content-Type")?.includes("json")) throw new APIError(response.status, { code: `HTTP ${response.status}`, message: "the response is not from a router" });
  const result = parseJSON(text);
  if (!response.ok) throw new APIError(response.status, result.error);
  return result;
}

/** @param {unknown} error */
export function isAccessError(error) {
  return error instanceof APIError && ACCESS_STATUSES.includes(error.status);
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof APIError ? error.message : `The router does not answer (${error}).`;
}
