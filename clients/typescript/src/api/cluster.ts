/** The cluster as one router observes it. */
export interface Status {
  router: string;
  region: string;
  /** True if every node is reachable and no region has a missing or stale shard. */
  healthy: boolean;
  shard_count: number;
  map_epoch: number;
  collections: string[];
  regions: RegionStatus[];
  nodes: NodeStatus[];
}

export interface RegionStatus {
  region: string;
  missing_shards: number[];
  stale_shards: number[];
}

export interface NodeStatus {
  id: string;
  region: string;
  machine: string;
  roles: string[];
  url: string;
  reachable: boolean;
  error?: string;
  round_trip_ms: number;
  slow?: boolean;
  breaker?: "closed" | "open" | "recovering";
  storage?: StorageStatus;
  traffic?: Traffic;
}

export interface StorageStatus {
  assigned_shards: number;
  serving_shards: number;
  stale_shards: number;
  max_lag_ms: number;
  backlog_entries: number;
  applied_entries: number;
  log_bytes: number;
  links: Link[];
}

/** A storage node's connection to one replication peer. */
export interface Link {
  node: string;
  reachable: boolean;
  round_trip_ms: number;
}

/** A router's counters since it started. */
export interface Traffic {
  queries: number;
  degraded_queries: number;
  refused_requests: number;
  acknowledged_ops: number;
  failed_ops: number;
  calls: number;
  hedges: number;
  /** A cumulative histogram in ascending order. */
  query_latency: LatencyBucket[];
}

export interface LatencyBucket {
  upper_bound_ms: number;
  count: number;
}

export interface ShardList {
  shards: Shard[];
}

export interface Shard {
  shard: number;
  replicas: Replica[];
}

/** If digests were requested, a full replica has either digest or error. */
export interface Replica {
  node: string;
  region: string;
  kind: "full" | "log";
  digest?: string;
  error?: string;
}

export interface NodeList {
  map_epoch: number;
  /** The schema leader, or "" if no reachable node is. */
  leader: string;
  moving_shards: number;
  /** True if no change of replicas or voters is in progress or due. */
  settled: boolean;
  nodes: Member[];
}

export interface Member {
  id: string;
  region: string;
  machine: string;
  roles: string[];
  address: string;
  state: "active" | "draining" | "dead" | "unlisted";
  reachable: boolean;
  full_shards: number;
  log_shards: number;
  joining_shards: number;
  awaited_voters?: string[];
  blocked_by?: string[];
  full_targets?: string[];
}

export interface DrainRequest {
  /** A running, unlisted node that joins and takes over the drained node's replicas. */
  successor?: string;
  /** Accepts the loss of a region's log replicas, or of writes that only unreachable nodes hold. */
  force?: boolean;
}

export interface MembershipChange {
  map_epoch: number;
}

export interface StopCheck {
  safe: boolean;
  reasons: string[];
}
