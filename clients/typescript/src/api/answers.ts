import type { Counter } from "./write.js";

/** An entity's values by field name. A timestamp is an RFC 3339 string. Reads take a type for them, which is not checked. */
export type Fields = Record<string, unknown>;

export type Reason =
  | "timeout"
  | "node_unreachable"
  | "region_unreachable"
  | "catching_up"
  | "overloaded"
  | "replication_lag"
  | "schema_not_ready"
  | "node_error";

/** The needed shards that are absent from an answer (missing) or may be over 5 s behind (stale). */
export interface Coverage {
  degraded: boolean;
  missing_shards: number[];
  stale_shards: number[];
  /** Read from another region, so they may lack this region's latest immediate writes. Absent if there are none. */
  remote_shards?: number[];
  max_lag_ms: number;
  reasons: Reason[];
}

export interface QueryResponse<F = Fields> extends Coverage {
  /** By score descending, then by id. */
  hits: Hit<F>[];
  /** True if the query ran with empty lists because the viewer's shard is missing. */
  viewer_missing: boolean;
  viewer_found?: boolean;
  /** Present with a similarity. False only if no better hit exists. */
  approximate?: boolean;
  /** Present with a similarity. False if the viewer has no vector or is missing. */
  similarity_used?: boolean;
  next_cursor?: string;
  took_ms: number;
  /** Present if the query has count. */
  count?: Count;
  /** Present if the query has explain and ids: each id that is no hit, in their order. */
  omitted?: Omission[];
  explain?: CallTrace[];
  /** The response's X-Request-Id, which the slow query log has too. */
  requestId?: string;
}

export interface Hit<F = Fields> {
  id: string;
  shard: number;
  score: number;
  fields: F;
  deleted?: boolean;
  source?: string;
  /** True for a random hit at one of the positions of explore. */
  explored?: boolean;
}

/** The matches on the shards that are not missing, whatever the caps, the limit and the cursor. */
export interface Count {
  value: number;
  /** False for an estimate, which is typically within 3%, and for a lower bound. */
  exact: boolean;
  /** True if the count did not finish, so that value is a lower bound. */
  at_least?: boolean;
}

/** The first reason that applies, in this order. */
export interface Omission {
  id: string;
  reason:
    | "shard_missing"
    | "not_found"
    | "deleted"
    | "excluded"
    | `filters[${number}]`
    | "text"
    | "sources"
    | "similarity"
    | "rerank"
    | "cap"
    | "limit";
}

/** One call to a storage node. */
export interface CallTrace {
  node: string;
  purpose: string;
  outcome: string;
  viewer_lookup: boolean;
  shards: number;
  merged_shards: number;
  hits: number;
  candidates: number;
  sent_ms: number;
  took_ms: number;
  node_ms: number;
}

export interface EntityResponse<F = Fields> extends Coverage {
  id: string;
  shard: number;
  /** Absent if the entity is not visible. */
  fields?: F;
  deleted?: boolean;
  took_ms: number;
  requestId?: string;
}

export interface IncrementsResponse {
  /** The counters whose increments do not sum to 0. */
  counters: IncrementedCounter[];
  max_lag_ms?: number;
  /** Set if a stale replica answered. unincremented_counters then has the other stored counters. */
  stale?: boolean;
  unincremented_counters?: IncrementedCounter[];
  retention_cutoff?: string;
}

/** The two parts of a counter's value. */
export interface IncrementedCounter {
  id: string;
  field: string;
  initial: Counter;
  increments: Counter;
  /** Set for a decayed counter, whose initial and increments are 0. */
  decayed?: { initial: number; increments: number; at: string };
}
