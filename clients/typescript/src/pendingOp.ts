// The state of ops across the attempts of a write. This module does no I/O.

import type { EntityState, HiddenOp, Op, Visibility, WriteResult } from "./api/write.js";
import { ApiError, type ErrorCode, type OpFailure, TransportError, WriteError } from "./errors.js";
import { stringifyAtDepth } from "./json.js";
import { generateOpId } from "./opId.js";
import type { Response } from "./response.js";

// A request uses half of the server's limits, which leaves room for the op ids.
export const MAX_REQUEST_OPS = 5000;
const MAX_REQUEST_BYTES = 8 * 2 ** 20 - 64 * 2 ** 10;
/** An op is inside the body's object and its array of ops. */
const OP_DEPTH = 2;
const OP_ID_TIME_CODES: readonly ErrorCode[] = ["op_id_expired", "op_id_in_future", "op_id_early"];

export interface EncodedOp {
  readonly text: string;
  readonly byteCount: number;
  /** The op_id in text, if it has one. */
  readonly callerOpId: string | undefined;
  readonly hasSet: boolean;
}

/** Takes the op at index in the caller's list, and its JSON. */
export function createEncodedOp(op: Op, index: number, text: string): EncodedOp {
  const byteCount = Buffer.byteLength(text);
  if (byteCount > MAX_REQUEST_BYTES) throw new RangeError(`ops[${index}] has ${byteCount} bytes; the limit is ${MAX_REQUEST_BYTES}`);
  return { text, byteCount, callerOpId: op.op_id || undefined, hasSet: Boolean(op.set) };
}

export function encodeOp(op: Op, index: number): EncodedOp {
  // A caller without type checking can pass anything.
  if (typeof (op as Op | null)?.collection !== "string") throw new TypeError(`ops[${index}] is not an op; expected an object with collection and id`);
  for (const amounts of [op.increment, op.initial]) {
    for (const [field, amount] of Object.entries(amounts ?? {})) {
      if (typeof amount === "number" && Math.abs(amount) > Number.MAX_SAFE_INTEGER) {
        throw new RangeError(`ops[${index}] has ${amount} for the counter "${field}", which may have been rounded; pass a bigint, or { value } for a decayed counter`);
      }
    }
  }
  return createEncodedOp(op, index, stringifyAtDepth(op.op_id === undefined || op.op_id ? op : { ...op, op_id: undefined }, OP_DEPTH));
}

/** Returns the JSON of an op that has no op_id, with opId. */
export function appendOpId(text: string, opId: string): string {
  return `${text.slice(0, -1)},"op_id":"${opId}"}`;
}

/** One op of a write. Every attempt has the same op_id, so the op counts once, and keeps the position of its earliest attempt. */
export class PendingOp {
  /** The caller's, or else assigned at the first attempt. */
  opId: string | undefined;
  isAcknowledged = false;
  mayBeLogged = false;
  /** A Writer continues its attempts apart from the other ops of its request. */
  isDeferred = false;
  /** The latest among its attempts. */
  expiryMs = 0;
  entityState: EntityState | undefined;
  /** The result of the last attempt that failed. A permanent one ends the op's attempts. */
  failure: ApiError | TransportError | undefined;
  isPermanent = false;
  #isOpIdRenewed = false;

  constructor(readonly encoded: EncodedOp) {
    this.opId = encoded.callerOpId;
  }

  /** Returns the op with its op_id. A new one has the time nowMs. */
  encodeAttempt(nowMs: number): string {
    return this.encoded.callerOpId ? this.encoded.text : appendOpId(this.encoded.text, (this.opId ??= generateOpId(nowMs)));
  }

  recordFailure(error: ApiError | TransportError, isRefused: boolean, isRetryable: boolean): void {
    this.failure = error;
    this.isPermanent = !isRetryable;
    this.mayBeLogged ||= !isRefused;
    if (error instanceof ApiError && OP_ID_TIME_CODES.includes(error.code)) this.#renewOpId();
  }

  /** Replaces, once, an op_id that the client dated before a correction of the cluster's time, if it is unused. */
  #renewOpId(): void {
    if (this.mayBeLogged || this.encoded.callerOpId || this.#isOpIdRenewed) return;
    this.opId = undefined;
    this.#isOpIdRenewed = true;
    this.isPermanent = false;
  }
}

/** Returns how many of ops, from start on, fit one request of at most maxOpCount ops. */
export function countRequestOps(ops: readonly PendingOp[], start: number, maxOpCount: number): number {
  let byteCount = 0;
  const candidates = ops.slice(start, start + maxOpCount);
  const excessIndex = candidates.findIndex((op) => (byteCount += op.encoded.byteCount) > MAX_REQUEST_BYTES);
  return excessIndex < 0 ? candidates.length : excessIndex;
}

/** Returns the body of POST /v1/write. */
export function encodeRequest(afterToken: string, visibility: Visibility | undefined, ops: readonly string[]): string {
  return `${JSON.stringify({ after: afterToken || undefined, visibility, ops: [] }).slice(0, -2)}${ops.join(",")}]}`;
}

/** Records the result of each op of an attempt. */
export function recordResponse(ops: readonly PendingOp[], response: Response): void {
  const { acknowledged = 0, failures = [], hidden = [] } = response.body;
  if (failures.length === 0 && (response.error || acknowledged !== ops.length)) {
    recordRequestFailure(ops, response);
    return;
  }
  for (const { index, entity } of hidden) {
    if (ops[index]) ops[index].entityState = entity;
  }
  const failuresByIndex = new Map(failures.map((failure) => [failure.index, failure]));
  const areOthersAcknowledged = acknowledged + failuresByIndex.size === ops.length; // A request with an invalid op applies none.
  const causes = new Map<string, ApiError>(); // An error's stack trace is costly, and thousands of ops may share one.
  for (const [index, op] of ops.entries()) {
    const failure = failuresByIndex.get(index);
    if (failure) {
      const message = failure.message ?? response.body.error?.message ?? "";
      const cause = causes.get(failure.code + message) ?? response.createError(failure.code, message);
      causes.set(failure.code + message, cause);
      op.recordFailure(cause, failure.outcome === "refused", failure.retryable);
    } else if (areOthersAcknowledged) {
      op.isAcknowledged = op.mayBeLogged = true;
    }
  }
}

/** Records a failure that names no individual ops. */
function recordRequestFailure(ops: readonly PendingOp[], response: Response): void {
  let error = response.error ?? new TransportError(`a write of ${ops.length} ops was answered without their acknowledgement`, true);
  // A router before 0.4.0 has no code of its own for this. The message of an op's error starts with "ops[".
  const isOlderRouter = response.code === "unknown_field" && response.body.error?.message.startsWith("visibility is an unknown key") === true;
  if (isOlderRouter) error = response.createError("visibility_unsupported", "the router does not support visibility; upgrade it to 0.4.0 or later, or omit visibility");
  const isRefused = error instanceof TransportError ? !error.wasSent : response.isRefusal() || error.code === "not_ready";
  const isRetryable = isOlderRouter || error instanceof TransportError || response.isRetryable();
  for (const op of ops) op.recordFailure(error, isRefused, isRetryable);
}

export function describeFailure(op: PendingOp, index: number): OpFailure {
  return { index, outcome: op.mayBeLogged ? "unknown" : "refused", opId: op.opId, cause: op.failure };
}

/** Throws WriteError unless all ops are acknowledged. */
export function getWriteResult(ops: readonly PendingOp[]): WriteResult {
  const failures: OpFailure[] = [];
  const hidden: HiddenOp[] = [];
  for (const [index, op] of ops.entries()) {
    if (!op.isAcknowledged) failures.push(describeFailure(op, index));
    else if (op.entityState) hidden.push({ index, entity: op.entityState });
  }
  if (failures[0]) throw new WriteError([failures[0], ...failures.slice(1)]);
  return { ignored: hidden.filter(({ entity }) => entity === "purged").length, hidden };
}
