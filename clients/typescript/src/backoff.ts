import { setTimeout as sleep } from "node:timers/promises";

const INITIAL_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;

export async function sleepUnlessAborted(delayMs: number, signal?: AbortSignal): Promise<void> {
  if (delayMs > 0) await sleep(Math.ceil(delayMs), undefined, { signal }).catch(() => undefined);
}

/** Jittered exponential delays between attempts, until a deadline. */
export class Backoff {
  readonly #deadlineMs: number;
  #limitMs = INITIAL_BACKOFF_MS;

  constructor(
    retryTimeoutMs: number,
    private readonly signal?: AbortSignal,
  ) {
    this.#deadlineMs = performance.now() + retryTimeoutMs;
  }

  /** Reports whether the deadline has passed, or the signal has aborted the call. */
  hasEnded(): boolean {
    return performance.now() >= this.#deadlineMs || Boolean(this.signal?.aborted);
  }

  async wait(minDelayMs = 0): Promise<void> {
    await sleepUnlessAborted(Math.min(minDelayMs + Math.random() * this.#limitMs, this.#deadlineMs - performance.now()), this.signal);
    this.#limitMs = Math.min(2 * this.#limitMs, MAX_BACKOFF_MS);
  }
}
