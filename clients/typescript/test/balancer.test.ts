import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Balancer, RouterLoad } from "../src/balancer.js";
import { Client } from "../src/index.js";
import { COMPLETE_ANSWER, createError, startRouter } from "./fakeRouter.js";

interface SharedCase {
  name: string;
  latencies_ms: number[];
  silent_ms: number[];
  expected_counts: number[];
  expected_hedge_delay_ms: number;
}

test("routers are chosen as in the other clients", () => {
  for (const shared of JSON.parse(readFileSync(`${String(process.env.FEEDDB_TESTDATA)}/router_choice.json`, "utf8")) as SharedCase[]) {
    const routers = shared.latencies_ms.map((latencyMs, index) => {
      const [router, silentMs] = [new RouterLoad(), shared.silent_ms[index]];
      router.recordRead(latencyMs, 50, 0);
      if (silentMs) router.beginRequest(-silentMs);
      return router;
    });
    const balancer = new Balancer();
    const selections = Array.from({ length: 600 }, () => balancer.selectRouter(routers, 0));
    const counts = routers.map((router) => selections.filter((selected) => selected === router).length);
    assert.deepEqual([counts, balancer.planHedge(routers.slice(1), 50, 0)], [shared.expected_counts, shared.expected_hedge_delay_ms], shared.name);
  }
});

test("hedges stay within the budget", () => {
  const [balancer, routers] = [new Balancer(), [new RouterLoad()]];
  const hedges = Array.from({ length: 10_000 }, () => balancer.planHedge(routers, 50, 0) && balancer.selectHedge(routers, 0));
  assert.equal(hedges.filter(Boolean).length, 401);
});

test("an overdue read is answered by another router of the region", async (t) => {
  const [first, second, fallback] = [await startRouter(t, "hang"), await startRouter(t, [200, COMPLETE_ANSWER]), await startRouter(t, "drop")];
  await new Client({ urls: [first.url, second.url], fallbackUrls: fallback.url, readTimeoutMarginMs: 3_600_000 }).query({ collection: "videos" });
  assert.deepEqual([second.requests.length, fallback.requests.length], [1, 0]);
});

test("a refusing router attracts no reads", async (t) => {
  const [refusing, working] = [await startRouter(t, createError(429, "overloaded")), await startRouter(t, [200, COMPLETE_ANSWER])];
  const client = new Client({ urls: [refusing.url, working.url] });
  for (let count = 0; count < 200; count++) await client.query({ collection: "videos", deadline_ms: 60_000 }).catch(() => undefined);
  assert.ok(refusing.requests.length > 0 && refusing.requests.length <= 20, `${refusing.requests.length} of 200 reads were refused`);
});

/** What a router that is cut off from every storage node returns at once. */
const BLANK_ANSWER = { ...COMPLETE_ANSWER, hits: [], degraded: true, missing_shards: [0, 1] };

test("a router that is cut off attracts no reads", async (t) => {
  const [cutOff, working] = [await startRouter(t, [200, BLANK_ANSWER]), await startRouter(t, [200, COMPLETE_ANSWER])];
  const client = new Client({ urls: [cutOff.url, working.url] });
  await client.query({ collection: "videos", deadline_ms: 60_000 }); // Its blank answer is hedged.
  assert.deepEqual([cutOff.requests.length, working.requests.length], [1, 1]);
  for (let count = 0; count < 200; count++) await client.query({ collection: "videos", deadline_ms: 60_000 }).catch(() => undefined);
  assert.ok(cutOff.requests.length > 0 && cutOff.requests.length <= 20, `${cutOff.requests.length} of 200 answers were blank`);
});

test("the share of a returned router rises gradually", () => {
  const [balancer, returned] = [new Balancer(), new RouterLoad()];
  const routers = [returned, new RouterLoad()];
  returned.recordReturn(0);
  const isSelected = Array.from({ length: 7000 }, (_, nowMs) => balancer.selectRouter(routers, nowMs) === returned);
  assert.ok(isSelected.slice(0, 1000).filter(Boolean).length <= 40);
  assert.equal(isSelected.slice(6000).filter(Boolean).length, 500);
});
