import type { Visibility } from "./api/write.js";

export interface ClientOptions {
  /** Routers of the nearest region, such as "http://127.0.0.1:7100". A slower one gets fewer requests. */
  urls: string | readonly string[];
  /** Routers of other regions, used while none of urls responds or reaches the needed shards. */
  fallbackUrls?: string | readonly string[];
  /** The bearer token. */
  token?: string;
  /** For https. The default trusts the certificate authorities of Node.js. */
  tls?: TlsOptions;
  /** Makes reads return a degraded answer instead of throwing DegradedError. */
  allowDegraded?: boolean;
  /** The timeout of one attempt of a request that has no deadline_ms. The default is 15,000. */
  requestTimeoutMs?: number;
  /** How long after its deadline_ms a read moves to the next router. The default is 1,000. */
  readTimeoutMarginMs?: number;
  /** How long unacknowledged ops are resent. The default is 30,000. */
  retryTimeoutMs?: number;
}

/** Each value is the content of a PEM file, not its path. */
export interface TlsOptions {
  /** A cluster's own certificate authority. */
  ca?: string | Uint8Array;
  /** A client certificate and its key, for a proxy that requires one. */
  cert?: string | Uint8Array;
  key?: string | Uint8Array;
}

export interface CallOptions {
  /** Ends the call. A write then throws a WriteError, and any other call a TransportError. */
  signal?: AbortSignal;
  /** Sent as X-Request-Id, by which the slow query log names the request. It is ignored unless it is printable ASCII. */
  requestId?: string;
}

export interface ReadOptions extends CallOptions {
  /** Overrides the client's option. */
  allowDegraded?: boolean;
}

export interface EntityOptions extends ReadOptions {
  deadlineMs?: number;
  /** The default is all fields, with the sets. */
  fields?: readonly string[];
  /** Needs the write token. */
  includeDeleted?: boolean;
}

export interface SchemaOptions extends CallOptions {
  /** Fails with version_mismatch unless the collection is at this version, which is 0 if it does not exist. */
  ifVersion?: number;
}

export interface WriteOptions extends CallOptions {
  /** Sent only if it is set. */
  visibility?: Visibility;
}

export interface WriterOptions extends WriteOptions {
  /** The most ops in one request. The default is 1,000 and the maximum 5,000. */
  batchSize?: number;
  /** The most requests in flight. The default is 4. */
  concurrency?: number;
}
