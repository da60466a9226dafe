// Which router gets the next request, and when a read is also sent to a second one.
// This is the policy of the Go package client/balancer, which explains it. Times are in performance.now().

const DECAY_TIME_MS = 2000;
const MAX_SAMPLE_MS = 250;
const RESOLUTION_MS = 2;
const TOLERANCE = 1.25;
const MIN_IDLE_WEIGHT = 0.02;
const NEAR_MISS_SHARE = 0.8;
const PRIOR_READ_COUNT = 50;
const MIN_MISS_SHARE = 0.01;
const PENALTY_TIME_MS = 1500;
const MAX_PENALTY = 4;
const READS_PER_HEDGE = 25;
const MAX_HEDGE_CREDIT = 100 * READS_PER_HEDGE;
const HEDGE_DEADLINE_SHARE = 0.4;

/** What a client has seen of one router's speed. */
export class RouterLoad {
  /** The value of the Balancer's count of selections at this router's last one. */
  lastSelection = 0;
  /** It, missCount and sampleCount are decayed to sampledAtMs. */
  #squareSum = 0;
  #missCount = 0;
  #sampleCount = 0;
  #sampledAtMs = -Infinity;
  #inFlightCount = 0;
  /** The last response, or when inFlightCount last left 0 if that is later. */
  #silentSinceMs = 0;
  #penalty = 0;
  #penalizedAtMs = -Infinity;

  /** Gives a router that was unavailable a small share, which rises to the full one in about 6 s. */
  recordReturn(nowMs: number): void {
    this.#penalty = MAX_PENALTY;
    this.#penalizedAtMs = nowMs;
  }

  beginRequest(nowMs: number): void {
    if (this.#inFlightCount++ === 0) this.#silentSinceMs = nowMs;
  }

  endRequest(hasResponse: boolean, nowMs: number): void {
    this.#inFlightCount--;
    if (hasResponse) this.#silentSinceMs = nowMs;
  }

  /** Pass deadlineMs as the latency of a read that failed or was refused. */
  recordRead(latencyMs: number, deadlineMs: number, nowMs: number): void {
    const decay = Math.exp((this.#sampledAtMs - nowMs) / DECAY_TIME_MS);
    this.#squareSum = this.#squareSum * decay + Math.min(latencyMs, deadlineMs, MAX_SAMPLE_MS) ** 2;
    this.#missCount = this.#missCount * decay + Number(latencyMs >= NEAR_MISS_SHARE * deadlineMs);
    this.#sampleCount = this.#sampleCount * decay + 1;
    this.#sampledAtMs = nowMs;
  }

  estimateLatency(nowMs: number): number {
    const latencyMs = Math.sqrt(this.#squareSum / Math.max(1, this.#sampleCount));
    return Math.max(latencyMs, this.#inFlightCount > 0 ? nowMs - this.#silentSinceMs : 0) + RESOLUTION_MS;
  }

  estimateMissShare(): number {
    return MIN_MISS_SHARE + this.#missCount / (this.#sampleCount + PRIOR_READ_COUNT);
  }

  updatePenalty(bestMissShare: number, nowMs: number): void {
    const direction = Math.min(Math.log2(this.estimateMissShare() / bestMissShare) - 1, 1);
    const step = Math.min((nowMs - this.#penalizedAtMs) / PENALTY_TIME_MS, 1);
    this.#penalty = Math.min(Math.max(this.#penalty + direction * step, 0), MAX_PENALTY);
    this.#penalizedAtMs = nowMs;
  }

  computeWeight(bestLatencyMs: number, nowMs: number): number {
    const weight = Math.min(1, (TOLERANCE * bestLatencyMs) / this.estimateLatency(nowMs)) ** 4 / Math.exp(this.#penalty);
    return this.#inFlightCount > 0 ? weight : Math.max(weight, MIN_IDLE_WEIGHT);
  }
}

/** Every list of routers that its methods take must not be empty. */
export class Balancer {
  #selectionCount = 0;
  #hedgeCredit = READS_PER_HEDGE;

  /** Returns the candidate with the highest product of its weight and the selections since its last one. */
  selectRouter<T extends RouterLoad>(candidates: readonly T[], nowMs: number): T {
    const count = ++this.#selectionCount;
    const bestLatencyMs = findFastest(candidates, nowMs).estimateLatency(nowMs);
    const bestMissShare = Math.min(...candidates.map((router) => router.estimateMissShare()));
    for (const router of candidates) router.updatePenalty(bestMissShare, nowMs);
    const selected = findHighest(candidates, (router) => (count - router.lastSelection) * router.computeWeight(bestLatencyMs, nowMs));
    selected.lastSelection = count;
    return selected;
  }

  /** Adds one read to the budget, and returns how long to wait for its answer before calling selectHedge. */
  planHedge(alternatives: readonly RouterLoad[], deadlineMs: number, nowMs: number): number {
    this.#hedgeCredit = Math.min(this.#hedgeCredit + 1, MAX_HEDGE_CREDIT);
    return Math.max(HEDGE_DEADLINE_SHARE * deadlineMs, 2 * findFastest(alternatives, nowMs).estimateLatency(nowMs));
  }

  /** Returns the fastest of alternatives, unless the budget is used up. */
  selectHedge<T extends RouterLoad>(alternatives: readonly T[], nowMs: number): T | undefined {
    if (this.#hedgeCredit < READS_PER_HEDGE) return undefined;
    this.#hedgeCredit -= READS_PER_HEDGE;
    return findFastest(alternatives, nowMs);
  }
}

function findFastest<T extends RouterLoad>(routers: readonly T[], nowMs: number): T {
  return findHighest(routers, (router) => -router.estimateLatency(nowMs));
}

function findHighest<T>(values: readonly T[], getKey: (value: T) => number): T {
  return values.reduce((best, value) => (getKey(value) > getKey(best) ? value : best));
}
