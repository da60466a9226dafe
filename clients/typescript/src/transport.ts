// Persistent HTTP connections to routers, and the failover of idempotent requests.

import http from "node:http";
import https from "node:https";
import { isIP, type Socket } from "node:net";
import { TLSSocket } from "node:tls";
import { urlToHttpOptions } from "node:url";
import { TransportError } from "./errors.js";
import type { CallOptions, ClientOptions } from "./options.js";
import { Response } from "./response.js";
import { PROBE_INTERVAL_MS, type Router, RouterPool } from "./routers.js";

export const PROBE_PATH = "/readyz";
/** Lets the resolver pass two dead name servers. A slow one delays all routers alike, so a failover would not help. */
const RESOLVE_TIMEOUT_MS = 15_000;
const CONNECT_TIMEOUT_MS = 3000;
/** Below that of routers and usual proxies, which may close a connection just as it is reused. */
const IDLE_TIMEOUT_MS = 30_000;
/** setTimeout turns a longer delay into 1 ms. */
const MAX_TIMER_MS = 2 ** 31 - 1;

export interface Request extends CallOptions {
  method: "GET" | "POST" | "PUT" | "DELETE";
  path: string;
  body?: string;
  headers?: Record<string, string>;
  /** Of one attempt, once it has a connection. */
  timeoutMs: number;
  /** Of a query or an entity read. */
  readDeadlineMs?: number;
}

export class Transport {
  readonly routers: RouterPool;
  readonly #headers: Record<string, string> = { "content-type": "application/json" };
  readonly #httpAgent: http.Agent;
  readonly #httpsAgent: https.Agent;

  constructor({ urls, fallbackUrls = [], token, tls = {} }: ClientOptions) {
    this.routers = new RouterPool(urls, fallbackUrls);
    if (token) this.#headers.authorization = `Bearer ${token.trim()}`;
    for (const [name, value] of Object.entries(this.#headers)) http.validateHeaderValue(name, value);
    const [ca, cert, key] = [tls.ca, tls.cert, tls.key].map((pem) => (pem === undefined ? undefined : Buffer.from(pem)));
    this.#httpAgent = new http.Agent({ keepAlive: true, timeout: IDLE_TIMEOUT_MS });
    this.#httpsAgent = new https.Agent({ keepAlive: true, timeout: IDLE_TIMEOUT_MS, ca, cert, key });
  }

  closeIdleConnections(): void {
    for (const agent of [this.#httpAgent, this.#httpsAgent]) {
      for (const socket of Object.values(agent.freeSockets).flat()) socket?.destroy();
    }
  }

  /** Calls send with one router after another, until one responds and reaches the needed nodes. */
  async sendWithFailover(request: Request, send = (router: Router) => this.send(router, request)): Promise<Response> {
    let router: Router | undefined = this.routers.selectRouter();
    const attempted = [router];
    let response = await (request.readDeadlineMs ? this.#sendWithHedge(router, request, request.readDeadlineMs, attempted) : send(router));
    while (response.isRouterFailure() && !request.signal?.aborted && (router = this.routers.selectRemaining(attempted))) {
      attempted.push(router);
      response = await send(router);
    }
    while (response.isRegionFailure() && !request.signal?.aborted && (router = this.routers.selectAlternative(attempted))) {
      attempted.push(router);
      const alternative = await send(router);
      if (!alternative.isRouterFailure() && !alternative.isRegionFailure()) return alternative;
    }
    return response;
  }

  /** Sends a read to router and, if its answer is overdue or blank, to another one, which it adds to attempted. The slower attempt keeps its connection. */
  async #sendWithHedge(router: Router, request: Request, deadlineMs: number, attempted: Router[]): Promise<Response> {
    const [first, alternatives] = [this.send(router, request), this.routers.listHedgeTargets(router)];
    if (alternatives.length === 0) return first;
    const early = await new Promise<Response | undefined>((resolve, reject) => {
      const timer = new AttemptTimer(() => {
        resolve(undefined);
      });
      timer.restart(this.routers.balancer.planHedge(alternatives, deadlineMs, performance.now()), "an answer");
      void first.then(resolve, reject).finally(() => {
        timer.stop();
      });
    });
    const hedgeTarget = early && !early.isBlank() ? undefined : this.routers.balancer.selectHedge(alternatives, performance.now());
    if (!hedgeTarget) return first;
    attempted.push(hedgeTarget);
    const attempts = [first, this.send(hedgeTarget, request)];
    const faster = await Promise.race(attempts);
    if (faster.isAnswer()) return faster;
    return (await Promise.all(attempts)).find((response) => response !== faster && response.replaces(faster)) ?? faster;
  }

  /** Makes one attempt, and records whether router was available, and how fast. */
  async send(router: Router, request: Request): Promise<Response> {
    for (const due of this.routers.takeDueProbes()) void this.send(due, { method: "GET", path: PROBE_PATH, timeoutMs: PROBE_INTERVAL_MS });
    const startMs = performance.now();
    let response: Response | undefined;
    router.beginRequest(startMs);
    try {
      response = await this.#exchange(router.url, request);
    } finally {
      router.endRequest(Boolean(response?.status), performance.now());
    }
    if (request.readDeadlineMs) {
      const isFailed = response.isRouterFailure() && !request.signal?.aborted;
      const isRefused = response.code === "overloaded" || response.code === "shard_missing";
      const isUnserved = isFailed || isRefused || response.isBlank();
      router.recordRead(isUnserved ? request.readDeadlineMs : performance.now() - startMs, request.readDeadlineMs, performance.now());
    }
    const wasAvailable = router.isAvailable;
    if (!request.signal?.aborted) router.recordResult(!response.isRouterFailure() && response.getHeader("feeddb-ready") !== "false");
    if (request.path === PROBE_PATH && router.isAvailable && !wasAvailable) router.recordReturn(performance.now());
    return response;
  }

  #exchange(url: URL, { method, body, signal, requestId, timeoutMs, ...request }: Request): Promise<Response> {
    const isSecure = url.protocol === "https:";
    const path = url.pathname.replace(/\/+$/, "") + request.path;
    const description = `${method} ${url.origin}${path}`;
    const { hostname, port } = urlToHttpOptions(url);
    const headers = { ...this.#headers, ...request.headers, ...(requestId && /^[ -~]+$/.test(requestId) && { "x-request-id": requestId }) };
    const agent = isSecure ? this.#httpsAgent : this.#httpAgent;
    return new Promise((resolve) => {
      const outgoing = (isSecure ? https : http).request({ hostname, port, method, path, headers, agent, signal });
      const timer = new AttemptTimer((error) => outgoing.destroy(error));
      let wasSent = false;
      let connection: Socket | undefined;
      const fail = (cause: Error) => {
        timer.stop();
        const isUntrusted = connection instanceof TLSSocket && Boolean(connection.authorizationError);
        resolve(Response.fromFailure(new TransportError(`${description}: ${describeError(cause)}`, wasSent, { cause }), isUntrusted));
      };
      const startRequest = () => {
        wasSent = true;
        timer.restart(timeoutMs, "a response");
      };
      const startConnecting = () => {
        timer.restart(Math.min(timeoutMs, CONNECT_TIMEOUT_MS), "a connection");
      };
      outgoing.on("error", fail).on("socket", (socket) => {
        connection = socket;
        if (outgoing.reusedSocket) {
          startRequest();
          return;
        }
        socket.once("lookup", startConnecting).once(isSecure ? "secureConnect" : "connect", startRequest);
        if (isIP(hostname ?? "")) startConnecting();
        else timer.restart(RESOLVE_TIMEOUT_MS, "name resolution");
      });
      outgoing.on("response", (incoming) => {
        const chunks: Buffer[] = [];
        incoming.on("error", fail).on("data", (chunk: Buffer) => chunks.push(chunk));
        incoming.on("end", () => {
          timer.stop();
          resolve(Response.parse(description, incoming.statusCode ?? 0, incoming.headers, Buffer.concat(chunks)));
        });
      });
      outgoing.end(body);
    });
  }
}

/** The timeout of the current phase of one attempt. */
class AttemptTimer {
  #timeout?: NodeJS.Timeout;
  #immediate?: NodeJS.Immediate;
  #isStopped = false;

  constructor(private readonly onTimeout: (error: Error) => void) {}

  restart(timeoutMs: number, awaited: string): void {
    this.#clear();
    if (this.#isStopped) return;
    this.#timeout = setTimeout(() => {
      // Timers run before sockets are read. If the event loop was blocked, the awaited event may have arrived long ago.
      this.#immediate = setImmediate(() => {
        this.onTimeout(new Error(`timeout after ${timeoutMs} ms while waiting for ${awaited}`));
      });
    }, Math.min(timeoutMs, MAX_TIMER_MS));
  }

  stop(): void {
    this.#isStopped = true;
    this.#clear();
  }

  #clear(): void {
    clearTimeout(this.#timeout);
    clearImmediate(this.#immediate);
  }
}

/** A failed connection to a name with several addresses has one error for each, and no message of its own. */
function describeError(error: Error): string {
  return error instanceof AggregateError ? (error.errors as Error[]).map(describeError).join("; ") : error.message;
}
