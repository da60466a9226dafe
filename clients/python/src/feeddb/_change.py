"""Sends a schema change so that it applies at most once, and never after a later one."""

import random
import time
from http import HTTPStatus

from ._errors import ApiError, TransportError
from ._response import Response, is_refusal
from ._transport import PROBE_PATH, Router, Transport

MAX_RESEND_DELAY_S = 0.5


def _get_code(response: Response) -> str:
    return response.error.code if isinstance(response.error, ApiError) else ""


def _may_have_applied(response: Response) -> bool:
    if isinstance(response.error, TransportError):
        return response.error.was_sent
    return _get_code(response) in ("outcome_unknown", "internal")


class PendingChange:
    """What the attempts of one change share."""

    def __init__(self, transport: Transport, method: str, path: str, body: bytes | None, timeout_s: float) -> None:
        self._transport = transport
        self._request = (method, path, body)
        self._timeout_s = timeout_s
        self._change_id = ""  # Empty if the cluster issues none. Renewed until _unknown_outcome is set.
        self._unknown_outcome: Response | None = None  # Of the first attempt that may have applied.

    def send_until(self, deadline: float) -> Response:
        """Return a success, else the first attempt that may have applied, else the last refusal."""
        while True:
            response = self._transport.attempt_with_failover(self._send_attempt)
            if not response.error:
                return response
            if not self._should_repeat(response) or time.monotonic() >= deadline:
                return self._unknown_outcome or response
            time.sleep(random.uniform(0, MAX_RESEND_DELAY_S))

    def _should_repeat(self, response: Response) -> bool:
        needs_new_id = _get_code(response) == "timeout"
        if not self._change_id:
            return False
        if self._unknown_outcome is None:
            return needs_new_id
        return not needs_new_id and not is_refusal(response.status)

    def _send_attempt(self, router: Router) -> Response:
        if self._unknown_outcome is None:
            readiness = self._transport.send_to(router, "GET", PROBE_PATH, None, self._timeout_s)
            if (
                isinstance(readiness.error, TransportError)
                and not 0 < readiness.status < HTTPStatus.INTERNAL_SERVER_ERROR
            ):
                return Response({}, TransportError(str(readiness.error), was_sent=False))
            self._change_id = readiness.change_id
        elif not self._change_id:
            return self._unknown_outcome  # A resend could apply a second time.
        response = self._transport.send_to(router, *self._request, self._timeout_s, change_id=self._change_id)
        if self._unknown_outcome is None and _may_have_applied(response):
            self._unknown_outcome = response
        return response
