// Runs the calls of clients/conformance, whose driver_test.go describes the protocol.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { AmbiguousReuseError, ApiError, Batch, Client, DegradedError, type Op, parseJSON, type QueryRequest, type Schema, stringifyJSON, type Visibility, WriteError } from "../src/index.js";

interface Call {
  method: string;
  client: string;
  connection: { urls: string[]; fallback_urls: string[]; token: string; ca_file?: string; request_timeout_ms: number; retry_timeout_ms: number };
  collection: string;
  id: string;
  text: string;
  schema: Schema;
  query: QueryRequest;
  ops: Op[];
  indexes: number[];
  visibility?: Visibility;
  allow_degraded?: boolean;
}

const clients = new Map<string, Client>();
let lastOps: Op[] = [];

function connect({ urls, fallback_urls, token, ca_file, request_timeout_ms, retry_timeout_ms }: Call["connection"]): Client {
  const tls = ca_file ? { ca: readFileSync(ca_file) } : undefined;
  return new Client({ urls, fallbackUrls: fallback_urls, token, tls, requestTimeoutMs: request_timeout_ms, retryTimeoutMs: retry_timeout_ms });
}

async function runCall(call: Call): Promise<unknown> {
  const client = clients.get(call.client) ?? connect(call.connection);
  clients.set(call.client, client);
  const options = { visibility: call.visibility, allowDegraded: call.allow_degraded };
  const values: unknown[] = [];
  switch (call.method) {
    case "connect":
      return null;
    case "put_schema":
      return (await client.putSchema(call.collection, call.schema)).version;
    case "write":
      return (await client.write((lastOps = call.ops), options)).hidden;
    case "repeat":
      return (await client.write(call.indexes.map((index) => lastOps[index] as Op))).hidden;
    case "write_each": {
      const writer = client.createWriter(options);
      const results = await Promise.allSettled(call.ops.map((op) => writer.write(op)));
      await writer.close();
      return results.flatMap((result, index) => (result.status === "rejected" ? [index] : []));
    }
    case "create_batch":
      return (await client.createBatch(call.ops, options)).serialize();
    case "write_batch":
      return (await client.writeBatch(Batch.parse(call.text))).hidden;
    case "get_token":
      return client.afterToken;
    case "observe_token":
      client.observeToken(call.text);
      return null;
    case "get_fields":
      return (await client.getEntity(call.collection, call.id, { ...options, deadlineMs: 10_000 })).fields ?? null;
    case "query":
      return (await client.query(call.query, options)).hits.map(({ id, fields }) => ({ id, fields }));
    case "scroll":
      for await (const page of client.scrollPages(call.query, options)) values.push(page.hits.map((hit) => hit.id));
      return values;
    case "export":
      for await (const line of client.exportLines(call.collection, options)) values.push(parseJSON(line));
      return values;
    default:
      throw new Error(`method ${call.method} is unknown`);
  }
}

function describeError(error: unknown): string {
  if (error instanceof WriteError) return `${error.failures.map(({ index, outcome }) => `${index}:${outcome}`).join(" ")} ${describeError(error.cause)}`;
  if (error instanceof AmbiguousReuseError) return "ambiguous";
  if (error instanceof DegradedError) return "degraded";
  return error instanceof ApiError ? error.code : "transport";
}

for await (const line of createInterface(process.stdin)) {
  const reply = await runCall(parseJSON(line) as Call).then(
    (result) => ({ result }),
    (error: unknown) => ({ error: describeError(error), message: String(error) }),
  );
  console.log(stringifyJSON(reply));
}
