// The result of one HTTP request, and what it means for the next attempt.

import type { IncomingHttpHeaders } from "node:http";
import type { Coverage } from "./api/answers.js";
import type { HiddenOp, Outcome } from "./api/write.js";
import { ApiError, type ErrorCode, getCoverage, TransportError } from "./errors.js";
import { parseJSON } from "./json.js";

const REGION_FAILURE_CODES: readonly unknown[] = ["shard_missing", "replicas_unavailable", "outcome_unknown", "schema_leader_unreachable"];

/** The statuses by which a proxy refuses a request for a cause that a router has a code for. */
const PROXY_REFUSALS: Partial<Record<number, ErrorCode>> = {
  400: "invalid_request",
  401: "unauthorized",
  403: "forbidden",
  408: "request_timeout",
  413: "body_too_large",
  414: "limit_exceeded",
  415: "unsupported_encoding",
  429: "overloaded",
  431: "limit_exceeded",
};

export interface WriteFailure {
  index: number;
  outcome: Outcome;
  code: ErrorCode;
  message?: string;
  retryable: boolean;
}

/** The keys of the routers' responses that the client itself reads. */
interface Body extends Partial<Coverage> {
  error?: { code: ErrorCode; message: string };
  acknowledged?: number;
  hits?: unknown[];
  token?: string;
  failures?: WriteFailure[];
  hidden?: HiddenOp[];
}

export class Response {
  /** Empty unless it came from a router. */
  body: Body = {};
  /** The text of a page of an export, which may end within a character. */
  exportPage?: Buffer;
  error?: ApiError | TransportError;
  /** The URL has an untrusted certificate, or answered with a status such as 301 or 404 that is not a router's. */
  isFromWrongUrl = false;

  /** status is 0 if no response arrived. */
  constructor(
    readonly status = 0,
    private readonly headers: IncomingHttpHeaders = {},
  ) {}

  static fromFailure(error: ApiError | TransportError, isFromWrongUrl = false): Response {
    return Object.assign(new Response(), { error, isFromWrongUrl });
  }

  /** description names the request in an error. */
  static parse(description: string, status: number, headers: IncomingHttpHeaders, data: Buffer): Response {
    const response = new Response(status, headers);
    if (status === 200 && response.getHeader("feeddb-next-cursor")) {
      response.exportPage = data;
      return response;
    }
    const body = parseBody(data);
    if (body && (status === 200 || typeof body.error?.code === "string")) {
      response.body = body;
      if (status !== 200 && body.error) response.error = response.createError(body.error.code, body.error.message);
      return response;
    }
    const message = `status ${status} with a body that is not from feeddb: ${JSON.stringify(data.toString("utf8", 0, 200))}`;
    const code = PROXY_REFUSALS[status];
    response.isFromWrongUrl = !code && response.isRefusal();
    response.error = code ? response.createError(code, `a proxy refused the request: ${message}`) : new TransportError(`${description}: ${message}`, !response.isRefusal());
    return response;
  }

  createError(code: ErrorCode, message: string): ApiError {
    const error = new ApiError(this.status, code, message);
    error.requestId = this.requestId;
    if (this.body.missing_shards) error.coverage = getCoverage(this.body as Coverage);
    return error;
  }

  /** name is in lower case. */
  getHeader(name: string): string | undefined {
    const value = this.headers[name];
    return typeof value === "string" ? value : undefined;
  }

  get code(): ErrorCode | undefined {
    return this.error instanceof ApiError ? this.error.code : undefined;
  }

  get requestId(): string | undefined {
    return this.getHeader("x-request-id");
  }

  /** In Unix milliseconds, or 0. */
  get clusterTimeMs(): number {
    return Number(this.getHeader("feeddb-time")) || 0;
  }

  get retryAfterMs(): number {
    return 1000 * (Number(this.getHeader("retry-after")) || 0);
  }

  /** Reports whether it is a read's result, which no other router would improve. */
  isAnswer(): boolean {
    return (!this.error && !this.isBlank()) || this.code === "entity_not_found";
  }

  /** Reports whether shards are missing and there is no hit. A router that is cut off answers so at once. */
  isBlank(): boolean {
    return !this.error && Boolean(this.body.missing_shards?.length) && !this.body.hits?.length;
  }

  /** Reports whether it is a better result of a read than an earlier one that is no answer. */
  replaces(earlier: Response): boolean {
    return !this.error || (earlier.error !== undefined && !this.isRouterFailure());
  }

  /** Reports whether the status shows that nothing was applied. */
  isRefusal(): boolean {
    return this.status >= 300 && this.status < 500;
  }

  /** Reports whether the same request can succeed if it is sent again. */
  isRetryable(): boolean {
    return !this.isRefusal() || this.status === 408 || this.status === 429;
  }

  /** Reports whether another router could do better. Repeating a request after an overload would add to it. */
  isRouterFailure(): boolean {
    return this.error instanceof TransportError || this.code === "not_ready" || this.code === "internal";
  }

  /** Reports whether the router could not reach nodes that another region may reach. An overload is excluded. */
  isRegionFailure(): boolean {
    if (!REGION_FAILURE_CODES.includes(this.code)) return false;
    const { failures, reasons } = this.body;
    return failures?.length ? failures.some((failure) => failure.retryable && failure.code !== "overloaded") : !reasons?.includes("overloaded");
  }

  /** Returns the body of a successful response, or throws its error. */
  getBody(): unknown {
    if (this.error) throw this.error;
    return this.body;
  }
}

/** Returns undefined unless data is a JSON object. */
function parseBody(data: Buffer): Body | undefined {
  try {
    const body = parseJSON(data.toString());
    return typeof body === "object" && body !== null && !Array.isArray(body) ? body : undefined;
  } catch {
    return undefined;
  }
}
