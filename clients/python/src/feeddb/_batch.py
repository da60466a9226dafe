"""The state of ops across the attempts of a write. This module does no I/O."""

import ssl
from collections.abc import Iterator
from dataclasses import dataclass
from http import HTTPStatus
from typing import Literal

from ._errors import ApiError, TransportError
from ._op_id import generate_op_id
from ._requests import Op, encode_json
from ._transport import Response

# A resend can hold each op twice (see PendingOp), so a batch uses half of the server's limits.
MAX_BATCH_OPS = 5000
MAX_BATCH_BYTES = (8 << 20) - (64 << 10)

_ORDERED_KEYS = ("set", "initial", "add", "remove", "delete", "restore")


class PendingOp:
    """One op of a write. Creating it stores an op_id in an op that needs one.

    A resent op gets a new timestamp, and would overwrite a later op on the same entity that an earlier
    attempt logged. So that later op is sent again too. If it has an op_id the cluster would discard it
    as a duplicate, so it is followed by a copy without op_id and increment.
    """

    def __init__(self, op: Op) -> None:
        if op.get("increment") and not op.get("op_id"):
            op["op_id"] = generate_op_id()
        self.op = op
        self.entity = (op["collection"], op["id"])
        self.encoded = encode_json(op)
        if len(self.encoded) > MAX_BATCH_BYTES:
            raise ValueError(f"the op on id {op['id']!r} has {len(self.encoded)} bytes; the limit is {MAX_BATCH_BYTES}")
        self.is_ordered = any(map(op.get, _ORDERED_KEYS))  # Increments commute.
        self.needs_original = True
        self.needs_copy = False
        self.may_be_logged = False
        self.entity_state: Literal["purged", "deleted"] | None = None
        self.failure: ApiError | TransportError | None = None
        self.is_permanent = False

    def is_acknowledged(self) -> bool:
        return not self.needs_original and not self.needs_copy


@dataclass(slots=True)
class AttemptEntry:
    """One element of a request's ops."""

    pending: PendingOp
    is_copy: bool

    def encode_op(self) -> bytes:
        if not self.is_copy:
            return self.pending.encoded
        return encode_json({key: value for key, value in self.pending.op.items() if key not in ("op_id", "increment")})

    def record_acknowledgement(self) -> None:
        self.pending.may_be_logged = True
        if self.is_copy:
            self.pending.needs_copy = False
        else:
            self.pending.needs_original = False

    def record_failure(self, error: ApiError | TransportError, is_refused: bool, is_retryable: bool) -> None:
        self.pending.may_be_logged |= not is_refused
        if not self.pending.is_permanent:
            self.pending.failure, self.pending.is_permanent = error, not is_retryable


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


def plan_attempt(batch: list[PendingOp]) -> list[AttemptEntry]:
    """Return the ops that the next request must hold, in order."""
    entries = []
    resent_entities: set[tuple[str, str]] = set()
    for pending in batch:
        if pending.is_ordered and pending.may_be_logged and pending.entity in resent_entities:
            pending.needs_copy = "op_id" in pending.op
            pending.needs_original |= "op_id" not in pending.op
        if pending.needs_original:
            entries.append(AttemptEntry(pending, is_copy=False))
        if pending.needs_copy:
            entries.append(AttemptEntry(pending, is_copy=True))
        if pending.is_ordered and not pending.is_acknowledged():
            resent_entities.add(pending.entity)
    return entries


def encode_attempt(after_token: str, entries: list[AttemptEntry]) -> bytes:
    """Return the body of POST /v1/write."""
    after = b'"after":%b,' % encode_json(after_token) if after_token else b""
    return b'{%b"ops":[%b]}' % (after, b",".join(entry.encode_op() for entry in entries))


def record_response(entries: list[AttemptEntry], response: Response) -> None:
    """Record the result of each entry of an attempt."""
    error, acknowledged_count = response.error, response.body.get("acknowledged", 0)
    failures = {failure["index"]: failure for failure in response.body.get("failures", [])}
    for hidden in response.body.get("hidden", []):
        entries[hidden["index"]].pending.entity_state = hidden["entity"]
    if error is None and acknowledged_count != len(entries):
        error = TransportError(f"a write of {len(entries)} ops was answered with {response.body!r:.200}", was_sent=True)
    for index, entry in enumerate(entries):
        if isinstance(error, TransportError):
            is_untrusted = isinstance(error.__cause__, ssl.SSLCertVerificationError)
            entry.record_failure(error, is_refused=not error.was_sent, is_retryable=not is_untrusted)
        elif error and not failures:
            is_client_error = error.status < HTTPStatus.INTERNAL_SERVER_ERROR
            is_retryable = not is_client_error or error.status == HTTPStatus.TOO_MANY_REQUESTS
            entry.record_failure(error, is_client_error or error.code == "not_ready", is_retryable)
        elif error and (failure := failures.get(index)):
            cause = ApiError(error.status, failure["code"], failure.get("message") or error.message)
            entry.record_failure(cause, failure["outcome"] == "refused", failure["retryable"])
        elif acknowledged_count + len(failures) == len(entries):  # A batch with an invalid op applies none.
            entry.record_acknowledgement()
