// Derives rates and latency quantiles from two samples of the routers' counters.

/** @import {Counter, Status, Traffic} from "./api.js" */
import { computeSum } from "./dom.js";

/** The traffic between two samples. It leaves out a router that is absent from either or has restarted. */
export class Interval {
  /** @param {Status} earlier @param {Status} later @param {number} seconds */
  constructor(earlier, later, seconds) {
    const earlierTraffic = new Map(earlier.nodes.map((node) => [node.id, node.traffic]));
    this.seconds = seconds;
    this.routers = later.nodes.flatMap(({ id, traffic: end }) => {
      const start = earlierTraffic.get(id);
      return start && end && end.queries >= start.queries && end.acknowledged_ops >= start.acknowledged_ops ? [{ start, end }] : [];
    });
  }

  /** @param {(traffic: Traffic) => number} readCounter */
  computeIncrease(readCounter) {
    return computeSum(this.routers.map(({ start, end }) => Math.max(0, readCounter(end) - readCounter(start))));
  }

  /** @param {Counter} counter */
  computeRate(counter) {
    return this.computeIncrease((traffic) => traffic[counter]) / this.seconds;
  }

  /**
   * Interpolates inside a histogram bucket. The result is in milliseconds, or NaN without queries.
   * @param {number} quantile
   */
  computeLatency(quantile) {
    const rank = quantile * this.computeIncrease((traffic) => traffic.queries);
    if (rank === 0) return NaN;
    let [lowerBound, lowerCount] = [0, 0];
    for (const [index, { upper_bound_ms: upperBound }] of this.routers[0].end.query_latency.entries()) {
      const count = this.computeIncrease((traffic) => traffic.query_latency[index].count);
      if (count >= rank) return lowerBound + ((upperBound - lowerBound) * (rank - lowerCount)) / (count - lowerCount);
      [lowerBound, lowerCount] = [upperBound, count];
    }
    return lowerBound;
  }
}
