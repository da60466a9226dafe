"""The order of one client's writes. This module does no network I/O."""

import threading
import time
from contextlib import suppress
from http import HTTPStatus

from ._response import Response

# An attempt expires after this plus twice the duration of the last attempt that had a response,
# either of the client or of its own batch.
MIN_ATTEMPT_LIFETIME_MS = 1000
# How far ahead of the cluster's time the expiry of an abandoned attempt may be to serve as "after".
# A router would delay a write with a later one.
MAX_ABANDONED_LEAD_MS = 750
# How far an argument of observe_token, which may be invalid, can extend an expiry.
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
        self._issued_token = ""  # The latest that the cluster is known to have issued. It can be far ahead.
        self._abandoned_expiry_ms = 0  # The latest expiry of an attempt whose op ended with the outcome unknown.
        self._abandoned_until_s = 0.0  # The time.monotonic() by which that expiry has passed.
        self._last_duration_ms = self._longest_lifetime_ms = 0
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

    def plan_attempt(self, batch_duration_ms: int) -> tuple[str, int]:
        """Return "after" and the expiry of an attempt that is sent now. The expiry is 0 without the cluster's time."""
        with self._lock:
            if self._clock_offset_ms is None:
                return self._token, 0
            start_ms = self.estimate_cluster_time_ms()
            token_lead_ms = min(_compute_lead_ms(self._token, start_ms), MAX_TOKEN_LEAD_MS)
            issued_lead_ms = _compute_lead_ms(self._issued_token, start_ms)
            lifetime_ms = MIN_ATTEMPT_LIFETIME_MS + 2 * max(self._last_duration_ms, batch_duration_ms)
            lifetime_ms += max(token_lead_ms - issued_lead_ms, 0)
            self._longest_lifetime_ms = max(self._longest_lifetime_ms, lifetime_ms)
            expiry_ms = start_ms + issued_lead_ms + lifetime_ms
            return self.get_after_token(), max(expiry_ms, self._abandoned_expiry_ms + 1)

    def record_abandoned_attempt(self, expiry_ms: int) -> None:
        with self._lock:
            if expiry_ms > self._abandoned_expiry_ms:
                # Timestamps that are ahead of the cluster's time advance at half its rate.
                time_left_ms = min(expiry_ms - self.estimate_cluster_time_ms(), 2 * self._longest_lifetime_ms)
                self._abandoned_expiry_ms, self._abandoned_until_s = expiry_ms, time.monotonic() + time_left_ms / 1000

    def wait_for_expiry(self, lead_ms: int) -> None:
        """Return once every abandoned attempt expires within lead_ms."""
        delay_s = self._abandoned_until_s - time.monotonic() - lead_ms / 1000
        if delay_s > 0:
            time.sleep(delay_s)

    def get_after_token(self) -> str:
        if not self._abandoned_expiry_ms:
            return self._token
        return max(self._token, _format_token(self._abandoned_expiry_ms))

    def observe_token(self, token: str) -> None:
        with self._lock:
            self._token = max(self._token, token)

    def record_token(self, token: str, after_token: str) -> None:
        """Record the token of the response to an attempt that had after_token, which a refusal may merely repeat."""
        with self._lock:
            if token > after_token:
                self._token, self._issued_token = max(self._token, token), max(self._issued_token, token)

    def discard_token(self, refused_token: str) -> None:
        """Keep a token that the cluster has refused from failing every later write."""
        with self._lock:
            if self._issued_token == refused_token:
                self._issued_token = ""
            if self._token == refused_token:
                self._token = self._issued_token
            if _format_token(self._abandoned_expiry_ms) == refused_token:
                self._abandoned_expiry_ms = 0


def _format_token(time_ms: int) -> str:
    return f"{time_ms:0{TOKEN_TIME_DIGITS}x}00000"


def _compute_lead_ms(token: str, now_ms: int) -> int:
    """Return how far token is ahead of now_ms, or 0. The router refuses a malformed token."""
    with suppress(ValueError):
        return max(int(token[:TOKEN_TIME_DIGITS], 16) - now_ms, 0)
    return 0
