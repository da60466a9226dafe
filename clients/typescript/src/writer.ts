import { setImmediate as waitForNextTurn } from "node:timers/promises";
import type { EntityState, Op } from "./api/write.js";
import type { Delivery } from "./delivery.js";
import { FeedDBError, WriteError } from "./errors.js";
import type { WriteOptions, WriterOptions } from "./options.js";
import { countRequestOps, describeFailure, encodeOp, MAX_REQUEST_OPS, PendingOp } from "./pendingOp.js";
import { requireNewEvent } from "./repeat.js";

/**
 * Joins single ops into requests, with the resends of Client.write. An invalid op fails alone.
 *
 * Entities are hashed to partitions, and each partition has one request in flight, so ops on one entity keep
 * their order. There is no timer: a request has the ops that accumulated during the previous one.
 */
export class Writer {
  readonly #partitions: Partition[];
  #isClosed = false;

  /** @internal */
  constructor(delivery: Delivery, { batchSize = 1000, concurrency = 4, ...options }: WriterOptions) {
    for (const [name, value] of Object.entries({ batchSize, concurrency })) {
      if (!Number.isInteger(value) || value < 1) throw new RangeError(`${name} is ${value}; expected a positive integer`);
    }
    this.#partitions = Array.from({ length: concurrency }, () => new Partition(delivery, Math.min(batchSize, MAX_REQUEST_OPS), options));
  }

  /**
   * Queues op as a new event. The promise resolves at its acknowledgement, with the entity's state if reads do not show the op.
   * Otherwise it rejects with a WriteError. Nothing else reports the failure, so no other caller can hide it.
   */
  write(op: Op): Promise<EntityState | undefined> {
    return new Promise((resolve, reject) => {
      if (this.#isClosed) throw new FeedDBError("the writer is closed");
      const encoded = encodeOp(op, 0);
      requireNewEvent(op, 0, encoded.text);
      this.#partitions[hashId(op.id) % this.#partitions.length]?.add(new QueuedOp(encoded, resolve, reject));
    });
  }

  /** Resolves once no partition has a full request waiting. A caller that does not await each write awaits this, to bound the queue. */
  async waitForCapacity(): Promise<void> {
    for (const partition of this.#partitions) {
      while (partition.isFull()) await partition.waitForRequest();
    }
  }

  /** Resolves once every op that was written before the call has its result. */
  async flush(): Promise<void> {
    await Promise.all(this.#partitions.map((partition) => partition.waitForAddedOps()));
  }

  /** Refuses further ops, and flushes. */
  close(): Promise<void> {
    this.#isClosed = true;
    return this.flush();
  }
}

class QueuedOp extends PendingOp {
  constructor(
    encoded: PendingOp["encoded"],
    readonly resolve: (state: EntityState | undefined) => void,
    readonly reject: (error: unknown) => void,
  ) {
    super(encoded);
  }
}

/** The queue of some entities. Invariant: #request is set exactly while #completedCount < #addedCount. */
class Partition {
  readonly #ops: QueuedOp[] = [];
  #addedCount = 0;
  #completedCount = 0;
  #request: Promise<void> | undefined;

  constructor(
    private readonly delivery: Delivery,
    private readonly batchSize: number,
    private readonly options: WriteOptions,
  ) {}

  add(op: QueuedOp): void {
    this.#ops.push(op);
    this.#addedCount++;
    this.#request ??= this.#sendRequest();
  }

  isFull(): boolean {
    return this.#ops.length >= this.batchSize;
  }

  async waitForRequest(): Promise<void> {
    await this.#request;
  }

  async waitForAddedOps(): Promise<void> {
    for (const target = this.#addedCount; this.#completedCount < target; ) await this.#request;
  }

  async #sendRequest(): Promise<void> {
    await waitForNextTurn(); // The callers of this turn of the event loop add their ops first.
    const ops = this.#ops.splice(0, countRequestOps(this.#ops, 0, this.batchSize));
    try {
      await this.delivery.deliverRequest(ops, this.options, "skip");
      for (const op of ops) {
        if (op.isAcknowledged) op.resolve(op.entityState);
        else op.reject(new WriteError([describeFailure(op, 0)]));
      }
    } catch (error) { // An invalid option, such as a signal that is no AbortSignal.
      for (const op of ops) op.reject(error);
    }
    this.#completedCount += ops.length;
    this.#request = this.#ops.length > 0 ? this.#sendRequest() : undefined;
  }
}

/** Returns the FNV-1a hash of id. The router refuses an id that is no string. */
function hashId(id: unknown): number {
  const text = String(id);
  let hash = 0x811c9dc5;
  for (let index = 0; index < text.length; index++) hash = Math.imul(hash ^ text.charCodeAt(index), 0x01000193);
  return (hash ^ (hash >>> 16)) >>> 0;
}
