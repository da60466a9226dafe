"""The order of one client's writes. This module does no network I/O."""

import threading
import time
from contextlib import suppress
from http import HTTPStatus

from ._response import Response

# An attempt expires after this plus twice the duration of the last attempt that had a response.
MIN_ATTEMPT_LIFETIME_MS = 1000
# How far ahead of the cluster's time the expiry of an abandoned attempt may be to serve as "after".
MAX_ABANDONED_LEAD_MS = 3000
# How far ahead of the cluster's time a valid token can be.
MAX_TOKEN_LEAD_MS = 10_000
# The time without a write after which the client asks for the cluster's time again.
MAX_CLOCK_SAMPLE_AGE_S = 600.0
TOKEN_TIME_DIGITS = 11  # A token is that many hexadecimal digits of Unix milliseconds, and 5 of a counter.


class WriteOrder:
    """Orders each write after the client's earlier ones, acknowledged or not. Threads may share it.

    The cluster stamps an attempt before its expiry or refuses it. So a write that passes that expiry as "after"
    follows the attempt, whenever it arrives. A wrong estimate of the cluster's time only causes a refusal.
    """

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._token = ""
        self._abandoned_expiry_ms = 0  # The latest expiry of an attempt whose op ended with the outcome unknown.
        self._last_duration_ms = 0
        self._clock_offset_ms: int | None = None  # The cluster's time minus the monotonic clock.
        self._answered_at: tuple[float, float] | None = None  # In time.monotonic() and in time.time().

    def needs_clock_sample(self) -> bool:
        """Consult both clocks, because the monotonic one stops while the machine is suspended."""
        if self._answered_at is None:
            return True
        monotonic_s, wall_s = self._answered_at
        return max(time.monotonic() - monotonic_s, time.time() - wall_s) > MAX_CLOCK_SAMPLE_AGE_S

    def record_response(self, response: Response, duration_s: float) -> None:
        """Record the response to a write or to /readyz. A proxy without a router answers 502 to 504."""
        with self._lock:
            if response.cluster_time_ms or 0 < response.status < HTTPStatus.BAD_GATEWAY:
                self._answered_at = (time.monotonic(), time.time())
            if response.cluster_time_ms:
                self._clock_offset_ms = response.cluster_time_ms - time.monotonic_ns() // 1_000_000
                self._last_duration_ms = int(duration_s * 1000)

    def estimate_cluster_time_ms(self) -> int:
        """Return Unix milliseconds, from the local clock if no router has sent its own."""
        if self._clock_offset_ms is None:
            return time.time_ns() // 1_000_000
        return time.monotonic_ns() // 1_000_000 + self._clock_offset_ms

    def plan_attempt(self) -> tuple[str, int]:
        """Return "after" and the expiry of an attempt that is sent now. The expiry is 0 without the cluster's time."""
        with self._lock:
            if self._clock_offset_ms is None:
                return self._token, 0
            start_ms, token_lead_ms = self.estimate_cluster_time_ms(), 0
            with suppress(ValueError):  # The router refuses a malformed token.
                token_lead_ms = min(max(int(self._token[:TOKEN_TIME_DIGITS], 16) - start_ms, 0), MAX_TOKEN_LEAD_MS)
            expiry_ms = start_ms + token_lead_ms + MIN_ATTEMPT_LIFETIME_MS + 2 * self._last_duration_ms
            return self.get_after_token(), max(expiry_ms, self._abandoned_expiry_ms + 1)

    def record_abandoned_attempt(self, expiry_ms: int) -> None:
        with self._lock:
            self._abandoned_expiry_ms = max(self._abandoned_expiry_ms, expiry_ms)

    def wait_for_expiry(self, lead_ms: int) -> None:
        """Return once every abandoned attempt expires within lead_ms."""
        delay_ms = self._abandoned_expiry_ms - self.estimate_cluster_time_ms() - lead_ms
        if delay_ms > 0:
            time.sleep(delay_ms / 1000)

    def get_after_token(self) -> str:
        if not self._abandoned_expiry_ms:
            return self._token
        return max(self._token, f"{self._abandoned_expiry_ms:0{TOKEN_TIME_DIGITS}x}00000")

    def observe_token(self, token: str) -> None:
        with self._lock:
            self._token = max(self._token, token)

    def discard_token(self) -> None:
        """Keep an invalid argument of observe_token from failing every later write."""
        with self._lock:
            self._token = ""
