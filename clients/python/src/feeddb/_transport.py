"""Persistent HTTP connections to routers, and the order in which routers are tried."""

import http.client
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from queue import Empty, SimpleQueue
from urllib.parse import SplitResult, urlsplit

from ._balancer import Balancer
from ._errors import TransportError
from ._exchange import Exchange, wait_for_input
from ._request_id import REQUEST_ID_HEADER, current_request_id
from ._response import CHANGE_ID_HEADER, Response

PROBE_INTERVAL_S = 1.0  # Between two requests for an unavailable router's /readyz, and their timeout.
PROBE_PATH = "/readyz"
CONNECT_TIMEOUT_S = 3.0
IDLE_TIMEOUT_S = 30.0  # Below that of routers and usual proxies, which may close a connection just as it is reused.


@dataclass(eq=False, slots=True)
class Router:
    """One URL of the client."""

    index: int
    url: SplitResult
    is_fallback: bool
    next_probe: float | None = None  # In time.monotonic(); None while the router is available.
    idle_connections: list[tuple[float, http.client.HTTPConnection]] = field(default_factory=list)  # With expiries.

    def get_rank(self) -> int:
        """Return a lower number for a more preferred router."""
        return 2 if self.next_probe is not None else int(self.is_fallback)


@dataclass(slots=True)
class _Attempt:
    router: Router
    exchange: Exchange
    start: float
    close_count: int  # That of the Transport at the start.
    read_deadline_s: float = 0.0  # 0 unless it is a query or an entity read.


def _add_routers(routers: list[Router], urls: str | Sequence[str], is_fallback: bool) -> None:
    for url in [urls] if isinstance(urls, str) else urls:
        parsed = urlsplit(url.rstrip("/"))
        if parsed.scheme not in ("http", "https") or not parsed.hostname or parsed.port == 0:
            raise ValueError(f"router URL {url!r} is invalid; expected http://HOST:PORT or https://HOST:PORT")
        routers.append(Router(len(routers), parsed, is_fallback))


def _receive_in_background(receive: Callable[[], Response], results: SimpleQueue[Response]) -> None:
    def run_attempt() -> None:
        try:
            results.put(receive())
        except Exception as cause:  # Such as an invalid header. The caller waits for a result.
            results.put(Response({}, TransportError(f"{type(cause).__name__}: {cause}", False)))

    threading.Thread(target=run_attempt, daemon=True).start()


class Transport:
    """Sends requests to the most preferred routers, and fewer to the slower ones. It never excludes a router."""

    def __init__(
        self,
        urls: str | Sequence[str],
        fallback_urls: str | Sequence[str],
        token: str | None,
        ssl_context: ssl.SSLContext | None,
    ) -> None:
        if not urls:
            raise ValueError("urls is empty; expected at least one router URL")
        self._routers: list[Router] = []
        _add_routers(self._routers, urls, is_fallback=False)
        _add_routers(self._routers, fallback_urls, is_fallback=True)
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        if ssl_context is None and any(router.url.scheme == "https" for router in self._routers):
            ssl_context = ssl.create_default_context()  # Otherwise each connection loads the system's authorities.
        self._ssl_context = ssl_context
        self._lock = threading.Lock()  # Guards _close_count, and next_probe and idle_connections of each router.
        self._close_count = 0
        self._balancer = Balancer(len(self._routers))

    def close(self) -> None:
        """Close the idle connections."""
        with self._lock:
            self._close_count += 1
            for router in self._routers:
                while router.idle_connections:
                    router.idle_connections.pop()[1].close()

    def send_with_failover(self, method: str, path: str, body: bytes | None, timeout_s: float) -> Response:
        """Send an idempotent request to one router after another until one responds and reaches the needed nodes."""
        return self.attempt_with_failover(lambda router: self.send_to(router, method, path, body, timeout_s))

    def send_read(self, method: str, path: str, body: bytes | None, deadline_s: float, timeout_s: float) -> Response:
        """Do what send_with_failover does, and hedge the first attempt."""

        def begin_read(router: Router) -> _Attempt:
            attempt = self._begin_attempt(router, method, path, body, timeout_s, {})
            attempt.read_deadline_s = deadline_s
            return attempt

        attempted = [self.select_router(())]
        response = self._send_with_hedge(begin_read, attempted)
        return self._fail_over(lambda router: self._finish_attempt(begin_read(router)), attempted, response)

    def _send_with_hedge(self, begin_read: Callable[[Router], _Attempt], attempted: list[Router]) -> Response:
        """Send a read to attempted[0] and, if its answer is overdue or blank, to a router that it adds to attempted."""
        first = begin_read(attempted[0])
        alternatives = [router.index for router in self._routers if router not in attempted and not router.get_rank()]
        if not alternatives:
            return self._finish_attempt(first)
        delay_s = self._balancer.plan_hedge(alternatives, first.read_deadline_s, first.start)
        try:
            has_input = first.exchange.send_and_wait(delay_s)  # A usual read starts no thread.
        except BaseException:
            self._balancer.end_request(first.router.index, False, time.monotonic())
            raise
        results: SimpleQueue[Response] = SimpleQueue()
        if has_input:
            results.put(self._finish_attempt(first))
        else:
            _receive_in_background(partial(self._finish_attempt, first), results)
        with suppress(Empty):
            response = results.get(timeout=max(0, first.start + delay_s - time.monotonic()))
            if not response.is_blank():
                return response
            results.put(response)
        if (index := self._balancer.select_hedge(alternatives, time.monotonic())) is None:
            return results.get()
        attempted.append(self._routers[index])
        _receive_in_background(partial(self._finish_attempt, begin_read(attempted[-1])), results)
        response = results.get()
        if not response.is_answer() and (second := results.get()).replaces(response):
            return second
        return response

    def attempt_with_failover(self, send: Callable[[Router], Response]) -> Response:
        """Call send with the routers that send_with_failover would try."""
        attempted = [self.select_router(())]
        return self._fail_over(send, attempted, send(attempted[0]))

    def _fail_over(self, send: Callable[[Router], Response], attempted: list[Router], response: Response) -> Response:
        while response.is_router_failure() and len(attempted) < len(self._routers):
            attempted.append(self.select_router(attempted))
            response = send(attempted[-1])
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
        """Return one of the most preferred of routers. The caller holds _lock."""
        self._start_due_probes()
        best_rank = min(router.get_rank() for router in routers)
        candidates = [router.index for router in routers if router.get_rank() == best_rank]
        return self._routers[self._balancer.select_router(candidates, time.monotonic())]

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
        """Make one attempt. An expiry_ms of 0 stands for none."""
        headers = {"Feeddb-Expires": str(expiry_ms)} if expiry_ms else {}
        if change_id:
            headers[CHANGE_ID_HEADER] = change_id
        return self._finish_attempt(self._begin_attempt(router, method, path, body, timeout_s, headers))

    def _begin_attempt(
        self, router: Router, method: str, path: str, body: bytes | None, timeout_s: float, headers: dict[str, str]
    ) -> _Attempt:
        headers = {**self._headers, **headers}
        if request_id := current_request_id.get():
            headers[REQUEST_ID_HEADER] = request_id
        connection = self._acquire_connection(router, min(timeout_s, CONNECT_TIMEOUT_S))
        exchange = Exchange(router.url, connection, method, path, body, headers, timeout_s)
        attempt = _Attempt(router, exchange, time.monotonic(), self._close_count)
        self._balancer.begin_request(router.index, attempt.start)
        return attempt

    def _finish_attempt(self, attempt: _Attempt) -> Response:
        """Return the response, and record whether the router was available, and how fast."""
        router, connection, response = attempt.router, attempt.exchange.connection, Response({})
        try:
            response = attempt.exchange.receive()
        finally:
            now = time.monotonic()
            self._balancer.end_request(router.index, response.status != 0, now)
        if attempt.read_deadline_s:
            latency_s = attempt.read_deadline_s if response.is_unserved_read() else now - attempt.start
            self._balancer.record_read(router.index, latency_s, attempt.read_deadline_s, now)
        is_available = not (response.is_router_failure() or response.is_unready)
        with self._lock:
            if is_available and attempt.exchange.path == PROBE_PATH and router.next_probe is not None:
                self._balancer.record_return(router.index, now)
            router.next_probe = None if is_available else now + PROBE_INTERVAL_S
            if attempt.exchange.path == PROBE_PATH or attempt.close_count != self._close_count:
                connection.close()  # A probe, or the slower attempt of a read, can finish after close().
            elif connection.sock is not None:
                router.idle_connections.append((now + IDLE_TIMEOUT_S, connection))
        return response

    def _acquire_connection(self, router: Router, connect_timeout_s: float) -> http.client.HTTPConnection:
        with self._lock:
            while router.idle_connections:
                expiry, connection = router.idle_connections.pop()
                if time.monotonic() < expiry and not wait_for_input(connection, 0):  # Input means that it is closed.
                    return connection
                connection.close()
        if router.url.scheme == "https":
            return http.client.HTTPSConnection(router.url.netloc, timeout=connect_timeout_s, context=self._ssl_context)
        return http.client.HTTPConnection(router.url.netloc, timeout=connect_timeout_s)
