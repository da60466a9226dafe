"""The state of ops across the attempts of a write. This module does no I/O."""

from collections.abc import Iterable, Iterator
from http import HTTPStatus
from typing import Literal

from ._errors import ApiError, TransportError, WriteFailure
from ._op_id import generate_op_id_at
from ._requests import Op, Visibility, encode_json
from ._response import Response

# A request uses half of the server's limits, which leaves room for the op ids.
MAX_BATCH_OPS = 5000
MAX_BATCH_BYTES = (8 << 20) - (64 << 10)

_OP_ID_TIME_CODES = ("op_id_expired", "op_id_in_future", "op_id_early")
_TEMPORARY_REFUSAL_CODES = ("not_ready", "visibility_unsupported")

RETRYABLE_CLIENT_STATUSES = (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)

# What some failed ops of a request do to the others. An invalid op aborts them, or is skipped.
# "defer" skips too, but sets is_deferred instead of resending ops whose shards are unavailable.
DeliveryPolicy = Literal["abort", "skip", "defer"]


class PendingOp:
    """One op of a write.

    Every attempt has the same op_id, so the op counts once, and keeps the position of its
    earliest attempt in the order of writes.
    """

    def __init__(self, encoded: bytes, caller_op_id: str, has_set: bool) -> None:
        if len(encoded) > MAX_BATCH_BYTES:
            raise ValueError(f"the op {encoded[:80]!r} has {len(encoded)} bytes; the limit is {MAX_BATCH_BYTES}")
        self.encoded = encoded  # It has an op_id only if has_caller_op_id is true.
        self.op_id = caller_op_id  # Assigned at the first attempt if it is empty.
        self.has_caller_op_id = bool(caller_op_id)
        self.has_set = has_set
        self.is_acknowledged = False
        self.is_in_flight = False
        self.is_deferred = False  # A Writer continues its attempts apart from the other ops of its request.
        self.may_be_logged = False
        self.expiry_ms = 0  # The latest among its attempts.
        self.entity_state: Literal["purged", "deleted"] | None = None
        self.failure: ApiError | TransportError | None = None
        self.is_permanent = False
        self.is_op_id_renewed = False
        self.last_duration_ms = 0  # Of its last attempt that a router answered.

    def encode_op(self, now_ms: int) -> bytes:
        """Return the op with its op_id. A new one has the time now_ms."""
        if self.has_caller_op_id or self.encoded == b"{}":
            return self.encoded
        self.op_id = self.op_id or generate_op_id_at(now_ms)
        return b'%b,"op_id":"%b"}' % (self.encoded[:-1], self.op_id.encode())

    def record_failure(self, error: ApiError | TransportError, is_refused: bool, is_retryable: bool) -> None:
        self.may_be_logged |= not is_refused
        self.failure, self.is_permanent = error, not is_retryable
        if isinstance(error, ApiError) and error.code in _OP_ID_TIME_CODES:
            self._renew_op_id()

    def describe_failure(self, index: int) -> WriteFailure:
        return WriteFailure(index, "unknown" if self.may_be_logged else "refused", self.failure, str(self.op_id))

    def _renew_op_id(self) -> None:
        """Replace, once, an op_id that the client dated before a correction of the cluster's time, if it is unused."""
        if not (self.may_be_logged or self.has_caller_op_id or self.is_op_id_renewed):
            self.op_id, self.is_op_id_renewed, self.is_permanent = "", True, False


def encode_op(content: Op, caller_op_id: str) -> PendingOp:
    """Encode content, which the caller has copied, with caller_op_id in place of its op_id."""
    if caller_op_id:
        content["op_id"] = caller_op_id
    else:
        content.pop("op_id", None)
    return PendingOp(encode_json(content), caller_op_id, bool(content.get("set")))


def split_batches(ops: list[PendingOp]) -> Iterator[list[PendingOp]]:
    """Yield consecutive batches within MAX_BATCH_OPS and MAX_BATCH_BYTES."""
    batch: list[PendingOp] = []
    byte_count = 0
    for pending in ops:
        if len(batch) == MAX_BATCH_OPS or byte_count + len(pending.encoded) > MAX_BATCH_BYTES:
            yield batch
            batch, byte_count = [], 0
        batch.append(pending)
        byte_count += len(pending.encoded)
    if batch:
        yield batch


def encode_request(after_token: str, visibility: Visibility | None, encoded_ops: Iterable[bytes]) -> bytes:
    """Return the body of POST /v1/write."""
    keys = b'"after":%b,' % encode_json(after_token) if after_token else b""
    if visibility is not None:
        keys += b'"visibility":%b,' % encode_json(visibility)
    return b'{%b"ops":[%b]}' % (keys, b",".join(encoded_ops))


def _is_visibility_refusal(error: ApiError) -> bool:
    """Recognize the response of a router before 0.4.0. The message of an op's error starts with "ops["."""
    return error.code == "unknown_field" and error.message.startswith("visibility is an unknown key")


def record_transport_error(ops: list[PendingOp], error: TransportError, were_sent: bool) -> None:
    """Record an attempt that got no response from a router."""
    for pending in ops:
        pending.record_failure(error, is_refused=not were_sent, is_retryable=True)


def record_response(ops: list[PendingOp], response: Response) -> None:
    """Record the result of each op of an attempt."""
    error, acknowledged_count = response.error, response.body.get("acknowledged", 0)
    failures = {failure["index"]: failure for failure in response.body.get("failures", [])}
    for hidden in response.body.get("hidden", []):
        ops[hidden["index"]].entity_state = hidden["entity"]
    if error is None and acknowledged_count != len(ops):
        error = TransportError(f"a write of {len(ops)} ops was answered with {response.body!r:.200}", was_sent=True)
    if isinstance(error, TransportError):
        record_transport_error(ops, error, error.was_sent)
        return
    if error and _is_visibility_refusal(error):
        message = "the router does not support visibility; upgrade it to 0.4.0 or later, or omit visibility"
        error = ApiError(HTTPStatus.SERVICE_UNAVAILABLE, "visibility_unsupported", message)
    for index, pending in enumerate(ops):
        if error and not failures:
            is_client_error = error.status < HTTPStatus.INTERNAL_SERVER_ERROR
            is_retryable = not is_client_error or error.status in RETRYABLE_CLIENT_STATUSES
            pending.record_failure(error, is_client_error or error.code in _TEMPORARY_REFUSAL_CODES, is_retryable)
        elif error and (failure := failures.get(index)):
            cause = ApiError(error.status, failure["code"], failure.get("message") or error.message)
            pending.record_failure(cause, failure["outcome"] == "refused", failure["retryable"])
        elif acknowledged_count + len(failures) == len(ops):  # A batch with an invalid op applies none.
            pending.is_acknowledged = pending.may_be_logged = True
