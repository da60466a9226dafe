"""A list of ops that owns their op ids."""

import json
import re
from collections.abc import Iterable, Iterator
from typing import Any, Self, cast

from ._errors import AmbiguousReuseError
from ._failed_call import StoredOpId
from ._op_id import generate_op_id_at
from ._pending_op import PendingOp, encode_op, encode_request
from ._repeat import get_caller_op_id
from ._requests import Op, Visibility

# Numbers stay text, because only their position matters, and an integer may have more digits than int converts.
_DECODER = json.JSONDecoder(parse_int=str.encode, parse_float=str.encode)
_SEPARATOR = re.compile(r"[ \t\r\n,:]*")


class Batch:
    """Ops with their op ids, from Client.create_batch.

    However often it is sent within the cluster's retry window (24 h by default), and by whichever clients, each op
    takes effect once, in the position of its earliest attempt. Sending does not change it, so threads may share it.
    It can be saved with to_json or pickle. visibility is sent unless it is None, and may differ between two sends.
    """

    def __init__(self, ops: list[PendingOp], visibility: Visibility | None) -> None:
        self._ops = [(pending.encoded, pending.op_id, pending.has_set) for pending in ops]
        self.visibility = visibility

    def __len__(self) -> int:
        return len(self._ops)

    def __reduce__(self) -> tuple[object, tuple[str]]:
        return Batch.from_json, (self.to_json(),)

    def to_json(self) -> str:
        """Return a body of POST /v1/write, which the other clients and feeddb write --file read too."""
        return encode_request("", self.visibility, (encoded for encoded, _, _ in self._ops)).decode()

    @classmethod
    def from_json(cls, text: str | bytes) -> Self:
        """Load a saved batch. An op without an op_id raises ValueError: it would be a new event after each load."""
        text = text if isinstance(text, str) else text.decode()
        saved = _DECODER.decode(text)
        if not _is_saved_batch(saved):
            raise ValueError(f"{text!r:.80} is not a saved batch; expected an object with ops and at most visibility")
        ops_start = max(start for key, start, _ in _iterate_members(text, text.index("{")) if key == "ops")
        ops = []
        # An op keeps its text: in a json field, another spelling of a number makes another op.
        for index, (op, start, end) in enumerate(_iterate_values(text, ops_start)):
            if not (isinstance(op, dict) and isinstance(op.get("op_id"), str) and op["op_id"]):
                raise ValueError(f"ops[{index}] has no op_id, so it is not from a saved batch")
            ops.append(PendingOp(text[start:end].encode(), get_caller_op_id(cast(Op, op), index), "set" in op))
        return cls(ops, saved.get("visibility"))


def require_new_event(op: Op, index: int) -> None:
    """Refuse ops[index] if it has the stored id of a failed Client.write."""
    if type(op.get("op_id")) is StoredOpId:
        raise AmbiguousReuseError(
            f"ops[{index}] is part of a failed write. Repeat that write, or delete the op's op_id for a new event"
        )


def create_batch_at(now_ms: int, ops: Iterable[Op], visibility: Visibility | None) -> Batch:
    """Copy ops, and give each copy that has no op_id one with the time now_ms."""
    pending_ops = []
    for index, op in enumerate(ops):
        require_new_event(op, index)
        pending_ops.append(encode_op(Op(**op), str(get_caller_op_id(op, index)) or generate_op_id_at(now_ms)))
    return Batch(pending_ops, visibility)


def list_pending_ops(batch: Batch) -> list[PendingOp]:
    """Return the ops of batch, without any attempt."""
    return [PendingOp(*op) for op in batch._ops]


def _is_saved_batch(saved: object) -> bool:
    if not isinstance(saved, dict) or saved.keys() - {"ops", "visibility"}:
        return False
    return isinstance(saved.get("ops"), list) and isinstance(saved.get("visibility", ""), str)


def _skip_separator(text: str, position: int) -> int:
    match = _SEPARATOR.match(text, position)
    return match.end() if match else position


def _iterate_values(text: str, start: int) -> Iterator[tuple[Any, int, int]]:
    """Yield each value, and each key, of the valid array or object at text[start], with its start and end."""
    position = _skip_separator(text, start + 1)
    while text[position] not in "]}":
        value, end = _DECODER.raw_decode(text, position)
        yield value, position, end
        position = _skip_separator(text, end)


def _iterate_members(text: str, start: int) -> Iterator[tuple[str, int, int]]:
    """Yield each key of the valid object at text[start], with the start and end of its value."""
    values = _iterate_values(text, start)
    for (key, _, _), (_, value_start, value_end) in zip(values, values, strict=True):
        yield key, value_start, value_end
