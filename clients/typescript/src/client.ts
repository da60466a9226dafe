import { StringDecoder } from "node:string_decoder";
import type { Coverage, EntityResponse, Fields, IncrementsResponse, QueryResponse } from "./api/answers.js";
import type { DrainRequest, MembershipChange, NodeList, ShardList, Status, StopCheck } from "./api/cluster.js";
import type { QueryRequest } from "./api/query.js";
import type { Schema } from "./api/schema.js";
import type { Op, WriteResult } from "./api/write.js";
import { Backoff } from "./backoff.js";
import { Batch } from "./batch.js";
import { PendingChange } from "./change.js";
import { Delivery } from "./delivery.js";
import { ApiError, DegradedError, getCoverage, TransportError } from "./errors.js";
import { stringifyJSON } from "./json.js";
import type { CallOptions, ClientOptions, EntityOptions, ReadOptions, SchemaOptions, WriteOptions, WriterOptions } from "./options.js";
import { getWriteResult } from "./pendingOp.js";
import { WriteCall } from "./repeat.js";
import type { Response } from "./response.js";
import { type Request, Transport } from "./transport.js";
import { Writer } from "./writer.js";

const DEFAULT_LIMIT = 20;
const DEFAULT_DEADLINE_MS = 50;
const MAX_EMPTY_PAGES = 3;
/** Times requestTimeoutMs, for one page of an export. A busy node reads a large set slowly. */
const EXPORT_TIMEOUT_FACTOR = 8;
const END_CURSOR = "end";

/** A connection to a feeddb cluster. Create one, and share it. Requests and answers have the keys of the HTTP API. */
export class Client {
  readonly #transport: Transport;
  readonly #delivery: Delivery;
  readonly #allowDegraded: boolean;
  readonly #timeouts: Required<Pick<ClientOptions, "requestTimeoutMs" | "readTimeoutMarginMs" | "retryTimeoutMs">>;

  constructor(options: ClientOptions) {
    const { allowDegraded = false, requestTimeoutMs = 15_000, readTimeoutMarginMs = 1000, retryTimeoutMs = 30_000 } = options;
    this.#timeouts = { requestTimeoutMs, readTimeoutMarginMs, retryTimeoutMs };
    for (const [name, value] of Object.entries(this.#timeouts)) {
      if (typeof value !== "number" || !(value >= 0)) throw new RangeError(`${name} is ${value}; expected a number of at least 0`);
    }
    this.#allowDegraded = allowDegraded;
    this.#transport = new Transport(options);
    this.#delivery = new Delivery(this.#transport, requestTimeoutMs, retryTimeoutMs);
  }

  /**
   * Closes the idle connections. Just after a write with the outcome unknown it first waits, usually under 1 s,
   * until that write has expired, so that it cannot overwrite a later client's writes.
   */
  async close(): Promise<void> {
    await this.#delivery.order.waitForExpiry(0);
    this.#transport.closeIdleConnections();
  }

  /** Runs a feed or search query. A degraded answer throws DegradedError unless allowDegraded is set. */
  async query<F = Fields>(query: QueryRequest, options: ReadOptions = {}): Promise<QueryResponse<F>> {
    const response = await this.#sendRead({ ...options, method: "POST", path: "/v1/query", body: stringifyJSON(query) }, query.deadline_ms);
    const answer = response.getBody() as QueryResponse<F>;
    // A sum of large boosts is written as an integer, and so was read as a bigint.
    for (const hit of answer.hits as { score: unknown }[]) hit.score = Number(hit.score);
    answer.requestId = response.requestId;
    this.#checkCoverage(answer, options);
    return answer;
  }

  /**
   * Yields the pages of a query, from query.cursor or else from the first. Each has the best hits that no earlier page had.
   * It ends after a page that lacks no shard and is empty, or short without caps and a rerank. After three consecutive empty pages that lack shards, it throws shard_missing.
   */
  async *scrollPages<F = Fields>(query: QueryRequest, options: ReadOptions = {}): AsyncGenerator<QueryResponse<F>, void> {
    const mayBeShort = Boolean(query.rerank ?? query.diversity) || query.sources?.some((source) => source.max_hits !== undefined);
    let emptyPageCount = 0;
    for (let cursor: string | undefined = query.cursor ?? ""; cursor !== undefined; ) {
      const page: QueryResponse<F> = await this.query<F>({ ...query, cursor }, options);
      const [hitCount, coverage] = [page.hits.length, getCoverage(page)]; // The caller may change the page.
      cursor = page.next_cursor;
      yield page;
      const isShort = hitCount === 0 || (!mayBeShort && hitCount < (query.limit ?? DEFAULT_LIMIT));
      if (isShort && coverage.missing_shards.length === 0) return;
      emptyPageCount = hitCount > 0 ? 0 : emptyPageCount + 1;
      if (emptyPageCount === MAX_EMPTY_PAGES) {
        throw Object.assign(new ApiError(503, "shard_missing", `scrolling is incomplete: ${coverage.missing_shards.length} shards are missing`), { coverage });
      }
    }
  }

  /** Reads one entity with its sets. If it is not visible, the answer has no fields. */
  async getEntity<F = Fields>(collection: string, id: string, options: EntityOptions = {}): Promise<EntityResponse<F>> {
    const parameters = formatParameters({ deadline_ms: options.deadlineMs, fields: options.fields?.join(","), include_deleted: options.includeDeleted });
    const path = `${getCollectionPath(collection)}/entities/${encodeURIComponent(id)}${parameters}`;
    const response = await this.#sendRead({ ...options, method: "GET", path }, options.deadlineMs);
    const entity = (response.code === "entity_not_found" ? response.body : response.getBody()) as EntityResponse<F>;
    delete response.body.error;
    entity.requestId = response.requestId;
    this.#checkCoverage(entity, options);
    return entity;
  }

  /** Returns the initial value and the sum of the increments of each incremented counter of up to 2,000 entities. */
  async getIncrements(collection: string, ids: readonly string[], options: CallOptions = {}): Promise<IncrementsResponse> {
    return (await this.#call("POST", "/v1/increments", options, { collection, ids })) as IncrementsResponse;
  }

  /**
   * Yields a line of JSON, without its newline, for each visible entity. parseJSON and feeddb import read such lines.
   * Each entity that exists throughout appears once. Once it has begun, the export outlasts failures that are shorter than retryTimeoutMs.
   */
  async *exportLines(collection: string, options: ReadOptions = {}): AsyncGenerator<string, void> {
    const decoder = new StringDecoder();
    let incompleteLine = "";
    for (let cursor = ""; cursor !== END_CURSOR; ) {
      const page = await this.#readExportPage(collection, cursor, options);
      const staleShard = page.getHeader("feeddb-stale-shard");
      if (staleShard) {
        this.#checkCoverage({ degraded: true, missing_shards: [], stale_shards: [Number(staleShard)], max_lag_ms: 0, reasons: ["replication_lag"] }, options);
      }
      const lines = decoder.write(page.exportPage ?? "").split("\n");
      lines[0] = incompleteLine + (lines[0] ?? "");
      incompleteLine = lines.pop() ?? "";
      cursor = page.getHeader("feeddb-next-cursor") ?? END_CURSOR;
      yield* lines;
    }
  }

  /**
   * Copies ops into a Batch, which gives a new op id to each that has none.
   *
   * An id holds the cluster's time, which this requests unless the client has a recent sample.
   * If no router answers, it uses an older sample or the local clock, so that a batch can be saved during an outage.
   */
  createBatch(ops: Iterable<Op>, options: WriteOptions = {}): Promise<Batch> {
    return Batch.create(ops, options.visibility, () => this.#delivery.sampleClusterTimeMs(options));
  }

  /** Sends every op of batch, as write does. The outcomes of a WriteError cover only the attempts of this call. */
  async writeBatch(batch: Batch, options: CallOptions = {}): Promise<WriteResult> {
    const pendingOps = batch.listPendingOps();
    await this.#delivery.deliverOps(pendingOps, { visibility: batch.visibility, ...options });
    return getWriteResult(pendingOps);
  }

  /**
   * Applies ops after every write that this client has completed. Ops on one entity take effect in order.
   *
   * Unacknowledged ops are resent until retryTimeoutMs has passed; then WriteError lists them. Ops are sent in requests
   * of at most 5,000 ops and about 8 MiB. An invalid op aborts its request and the following ones.
   *
   * Each call is a new event: an op without an op_id gets a new one. To send ops again after an error, or to save them, use createBatch.
   * Repeating a failed call with the same op objects counts once too. Any other use of them throws AmbiguousReuseError.
   */
  async write(ops: Iterable<Op>, options: WriteOptions = {}): Promise<WriteResult> {
    if (!(Symbol.iterator in ops)) throw new TypeError("ops is not iterable; expected an array of ops");
    const call = new WriteCall(ops);
    try {
      await this.#delivery.deliverOps(call.pendingOps, options);
    } finally {
      call.finish();
    }
    return getWriteResult(call.pendingOps);
  }

  /** Returns a Writer, which the caller must close. Once options.signal aborts, all its ops fail. */
  createWriter(options: WriterOptions = {}): Writer {
    return new Writer(this.#delivery, options);
  }

  /** The token that this client sends as "after". It covers every write that has ended, even with the outcome unknown. */
  get afterToken(): string {
    return this.#delivery.order.afterToken;
  }

  /** Orders this client's future writes after the writes that another client's afterToken covers. */
  observeToken(token: string): void {
    this.#delivery.order.observeToken(token);
  }

  /** Creates or changes a collection, and returns its schema with the version. */
  async putSchema(collection: string, schema: Schema, options: SchemaOptions = {}): Promise<Schema> {
    return (await this.#sendChange("PUT", getCollectionPath(collection) + formatParameters({ if_version: options.ifVersion }), options, schema)) as Schema;
  }

  async getSchema(collection: string, options: CallOptions = {}): Promise<Schema> {
    return (await this.#call("GET", getCollectionPath(collection), options)) as Schema;
  }

  /** Deletes a collection with all of its entities. A new collection of that name starts empty. */
  async deleteCollection(collection: string, options: SchemaOptions = {}): Promise<void> {
    await this.#sendChange("DELETE", getCollectionPath(collection) + formatParameters({ if_version: options.ifVersion }), options);
  }

  async getStatus(options: CallOptions = {}): Promise<Status> {
    return (await this.#call("GET", "/v1/status", options)) as Status;
  }

  /** Returns the replicas of every shard. With digest, the cluster reads all of its data to answer. */
  async getShards(options: CallOptions & { digest?: boolean } = {}): Promise<ShardList> {
    return (await this.#call("GET", `/v1/shards${formatParameters({ digest: options.digest })}`, options)) as ShardList;
  }

  async getNodes(options: CallOptions = {}): Promise<NodeList> {
    return (await this.#call("GET", "/v1/nodes", options)) as NodeList;
  }

  async checkSafeToStop(nodeId: string, options: CallOptions = {}): Promise<StopCheck> {
    return (await this.#call("GET", getNodePath(nodeId, "safe-to-stop"), options)) as StopCheck;
  }

  async addNode(nodeId: string, options: CallOptions = {}): Promise<MembershipChange> {
    return (await this.#sendChange("POST", getNodePath(nodeId, "add"), options)) as MembershipChange;
  }

  async drainNode(nodeId: string, request: DrainRequest = {}, options: CallOptions = {}): Promise<MembershipChange> {
    return (await this.#sendChange("POST", getNodePath(nodeId, "drain"), options, request)) as MembershipChange;
  }

  async trustDisk(nodeId: string, options: CallOptions = {}): Promise<MembershipChange> {
    return (await this.#sendChange("POST", getNodePath(nodeId, "trust-disk"), options)) as MembershipChange;
  }

  #checkCoverage(coverage: Coverage, { allowDegraded = this.#allowDegraded }: ReadOptions): void {
    if (coverage.degraded && !allowDegraded) throw new DegradedError(getCoverage(coverage));
  }

  #sendRead(request: Omit<Request, "timeoutMs">, deadlineMs: number | undefined): Promise<Response> {
    const readDeadlineMs = Math.max(Number(deadlineMs) || DEFAULT_DEADLINE_MS, 1);
    return this.#transport.sendWithFailover({ ...request, readDeadlineMs, timeoutMs: readDeadlineMs + this.#timeouts.readTimeoutMarginMs });
  }

  #createRequest(method: Request["method"], path: string, options: CallOptions, body?: object): Request {
    return { ...options, method, path, body: body && stringifyJSON(body), timeoutMs: this.#timeouts.requestTimeoutMs };
  }

  async #call(method: Request["method"], path: string, options: CallOptions, body?: object): Promise<unknown> {
    return (await this.#transport.sendWithFailover(this.#createRequest(method, path, options, body))).getBody();
  }

  async #sendChange(method: Request["method"], path: string, options: CallOptions, body?: object): Promise<unknown> {
    const change = new PendingChange(this.#transport, this.#createRequest(method, path, options, body));
    await this.#delivery.order.waitForExpiry(0, options.signal); // An abandoned write must not reach the successor of its collection.
    return change.send(this.#timeouts.retryTimeoutMs);
  }

  async #readExportPage(collection: string, cursor: string, options: CallOptions): Promise<Response> {
    const path = `${getCollectionPath(collection)}/export${formatParameters({ stale: "include", cursor })}`;
    const request: Request = { ...options, method: "GET", path, timeoutMs: EXPORT_TIMEOUT_FACTOR * this.#timeouts.requestTimeoutMs };
    const backoff = new Backoff(this.#timeouts.retryTimeoutMs, options.signal);
    for (;;) {
      const page = await this.#transport.sendWithFailover(request);
      if (page.exportPage) return page;
      if (!cursor || !page.isRetryable() || backoff.hasEnded()) throw page.error ?? new TransportError(`GET ${path}: the response is not a page of an export`, true);
      await backoff.wait();
    }
  }
}

function getCollectionPath(collection: string): string {
  return `/v1/collections/${encodeURIComponent(collection)}`;
}

function getNodePath(nodeId: string, action: string): string {
  return `/v1/nodes/${encodeURIComponent(nodeId)}/${action}`;
}

/** Returns the query string of the parameters that are defined. */
function formatParameters(parameters: Record<string, string | number | boolean | undefined>): string {
  const pairs = Object.entries(parameters).flatMap(([name, value]) => (value === undefined ? [] : [`${name}=${encodeURIComponent(value)}`]));
  return pairs.length > 0 ? `?${pairs.join("&")}` : "";
}
