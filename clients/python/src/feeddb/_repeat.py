"""Matches the ops of a Client.write with the failed calls that they were in, by the rules of FailedCall."""

import threading
from collections import deque
from collections.abc import Iterable, MutableMapping
from functools import cache

from ._errors import AmbiguousReuseError
from ._failed_call import (
    SEVERAL_EVENTS,
    CallerOpId,
    EventQueue,
    EventState,
    FailedCall,
    OpResult,
    StoredEvent,
    StoredOpId,
)
from ._op_id import generate_op_id_at
from ._pending_op import PendingOp, encode_op
from ._requests import Op

# Guards all stored events. It is global because another Client may repeat a failed call.
_LOCK = threading.Lock()


def get_caller_op_id(op: Op, index: int) -> str:
    """Return the op_id of ops[index], or "" if it has none or a failed call has stored it."""
    op_id = op.get("op_id") or ""
    if type(op_id) is StoredOpId:
        return ""
    if op_id == SEVERAL_EVENTS:
        raise AmbiguousReuseError(
            f"ops[{index}] was saved from a failed write in which one dictionary was several events, so their ids are "
            "lost. Delete its op_id for a new event, and save a Batch instead"
        )
    return op_id


def _remove_stored_id(op: Op, stored: StoredOpId) -> None:
    current = op.get("op_id")
    if isinstance(current, StoredOpId) and current.queues is stored.queues:
        if isinstance(stored, CallerOpId):
            op["op_id"] = str(stored)
        else:
            del op["op_id"]


class _EventMatch:
    """Assigns stored events to the ops of one call that have a StoredOpId. It requires _LOCK, and claims nothing."""

    def __init__(self, stored_ids: dict[PendingOp, StoredOpId]) -> None:
        self.events: dict[PendingOp, StoredEvent] = {}
        self._matched_events: set[StoredEvent] = set()
        self._is_complete = cache(FailedCall.is_complete)
        # The copies of each op, in the order of the call. None stands for a changed one, which is a new event.
        self._unmatched_ops: dict[EventQueue, deque[PendingOp | None]] = {}
        self._queues: dict[PendingOp, EventQueue] = {}
        for pending, stored in stored_ids.items():
            if queue := stored.queues.get(pending.encoded):
                self._queues[pending] = queue
            for covered in [queue] if queue else stored.queues.values():
                self._unmatched_ops.setdefault(covered, deque()).append(pending if queue else None)
        self._match_whole_calls()
        self._match_unpickled_calls()
        for queue in self._unmatched_ops:
            self._assign_events(queue, [event for event in queue.events if event.state is EventState.LISTED])

    def _list_events(self) -> list[StoredEvent]:
        return [event for queue in self._unmatched_ops for event in queue.events]

    def _match_whole_calls(self) -> None:
        calls = dict.fromkeys(call for event in self._list_events() for call in event.calls)
        for call in sorted(calls, key=lambda call: -call.event_count):  # A call precedes the resends of its parts.
            if self._has_all_ops(call):
                for queue, events in call.events_by_queue.items():
                    self._assign_events(queue, events)

    def _match_unpickled_calls(self) -> None:
        """Apply rule 1 to ops that know only the id of their call: a listed op of that call stands for all others."""
        listed_call_ids = {event.call_id for event in self._list_events() if event.state is EventState.LISTED}
        for queue, copies in self._unmatched_ops.items():
            events = [event for event in queue.events if not event.calls and event.is_claimable()]
            if len(copies) >= len(events) and all(event.call_id in listed_call_ids for event in events):
                self._assign_events(queue, events)

    def _has_all_ops(self, call: FailedCall) -> bool:
        """The condition of rule 1. An event is already matched if it is in an overlapping failed call too."""
        has_listed_op = False
        for queue, events in call.events_by_queue.items():
            copy_count = len(self._unmatched_ops.get(queue, ())) + len(self._matched_events.intersection(events))
            if not all(event.is_claimable() for event in events):
                return False
            if copy_count < len(events) and any(event.may_be_logged for event in events):
                return False
            has_listed_op |= copy_count > 0 and any(event.state is EventState.LISTED for event in events)
        return has_listed_op and not self._is_complete(call)

    def _assign_events(self, queue: EventQueue, events: list[StoredEvent]) -> None:
        copies = self._unmatched_ops.get(queue)
        for event in events:
            while copies and event not in self._matched_events:
                if pending := copies.popleft():
                    self.events[pending] = event
                    self._matched_events.add(event)

    def _is_released(self, event: StoredEvent, is_first_op: bool) -> bool:
        return bool(event.calls) and not any(
            call.is_split or not self._is_complete(call) or (is_first_op and event is call.continuation)
            for call in event.calls
        )

    def list_released_events(self, pending_ops: list[PendingOp]) -> list[StoredEvent]:
        """Apply rules 3 and 4 to the ops that have no event."""
        released, ambiguous_indexes = [], []
        checked_queues: set[EventQueue] = set()
        for index, pending in enumerate(pending_ops):
            queue = self._queues.get(pending)
            if queue is None or pending in self.events or queue in checked_queues:
                continue
            checked_queues.add(queue)
            for event in queue.events:
                if event.state is not EventState.ACKNOWLEDGED or event in self._matched_events:
                    continue
                if self._is_released(event, is_first_op=index == 0):
                    released.append(event)
                    continue
                for call in event.calls:
                    call.is_split = True
                if not pending.has_caller_op_id:  # Such an op counts once in any call.
                    ambiguous_indexes.append(index)
        if ambiguous_indexes:
            raise AmbiguousReuseError(
                f"ops[{ambiguous_indexes[0]}] was acknowledged in a failed write, which this call does not repeat "
                "whole. Leave it out, or delete its op_id for a new event. A Batch can be sent any number of times"
            )
        return released


class WriteCall:
    """The ops of one call of Client.write, and the stored events that they repeat.

    A dictionary that occurs twice is two events.
    """

    def __init__(self, ops: Iterable[Op]) -> None:
        self.pending_ops: list[PendingOp] = []
        self._ops: dict[PendingOp, Op] = {}
        self._stored_ids: dict[PendingOp, StoredOpId] = {}
        self._claimed_events: dict[PendingOp, StoredEvent] = {}
        for index, op in enumerate(ops):
            content = Op(**op)  # A concurrent call may store an op_id in op.
            stored = content.get("op_id")
            pending = encode_op(content, get_caller_op_id(content, index))
            self.pending_ops.append(pending)
            self._ops[pending] = op
            if isinstance(stored, StoredOpId):
                self._stored_ids[pending] = stored
        if self._stored_ids:
            with _LOCK:
                self._claim_events()

    def _claim_events(self) -> None:
        match = _EventMatch(self._stored_ids)
        for event in match.list_released_events(self.pending_ops):
            event.state = EventState.FINISHED
        self._claimed_events = match.events
        for pending, event in match.events.items():
            event.state, pending.op_id, pending.may_be_logged = EventState.CLAIMED, event.op_id, event.may_be_logged
        unchanged = {id(self._ops[op]) for op, stored in self._stored_ids.items() if op.encoded in stored.queues}
        for pending, stored in self._stored_ids.items():
            if id(self._ops[pending]) not in unchanged:
                _remove_stored_id(self._ops[pending], stored)

    def store_op_ids(self, now_ms: int) -> None:
        """Let the caller repeat the failed call, so that each op counts once and keeps its position."""
        may_be_logged = any(pending.may_be_logged or pending.is_in_flight for pending in self.pending_ops)
        has_assigned_id = not all(pending.has_caller_op_id for pending in self.pending_ops)
        if not self._claimed_events and not (may_be_logged and has_assigned_id):
            return
        with _LOCK:
            self._remove_finished_events()
            results = [
                OpResult(self._store_event(pending, now_ms), pending.is_permanent)
                for pending, op in self._ops.items()
                if isinstance(op, MutableMapping) and isinstance(pending.op_id, str)
            ]
            FailedCall(results)

    def _store_event(self, pending: PendingOp, now_ms: int) -> StoredEvent:
        op = self._ops[pending]
        current = op.get("op_id")  # A concurrent call may have replaced it.
        queues = current.queues if isinstance(current, StoredOpId) else {}
        event = self._claimed_events.get(pending)
        if event is None:
            event = StoredEvent(queues.setdefault(pending.encoded, EventQueue()))
            event.queue.events.append(event)
        queues[pending.encoded] = event.queue
        event.op_id = str(pending.op_id) or generate_op_id_at(now_ms)
        event.may_be_logged = pending.may_be_logged or pending.is_in_flight
        event.state = EventState.ACKNOWLEDGED if pending.is_acknowledged else EventState.LISTED
        # The caller may save the text.
        if pending.has_caller_op_id:
            stored: StoredOpId = CallerOpId(event.op_id)
        else:
            stored = StoredOpId(event.op_id if len(queues) == len(event.queue.events) == 1 else SEVERAL_EVENTS)
        stored.queues, op["op_id"] = queues, stored
        return event

    def remove_op_ids(self) -> None:
        """End the repetition after its success, so that the next call with the same ops is a new event."""
        with _LOCK:
            for event in self._claimed_events.values():
                event.state = EventState.FINISHED
            self._remove_finished_events()
            for pending, stored in self._stored_ids.items():
                if not stored.queues:
                    _remove_stored_id(self._ops[pending], stored)

    def _remove_finished_events(self) -> None:
        for queues in {id(stored.queues): stored.queues for stored in self._stored_ids.values()}.values():
            for encoded, queue in list(queues.items()):
                queue.events = [event for event in queue.events if event.state is not EventState.FINISHED]
                if not queue.events:
                    del queues[encoded]
