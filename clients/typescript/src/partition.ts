// The queues of a Writer.

import { setImmediate as waitForNextTurn } from "node:timers/promises";
import type { EntityState } from "./api/write.js";
import type { Delivery, DeliveryPolicy } from "./delivery.js";
import { WriteError } from "./errors.js";
import type { WriteOptions } from "./options.js";
import { countRequestOps, describeFailure, MAX_REQUEST_OPS, PendingOp } from "./pendingOp.js";

export class QueuedOp extends PendingOp {
  constructor(
    encoded: PendingOp["encoded"],
    readonly entityId: string,
    readonly resolve: (state: EntityState | undefined) => void,
    readonly reject: (error: unknown) => void,
  ) {
    super(encoded);
  }
}

/**
 * Orders the ops on some entities. Each of its two queues has one request in flight.
 *
 * An op whose shard is unavailable moves from newOps to the deferred ones, and later ops on its entity follow it there.
 * newOps waits only while that queue is full.
 */
export class Partition {
  readonly newOps: OpQueue;
  readonly #deferredOps = new OpQueue((ops) => this.#sendDeferredOps(ops), MAX_REQUEST_OPS);
  /** The last deferred op of each entity, until it has its result. */
  readonly #lastDeferredOps = new Map<string, QueuedOp>();

  constructor(
    private readonly delivery: Delivery,
    batchSize: number,
    private readonly options: WriteOptions,
  ) {
    this.newOps = new OpQueue((ops) => this.#sendNewOps(ops), batchSize);
  }

  async waitForAddedOps(): Promise<void> {
    await this.newOps.waitForAddedOps();
    await this.#deferredOps.waitForAddedOps();
  }

  async #sendNewOps(ops: QueuedOp[]): Promise<void> {
    for (const op of ops) op.isDeferred = this.#lastDeferredOps.has(op.entityId);
    const unblockedOps = ops.filter((op) => !op.isDeferred);
    if (unblockedOps.length > 0) await this.#sendOps(unblockedOps, "defer");
    for (const op of ops.filter((op) => op.isDeferred)) {
      op.isDeferred = false; // Its next attempts are its last.
      this.#lastDeferredOps.set(op.entityId, op);
      this.#deferredOps.add(op);
    }
    await this.#deferredOps.waitForCapacity();
  }

  async #sendDeferredOps(ops: QueuedOp[]): Promise<void> {
    await this.#sendOps(ops, "skip");
    for (const op of ops) {
      if (this.#lastDeferredOps.get(op.entityId) === op) this.#lastDeferredOps.delete(op.entityId);
    }
  }

  async #sendOps(ops: QueuedOp[], policy: DeliveryPolicy): Promise<void> {
    try {
      await this.delivery.deliverRequest(ops, this.options, policy);
      for (const op of ops) {
        if (op.isAcknowledged) op.resolve(op.entityState);
        else if (!op.isDeferred) op.reject(new WriteError([describeFailure(op, 0)]));
      }
    } catch (error) { // An invalid option, such as a signal that is no AbortSignal.
      for (const op of ops) op.reject(error);
    }
  }
}

/** The ops of the next requests. Invariant: #request is set exactly while #completedCount < #addedCount. */
class OpQueue {
  readonly #ops: QueuedOp[] = [];
  #addedCount = 0;
  #completedCount = 0;
  #request: Promise<void> | undefined;

  constructor(
    private readonly sendOps: (ops: QueuedOp[]) => Promise<void>,
    private readonly capacity: number,
  ) {}

  add(op: QueuedOp): void {
    this.#ops.push(op);
    this.#addedCount++;
    this.#request ??= this.#sendRequest();
  }

  async waitForCapacity(): Promise<void> {
    while (this.#ops.length >= this.capacity) await this.#request;
  }

  async waitForAddedOps(): Promise<void> {
    for (const target = this.#addedCount; this.#completedCount < target; ) await this.#request;
  }

  async #sendRequest(): Promise<void> {
    await waitForNextTurn(); // The callers of this turn of the event loop add their ops first.
    const ops = this.#ops.splice(0, countRequestOps(this.#ops, 0, this.capacity));
    await this.sendOps(ops);
    this.#completedCount += ops.length;
    this.#request = this.#ops.length > 0 ? this.#sendRequest() : undefined;
  }
}
