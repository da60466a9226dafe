import { sleepUnlessAborted } from "./backoff.js";
import type { Response } from "./response.js";

/** An attempt expires after this plus twice the duration of the last attempt that had a response, of the client or of its own ops. */
const MIN_ATTEMPT_LIFETIME_MS = 1000;
/** How far ahead of the cluster's time the expiry of an abandoned attempt may be to serve as "after". A router would delay a write with a later one. */
export const MAX_ABANDONED_LEAD_MS = 750;
/** How far an argument of observeToken, which may be invalid, can extend an expiry. */
const MAX_TOKEN_LEAD_MS = 10_000;
/** The time without a write after which the client asks for the cluster's time again. */
const MAX_CLOCK_SAMPLE_AGE_MS = 600_000;
/** A token is that many hexadecimal digits of Unix milliseconds, and 5 of a counter. */
const TOKEN_TIME_DIGITS = 11;

/**
 * Orders each write after the client's earlier ones, acknowledged or not. It does no network I/O.
 *
 * The cluster stamps an attempt before its expiry or refuses it. So a write that passes that expiry as "after"
 * follows the attempt, whenever it arrives. A wrong estimate of the cluster's time only causes a refusal.
 */
export class WriteOrder {
  /** The latest of any response or of observeToken. */
  #token = "";
  /** The latest that the cluster is known to have issued. A wrong clock can leave it far ahead. */
  #issuedToken = "";
  /** The latest expiry of an attempt whose op ended with the outcome unknown, and the performance.now() by which it has passed. */
  #abandonedExpiryMs = 0;
  #abandonedUntilMs = 0;
  #lastDurationMs = 0;
  #longestLifetimeMs = 0;
  /** The cluster's time minus performance.now(). */
  #clockOffsetMs?: number;
  #answeredAt?: { monotonicMs: number; wallMs: number };

  /** Consults both clocks, because the monotonic one stops while the machine is suspended. */
  needsClockSample(): boolean {
    if (!this.#answeredAt) return true;
    return Math.max(performance.now() - this.#answeredAt.monotonicMs, Date.now() - this.#answeredAt.wallMs) > MAX_CLOCK_SAMPLE_AGE_MS;
  }

  /** Takes the response to a write or to /readyz. A proxy without a router answers 502 to 504. */
  recordResponse({ clusterTimeMs, status }: Response, durationMs: number): void {
    if (clusterTimeMs || (status > 0 && status < 502)) this.#answeredAt = { monotonicMs: performance.now(), wallMs: Date.now() };
    if (clusterTimeMs) {
      this.#clockOffsetMs = clusterTimeMs - performance.now();
      this.#lastDurationMs = durationMs;
    }
  }

  /** Returns Unix milliseconds, from the local clock if no router has sent its own. */
  estimateClusterTimeMs(): number {
    return this.#clockOffsetMs === undefined ? Date.now() : Math.floor(performance.now() + this.#clockOffsetMs);
  }

  /** Returns the expiry of an attempt that is sent now, or 0 without the cluster's time. */
  planExpiry(previousDurationMs: number): number {
    if (this.#clockOffsetMs === undefined) return 0;
    const startMs = this.estimateClusterTimeMs();
    const issuedLeadMs = computeLeadMs(this.#issuedToken, startMs);
    const observedLeadMs = Math.max(Math.min(computeLeadMs(this.#token, startMs), MAX_TOKEN_LEAD_MS) - issuedLeadMs, 0);
    const lifetimeMs = MIN_ATTEMPT_LIFETIME_MS + Math.ceil(2 * Math.max(this.#lastDurationMs, previousDurationMs)) + observedLeadMs;
    this.#longestLifetimeMs = Math.max(this.#longestLifetimeMs, lifetimeMs);
    return Math.max(startMs + issuedLeadMs + lifetimeMs, this.#abandonedExpiryMs + 1);
  }

  recordAbandonedAttempt(expiryMs: number): void {
    if (expiryMs <= this.#abandonedExpiryMs) return;
    this.#abandonedExpiryMs = expiryMs;
    // Timestamps that are ahead of the cluster's time advance at half its rate.
    this.#abandonedUntilMs = performance.now() + Math.min(expiryMs - this.estimateClusterTimeMs(), 2 * this.#longestLifetimeMs);
  }

  /** Resolves once every abandoned attempt expires within leadMs. */
  waitForExpiry(leadMs: number, signal?: AbortSignal): Promise<void> {
    return sleepUnlessAborted(this.#abandonedUntilMs - performance.now() - leadMs, signal);
  }

  get afterToken(): string {
    return this.#abandonedExpiryMs ? selectLaterToken(this.#token, formatToken(this.#abandonedExpiryMs)) : this.#token;
  }

  observeToken(token: string): void {
    this.#token = selectLaterToken(this.#token, token);
  }

  /** Takes the token of the response to an attempt that had afterToken, which a refusal may merely repeat. */
  recordToken(token: string, afterToken: string): void {
    if (token <= afterToken) return;
    this.observeToken(token);
    this.#issuedToken = selectLaterToken(this.#issuedToken, token);
  }

  /** Keeps a token that the cluster has refused from failing every later write. */
  discardToken(refusedToken: string): void {
    if (this.#issuedToken === refusedToken) this.#issuedToken = "";
    if (this.#token === refusedToken) this.#token = this.#issuedToken;
    if (formatToken(this.#abandonedExpiryMs) === refusedToken) this.#abandonedExpiryMs = 0;
  }
}

function selectLaterToken(first: string, second: string): string {
  return first > second ? first : second;
}

function formatToken(unixMs: number): string {
  return `${unixMs.toString(16).padStart(TOKEN_TIME_DIGITS, "0")}00000`;
}

/** Returns how far token is ahead of nowMs, or 0. The router refuses a malformed token. */
function computeLeadMs(token: string, nowMs: number): number {
  return Math.max((parseInt(token.slice(0, TOKEN_TIME_DIGITS), 16) || 0) - nowMs, 0);
}
