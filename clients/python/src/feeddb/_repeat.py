"""The op ids that a failed write stores in its ops, so that its repetition counts once."""

import threading
from collections import Counter, defaultdict
from collections.abc import Iterable, MutableMapping
from dataclasses import dataclass
from typing import Self

from ._batch import PendingOp
from ._op_id import generate_op_id_at
from ._requests import Op

# Guards all stored events. It is global because another Client may repeat a failed write.
_LOCK = threading.Lock()


@dataclass(eq=False)
class _FailedWrite:
    is_repeated: bool = False  # A call with some of its events has succeeded.
    # The first such call had no acknowledged event, which the caller thereby treats as complete.
    is_resend_only: bool = False
    # The number of acknowledged ops if no op has an increment or the caller's id, and otherwise 0.
    assignment_count: int = 0


@dataclass(frozen=True)
class _StoredEvent:
    """One occurrence of an op in a failed write."""

    op_id: str  # Empty if no attempt can take effect.
    is_acknowledged: bool
    write: _FailedWrite


class _StoredOpId(str):
    """The op_id of an op of a failed write, with the events of each encoding that the op had in it.

    All copies of the op share events, and a call removes those that it repeats, so no two successful calls use one id.
    """

    __slots__ = ("events",)
    events: dict[bytes, list[_StoredEvent]]

    def __deepcopy__(self, memo: object) -> Self:
        return self


class WriteCall:
    """The ops of one call of Client.write, and the stored events that they repeat.

    A dictionary that occurs twice is two events.
    """

    def __init__(self, ops: Iterable[Op]) -> None:
        self.pending_ops: list[PendingOp] = []
        self._stored_ids: dict[PendingOp, _StoredOpId] = {}
        self._claimed_events: dict[PendingOp, _StoredEvent] = {}
        occurrences: defaultdict[tuple[int, bytes], list[PendingOp]] = defaultdict(list)
        for op in ops:
            op_id = op.get("op_id") or ""
            pending = PendingOp(op, "" if isinstance(op_id, _StoredOpId) else op_id)
            self.pending_ops.append(pending)
            if isinstance(op_id, _StoredOpId):
                self._stored_ids[pending] = op_id
                occurrences[id(op_id), pending.encoded].append(pending)
        with _LOCK:
            unchanged = {id(op.op) for op, stored in self._stored_ids.items() if op.encoded in stored.events}
            for pending, stored in self._stored_ids.items():
                if id(pending.op) not in unchanged and pending.op.get("op_id") is stored:
                    del pending.op["op_id"]
            for copies in occurrences.values():
                self._claim_events(self._stored_ids[copies[0]], copies)
        self._renew_reused_assignments()

    def _renew_reused_assignments(self) -> None:
        """Make new events of a call that has only some acknowledged assignments of a failed write."""
        event_counts = Counter(event.write for event in self._claimed_events.values())
        repeated_writes = {event.write for event in self._claimed_events.values() if not event.is_acknowledged}
        for pending, event in list(self._claimed_events.items()):
            if event.write not in repeated_writes and event_counts[event.write] < event.write.assignment_count:
                pending.op_id, pending.may_be_logged = "", False
                del self._claimed_events[pending]

    def _claim_events(self, stored: _StoredOpId, copies: list[PendingOp]) -> None:
        """Move events to copies. Fewer copies than a failed write had repeat only its unacknowledged events."""
        content = copies[0].encoded
        events, claimed_count = stored.events.pop(content, []), 0
        event_counts = Counter(event.write for event in events)
        for event in events:
            if event.is_acknowledged and event.write.is_resend_only:
                continue
            if claimed_count == len(copies) or (event.is_acknowledged and event_counts[event.write] > len(copies)):
                stored.events.setdefault(content, []).append(event)
                continue
            pending = copies[claimed_count]
            pending.op_id, pending.may_be_logged = event.op_id, bool(event.op_id)
            self._claimed_events[pending] = event
            claimed_count += 1

    def store_op_ids(self, now_ms: int) -> None:
        """Let the caller repeat the failed call, so that each op counts once and keeps its position."""
        if not self._claimed_events and not any(op.may_be_logged or op.is_in_flight for op in self.pending_ops):
            return
        write = _FailedWrite()
        if not any(pending.has_caller_op_id or pending.op.get("increment") for pending in self.pending_ops):
            write.assignment_count = sum(pending.is_acknowledged for pending in self.pending_ops)
        with _LOCK:
            for pending in self.pending_ops:
                if pending.has_caller_op_id or not isinstance(pending.op, MutableMapping):
                    continue
                stored = pending.op.get("op_id")  # A concurrent call may have replaced it.
                if not isinstance(stored, _StoredOpId):
                    pending.op["op_id"] = stored = _StoredOpId(pending.op_id or generate_op_id_at(now_ms))
                    stored.events = {}
                claimed = self._claimed_events.get(pending)
                op_id = pending.op_id if pending.may_be_logged or pending.is_in_flight else ""
                event = _StoredEvent(op_id, pending.is_acknowledged, claimed.write if claimed else write)
                stored.events.setdefault(pending.encoded, []).append(event)

    def remove_op_ids(self) -> None:
        """End the repetition after its success, so that the next call with the same ops is a new event."""
        with _LOCK:
            writes = {event.write for event in self._claimed_events.values() if not event.write.is_repeated}
            complete_writes = {event.write for event in self._claimed_events.values() if event.is_acknowledged}
            for write in writes:
                write.is_repeated, write.is_resend_only = True, write not in complete_writes
            for pending, stored in self._stored_ids.items():
                if pending.op.get("op_id") is stored and not stored.events:
                    del pending.op["op_id"]
