"""One HTTP request and its response."""

import http.client
import selectors
import ssl
from contextlib import suppress
from dataclasses import dataclass
from urllib.parse import SplitResult

from ._errors import TransportError
from ._response import Response, is_refusal, read_response


def wait_for_input(connection: http.client.HTTPConnection, timeout_s: float) -> bool:
    """Report whether a read would not wait, because data has arrived or the connection is closed."""
    if connection.sock is None:
        return True
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(timeout_s))


@dataclass(slots=True)
class Exchange:
    """One thread may send the request, and leave the response to another."""

    url: SplitResult
    connection: http.client.HTTPConnection
    method: str
    path: str
    body: bytes | None
    headers: dict[str, str]
    timeout_s: float
    _was_sent: bool = False
    _failure: Response | None = None

    def send_and_wait(self, wait_s: float) -> bool:
        """Report whether receive would return at once. Without an open connection, leave everything to receive."""
        if self.connection.sock is None:
            return False
        self._send_request()
        if wait_for_input(self.connection, min(wait_s, self.timeout_s)):
            return True
        self.connection.sock.settimeout(max(self.timeout_s - wait_s, 0.001))
        return False

    def receive(self) -> Response:
        """Send the request unless that is done, and return its response or failure."""
        if not self._was_sent:
            self._send_request()
        if self._failure:
            return self._failure
        status = 0
        try:
            http_response = self.connection.getresponse()
            status = http_response.status
            return read_response(http_response)
        except (OSError, http.client.HTTPException) as cause:
            return self._fail(cause, status)

    def _send_request(self) -> None:
        try:
            if self.connection.sock is None:
                self.connection.connect()
            self.connection.sock.settimeout(self.timeout_s)
            self._was_sent = True
            # A proxy may refuse a body and close the connection before all of it is sent. Its response can be read.
            with suppress(ConnectionError, ssl.SSLEOFError):
                self.connection.request(self.method, self.url.path + self.path, self.body, self.headers)
        except (OSError, http.client.HTTPException) as cause:
            self._failure = self._fail(cause, 0)

    def _fail(self, cause: Exception, status: int) -> Response:
        self.connection.close()
        message = f"{self.method} {self.url.geturl()}{self.path}: {cause}"
        error = TransportError(message, self._was_sent and not is_refusal(status))
        error.__cause__ = cause
        return Response({}, error, status=status)
