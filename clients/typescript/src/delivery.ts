import { Backoff } from "./backoff.js";
import { TransportError } from "./errors.js";
import type { CallOptions, WriteOptions } from "./options.js";
import { MAX_ABANDONED_LEAD_MS, WriteOrder } from "./order.js";
import { countRequestOps, encodeRequest, MAX_REQUEST_OPS, type PendingOp, recordResponse } from "./pendingOp.js";
import type { Response } from "./response.js";
import type { Router } from "./routers.js";
import { PROBE_PATH, type Request, type Transport } from "./transport.js";

/**
 * What some failed ops of a request do to the others. An invalid op aborts them, or is skipped.
 * "defer" skips too, but sets isDeferred instead of resending ops whose shards are unavailable.
 */
export type DeliveryPolicy = "abort" | "skip" | "defer";

/** Sends and resends the ops of one client. */
export class Delivery {
  readonly order = new WriteOrder();

  constructor(
    private readonly transport: Transport,
    private readonly requestTimeoutMs: number,
    private readonly retryTimeoutMs: number,
  ) {}

  /** Returns the cluster's time, after asking the available routers if there is no recent sample. */
  async sampleClusterTimeMs(options: CallOptions): Promise<number> {
    const attempted: Router[] = [];
    while (this.order.needsClockSample()) {
      const router = this.transport.routers.selectAvailable(attempted);
      if (!router) break;
      attempted.push(router);
      await this.#sendAndSampleClock(router, { ...options, method: "GET", path: PROBE_PATH });
    }
    return this.order.estimateClusterTimeMs();
  }

  /** Sends ops in consecutive requests, until one fails. */
  async deliverOps(ops: readonly PendingOp[], options: WriteOptions): Promise<void> {
    for (let start = 0; start < ops.length; ) {
      const requestOps = ops.slice(start, start + countRequestOps(ops, start, MAX_REQUEST_OPS));
      await this.deliverRequest(requestOps, options, "abort");
      if (!requestOps.every((op) => op.isAcknowledged)) return;
      start += requestOps.length;
    }
  }

  /** Resends ops, which fit one request, until none needs another attempt or the retry timeout has passed. */
  async deliverRequest(ops: readonly PendingOp[], options: WriteOptions, policy: DeliveryPolicy): Promise<void> {
    try {
      await this.#resendOps(ops, options, policy);
    } finally {
      for (const op of ops) {
        if (!op.isAcknowledged && !op.isDeferred && op.mayBeLogged) this.order.recordAbandonedAttempt(op.expiryMs);
      }
    }
  }

  async #resendOps(ops: readonly PendingOp[], options: WriteOptions, policy: DeliveryPolicy): Promise<void> {
    const { routers } = this.transport;
    const backoff = new Backoff(this.retryTimeoutMs, options.signal);
    // The set of a counter replaces only the increments that arrive before it.
    const abandonedLeadMs = ops.some((op) => op.encoded.hasSet) ? 0 : MAX_ABANDONED_LEAD_MS;
    const attemptedRouters: Router[] = [];
    let failedRouters: Router[] = []; // Those tried since a region failure.
    let lastDurationMs = 0;
    for (;;) {
      await this.order.waitForExpiry(abandonedLeadMs, options.signal);
      const excludedRouters = backoff.hasEnded() ? attemptedRouters : failedRouters;
      let router = excludedRouters.length > 0 ? routers.selectAlternative(excludedRouters) : undefined;
      if (!router) [router, failedRouters] = [routers.selectRouter(), []];
      const startMs = performance.now();
      const response = await this.#attemptWrite(router, ops, options, lastDurationMs);
      if (response.clusterTimeMs) lastDurationMs = performance.now() - startMs;
      attemptedRouters.push(router);
      if (response.isRegionFailure() || failedRouters.length > 0) failedRouters.push(router);

      if (response.isFromWrongUrl && !routers.hasAvailableRouter([])) return;
      if (policy === "abort" && ops.some((op) => op.isPermanent)) return;
      ops = ops.filter((op) => !op.isAcknowledged && !op.isPermanent);
      if (ops.length === 0 || options.signal?.aborted) return;
      // Silent routers must not use up the time before the others have had an attempt.
      const hasUntriedRouter = response.status === 0 && routers.hasAvailableRouter(attemptedRouters);
      if (backoff.hasEnded() && !hasUntriedRouter) return;
      if (policy === "defer" && response.isRegionFailure()) {
        for (const op of ops) op.isDeferred = true;
        return;
      }
      // After failures of single ops the router knows the failed replicas, so an early resend avoids them.
      await backoff.wait(response.body.failures ? 0 : response.retryAfterMs);
    }
  }

  /** Sends one request, and records the result of each op. */
  async #attemptWrite(router: Router, ops: readonly PendingOp[], { visibility, ...options }: WriteOptions, lastDurationMs: number): Promise<Response> {
    if (this.order.needsClockSample()) {
      const readiness = await this.#sendAndSampleClock(router, { ...options, method: "GET", path: PROBE_PATH });
      if (this.order.needsClockSample()) {
        const error = readiness.error ?? new TransportError(`${router.url.origin} did not send the cluster's time`, false);
        for (const op of ops) op.recordFailure(error, true, true);
        return readiness;
      }
    }
    const { afterToken } = this.order;
    const expiryMs = this.order.planExpiry(lastDurationMs);
    const nowMs = this.order.estimateClusterTimeMs();
    for (const op of ops) op.expiryMs = Math.max(op.expiryMs, expiryMs);
    const body = encodeRequest(afterToken, visibility, ops.map((op) => op.encodeAttempt(nowMs)));
    const headers = expiryMs ? { "feeddb-expires": String(expiryMs) } : undefined;
    const response = await this.#sendAndSampleClock(router, { ...options, method: "POST", path: "/v1/write", body, headers });
    this.order.recordToken(response.body.token ?? "", afterToken);
    recordResponse(ops, response);
    // The response has another code if other ops failed differently.
    if (response.code === "invalid_token" || response.body.failures?.some(({ code }) => code === "invalid_token")) this.order.discardToken(afterToken);
    return response;
  }

  async #sendAndSampleClock(router: Router, request: Omit<Request, "timeoutMs">): Promise<Response> {
    const startMs = performance.now();
    const response = await this.transport.send(router, { ...request, timeoutMs: this.requestTimeoutMs });
    this.order.recordResponse(response, performance.now() - startMs);
    return response;
  }
}
