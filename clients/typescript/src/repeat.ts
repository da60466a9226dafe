// Client.write has no Batch to own the op ids. So that its repetition still counts once, this module remembers each
// failed call by the op objects that may have taken effect. A later call with such an object either repeats the whole call,
// in which only refused ops may differ, or is refused: it could be a part of a repetition as well as a new event.

import type { Op } from "./api/write.js";
import { AmbiguousReuseError } from "./errors.js";
import { encodeOp, PendingOp } from "./pendingOp.js";

/** An op of a call, with the caller's object. */
class CallOp extends PendingOp {
  constructor(
    readonly source: Op,
    readonly index: number,
  ) {
    super(encodeOp(source, index));
  }
}

interface FailedCall {
  readonly opCount: number;
  /** The ops that may have taken effect, under ids that the client assigned. */
  readonly loggedOps: readonly CallOp[];
  /** The texts of each op object. An object that the caller has changed since is a new event. */
  readonly texts: Map<Op, Set<string>>;
}

/** It is global because another Client may repeat a failed call. */
const failedCalls = new WeakMap<Op, Set<FailedCall>>();

/** Returns the failed calls in which op, as it is now, may have taken effect. */
function listFailedCalls(op: Op, text: string): FailedCall[] {
  const calls = failedCalls.get(op);
  return calls ? [...calls].filter((call) => call.texts.get(op)?.has(text)) : [];
}

function createAmbiguousReuseError(index: number): AmbiguousReuseError {
  return new AmbiguousReuseError(
    `ops[${index}] may have taken effect in a failed write, which this call does not repeat whole. ` +
      "Pass a copy for a new event, or a copy with the opId of its failure to resend it. A Batch can be sent any number of times",
  );
}

/** Throws if op, which is to be a new event, is part of a failed call. */
export function requireNewEvent(op: Op, index: number, text: string): void {
  if (listFailedCalls(op, text).length > 0) throw createAmbiguousReuseError(index);
}

/** One call of Client.write. An object that occurs twice is two events. */
export class WriteCall {
  readonly pendingOps: readonly CallOp[];

  /** If ops repeat a failed call, it claims that call's ids, which no other call then gets. */
  constructor(ops: Iterable<Op>) {
    this.pendingOps = Array.from(ops, (op, index) => new CallOp(op, index));
    const reused = this.pendingOps.find((op) => listFailedCalls(op.source, op.encoded.text).length > 0);
    if (!reused) return;
    const repeated = listFailedCalls(reused.source, reused.encoded.text).find((call) => this.#repeatsWhole(call));
    if (!repeated) throw createAmbiguousReuseError(reused.index);
    // Other failed calls with the same objects are other events. But an op of another call cannot replace a refused one.
    for (const { source, index, encoded } of this.pendingOps) {
      if (!repeated.texts.has(source)) requireNewEvent(source, index, encoded.text);
    }
    for (const { source, index, opId } of repeated.loggedOps) {
      failedCalls.get(source)?.delete(repeated);
      Object.assign(this.pendingOps[index] as CallOp, { opId, mayBeLogged: true });
    }
  }

  #repeatsWhole(call: FailedCall): boolean {
    const isUnchanged = ({ source, index, encoded }: CallOp) => this.pendingOps[index]?.source === source && this.pendingOps[index].encoded.text === encoded.text;
    return call.opCount === this.pendingOps.length && call.loggedOps.every(isUnchanged);
  }

  /** Lets the caller repeat the call if it has failed. */
  finish(): void {
    if (this.pendingOps.every((op) => op.isAcknowledged)) return;
    const loggedOps = this.pendingOps.filter((op) => op.mayBeLogged && !op.encoded.callerOpId);
    const call: FailedCall = { opCount: this.pendingOps.length, loggedOps, texts: new Map() };
    for (const { source, encoded } of loggedOps) {
      call.texts.set(source, (call.texts.get(source) ?? new Set<string>()).add(encoded.text));
      failedCalls.set(source, (failedCalls.get(source) ?? new Set<FailedCall>()).add(call));
    }
  }
}
