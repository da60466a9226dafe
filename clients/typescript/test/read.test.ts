import assert from "node:assert/strict";
import { test } from "node:test";
import { type ApiError, Client, DegradedError } from "../src/index.js";
import { COMPLETE_ANSWER, createError, type Reply, startRouter, waitUntil } from "./fakeRouter.js";

const QUERY = { collection: "videos", deadline_ms: 60_000 };
const ANSWER: Reply = [200, COMPLETE_ANSWER];
const PARTIAL_ANSWER = { ...COMPLETE_ANSWER, degraded: true, missing_shards: [3], reasons: ["timeout"], next_cursor: "c" };

async function collectValues<T>(values: AsyncIterable<T>): Promise<T[]> {
  const collected: T[] = [];
  for await (const value of values) collected.push(value);
  return collected;
}

test("a query tries each router once, and returns to one after a successful probe", async (t) => {
  const [first, second, fallback] = [await startRouter(t, "drop", ANSWER), await startRouter(t, createError(503, "not_ready")), await startRouter(t, ANSWER)];
  second.readiness = createError(503, "not_ready");
  const client = new Client({ urls: [first.url, second.url], fallbackUrls: fallback.url });
  await client.query(QUERY);
  assert.deepEqual([first, second, fallback].map((router) => router.requests.length), [1, 1, 1]);
  await waitUntil(async () => !(await client.query(QUERY)).degraded && first.requests.length > 1);
  assert.equal(second.requests.length, 1);
});

test("a silent router causes a timeout", async (t) => {
  const client = new Client({ urls: (await startRouter(t, "hang")).url, readTimeoutMarginMs: 10 });
  await assert.rejects(client.query({ collection: "videos" }), /TransportError: POST .*timeout after 60 ms/);
});

test("a missing shard is read in another region, unless the cause is an overload", async (t) => {
  const remote = await startRouter(t, ANSWER);
  const connect = async (reply: Reply) => new Client({ urls: (await startRouter(t, reply)).url, fallbackUrls: remote.url });
  await (await connect(createError(503, "shard_missing", PARTIAL_ANSWER))).query(QUERY);
  const overloaded = await connect(createError(503, "shard_missing", { ...PARTIAL_ANSWER, reasons: ["overloaded"] }));
  await assert.rejects(overloaded.query(QUERY), (error: ApiError) => error.coverage?.missing_shards[0] === 3);
  await assert.rejects((await connect(createError(429, "overloaded"))).query(QUERY), { code: "overloaded" });
  assert.equal(remote.requests.length, 1);
});

test("a degraded answer throws unless it is allowed, and scrolling does not end silently", async (t) => {
  const router = await startRouter(t, ({ headers }) => [200, PARTIAL_ANSWER, { "x-request-id": String(headers["x-request-id"]) }]);
  const client = new Client({ urls: router.url });
  await assert.rejects(client.query(QUERY, { requestId: "a\r\nb" }), DegradedError);
  assert.equal((await client.query(QUERY, { allowDegraded: true, requestId: "r1" })).requestId, "r1");
  await assert.rejects(collectValues(client.scrollPages(QUERY, { allowDegraded: true })), { code: "shard_missing" });
  assert.deepEqual(router.requests.slice(2).map(({ body }) => body.cursor), ["", "c", "c"]);
});

test("only an empty page ends a reranked scroll", async (t) => {
  const page = { ...PARTIAL_ANSWER, degraded: false, missing_shards: [] };
  const router = await startRouter(t, [200, { ...page, hits: [{ id: "a", shard: 0, score: 1, fields: {} }] }], [200, page]);
  const pages = await collectValues(new Client({ urls: router.url }).scrollPages({ ...QUERY, rerank: { candidates: 20, expression: "score" } }));
  assert.deepEqual(pages.map(({ hits }) => hits.length), [1, 0]);
});

test("an export joins lines and characters across pages, and outlasts a failed page", async (t) => {
  const text = Buffer.from('{"id":"猫"}\n{"id":"b"}\n');
  const router = await startRouter(t, [200, text.subarray(0, 8), { "feeddb-next-cursor": "c" }], createError(503, "shard_missing"), [200, text.subarray(8), { "feeddb-next-cursor": "end" }]);
  assert.deepEqual(await collectValues(new Client({ urls: router.url }).exportLines("videos")), ['{"id":"猫"}', '{"id":"b"}']);
});

test("a change that may have applied is resent only with its id", async (t) => {
  const router = await startRouter(t, "drop", [200, { version: 1 }]);
  router.readiness = [200, {}, { "feeddb-change-id": "c1" }];
  assert.equal((await new Client({ urls: router.url }).putSchema("videos", { fields: {} }, { ifVersion: 0 })).version, 1);
  assert.deepEqual(router.requests.map(({ path, headers }) => [path, headers["feeddb-change-id"]]), Array(2).fill(["/v1/collections/videos?if_version=0", "c1"]));

  const withoutId = await startRouter(t, "drop", [200, {}]);
  await assert.rejects(new Client({ urls: [withoutId.url, withoutId.url] }).deleteCollection("videos"), { code: "outcome_unknown" });
  assert.equal(withoutId.requests.length, 1);
});
