import { once } from "node:events";
import http from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Op } from "../src/index.js";

export const CLUSTER_TIME_MS = 1_000_000_000_000;
export const COMPLETE_ANSWER = { hits: [], degraded: false, missing_shards: [], stale_shards: [], max_lag_ms: 0, reasons: [], viewer_missing: false, took_ms: 1 };

export interface ReceivedRequest {
  path: string;
  headers: http.IncomingHttpHeaders;
  body: { ops: Op[]; after?: string; visibility?: string; cursor?: string };
}

/** A status, a body and headers. "drop" closes the connection, and "hang" leaves it open. */
export type Reply = [number, unknown, Record<string, string>?] | "drop" | "hang";

export interface FakeRouter {
  url: string;
  /** Without those for /readyz. */
  requests: ReceivedRequest[];
  /** The reply to /readyz. */
  readiness: Reply;
}

/** respond is a function, or the replies in order, of which the last repeats. */
export async function startRouter(t: TestContext, ...respond: [(request: ReceivedRequest) => Reply] | Reply[]): Promise<FakeRouter> {
  const router: FakeRouter = { url: "", requests: [], readiness: [200, {}] };
  const server = http.createServer((incoming, outgoing) => {
    void text(incoming).then((body) => {
      const request = { path: incoming.url ?? "", headers: incoming.headers, body: JSON.parse(body || "{}") as ReceivedRequest["body"] };
      const responder = request.path === "/readyz" ? router.readiness : (respond[router.requests.push(request) - 1] ?? respond.at(-1) ?? "drop");
      const reply = typeof responder === "function" ? responder(request) : responder;
      if (reply === "drop") outgoing.destroy();
      if (typeof reply === "string") return;
      const [status, value, headers] = reply;
      outgoing.writeHead(status, { "feeddb-time": CLUSTER_TIME_MS, ...headers }).end(Buffer.isBuffer(value) ? value : JSON.stringify(value));
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => {
    server.close().closeAllConnections();
  });
  router.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return router;
}

export function createError(status: number, code: string, keys: object = {}): Reply {
  return [status, { error: { code, message: "injected" }, ...keys }];
}

export function acknowledgeOps({ body }: ReceivedRequest): Reply {
  return [200, { acknowledged: body.ops.length }];
}

export function createView(id = "v1"): Op {
  return { collection: "videos", id, increment: { views: 1 } };
}

export function listOpIds(...routers: FakeRouter[]): (string | undefined)[][] {
  return routers.flatMap((router) => router.requests).map(({ body }) => body.ops.map((op) => op.op_id));
}

/** Returns a seeded generator of integers from 0 to below its argument. */
export function createRandom(seed: number): (limit: number) => number {
  let state = seed + 1;
  return (limit) => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return Math.floor((state / 2 ** 32) * limit);
  };
}

export async function waitUntil(check: () => Promise<boolean>): Promise<void> {
  for (const deadline = Date.now() + 60_000; !(await check()); ) {
    if (Date.now() > deadline) throw new Error("timeout after 60 s");
    await sleep(20);
  }
}
