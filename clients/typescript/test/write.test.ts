import assert from "node:assert/strict";
import { test } from "node:test";
import { AmbiguousReuseError, Client, type Op, WriteError } from "../src/index.js";
import { acknowledgeOps, CLUSTER_TIME_MS, createError, createRandom, createView, listOpIds, type ReceivedRequest, type Reply, startRouter } from "./fakeRouter.js";

function failOp(status: number, code: string, outcome: string, keys: object = {}): Reply {
  return createError(status, code, { failures: [{ index: 0, code, outcome, retryable: status === 503 }], ...keys });
}

/** Applies ops in arrival order and each op_id once. With random, it fails before or after applying. */
class Store {
  readonly entities = new Map<string, { caption: unknown; views: number }>();
  readonly #opIds = new Set<unknown>();

  applyOp(op: Op): void {
    if (op.op_id && this.#opIds.has(op.op_id)) return;
    this.#opIds.add(op.op_id);
    const { caption, views } = this.entities.get(op.id) ?? { views: 0 };
    this.entities.set(op.id, { caption: op.set?.caption ?? caption, views: views + Number(op.increment?.views ?? 0) });
  }

  respondWithFaults({ body }: ReceivedRequest, random: (limit: number) => number): Reply {
    const refusedIds = new Set<string>(); // A router keeps an entity's order.
    const failures = body.ops.flatMap((op, index) => {
      const outcome = op.set && refusedIds.has(op.id) ? "refused" : ["refused", "unknown"][random(12)];
      if (outcome === "refused") refusedIds.add(op.id);
      else this.applyOp(op);
      return outcome ? [{ index, outcome, code: "timeout", retryable: true }] : [];
    });
    const acknowledged = body.ops.length - failures.length;
    if (random(5) === 0) return "drop";
    return failures.length > 0 ? createError(503, "timeout", { acknowledged, failures }) : [200, { acknowledged }];
  }
}

test("resends keep the order and count once", async (t) => {
  const checkSeed = async (seed: number) => {
    const [random, actual, expected] = [createRandom(seed), new Store(), new Store()];
    const ops = Array.from({ length: 60 }, (_, index): Op => ({
      collection: "videos", id: `v${random(15)}`, ...(index % 3 !== 0 && { set: { caption: index } }), ...(index % 3 !== 1 && { increment: { views: 1 } }),
    }));
    for (const op of ops) expected.applyOp(op);
    const client = new Client({ urls: (await startRouter(t, (request) => actual.respondWithFaults(request, random))).url });
    const writer = client.createWriter({ batchSize: 20, concurrency: 2 });
    await (seed % 2 ? client.write(ops) : Promise.all(ops.map((op) => writer.write(op))));
    assert.deepEqual(actual.entities, expected.entities, `seed ${seed}`);
  };
  await Promise.all(Array.from({ length: 60 }, (_, seed) => checkSeed(seed)));
});

test("only the whole repetition of a failed write has its ids, once", async (t) => {
  const router = await startRouter(t, failOp(503, "timeout", "unknown", { acknowledged: 2 }), "drop", [200, { acknowledged: 3 }]);
  const client = new Client({ urls: router.url, retryTimeoutMs: 0 });
  const view = createView();
  const ops = [view, view, createView("v2")];
  await assert.rejects(client.write(ops), WriteError);
  for (const reuse of [client.write([view]), client.write(ops.slice(1)), client.write(ops.toReversed()), client.createBatch(ops), client.createWriter().write(view)]) {
    await assert.rejects(reuse, AmbiguousReuseError);
  }
  await assert.rejects(client.write([...ops]), WriteError);
  await Promise.all([client.write(ops), client.write(ops)]);
  assert.equal(router.requests.length, 4);
  assert.equal(new Set(listOpIds(router).flat()).size, 6);
  assert.deepEqual(view, createView());
});

test("a repetition may correct a refused op, and a large write is split and ordered by tokens", async (t) => {
  const router = await startRouter(t, ({ body }) =>
    body.ops[0]?.collection === "absent" ? failOp(400, "unknown_collection", "refused") : [200, { acknowledged: body.ops.length, token: "0000000000000009" }],
  );
  const client = new Client({ urls: router.url });
  const ops = [...Array<Op>(5000).fill(createView()), { ...createView(), collection: "absent" }, createView()];
  await assert.rejects(client.write(ops), (error: WriteError) => error.failures.length === 2 && error.message.includes("ops[5000]: outcome refused: unknown_collection"));
  ops[5000] = createView();
  await client.write(ops);
  assert.deepEqual(listOpIds(router)[0], listOpIds(router)[2]);
  assert.deepEqual(router.requests.slice(0, 2).map(({ body }) => [body.after, body.ops.length]), [[undefined, 5000], ["0000000000000009", 2]]);
});

test("a write follows the expiry of an abandoned attempt, on the cluster's clock", async (t) => {
  const router = await startRouter(t, "drop", [200, { acknowledged: 1 }]);
  const client = new Client({ urls: router.url, retryTimeoutMs: 0 });
  await assert.rejects(client.write([createView()]), /outcome unknown/);
  await client.write([createView()]);
  const [first = 0, second = 0] = router.requests.map(({ headers }) => Number(headers["feeddb-expires"]));
  assert.equal(BigInt(`0x${router.requests[1]?.body.after ?? ""}`), BigInt(first) << 20n);
  const opIdMs = parseInt(listOpIds(router)[1]?.[0]?.replace("-", "").slice(0, 12) ?? "", 16);
  assert.ok(first < second && CLUSTER_TIME_MS <= opIdMs && opIdMs < second && second < CLUSTER_TIME_MS + 60_000);
});

test("the expiry follows timestamps that are ahead, and an invalid token is discarded", async (t) => {
  const stampMs = CLUSTER_TIME_MS + 3_600_000;
  const token = (BigInt(stampMs) << 20n).toString(16).padStart(16, "0");
  const router = await startRouter(t, failOp(503, "timeout", "refused", { token }), [200, { acknowledged: 1 }], createError(400, "invalid_token"));
  const client = new Client({ urls: router.url });
  await client.write([createView()]);
  assert.ok(Number(router.requests[1]?.headers["feeddb-expires"]) > stampMs);
  client.observeToken("not a token");
  await assert.rejects(client.write([createView()]), /invalid_token/);
  assert.equal(client.afterToken, token);
});

test("an op id is renewed after a correction of the cluster's time, unless it is a batch's", async (t) => {
  const refusal = failOp(400, "op_id_in_future", "refused");
  const router = await startRouter(t, refusal, [200, { acknowledged: 1 }], refusal);
  const client = new Client({ urls: router.url });
  await client.write([createView()]);
  await assert.rejects(client.writeBatch(await client.createBatch([createView()])), /op_id_in_future/);
  assert.equal(new Set(listOpIds(router).flat()).size, router.requests.length);
  assert.equal(router.requests.length, 3);
});

test("the outcome is unknown only if the op may be applied", async (t) => {
  const cases: [Reply, string, boolean][] = [
    [createError(429, "overloaded"), "refused", true], [createError(503, "not_ready"), "refused", true], [[408, "<html>"], "refused", true],
    [createError(401, "unauthorized"), "refused", false], [[413, "<html>"], "refused", false], [[301, "<html>"], "refused", false],
    [createError(500, "internal"), "unknown", true], [[502, "<html>"], "unknown", true], [[200, {}], "unknown", true], ["drop", "unknown", true],
  ];
  for (const [reply, outcome, isResent] of cases) {
    await assert.rejects(new Client({ urls: (await startRouter(t, reply)).url, retryTimeoutMs: 0 }).write([createView()]), new RegExp(`outcome ${outcome}`));
    const write = new Client({ urls: (await startRouter(t, reply, [200, { acknowledged: 1 }])).url }).write([createView()]);
    await (isResent ? write : assert.rejects(write, WriteError));
  }
});

test("a write reaches a fallback after the retry timeout or a region failure", async (t) => {
  for (const [reply, retryTimeoutMs] of [["drop", 0], [failOp(503, "replicas_unavailable", "refused"), 30_000]] satisfies [Reply, number][]) {
    const [local, remote] = [await startRouter(t, reply), await startRouter(t, acknowledgeOps)];
    await new Client({ urls: local.url, fallbackUrls: remote.url, retryTimeoutMs }).write([createView()]);
    assert.deepEqual(listOpIds(local), listOpIds(remote));
  }
});

test("a signal ends a write that has no response", async (t) => {
  const controller = new AbortController();
  const router = await startRouter(t, () => {
    controller.abort();
    return "hang";
  });
  await assert.rejects(new Client({ urls: router.url, requestTimeoutMs: Infinity }).write([createView()], { signal: controller.signal }), /outcome unknown.*aborted/);
});

test("an older router refuses only a visibility that is set", async (t) => {
  const refusal: Reply = [400, { error: { code: "unknown_field", message: "visibility is an unknown key; expected one of after, ops" } }];
  const older = await startRouter(t, (request) => ("visibility" in request.body ? refusal : acknowledgeOps(request)));
  const upgraded = await startRouter(t, acknowledgeOps);
  const client = new Client({ urls: older.url, retryTimeoutMs: 0 });
  await client.write([createView()]);
  await assert.rejects(client.createWriter({ visibility: "eventual" }).write(createView()), /outcome refused: visibility_unsupported/);
  await new Client({ urls: [older.url, upgraded.url] }).writeBatch(await client.createBatch([createView()], { visibility: "eventual" }));
  assert.equal(upgraded.requests[0]?.body.visibility, "eventual");
});

test("a writer fails only the invalid op, bounds its queue, and refuses ops once it is closed", async (t) => {
  const router = await startRouter(t, (request) => (request.body.ops[0]?.collection === "absent" ? failOp(400, "unknown_collection", "refused") : acknowledgeOps(request)));
  const writer = new Client({ urls: router.url }).createWriter({ batchSize: 100, concurrency: 1 });
  const failure = assert.rejects(writer.write({ ...createView(), collection: "absent" }), /unknown_collection/);
  let [acknowledgedCount, maxQueuedCount] = [0, 0];
  for (let count = 1; count <= 1000; count++) {
    await writer.waitForCapacity();
    void writer.write(createView()).then(() => acknowledgedCount++);
    maxQueuedCount = Math.max(maxQueuedCount, count - acknowledgedCount);
  }
  await Promise.all([failure, writer.close()]);
  assert.deepEqual([acknowledgedCount, router.requests.length], [1000, 12]);
  assert.ok(maxQueuedCount <= 200, `${maxQueuedCount} ops were queued`);
  await assert.rejects(writer.write(createView()), /closed/);
});
