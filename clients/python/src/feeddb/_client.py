"""The client's public methods."""

import random
import ssl
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Self, Unpack, cast
from urllib.parse import quote

from ._answers import Answer, Coverage, Entity, WriteResult, parse_answer, parse_entity
from ._batch import PendingOp, encode_attempt, plan_attempt, record_response, split_batches
from ._errors import ApiError, DegradedError, TransportError, WriteError, WriteFailure
from ._requests import Op, Query, Schema, encode_json
from ._transport import Response, Transport

DEFAULT_LIMIT = 20
DEFAULT_DEADLINE_MS = 50
ATTEMPT_LIFETIME_S = 0.5  # Exceeds the 400 ms for which an attempt can take effect after its connection has closed.
INITIAL_BACKOFF_S = 0.02
MAX_BACKOFF_S = 1.0


class Client:
    """A connection to a feeddb cluster. Threads may share it; forked processes may not.

    Args:
        urls: Routers of the nearest region, such as "http://127.0.0.1:7100". Requests rotate over them.
        fallback_urls: Routers of other regions, used while none of urls responds.
        token: The bearer token.
        ssl_context: For https; ssl.create_default_context(cafile=...) trusts a cluster's own authority.
        request_timeout_s: The socket timeout of a request that has no deadline_ms.
        read_timeout_margin_s: How long after its deadline_ms a read fails over.
        retry_timeout_s: How long unacknowledged ops are resent.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        fallback_urls: str | Sequence[str] = (),
        token: str | None = None,
        ssl_context: ssl.SSLContext | None = None,
        request_timeout_s: float = 15.0,
        read_timeout_margin_s: float = 1.0,
        retry_timeout_s: float = 30.0,
    ) -> None:
        self._transport = Transport(urls, fallback_urls, token, ssl_context)
        self._request_timeout_s = request_timeout_s
        self._read_timeout_margin_s = read_timeout_margin_s
        self._retry_timeout_s = retry_timeout_s
        self._token_lock = threading.Lock()
        self._after_token = ""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle connections."""
        self._transport.close()

    def put_schema(self, collection: str, schema: Schema, *, if_version: int | None = None) -> Schema:
        """Create or change a collection. An if_version of 0 requires that it does not exist."""
        path = _get_collection_path(collection) + ("" if if_version is None else f"?if_version={if_version}")
        return cast(Schema, self._call_router("PUT", path, encode_json(schema)))

    def get_schema(self, collection: str) -> Schema:
        """Return a collection's schema with its version."""
        return cast(Schema, self._call_router("GET", _get_collection_path(collection)))

    def get_status(self) -> dict[str, Any]:
        """Return the body of GET /v1/status."""
        return self._call_router("GET", "/v1/status")

    def query(self, collection: str, *, allow_degraded: bool = False, **query: Unpack[Query]) -> Answer:
        """Run a feed or search query. A degraded answer raises DegradedError unless allow_degraded is true."""
        body = encode_json({"collection": collection, **query})
        response = self._send_read("POST", "/v1/query", body, query.get("deadline_ms", DEFAULT_DEADLINE_MS))
        answer = parse_answer(response.get_body())
        _check_coverage(answer.coverage, allow_degraded)
        return answer

    def scroll_pages(
        self, collection: str, *, allow_degraded: bool = False, **query: Unpack[Query]
    ) -> Iterator[Answer]:
        """Yield the pages of a query. Each has the best hits that no earlier page had.

        The iteration ends after a short page that lacks no shard, and after an empty page.
        """
        query.setdefault("cursor", "")
        while True:
            page = self.query(collection, allow_degraded=allow_degraded, **query)
            yield page
            is_short = len(page.hits) < query.get("limit", DEFAULT_LIMIT)
            if not page.hits or page.next_cursor is None or (is_short and not page.coverage.missing_shards):
                return
            query["cursor"] = page.next_cursor

    def get_entity(
        self, collection: str, entity_id: str, *, deadline_ms: int = DEFAULT_DEADLINE_MS, allow_degraded: bool = False
    ) -> Entity:
        """Read one entity with its sets. A stale shard raises DegradedError unless allow_degraded is true."""
        path = f"{_get_collection_path(collection)}/entities/{quote(entity_id, safe='')}?deadline_ms={deadline_ms}"
        response = self._send_read("GET", path, None, deadline_ms)
        is_absent = isinstance(response.error, ApiError) and response.error.code == "entity_not_found"
        entity = parse_entity(response.body if is_absent else response.get_body())
        _check_coverage(entity.coverage, allow_degraded)
        return entity

    def write(self, ops: Iterable[Op]) -> WriteResult:
        """Apply ops after every write that this client has completed. Ops on one entity take effect in order.

        Unacknowledged ops are resent until retry_timeout_s has passed; then WriteError lists them.
        A new op_id is stored in each op that has an increment and no op_id, so passing the same
        dictionary again counts once. Ops are sent in batches of at most 5,000 ops and about 8 MiB.
        An invalid op aborts its batch and the following ones.
        """
        pending_ops = [PendingOp(op) for op in ops]
        for batch in split_batches(pending_ops):
            if not self._deliver_batch(batch):
                raise WriteError(
                    [
                        WriteFailure(index, "unknown" if pending.may_be_logged else "refused", pending.failure)
                        for index, pending in enumerate(pending_ops)
                        if not pending.is_acknowledged()
                    ]
                )
        hidden = {index: pending.entity_state for index, pending in enumerate(pending_ops) if pending.entity_state}
        return WriteResult(sum(state == "purged" for state in hidden.values()), hidden)

    @property
    def after_token(self) -> str:
        """The token of this client's latest write, which it sends as "after"."""
        return self._after_token

    def observe_token(self, token: str) -> None:
        """Order this client's future writes after the write that another client's after_token covers."""
        with self._token_lock:
            self._after_token = max(self._after_token, token)

    def _deliver_batch(self, batch: list[PendingOp]) -> bool:
        deadline = time.monotonic() + self._retry_timeout_s
        backoff_s = INITIAL_BACKOFF_S
        entries = plan_attempt(batch)
        while True:
            body = encode_attempt(self._after_token, entries)
            response = self._transport.send_once("POST", "/v1/write", body, self._request_timeout_s)
            self.observe_token(response.body.get("token", ""))
            if isinstance(response.error, ApiError) and response.error.code == "invalid_token":
                with self._token_lock:  # An invalid argument of observe_token must not fail every later write.
                    self._after_token = ""
            record_response(entries, response)
            if any(entry.pending.is_permanent for entry in entries):
                return False
            if not (entries := plan_attempt(batch)):
                return True
            if (time_left_s := deadline - time.monotonic()) <= 0:
                return False
            # After failures of single ops the router knows the failed replicas, so an early resend avoids them.
            retry_after_s = 0.0 if response.body.get("failures") else response.retry_after_s
            is_unanswered = isinstance(response.error, TransportError) and response.error.was_sent
            if is_unanswered and any(entry.pending.is_ordered for entry in entries):
                retry_after_s = ATTEMPT_LIFETIME_S
            time.sleep(min(retry_after_s + random.uniform(0, backoff_s), time_left_s))
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)

    def _call_router(self, method: str, path: str, body: bytes | None = None) -> dict[str, Any]:
        return self._transport.send_with_failover(method, path, body, self._request_timeout_s).get_body()

    def _send_read(self, method: str, path: str, body: bytes | None, deadline_ms: int) -> Response:
        timeout_s = max(deadline_ms, 0) / 1000 + self._read_timeout_margin_s
        return self._transport.send_with_failover(method, path, body, timeout_s)


def _get_collection_path(collection: str) -> str:
    return "/v1/collections/" + quote(collection, safe="")


def _check_coverage(coverage: Coverage, allow_degraded: bool) -> None:
    if coverage.degraded and not allow_degraded:
        raise DegradedError(coverage)
