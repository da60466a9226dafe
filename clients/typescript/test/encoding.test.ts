import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Batch, Client, deriveOpId, generateOpId, parseJSON, stringifyJSON } from "../src/index.js";
import { createRandom, createView } from "./fakeRouter.js";

function generateValue(random: (limit: number) => number, depth: number): unknown {
  const texts = ['"', "\\", ":9007199254740993,", "猫", "", '\\"', "[", "__proto__"];
  const generateText = () => Array.from({ length: random(4) }, () => texts[random(texts.length)]).join("");
  const generateMembers = () => Array.from({ length: random(4) }, () => generateValue(random, depth + 1));
  const generators = [
    generateText,
    () => (2n ** 53n + BigInt(random(2 ** 30)) ** 2n) * (random(2) ? 1n : -1n),
    () => Number.MAX_SAFE_INTEGER - random(2),
    () => (random(1000) + 0.5) / 7e9,
    () => null,
    generateMembers,
    () => Object.fromEntries(generateMembers().map((member) => [generateText(), member])),
  ];
  return generators[random(depth < 4 ? generators.length : 5)]?.();
}

test("random values with 64-bit integers survive encoding", () => {
  const random = createRandom(0);
  for (let index = 0; index < 20_000; index++) {
    const value = generateValue(random, 0);
    assert.deepEqual(parseJSON(stringifyJSON(value)), value);
  }
  assert.equal(stringifyJSON({ views: -(2n ** 63n), at: new Date(0) }), '{"views":-9223372036854775808,"at":"1970-01-01T00:00:00.000Z"}');
  assert.deepEqual(parseJSON("[ 9007199254740993 , 9007199254740993.0, 1e16]"), [9007199254740993n, 9007199254740992, 1e16]);
});

test("a value that JSON would change is refused before anything is sent", async () => {
  const client = new Client({ urls: "http://127.0.0.1:1" });
  const nestValue = (depth: number): unknown => (depth === 0 ? 0 : [nestValue(depth - 1)]);
  for (const value of [NaN, Infinity, new Date(NaN), new Set(["a"]), new Map(), Promise.resolve(), nestValue(61), "😀".slice(0, 1), ["\udc00"], { "a\ud800": 1 }]) {
    await assert.rejects(client.write([{ collection: "videos", id: "v1", set: { extra: value } }]), /the value of the key "extra"/);
  }
  await assert.rejects(client.write([{ ...createView(), increment: { views: 2 ** 53 } }]), /pass a bigint/);
  await assert.rejects(client.write([{ collection: "videos", id: "v1", set: { caption: "猫".repeat(3 << 20) } }]), /ops\[0\] has \d+ bytes/);
  await assert.rejects(client.write(createView() as never), /expected an array of ops/);
  assert.throws(() => new Client({ urls: "localhost:7100" }), /expected http:\/\/HOST:PORT/);
  assert.throws(() => new Client({ urls: "http://127.0.0.1:1", retryTimeoutMs: NaN }), /retryTimeoutMs is NaN/);
});

test("derived op ids equal those of the other clients", () => {
  const vectors = JSON.parse(readFileSync(`${String(process.env.FEEDDB_TESTDATA)}/op_ids.json`, "utf8")) as { event_time: string; key: string; op_id: string }[];
  assert.ok(vectors.length > 0);
  for (const vector of vectors) assert.equal(deriveOpId(new Date(vector.event_time), vector.key), vector.op_id);
  assert.match(generateOpId(0x1a2b3c4d5e6f), /^1a2b3c4d-5e6f-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
  assert.throws(() => deriveOpId(new Date(NaN), "key"), RangeError);
});

const OP = String.raw`{"id": "]}\"猫\\", "op_id": "a", "set": {"extra": [1.50, 1e3, 9007199254740993, {"ops": []}]}}`;
const SAVED = ` {"ops" : [ ${OP} ,\n${OP}], "visibility": "eventual"} `;

test("loaded ops keep their text", () => {
  assert.equal(Batch.parse(JSON.stringify(Batch.parse(SAVED))).serialize(), `{"visibility":"eventual","ops":[${OP},${OP}]}`);
  for (const text of ['{"ops": [{"id": "v1"}]}', '{"ops": [null]}', '{"ops": [], "after": "1"}', `{"ops": [${OP}], "ops": []}`, "[]", "null"]) {
    assert.throws(() => Batch.parse(text), /saved batch/, text);
  }
});

test("a mutated batch is refused or keeps its meaning", () => {
  const random = createRandom(1);
  let loadedCount = 0;
  for (let index = 0; index < 20_000; index++) {
    const characters = SAVED.split("");
    for (let count = random(3); count >= 0; count--) characters[random(characters.length)] = '{}[]",: \\1'[random(11)] ?? "";
    let batch: Batch;
    try {
      batch = Batch.parse(characters.join(""));
    } catch (error) {
      assert.ok(error instanceof SyntaxError || String(error).includes("saved batch"), String(error));
      continue;
    }
    assert.deepEqual(parseJSON(batch.serialize()), parseJSON(characters.join("")));
    loadedCount++;
  }
  assert.ok(loadedCount > 100);
});
