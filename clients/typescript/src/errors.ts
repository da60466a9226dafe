import type { Coverage } from "./api/answers.js";
import type { Outcome } from "./api/write.js";

/** The stable code of an ApiError. docs/api.md describes each, except visibility_unsupported, which a router before 0.4.0 causes. */
export type ErrorCode =
  | "invalid_json" | "invalid_request" | "missing_key" | "invalid_value" | "limit_exceeded" | "unknown_collection" | "unknown_field"
  | "unknown_rank_profile" | "invalid_schema" | "invalid_token" | "op_id_required" | "op_id_invalid" | "op_id_expired" | "op_id_in_future"
  | "unauthorized" | "forbidden" | "not_found" | "collection_not_found" | "entity_not_found" | "method_not_allowed" | "request_timeout"
  | "schema_conflict" | "version_mismatch" | "membership_conflict" | "body_too_large" | "unsupported_encoding" | "overloaded" | "internal"
  | "not_ready" | "index_not_ready" | "shard_missing" | "schema_leader_unreachable" | "replicas_unavailable" | "memory_full" | "disk_full" | "op_id_early"
  | "resend_required" | "outcome_unknown" | "timeout" | "visibility_unsupported";

/** The base class of the client's errors. An invalid argument throws a TypeError or RangeError instead. */
export class FeedDBError extends Error {
  override name = this.constructor.name;
}

/** An error from a router, or a proxy's refusal. */
export class ApiError extends FeedDBError {
  /** The response's X-Request-Id. */
  requestId?: string;
  /** Set if the response names shards, as with the code shard_missing. */
  coverage?: Coverage;

  constructor(
    readonly status: number,
    readonly code: ErrorCode,
    message: string,
    options?: { cause?: unknown },
  ) {
    super(`${code}: ${message}`, options);
  }
}

/** No response of a router arrived. If wasSent is false, no router received the request. */
export class TransportError extends FeedDBError {
  constructor(
    message: string,
    readonly wasSent: boolean,
    options?: { cause?: unknown },
  ) {
    super(message, options);
  }
}

/** An answer lacks shards or includes stale ones, and allowDegraded is not set. */
export class DegradedError extends FeedDBError {
  constructor(readonly coverage: Coverage) {
    const { missing_shards: missing, stale_shards: stale, reasons } = coverage;
    super(`degraded answer: ${missing.length} missing and ${stale.length} stale shards (${reasons.join(", ")}); set allowDegraded to receive it`);
  }
}

/** A call can be either the repetition of a failed write or a new event, so nothing was sent. A Batch never is ambiguous. */
export class AmbiguousReuseError extends FeedDBError {}

/** An op that was not acknowledged. */
export interface OpFailure {
  index: number;
  /** Covers all attempts: it is "refused" only if none of them can take effect. */
  outcome: Outcome;
  /** That of the op's attempts, if it had any. Sent again with this op_id, the op takes effect once. */
  opId?: string;
  /** Absent for a valid op that was not applied because another op failed. */
  cause?: ApiError | TransportError;
}

/** Some ops of a write were not acknowledged. All others were. */
export class WriteError extends FeedDBError {
  /** That of the first failure that is not the consequence of another. */
  declare readonly cause: ApiError | TransportError | undefined;

  constructor(readonly failures: readonly [OpFailure, ...OpFailure[]]) {
    const { index, outcome, cause } = failures.find((failure) => failure.cause) ?? failures[0];
    super(`ops[${index}]: outcome ${outcome}: ${cause?.message ?? "another op failed"} (unacknowledged ops: ${failures.length})`, { cause });
  }
}

/** @internal */
export function getCoverage({ degraded, missing_shards, stale_shards, remote_shards, max_lag_ms, reasons }: Coverage): Coverage {
  return { degraded, missing_shards, stale_shards, ...(remote_shards && { remote_shards }), max_lag_ms, reasons };
}
