/** Client for feeddb, a sharded multi-region database for ranked feeds and search. */

export type * from "./api/answers.js";
export type * from "./api/cluster.js";
export type * from "./api/query.js";
export type * from "./api/schema.js";
export type * from "./api/write.js";
export type * from "./options.js";
export { Batch } from "./batch.js";
export { Client } from "./client.js";
export { AmbiguousReuseError, ApiError, DegradedError, FeedDBError, TransportError, WriteError } from "./errors.js";
export type { ErrorCode, OpFailure } from "./errors.js";
export { parseJSON, stringifyJSON } from "./json.js";
export { deriveOpId, generateOpId } from "./opId.js";
export { Writer } from "./writer.js";
