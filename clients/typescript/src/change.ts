import { Backoff } from "./backoff.js";
import { ApiError, TransportError } from "./errors.js";
import { Response } from "./response.js";
import type { Router } from "./routers.js";
import { PROBE_PATH, type Request, type Transport } from "./transport.js";

const CHANGE_ID_HEADER = "feeddb-change-id";

/** Sends a change of a schema or of the membership so that it applies at most once, and never after a later one. */
export class PendingChange {
  /** Absent if the cluster issues none. It is renewed for each attempt until #unknownOutcome is set. */
  #changeId?: string;
  /** The first attempt that may have applied. */
  #unknownOutcome?: Response;

  constructor(
    private readonly transport: Transport,
    private readonly request: Request,
  ) {}

  /** Returns the response's body. It throws outcome_unknown, whatever the last response, if any attempt may have applied. */
  async send(retryTimeoutMs: number): Promise<unknown> {
    const backoff = new Backoff(retryTimeoutMs, this.request.signal);
    for (;;) {
      const response = await this.transport.sendWithFailover(this.request, (router) => this.#sendAttempt(router));
      if (!response.error) return response.body;
      if (!this.#shouldRepeat(response) || backoff.hasEnded()) throw this.#getUnknownOutcomeError() ?? response.error;
      await backoff.wait();
    }
  }

  #getUnknownOutcomeError(): Error | undefined {
    const cause = this.#unknownOutcome?.error;
    if (!cause || this.#unknownOutcome?.code === "outcome_unknown") return cause;
    return new ApiError(503, "outcome_unknown", `the change may take effect: ${cause.message}`, { cause });
  }

  /** After the code timeout, only a new id can succeed. */
  #shouldRepeat(response: Response): boolean {
    if (!this.#changeId) return false;
    return this.#unknownOutcome ? response.code !== "timeout" && response.isRetryable() : response.code === "timeout";
  }

  async #sendAttempt(router: Router): Promise<Response> {
    if (!this.#unknownOutcome) {
      const readiness = await this.transport.send(router, { ...this.request, method: "GET", path: PROBE_PATH, body: undefined });
      if (readiness.error instanceof TransportError && (readiness.status === 0 || readiness.status >= 500)) {
        return Response.fromFailure(new TransportError(readiness.error.message, false, { cause: readiness.error }));
      }
      this.#changeId = readiness.getHeader(CHANGE_ID_HEADER);
    } else if (!this.#changeId) {
      return this.#unknownOutcome; // A resend could apply a second time.
    }
    const response = await this.transport.send(router, { ...this.request, headers: this.#changeId ? { [CHANGE_ID_HEADER]: this.#changeId } : {} });
    if (mayHaveApplied(response)) this.#unknownOutcome ??= response;
    return response;
  }
}

function mayHaveApplied({ error, code }: Response): boolean {
  return error instanceof TransportError ? error.wasSent : code === "outcome_unknown" || code === "internal";
}
