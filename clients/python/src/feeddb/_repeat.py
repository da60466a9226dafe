"""The op ids that a failed write stores in its ops, so that its repetition counts once."""

import threading
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, MutableMapping
from dataclasses import dataclass, replace
from typing import Self

from ._batch import PendingOp
from ._failed_call import CallResult, FailedCall
from ._op_id import generate_op_id_at
from ._requests import Op

# Guards all stored events. It is global because another Client may repeat a failed write.
_LOCK = threading.Lock()


@dataclass(eq=False)
class _FailedWrite:
    has_fixed_id: bool  # An op has an increment or the caller's id.
    event_count: int = 0
    is_discarded: bool = False  # All its ops are new events. It requires that has_fixed_id is false.
    is_repeated: bool = False  # A call has claimed an acknowledged event.


@dataclass(frozen=True)
class _StoredEvent:
    """One occurrence of an op in a failed write."""

    write: _FailedWrite  # The first failed call with the event, or its last whole repetition.
    is_renewable: bool  # See _find_renewable_ops.
    result: CallResult  # In the latest failed call with the event.
    op_id: str = ""
    may_be_logged: bool = False
    is_acknowledged: bool = False


class _StoredOpId(str):
    """The op_id of an op of a failed write, with the events of each encoding that the op had in it.

    All copies of the op share events, and a call removes those that it repeats, so no two successful calls use one id.
    """

    __slots__ = ("events",)
    events: dict[bytes, list[_StoredEvent]]

    def __deepcopy__(self, memo: object) -> Self:
        return self


class _CallerOpId(_StoredOpId):
    """The caller's op_id. Its events only show how the failed write's other ops are repeated."""

    __slots__ = ()


def _list_changed_fields(op: Op) -> set[tuple[str, str]]:
    """Return pairs of an entity and a field. The empty field stands for the entity's deletion. op may be invalid."""
    fields = [field for values in dict(op).values() if isinstance(values, Mapping) for field in values]
    if op.get("delete") or op.get("restore"):
        fields.append("")
    return {(_format_entity(op), field) for field in fields}


def _format_entity(op: Op) -> str:
    return f"{op.get('collection')}/{op.get('id')}"


def _find_renewable_ops(ops: list[PendingOp]) -> set[PendingOp]:
    """Return the ops that can be applied again under a new id once their own has expired.

    That excludes an op with an increment or the caller's id, which keeps its position, and all ops
    on an entity in which such an op shares a field with an assignment.
    """
    assignments = {pending for pending in ops if not (pending.has_caller_op_id or pending.op.get("increment"))}
    fixed_fields = {key for pending in ops if pending not in assignments for key in _list_changed_fields(pending.op)}
    fixed_entities = {key[0] for pending in assignments for key in _list_changed_fields(pending.op) & fixed_fields}
    return {pending for pending in assignments if _format_entity(pending.op) not in fixed_entities}


def _remove_stored_id(op: Op, stored: _StoredOpId) -> None:
    if op.get("op_id") is stored:
        if isinstance(stored, _CallerOpId):
            op["op_id"] = str(stored)
        else:
            del op["op_id"]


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
            pending = PendingOp(op, "" if type(op_id) is _StoredOpId else op_id)
            self.pending_ops.append(pending)
            if isinstance(op_id, _StoredOpId):
                self._stored_ids[pending] = op_id
                occurrences[id(op_id.events), pending.encoded].append(pending)
        with _LOCK:
            self._check_first_op()
            unchanged = {id(op.op) for op, stored in self._stored_ids.items() if op.encoded in stored.events}
            for pending, stored in self._stored_ids.items():
                if id(pending.op) not in unchanged:
                    _remove_stored_id(pending.op, stored)
            unfinished_writes = {
                event.write
                for copies in occurrences.values()
                for event in self._stored_ids[copies[0]].events.get(copies[0].encoded, [])
                if not event.is_acknowledged
            }
            for copies in occurrences.values():
                self._claim_events(self._stored_ids[copies[0]], copies, unfinished_writes)

    def _check_first_op(self) -> None:
        """Refuse a call that can be a new event, or the next part of a failed write that is repeated in order."""
        for index, pending in enumerate(self.pending_ops):
            stored = self._stored_ids.get(pending)
            events = stored.events.get(pending.encoded) if stored else None
            if not (events and events[0].result.may_continue_repetition() and events[0].write.has_fixed_id):
                return
            if not pending.has_caller_op_id:  # Such an op counts once either way, so the next one decides.
                raise ValueError(
                    f"ops[{index}] was acknowledged in a failed write whose other ops have been resent; "
                    "leave it out, or delete its op_id for a new event"
                )

    def _claim_events(self, stored: _StoredOpId, copies: list[PendingOp], unfinished_writes: set[_FailedWrite]) -> None:
        """Move events to copies. Fewer copies than a failed write had repeat only its unacknowledged events."""
        content = copies[0].encoded
        events, claimed_count = stored.events.pop(content, []), 0
        event_counts = Counter(event.write for event in events)
        call_counts = Counter(event.result.call for event in events)
        for event in events:
            write = event.write
            if event.is_acknowledged and write not in unfinished_writes:
                if event.result.call.is_resend_only:
                    continue
                # If this op gets a new id, the later ones need new ids too, to follow it.
                write.is_discarded |= not (write.has_fixed_id or write.is_repeated)
            if write.is_discarded:
                continue
            is_repeated = max(event_counts[event.write], call_counts[event.result.call]) <= len(copies)
            if call_counts[events[-1].result.call] == len(copies):
                is_repeated = event.result.call is events[-1].result.call
            if claimed_count == len(copies) or (event.is_acknowledged and not is_repeated):
                stored.events.setdefault(content, []).append(event)
                continue
            pending = copies[claimed_count]
            pending.op_id, pending.may_be_logged = event.op_id, event.may_be_logged
            pending.is_renewable = event.is_renewable
            self._claimed_events[pending] = event
            write.is_repeated |= event.is_acknowledged
            event.result.call.is_repeated |= event.is_acknowledged
            claimed_count += 1

    def store_op_ids(self, now_ms: int) -> None:
        """Let the caller repeat the failed call, so that each op counts once and keeps its position."""
        if not self._claimed_events and not any(op.may_be_logged or op.is_in_flight for op in self.pending_ops):
            return
        if not self._claimed_events and all(pending.has_caller_op_id for pending in self.pending_ops):
            return
        renewable_ops = _find_renewable_ops(self.pending_ops)
        results = FailedCall().record_results(
            [pending.is_acknowledged for pending in self.pending_ops],
            [event.result if event else None for event in map(self._claimed_events.get, self.pending_ops)],
        )
        write = _FailedWrite(has_fixed_id=len(renewable_ops) < len(self.pending_ops))
        claimed_counts = Counter(event.write for event in self._claimed_events.values())
        with _LOCK:
            for pending, result in zip(self.pending_ops, results, strict=True):
                if not (isinstance(pending.op, MutableMapping) and isinstance(pending.op_id, str)):
                    continue
                claimed = self._claimed_events.get(pending)
                if claimed is None or claimed_counts[claimed.write] == claimed.write.event_count:
                    write.has_fixed_id |= claimed is not None and claimed.write.has_fixed_id
                    if claimed is not None and not claimed.is_renewable:
                        renewable_ops.discard(pending)
                    claimed = None  # Only a part of a failed write stays in it.
                    write.event_count += 1
                event = replace(
                    claimed or _StoredEvent(write, pending in renewable_ops, result),
                    result=result,
                    op_id=pending.op_id or generate_op_id_at(now_ms),
                    may_be_logged=pending.may_be_logged or pending.is_in_flight,
                    is_acknowledged=pending.is_acknowledged,
                )
                stored = pending.op.get("op_id")  # A concurrent call may have replaced it.
                events = stored.events if isinstance(stored, _StoredOpId) else {}
                if not events:  # The text must be the id of an event, because the caller may save it.
                    renewed = (_CallerOpId if pending.has_caller_op_id else _StoredOpId)(event.op_id)
                    renewed.events, pending.op["op_id"] = events, renewed
                events.setdefault(pending.encoded, []).append(event)

    def remove_op_ids(self) -> None:
        """End the repetition after its success, so that the next call with the same ops is a new event."""
        with _LOCK:
            for event in self._claimed_events.values():
                event.result.record_success()
            for pending, stored in self._stored_ids.items():
                if not stored.events:
                    _remove_stored_id(pending.op, stored)
