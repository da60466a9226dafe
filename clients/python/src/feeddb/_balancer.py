"""Which router gets the next request, and when a read is also sent to a second one.

This is the policy of the Go package client/balancer, which explains it. Times are seconds of time.monotonic().
"""

import math
import threading
from collections.abc import Sequence
from dataclasses import dataclass

DECAY_TIME_S = 2.0
MAX_SAMPLE_S = 0.25
RESOLUTION_S = 0.002
TOLERANCE = 1.25
MIN_IDLE_WEIGHT = 0.02
NEAR_MISS_SHARE = 0.8
PRIOR_READ_COUNT = 50
MIN_MISS_SHARE = 0.01
PENALTY_TIME_S = 1.5
MAX_PENALTY = 4.0
READS_PER_HEDGE = 25
MAX_HEDGE_CREDIT = 100 * READS_PER_HEDGE
HEDGE_DEADLINE_SHARE = 0.4


@dataclass(slots=True)
class _RouterState:
    square_sum: float = 0.0  # It, miss_count and sample_count are decayed to sampled_at.
    miss_count: float = 0.0
    sample_count: float = 0.0
    sampled_at: float = -math.inf
    in_flight_count: int = 0
    silent_since: float = 0.0  # The last response, or when in_flight_count last left 0 if that is later.
    last_selection: int = 0
    penalty: float = 0.0
    penalized_at: float = -math.inf

    def estimate_latency(self, now: float) -> float:
        latency_s = math.sqrt(self.square_sum / max(1, self.sample_count))
        return max(latency_s, now - self.silent_since if self.in_flight_count else 0) + RESOLUTION_S

    def estimate_miss_share(self) -> float:
        return MIN_MISS_SHARE + self.miss_count / (self.sample_count + PRIOR_READ_COUNT)

    def update_penalty(self, best_miss_share: float, now: float) -> None:
        if now > self.penalized_at:
            direction = min(math.log2(self.estimate_miss_share() / best_miss_share) - 1, 1)
            step = min((now - self.penalized_at) / PENALTY_TIME_S, 1)
            self.penalty, self.penalized_at = min(max(self.penalty + direction * step, 0), MAX_PENALTY), now

    def compute_weight(self, best_latency_s: float, now: float) -> float:
        weight = min(1, TOLERANCE * best_latency_s / self.estimate_latency(now)) ** 4 / math.exp(self.penalty)
        return weight if self.in_flight_count else max(weight, MIN_IDLE_WEIGHT)


class Balancer:
    """Identifies routers by their indexes. Threads may share it."""

    def __init__(self, router_count: int) -> None:
        self._lock = threading.Lock()
        self._routers = [_RouterState() for _ in range(router_count)]
        self._selection_count = 0
        self._hedge_credit = READS_PER_HEDGE

    def select_router(self, candidates: Sequence[int], now: float) -> int:
        """Return the candidate with the highest product of its weight and the selections since its last one."""
        with self._lock:
            self._selection_count += 1
            best_latency_s, _ = self._find_fastest(candidates, now)
            best_miss_share = min(self._routers[index].estimate_miss_share() for index in candidates)
            for index in candidates:
                self._routers[index].update_penalty(best_miss_share, now)

            def compute_priority(index: int) -> float:
                router = self._routers[index]
                return (self._selection_count - router.last_selection) * router.compute_weight(best_latency_s, now)

            selected = max(candidates, key=compute_priority)
            self._routers[selected].last_selection = self._selection_count
            return selected

    def _find_fastest(self, candidates: Sequence[int], now: float) -> tuple[float, int]:
        return min((self._routers[index].estimate_latency(now), index) for index in candidates)

    def record_return(self, index: int, now: float) -> None:
        """Give a router that was unavailable a small share, which rises to the full one in about 6 s."""
        with self._lock:
            router = self._routers[index]
            router.penalty, router.penalized_at = MAX_PENALTY, now

    def begin_request(self, index: int, now: float) -> None:
        """Start an attempt of any kind. end_request must follow."""
        with self._lock:
            router = self._routers[index]
            router.in_flight_count += 1
            if router.in_flight_count == 1:
                router.silent_since = now

    def end_request(self, index: int, has_response: bool, now: float) -> None:
        """End an attempt."""
        with self._lock:
            router = self._routers[index]
            router.in_flight_count -= 1
            if has_response:
                router.silent_since = now

    def record_read(self, index: int, latency_s: float, deadline_s: float, now: float) -> None:
        """Add the latency of one attempt of a read. Pass deadline_s as that of one that failed or was refused."""
        with self._lock:
            router = self._routers[index]
            decay = math.exp(min(0, router.sampled_at - now) / DECAY_TIME_S)
            router.square_sum = router.square_sum * decay + min(latency_s, deadline_s, MAX_SAMPLE_S) ** 2
            router.miss_count = router.miss_count * decay + (latency_s >= NEAR_MISS_SHARE * deadline_s)
            router.sample_count = router.sample_count * decay + 1
            router.sampled_at = max(router.sampled_at, now)

    def plan_hedge(self, alternatives: Sequence[int], deadline_s: float, now: float) -> float:
        """Add one read to the budget, and return how long to wait for its answer before calling select_hedge."""
        with self._lock:
            self._hedge_credit = min(self._hedge_credit + 1, MAX_HEDGE_CREDIT)
            return max(HEDGE_DEADLINE_SHARE * deadline_s, 2 * self._find_fastest(alternatives, now)[0])

    def select_hedge(self, alternatives: Sequence[int], now: float) -> int | None:
        """Return the fastest of alternatives, or None if the budget is used up."""
        with self._lock:
            if self._hedge_credit < READS_PER_HEDGE:
                return None
            self._hedge_credit -= READS_PER_HEDGE
            return self._find_fastest(alternatives, now)[1]
