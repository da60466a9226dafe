"""Persistent HTTP connections to routers, and the order in which routers are tried."""

import http.client
import selectors
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from urllib.parse import SplitResult, urlsplit

from ._errors import TransportError
from ._request_id import REQUEST_ID_HEADER, current_request_id
from ._response import CHANGE_ID_HEADER, Response, is_refusal, read_response

PROBE_INTERVAL_S = 1.0  # Between two requests for an unavailable router's /readyz, and their timeout.
PROBE_PATH = "/readyz"
CONNECT_TIMEOUT_S = 3.0
IDLE_TIMEOUT_S = 30.0  # Below that of routers and usual proxies, which may close a connection just as it is reused.


@dataclass(eq=False, slots=True)
class Router:
    """One URL of the client."""

    url: SplitResult
    is_fallback: bool
    next_probe: float | None = None  # In time.monotonic(); None while the router is available.
    idle_connections: list[tuple[float, http.client.HTTPConnection]] = field(default_factory=list)  # With expiries.

    def get_rank(self) -> int:
        """Return a lower number for a more preferred router."""
        return 2 if self.next_probe is not None else int(self.is_fallback)


def _parse_routers(urls: str | Sequence[str], is_fallback: bool) -> list[Router]:
    routers = []
    for url in [urls] if isinstance(urls, str) else urls:
        parsed = urlsplit(url.rstrip("/"))
        if parsed.scheme not in ("http", "https") or not parsed.hostname or parsed.port == 0:
            raise ValueError(f"router URL {url!r} is invalid; expected http://HOST:PORT or https://HOST:PORT")
        routers.append(Router(parsed, is_fallback))
    return routers


def _is_closed(connection: http.client.HTTPConnection) -> bool:
    """Report whether the router has closed an idle connection, which makes its socket readable."""
    if connection.sock is None:
        return True
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


def _send_request(
    connection: http.client.HTTPConnection, method: str, path: str, body: bytes | None, headers: dict[str, str]
) -> http.client.HTTPResponse:
    # A proxy may refuse a body and close the connection before all of it is sent. Its response can still be read.
    with suppress(ConnectionError, ssl.SSLEOFError):
        connection.request(method, path, body, headers)
    return connection.getresponse()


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
        if ssl_context is None and any(router.url.scheme == "https" for router in self._routers):
            ssl_context = ssl.create_default_context()  # Otherwise each connection loads the system's authorities.
        self._ssl_context = ssl_context
        self._lock = threading.Lock()  # Guards _rotations, and next_probe and idle_connections of each router.
        self._rotations = [0, 0, 0]  # By rank.

    def close(self) -> None:
        """Close the idle connections."""
        with self._lock:
            for router in self._routers:
                while router.idle_connections:
                    router.idle_connections.pop()[1].close()

    def send_with_failover(self, method: str, path: str, body: bytes | None, timeout_s: float) -> Response:
        """Send an idempotent request to one router after another until one responds and reaches the needed nodes."""
        return self.attempt_with_failover(lambda router: self.send_to(router, method, path, body, timeout_s))

    def attempt_with_failover(self, send: Callable[[Router], Response]) -> Response:
        """Call send with the routers that send_with_failover would try."""
        attempted: list[Router] = []
        while True:
            attempted.append(self.select_router(attempted))
            response = send(attempted[-1])
            if not response.is_router_failure() or len(attempted) == len(self._routers):
                break
        while response.is_region_failure() and (router := self.select_alternative(attempted)):
            attempted.append(router)
            alternative = send(router)
            if not alternative.is_router_failure() and not alternative.is_region_failure():
                return alternative
        return response

    def select_router(self, excluded: Sequence[Router]) -> Router:
        """Return the next of the most preferred routers. At least one must be outside excluded."""
        with self._lock:
            return self._select_among([router for router in self._routers if router not in excluded])

    def select_available(self, excluded: Sequence[Router]) -> Router | None:
        """Return the next of the most preferred routers that are available and outside excluded."""
        with self._lock:
            usable = self._list_usable_routers(excluded)
            return self._select_among(usable) if usable else None

    def _list_usable_routers(self, excluded: Sequence[Router]) -> list[Router]:
        return [router for router in self._routers if router.next_probe is None and router not in excluded]

    def select_alternative(self, excluded: Sequence[Router]) -> Router | None:
        """Return an available router outside excluded, of another region if possible."""
        with self._lock:
            usable = self._list_usable_routers(excluded)
            remote = [router for router in usable if router.is_fallback]
            return self._select_among(remote or usable) if usable else None

    def _select_among(self, routers: list[Router]) -> Router:
        """Rotate over the most preferred of routers. The caller holds _lock."""
        self._start_due_probes()
        best_rank = min(router.get_rank() for router in routers)
        candidates = [router for router in routers if router.get_rank() == best_rank]
        selected = candidates[self._rotations[best_rank] % len(candidates)]
        self._rotations[best_rank] += 1
        return selected

    def _start_due_probes(self) -> None:
        """Request /readyz of unavailable routers on other threads. The caller holds _lock."""
        now = time.monotonic()
        for router in self._routers:
            if router.next_probe is not None and router.next_probe <= now:
                router.next_probe = now + PROBE_INTERVAL_S
                arguments = (router, "GET", PROBE_PATH, None, PROBE_INTERVAL_S)
                threading.Thread(target=self.send_to, args=arguments, daemon=True).start()

    def send_to(
        self,
        router: Router,
        method: str,
        path: str,
        body: bytes | None,
        timeout_s: float,
        expiry_ms: int = 0,
        change_id: str = "",
    ) -> Response:
        """Make one attempt, and record whether router was available. An expiry_ms of 0 stands for none."""
        connection = self._acquire_connection(router, min(timeout_s, CONNECT_TIMEOUT_S))
        was_sent, status = False, 0
        headers = {**self._headers, "Feeddb-Expires": str(expiry_ms)} if expiry_ms else self._headers
        if change_id:
            headers = {**headers, CHANGE_ID_HEADER: change_id}
        if request_id := current_request_id.get():
            headers = {**headers, REQUEST_ID_HEADER: request_id}
        try:
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(timeout_s)
            was_sent = True
            http_response = _send_request(connection, method, router.url.path + path, body, headers)
            status = http_response.status
            response = read_response(http_response)
        except (OSError, http.client.HTTPException) as cause:
            connection.close()
            error = TransportError(
                f"{method} {router.url.geturl()}{path}: {cause}", was_sent and not is_refusal(status)
            )
            error.__cause__ = cause
            response = Response({}, error, status=status)
        is_available = not (response.is_router_failure() or response.is_unready)
        with self._lock:
            router.next_probe = None if is_available else time.monotonic() + PROBE_INTERVAL_S
            if path == PROBE_PATH:
                connection.close()  # A probe can finish after close().
            elif connection.sock is not None:
                router.idle_connections.append((time.monotonic() + IDLE_TIMEOUT_S, connection))
        return response

    def _acquire_connection(self, router: Router, connect_timeout_s: float) -> http.client.HTTPConnection:
        with self._lock:
            while router.idle_connections:
                expiry, connection = router.idle_connections.pop()
                if time.monotonic() < expiry and not _is_closed(connection):
                    return connection
                connection.close()
        if router.url.scheme == "https":
            return http.client.HTTPSConnection(router.url.netloc, timeout=connect_timeout_s, context=self._ssl_context)
        return http.client.HTTPConnection(router.url.netloc, timeout=connect_timeout_s)
