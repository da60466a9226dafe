"""The client's public methods."""

import random
import ssl
import time
from collections.abc import Iterable, Iterator, Sequence
from http import HTTPStatus
from typing import Any, Self, Unpack, cast
from urllib.parse import quote

from ._answers import Answer, Coverage, Entity, WriteResult, parse_answer, parse_entity
from ._batch import Batch, create_batch_at, list_pending_ops
from ._change import PendingChange
from ._errors import ApiError, DegradedError, TransportError, WriteError
from ._export import ExportPage, iterate_lines
from ._order import MAX_ABANDONED_LEAD_MS, WriteOrder
from ._pending_op import (
    DeliveryPolicy,
    PendingOp,
    encode_request,
    record_response,
    record_transport_error,
    split_batches,
)
from ._repeat import WriteCall
from ._requests import Op, Query, Schema, Visibility, encode_json
from ._response import Response
from ._transport import PROBE_PATH, Router, Transport
from ._writer import Writer

DEFAULT_LIMIT = 20
DEFAULT_DEADLINE_MS = 50
MAX_EMPTY_PAGES = 3
INITIAL_BACKOFF_S = 0.02
MAX_BACKOFF_S = 1.0
EXPORT_RETRY_INTERVAL_S = 0.25
EXPORT_TIMEOUT_FACTOR = 8  # Times request_timeout_s, for one page. A busy node reads a large set slowly.


class Client:
    """A connection to a feeddb cluster. Threads may share it; forked processes may not.

    Args:
        urls: Routers of the nearest region, such as "http://127.0.0.1:7100". A slower one gets fewer requests.
        fallback_urls: Routers of other regions, used while none of urls responds or reaches the needed shards.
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
        self._order = WriteOrder()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle connections.

        Just after a write with the outcome unknown, first wait, usually under 1 s, until that
        write has expired, so that it cannot overwrite a later client's writes.
        """
        self._order.wait_for_expiry(0)
        self._transport.close()

    def put_schema(self, collection: str, schema: Schema, *, if_version: int | None = None) -> Schema:
        """Create or change a collection. An if_version of 0 requires that it does not exist."""
        return cast(Schema, self._send_change("PUT", _get_change_path(collection, if_version), encode_json(schema)))

    def delete_collection(self, collection: str, *, if_version: int | None = None) -> None:
        """Delete a collection with all of its entities. A new collection of that name starts empty."""
        self._send_change("DELETE", _get_change_path(collection, if_version))

    def get_schema(self, collection: str) -> Schema:
        """Return a collection's schema with its version."""
        return cast(Schema, self._call_router("GET", _get_collection_path(collection)))

    def get_status(self) -> dict[str, Any]:
        """Return the body of GET /v1/status."""
        return self._call_router("GET", "/v1/status")

    def query(self, collection: str, *, allow_degraded: bool = False, **query: Unpack[Query]) -> Answer:
        """Run a feed or search query. A degraded answer raises DegradedError unless allow_degraded is true."""
        body = encode_json({"collection": collection, **query})
        response = self._send_read("POST", "/v1/query", body, query.get("deadline_ms") or DEFAULT_DEADLINE_MS)
        answer = parse_answer(response.get_body(), response.request_id)
        _check_coverage(answer.coverage, allow_degraded)
        return answer

    def scroll_pages(
        self, collection: str, *, allow_degraded: bool = False, **query: Unpack[Query]
    ) -> Iterator[Answer]:
        """Yield the pages of a query. Each has the best hits that no earlier page had.

        The iteration ends after a page that lacks no shard and is empty, or short without caps and a rerank.
        After MAX_EMPTY_PAGES consecutive empty pages that lack shards, it raises ApiError.
        """
        query["cursor"] = query.get("cursor") or ""
        has_caps = "diversity" in query or any("max_hits" in source for source in query.get("sources") or [])
        may_be_short = has_caps or "rerank" in query
        empty_page_count = 0
        while True:
            page = self.query(collection, allow_degraded=allow_degraded, **query)
            yield page
            is_short = not may_be_short and len(page.hits) < (query.get("limit") or DEFAULT_LIMIT)
            if page.next_cursor is None or ((is_short or not page.hits) and not page.coverage.missing_shards):
                return
            empty_page_count = 0 if page.hits else empty_page_count + 1
            if empty_page_count == MAX_EMPTY_PAGES:
                message = f"scrolling is incomplete: {len(page.coverage.missing_shards)} shards are missing"
                raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, "shard_missing", message, page.coverage)
            query["cursor"] = page.next_cursor

    def get_entity(
        self,
        collection: str,
        entity_id: str,
        *,
        fields: list[str] | None = None,
        include_deleted: bool = False,
        deadline_ms: int = DEFAULT_DEADLINE_MS,
        allow_degraded: bool = False,
    ) -> Entity:
        """Read one entity with its sets, or only the given fields. include_deleted needs the write token.

        A stale shard raises DegradedError unless allow_degraded is true.
        """
        path = f"{_get_collection_path(collection)}/entities/{quote(entity_id, safe='')}?deadline_ms={deadline_ms}"
        if fields is not None:
            path += "&fields=" + quote(",".join(fields), safe="")
        if include_deleted:
            path += "&include_deleted=true"
        response = self._send_read("GET", path, None, deadline_ms)
        is_absent = isinstance(response.error, ApiError) and response.error.code == "entity_not_found"
        entity = parse_entity(response.body if is_absent else response.get_body())
        _check_coverage(entity.coverage, allow_degraded)
        return entity

    def get_increments(self, collection: str, entity_ids: Iterable[str]) -> list[dict[str, Any]]:
        """Return id, field, initial and increments for each incremented counter of up to 2,000 entities."""
        body = encode_json({"collection": collection, "ids": list(entity_ids)})
        return cast(list[dict[str, Any]], self._call_router("POST", "/v1/increments", body)["counters"])

    def export_lines(self, collection: str, *, allow_degraded: bool = False) -> Iterator[bytes]:
        """Yield a line of JSON, with its newline, for each visible entity. feeddb import reads such lines.

        Each entity that exists throughout appears once. Once it has begun, the export outlasts failures that are
        shorter than retry_timeout_s. A missing shard raises ApiError, and a stale one raises DegradedError
        unless allow_degraded is true.
        """
        return iterate_lines(lambda cursor: self._read_export_page(collection, cursor), allow_degraded)

    def create_batch(self, ops: Iterable[Op], *, visibility: Visibility | None = None) -> Batch:
        """Copy ops into a Batch, which gives a new op id to each that has none. ops are not changed.

        An id holds the cluster's time, which this requests unless the client has a recent sample. If no router
        answers, it uses an older sample or the local clock, so that a batch can be saved during an outage.
        """
        attempted: list[Router] = []
        while self._order.needs_clock_sample() and (router := self._transport.select_available(attempted)):
            attempted.append(router)
            self._send_and_sample_clock(router, "GET", PROBE_PATH, None, 0)
        return create_batch_at(self._order.estimate_cluster_time_ms(), ops, visibility)

    def write_batch(self, batch: Batch) -> WriteResult:
        """Send every op of batch, as write does. The outcomes of a WriteError cover only the attempts of this call."""
        pending_ops = list_pending_ops(batch)
        self._deliver_ops(pending_ops, batch.visibility)
        return _get_write_result(pending_ops)

    def write(self, ops: Iterable[Op], *, visibility: Visibility | None = None) -> WriteResult:
        """Apply ops after every write that this client has completed. Ops on one entity take effect in order.

        Unacknowledged ops are resent until retry_timeout_s has passed; then WriteError lists them. Ops are sent in
        requests of at most 5,000 ops and about 8 MiB. An invalid op aborts its request and the following ones.

        Each call is a new event: an op without an op_id gets a new one. To send ops again after an error, or to save
        them, use create_batch. A failed call can be repeated too: it stores its ids in the ops, so that passing all of
        them again, or those that the error lists, counts once. One successful call uses an id up. A call that may or
        may not be a repetition raises AmbiguousReuseError.
        """
        call = WriteCall(ops)
        try:
            self._deliver_ops(call.pending_ops, visibility)
        finally:
            if all(pending.is_acknowledged for pending in call.pending_ops):
                call.remove_op_ids()
            else:
                call.store_op_ids(self._order.estimate_cluster_time_ms())
        return _get_write_result(call.pending_ops)

    def create_writer(
        self, *, batch_size: int = 1000, concurrency: int = 4, visibility: Visibility | None = None
    ) -> Writer:
        """Return a Writer, which the caller must close. It has up to concurrency requests of batch_size ops each."""
        return Writer(lambda ops, policy: self._deliver_ops(ops, visibility, policy), batch_size, concurrency)

    @property
    def after_token(self) -> str:
        """The token that this client sends as "after". It covers every write that has ended, even as unknown."""
        return self._order.get_after_token()

    def observe_token(self, token: str) -> None:
        """Order this client's future writes after the writes that another client's after_token covers."""
        self._order.observe_token(token)

    def _read_export_page(self, collection: str, cursor: str) -> ExportPage:
        path = f"{_get_collection_path(collection)}/export?stale=include&cursor={quote(cursor, safe='')}"
        timeout_s = EXPORT_TIMEOUT_FACTOR * self._request_timeout_s
        deadline = time.monotonic() + self._retry_timeout_s
        while True:
            response = self._transport.send_with_failover("GET", path, None, timeout_s)
            if response.export_page:
                return response.export_page
            error = response.error or TransportError(f"GET {path}: the response is not a page of an export", True)
            is_retryable = isinstance(error, TransportError) or response.retry_after_s > 0
            if not cursor or not is_retryable or time.monotonic() > deadline:
                raise error
            time.sleep(EXPORT_RETRY_INTERVAL_S)

    def _deliver_ops(
        self, pending_ops: list[PendingOp], visibility: Visibility | None, policy: DeliveryPolicy = "abort"
    ) -> None:
        """Send consecutive requests until one fails."""
        try:
            for batch in split_batches(pending_ops):
                if not self._deliver_batch(batch, visibility, policy):
                    break
        finally:  # A KeyboardInterrupt abandons the attempt in progress.
            for pending in pending_ops:
                is_abandoned = not (pending.is_acknowledged or pending.is_deferred)
                if is_abandoned and (pending.may_be_logged or pending.is_in_flight):
                    self._order.record_abandoned_attempt(pending.expiry_ms)

    def _deliver_batch(self, batch: list[PendingOp], visibility: Visibility | None, policy: DeliveryPolicy) -> bool:
        deadline = time.monotonic() + self._retry_timeout_s
        backoff_s = INITIAL_BACKOFF_S
        failed_routers: list[Router] = []  # Those tried since a region failure.
        attempted_routers: list[Router] = []
        # The set of a counter replaces only the increments that arrive before it.
        abandoned_lead_ms = 0 if any(pending.has_set for pending in batch) else MAX_ABANDONED_LEAD_MS
        while True:
            self._order.wait_for_expiry(abandoned_lead_ms)
            excluded_routers = attempted_routers if time.monotonic() >= deadline else failed_routers
            router = self._transport.select_alternative(excluded_routers) if excluded_routers else None
            if router is None:
                router, failed_routers = self._transport.select_router(()), []
            response = self._attempt_write(router, batch, visibility)
            if response.is_region_failure() or failed_routers:
                failed_routers.append(router)
            if response.is_from_wrong_url() and not self._transport.select_alternative(()):
                return False
            has_invalid_op = any(pending.is_permanent for pending in batch)
            if has_invalid_op and policy == "abort":
                return False
            batch = [pending for pending in batch if not (pending.is_acknowledged or pending.is_permanent)]
            time_left_s = deadline - time.monotonic()
            attempted_routers.append(router)
            if time_left_s <= 0 and not response.status and self._transport.select_alternative(attempted_routers):
                continue  # Silent routers must not use up the time before the others have had an attempt.
            if not batch or time_left_s <= 0:
                return not batch
            if policy == "defer" and response.is_region_failure():
                for pending in batch:
                    pending.is_deferred = True
                return False
            if has_invalid_op and all(pending.failure is None for pending in batch):
                continue  # A router names only the first op that is no valid JSON, so a backoff would add up.
            # After failures of single ops the router knows the failed replicas, so an early resend avoids them.
            retry_after_s = 0.0 if response.body.get("failures") else response.retry_after_s
            time.sleep(min(retry_after_s + random.uniform(0, backoff_s), time_left_s))
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)

    def _attempt_write(self, router: Router, ops: list[PendingOp], visibility: Visibility | None) -> Response:
        """Send one request, and record the result of each op."""
        if self._order.needs_clock_sample():
            response = self._send_and_sample_clock(router, "GET", PROBE_PATH, None, 0)
            if isinstance(response.error, TransportError) and self._order.needs_clock_sample():
                record_transport_error(ops, response.error, were_sent=False)
                return response
            error = response.error
            if isinstance(error, ApiError) and error.code == "not_ready" and self._order.needs_clock_sample():
                record_response(ops, response)
                return response
        after_token, expiry_ms = self._order.plan_attempt(ops[0].last_duration_ms)
        now_ms = self._order.estimate_cluster_time_ms()
        body = encode_request(after_token, visibility, (pending.encode_op(now_ms) for pending in ops))
        for pending in ops:
            pending.is_in_flight, pending.expiry_ms = True, max(pending.expiry_ms, expiry_ms)
        start = time.monotonic()
        response = self._send_and_sample_clock(router, "POST", "/v1/write", body, expiry_ms)
        duration_ms = int((time.monotonic() - start) * 1000)
        self._order.record_token(response.body.get("token", ""), after_token)
        record_response(ops, response)
        for pending in ops:
            pending.is_in_flight = False
            if response.cluster_time_ms:
                pending.last_duration_ms = duration_ms
        codes = {failure["code"] for failure in response.body.get("failures", [])}
        if isinstance(response.error, ApiError):
            codes.add(response.error.code)
        if "invalid_token" in codes:
            self._order.discard_token(after_token)
        return response

    def _send_and_sample_clock(
        self, router: Router, method: str, path: str, body: bytes | None, expiry_ms: int
    ) -> Response:
        start = time.monotonic()
        response = self._transport.send_to(router, method, path, body, self._request_timeout_s, expiry_ms)
        self._order.record_response(response, time.monotonic() - start)
        return response

    def _call_router(self, method: str, path: str, body: bytes | None = None) -> dict[str, Any]:
        return self._transport.send_with_failover(method, path, body, self._request_timeout_s).get_body()

    def _send_change(self, method: str, path: str, body: bytes | None = None) -> dict[str, Any]:
        self._order.wait_for_expiry(0)  # An abandoned write must not reach the successor of its collection.
        change = PendingChange(self._transport, method, path, body, self._request_timeout_s)
        return change.send_until(time.monotonic() + self._retry_timeout_s).get_body()

    def _send_read(self, method: str, path: str, body: bytes | None, deadline_ms: int) -> Response:
        deadline_s = max(deadline_ms, 1) / 1000
        return self._transport.send_read(method, path, body, deadline_s, deadline_s + self._read_timeout_margin_s)


def _get_write_result(pending_ops: list[PendingOp]) -> WriteResult:
    """Raise WriteError unless all ops are acknowledged."""
    failures = [op.describe_failure(index) for index, op in enumerate(pending_ops) if not op.is_acknowledged]
    if failures:
        raise WriteError(failures)
    hidden = {index: pending.entity_state for index, pending in enumerate(pending_ops) if pending.entity_state}
    return WriteResult(sum(state == "purged" for state in hidden.values()), hidden)


def _get_collection_path(collection: str) -> str:
    return "/v1/collections/" + quote(collection, safe="")


def _get_change_path(collection: str, if_version: int | None) -> str:
    return _get_collection_path(collection) + ("" if if_version is None else f"?if_version={if_version}")


def _check_coverage(coverage: Coverage, allow_degraded: bool) -> None:
    if coverage.degraded and not allow_degraded:
        raise DegradedError(coverage)
