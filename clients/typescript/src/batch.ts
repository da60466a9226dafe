import type { Op, Visibility } from "./api/write.js";
import { findStringEnd } from "./json.js";
import { generateOpId } from "./opId.js";
import { appendOpId, createEncodedOp, type EncodedOp, encodeOp, encodeRequest, PendingOp } from "./pendingOp.js";
import { requireNewEvent } from "./repeat.js";

/**
 * Ops with their op ids, from Client.createBatch or Batch.parse.
 *
 * However often it is sent within the cluster's retry window (24 h by default), and by whichever clients,
 * each op takes effect once, in the position of its earliest attempt. Sending does not change it.
 */
export class Batch {
  /** Invariant: each has a callerOpId. */
  #ops: readonly EncodedOp[] = [];

  /** visibility is sent only if it is set, and may differ between two sends. */
  private constructor(public visibility: Visibility | undefined) {}

  /** @internal Encodes ops at once, and gives each that has no op_id one with the time that getTimeMs resolves to. */
  static async create(ops: Iterable<Op>, visibility: Visibility | undefined, getTimeMs: () => Promise<number>): Promise<Batch> {
    const encodedOps = Array.from(ops, (op, index) => {
      const encoded = encodeOp(op, index);
      requireNewEvent(op, index, encoded.text);
      return encoded;
    });
    const batch = new Batch(visibility);
    const nowMs = await getTimeMs();
    batch.#ops = encodedOps.map((encoded) => {
      if (encoded.callerOpId) return encoded;
      const callerOpId = generateOpId(nowMs);
      return { ...encoded, callerOpId, text: appendOpId(encoded.text, callerOpId) };
    });
    return batch;
  }

  /** Loads a batch that any of the clients has saved. It refuses an op without an op_id, which would be a new event after each load. */
  static parse(text: string): Batch {
    const saved: unknown = JSON.parse(text);
    if (typeof saved === "string") return Batch.parse(saved); // From JSON.stringify(batch).
    const { ops, visibility, ...others } = (saved ?? {}) as { ops?: (Op | null)[]; visibility?: Visibility };
    const opTexts = Array.isArray(ops) && Object.keys(others).length === 0 ? listOpTexts(text) : undefined;
    if (!opTexts || (visibility !== undefined && typeof visibility !== "string")) {
      throw new TypeError(`${JSON.stringify(text.slice(0, 80))} is not a saved batch; expected an object with ops and at most visibility`);
    }
    const batch = new Batch(visibility);
    batch.#ops = (ops ?? []).map((op, index) => {
      if (typeof op?.op_id !== "string" || !op.op_id) throw new TypeError(`ops[${index}] has no op_id, so it is not from a saved batch`);
      return createEncodedOp(op, index, opTexts[index] ?? "");
    });
    return batch;
  }

  get length(): number {
    return this.#ops.length;
  }

  /** Returns a body of POST /v1/write, which Batch.parse, the other clients and feeddb write --file read. */
  serialize(): string {
    return encodeRequest("", this.visibility, this.#ops.map((op) => op.text));
  }

  /** JSON.stringify saves a batch as the string of serialize, so that no later JSON.parse rounds its numbers. */
  toJSON(): string {
    return this.serialize();
  }

  /** @internal */
  listPendingOps(): PendingOp[] {
    return this.#ops.map((op) => new PendingOp(op));
  }
}

/**
 * Returns the text of each element of the only array or object in the valid JSON object text, or undefined if a key is repeated.
 * An op keeps its text, because in a json field another spelling of a number makes another op.
 */
function listOpTexts(text: string): string[] | undefined {
  const texts: string[] = [];
  const token = /["[\]{}]/g;
  let [depth, start, listCount] = [0, 0, 0];
  for (let match = token.exec(text); match; match = token.exec(text)) {
    if (match[0] === '"') {
      token.lastIndex = findStringEnd(text, match.index);
    } else if (match[0] === "[" || match[0] === "{") {
      depth++;
      if (depth === 2) listCount++;
      if (depth === 3) start = match.index;
    } else if (depth-- === 3) {
      texts.push(text.slice(start, token.lastIndex));
    }
  }
  return listCount === 1 ? texts : undefined;
}
