import { Balancer, RouterLoad } from "./balancer.js";

/** The time between two requests for an unavailable router's /readyz, and their timeout. */
export const PROBE_INTERVAL_MS = 1000;

export class Router extends RouterLoad {
  readonly url: URL;
  /** In performance.now(). Undefined while the router is available. */
  nextProbeMs?: number;

  constructor(
    text: string,
    readonly isFallback: boolean,
  ) {
    super();
    if (!/^https?:\/\//i.test(text) || !URL.canParse(text)) {
      throw new TypeError(`router URL ${JSON.stringify(text)} is invalid; expected http://HOST:PORT or https://HOST:PORT`);
    }
    this.url = new URL(text);
  }

  get isAvailable(): boolean {
    return this.nextProbeMs === undefined;
  }

  /** Lower for a more preferred router. */
  get rank(): 0 | 1 | 2 {
    if (!this.isAvailable) return 2;
    return this.isFallback ? 1 : 0;
  }

  recordResult(isAvailable: boolean): void {
    this.nextProbeMs = isAvailable ? undefined : performance.now() + PROBE_INTERVAL_MS;
  }
}

/** Orders routers by preference, and lets its balancer choose among equals. It never excludes one. */
export class RouterPool {
  readonly balancer = new Balancer();
  readonly #routers: Router[];

  constructor(urls: string | readonly string[], fallbackUrls: string | readonly string[]) {
    if (!urls || urls.length === 0) throw new TypeError("urls is empty; expected at least one router URL");
    this.#routers = [...[urls].flat().map((url) => new Router(url, false)), ...[fallbackUrls].flat().map((url) => new Router(url, true))];
  }

  selectRouter(): Router {
    return this.selectRemaining([]) as Router; // The pool is not empty.
  }

  selectRemaining(excluded: readonly Router[]): Router | undefined {
    return this.#selectAmong((router) => !excluded.includes(router));
  }

  selectAvailable(excluded: readonly Router[]): Router | undefined {
    return this.#selectAmong((router) => router.isAvailable && !excluded.includes(router));
  }

  /** selectAvailable, except that it prefers another region. */
  selectAlternative(excluded: readonly Router[]): Router | undefined {
    return this.#selectAmong((router) => router.isFallback && router.isAvailable && !excluded.includes(router)) ?? this.selectAvailable(excluded);
  }

  /** Returns the available routers of the nearest region, other than target. */
  listHedgeTargets(target: Router): Router[] {
    return this.#routers.filter((router) => router !== target && router.rank === 0);
  }

  hasAvailableRouter(excluded: readonly Router[]): boolean {
    return this.#routers.some((router) => router.isAvailable && !excluded.includes(router));
  }

  /** Returns the unavailable routers that the caller must probe. */
  takeDueProbes(): Router[] {
    const nowMs = performance.now();
    const due = this.#routers.filter((router) => router.nextProbeMs !== undefined && router.nextProbeMs <= nowMs);
    for (const router of due) router.recordResult(false);
    return due;
  }

  #selectAmong(isEligible: (router: Router) => boolean): Router | undefined {
    const eligible = this.#routers.filter(isEligible);
    const rank = ([0, 1, 2] as const).find((candidate) => eligible.some((router) => router.rank === candidate));
    if (rank === undefined) return undefined;
    const candidates = eligible.filter((router) => router.rank === rank);
    return this.balancer.selectRouter(candidates, performance.now());
  }
}
