import type { EntityState, Op } from "./api/write.js";
import type { Delivery } from "./delivery.js";
import { FeedDBError } from "./errors.js";
import type { WriterOptions } from "./options.js";
import { Partition, QueuedOp } from "./partition.js";
import { encodeOp, MAX_REQUEST_OPS } from "./pendingOp.js";
import { requireNewEvent } from "./repeat.js";

/**
 * Joins single ops into requests, with the resends of Client.write. An invalid op fails alone.
 *
 * Entities are hashed to partitions, and ops on one entity keep their order. There is no timer: a request has the ops
 * that accumulated during the previous one. Ops whose shard is unavailable are resent apart, so that the others continue.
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
      this.#partitions[hashId(op.id) % this.#partitions.length]?.newOps.add(new QueuedOp(encoded, op.id, resolve, reject));
    });
  }

  /** Resolves once no partition has a full request waiting. A caller that does not await each write awaits this, to bound the queue. */
  async waitForCapacity(): Promise<void> {
    for (const partition of this.#partitions) await partition.newOps.waitForCapacity();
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

/** Returns the FNV-1a hash of id. The router refuses an id that is no string. */
function hashId(id: unknown): number {
  const text = String(id);
  let hash = 0x811c9dc5;
  for (let index = 0; index < text.length; index++) hash = Math.imul(hash ^ text.charCodeAt(index), 0x01000193);
  return (hash ^ (hash >>> 16)) >>> 0;
}
