"""Persistent HTTP connections to routers, and the order in which routers are tried."""

import http.client
import json
import selectors
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any
from urllib.parse import SplitResult, urlsplit

from ._errors import ApiError, TransportError
from ._export import ExportPage, parse_export_page

PROBE_INTERVAL_S = 1.0  # Between two requests for an unavailable router's /readyz, and their timeout.
PROBE_PATH = "/readyz"
CONNECT_TIMEOUT_S = 3.0


@dataclass(frozen=True, slots=True)
class Response:
    """The result of one attempt. The body is empty after a TransportError."""

    body: dict[str, Any]
    error: ApiError | TransportError | None = None
    retry_after_s: float = 0.0
    is_unready: bool = False  # The router answered, but is starting or stopping.
    status: int = 0  # 0 if no response arrived.
    cluster_time_ms: int = 0  # From the header Feeddb-Time, or 0.
    export_page: ExportPage | None = None

    def is_router_failure(self) -> bool:
        """Report whether another router could do better. Repeating a request after overload would add to it."""
        if isinstance(self.error, ApiError):
            return self.error.code in ("not_ready", "internal")
        return self.error is not None

    def get_body(self) -> dict[str, Any]:
        """Return the body of a successful response, or raise its error."""
        if self.error:
            raise self.error
        return self.body


# Makes one attempt, given the method, the path, the body, timeout_s and expiry_ms, which is 0 for none.
Sender = Callable[[str, str, bytes | None, float, int], Response]


@dataclass(eq=False, slots=True)
class _Router:
    url: SplitResult
    is_fallback: bool
    next_probe: float | None = None  # In time.monotonic(); None while the router is available.
    idle_connections: list[http.client.HTTPConnection] = field(default_factory=list)

    def get_rank(self) -> int:
        """Return a lower number for a more preferred router."""
        return 2 if self.next_probe is not None else int(self.is_fallback)


def _parse_routers(urls: str | Sequence[str], is_fallback: bool) -> list[_Router]:
    routers = []
    for url in [urls] if isinstance(urls, str) else urls:
        parsed = urlsplit(url.rstrip("/"))
        if parsed.scheme not in ("http", "https") or not parsed.hostname or parsed.port == 0:
            raise ValueError(f"router URL {url!r} is invalid; expected http://HOST:PORT or https://HOST:PORT")
        routers.append(_Router(parsed, is_fallback))
    return routers


def _is_closed(connection: http.client.HTTPConnection) -> bool:
    """Report whether the router has closed an idle connection, which makes its socket readable."""
    if connection.sock is None:
        return True
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


def _read_response(response: http.client.HTTPResponse) -> Response:
    text = response.read()
    is_unready = response.getheader("Feeddb-Ready") == "false"
    if export_page := parse_export_page(response, text):
        return Response({}, is_unready=is_unready, status=response.status, export_page=export_page)
    try:
        body, cluster_time_ms = json.loads(text), int(response.getheader("Feeddb-Time", "0"))
        if response.status == http.HTTPStatus.OK:
            return Response(dict(body), None, 0.0, is_unready, response.status, cluster_time_ms)
        error = ApiError(response.status, body["error"]["code"], body["error"]["message"])
        retry_after_s = float(response.getheader("Retry-After", "0"))
        return Response(body, error, retry_after_s, is_unready, response.status, cluster_time_ms)
    except (ValueError, KeyError, TypeError) as cause:
        message = f"status {response.status} with a body that is not from feeddb: {text[:200]!r}"
        raise http.client.HTTPException(message) from cause


class Transport:
    """Sends requests to the most preferred routers in rotation. It never excludes a router."""

    def __init__(
        self,
        urls: str | Sequence[str],
        fallback_urls: str | Sequence[str],
        token: str | None,
        ssl_context: ssl.SSLContext | None,
    ) -> None:
        if not urls:
            raise ValueError("urls is empty; expected at least one router URL")
        self._routers = _parse_routers(urls, is_fallback=False) + _parse_routers(fallback_urls, is_fallback=True)
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        self._ssl_context = ssl_context
        self._lock = threading.Lock()  # Guards _rotation, and next_probe and idle_connections of each router.
        self._rotation = 0

    def close(self) -> None:
        """Close the idle connections."""
        with self._lock:
            for router in self._routers:
                while router.idle_connections:
                    router.idle_connections.pop().close()

    def select_sender(self) -> Sender:
        """Return a function that sends to the next router."""
        return partial(self._send_to, self._select_router([]))

    def send_with_failover(self, method: str, path: str, body: bytes | None, timeout_s: float) -> Response:
        """Send an idempotent request to one router after another until one responds."""
        attempted: list[_Router] = []
        while True:
            attempted.append(self._select_router(attempted))
            response = self._send_to(attempted[-1], method, path, body, timeout_s)
            if not response.is_router_failure() or len(attempted) == len(self._routers):
                return response

    def _select_router(self, excluded: list[_Router]) -> _Router:
        remaining = [router for router in self._routers if router not in excluded]
        with self._lock:
            self._start_due_probes()
            best_rank = min(router.get_rank() for router in remaining)
            candidates = [router for router in remaining if router.get_rank() == best_rank]
            selected = candidates[self._rotation % len(candidates)]
            self._rotation += 1
            return selected

    def _start_due_probes(self) -> None:
        """Request /readyz of unavailable routers on other threads. The caller holds _lock."""
        now = time.monotonic()
        for router in self._routers:
            if router.next_probe is not None and router.next_probe <= now:
                router.next_probe = now + PROBE_INTERVAL_S
                arguments = (router, "GET", PROBE_PATH, None, PROBE_INTERVAL_S)
                threading.Thread(target=self._send_to, args=arguments, daemon=True).start()

    def _send_to(
        self, router: _Router, method: str, path: str, body: bytes | None, timeout_s: float, expiry_ms: int = 0
    ) -> Response:
        connection = self._acquire_connection(router, min(timeout_s, CONNECT_TIMEOUT_S))
        was_sent, status = False, 0
        headers = {**self._headers, "Feeddb-Expires": str(expiry_ms)} if expiry_ms else self._headers
        try:
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(timeout_s)
            was_sent = True
            connection.request(method, router.url.path + path, body, headers)
            http_response = connection.getresponse()
            status = http_response.status
            response = _read_response(http_response)
        except (OSError, http.client.HTTPException) as cause:
            connection.close()
            error = TransportError(f"{method} {router.url.geturl()}{path}: {cause}", was_sent)
            error.__cause__ = cause
            response = Response({}, error, status=status)
        is_available = not (response.is_router_failure() or response.is_unready)
        with self._lock:
            router.next_probe = None if is_available else time.monotonic() + PROBE_INTERVAL_S
            if path == PROBE_PATH:
                connection.close()  # A probe can finish after close().
            elif connection.sock is not None:
                router.idle_connections.append(connection)
        return response

    def _acquire_connection(self, router: _Router, connect_timeout_s: float) -> http.client.HTTPConnection:
        with self._lock:
            while router.idle_connections:
                connection = router.idle_connections.pop()
                if not _is_closed(connection):
                    return connection
                connection.close()
        if router.url.scheme == "https":
            return http.client.HTTPSConnection(router.url.netloc, timeout=connect_timeout_s, context=self._ssl_context)
        return http.client.HTTPConnection(router.url.netloc, timeout=connect_timeout_s)
