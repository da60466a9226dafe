"""What a failed Client.write stores in the caller's ops. _repeat.py applies the rules of FailedCall."""

from collections import Counter
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any, Self

# The text of a stored op_id that stands for several events. Saved as JSON, the op could repeat only one of them.
SEVERAL_EVENTS = "several-events-of-a-failed-write"


class EventState(Enum):
    LISTED = auto()  # The latest failed call did not acknowledge it.
    ACKNOWLEDGED = auto()  # The latest failed call did.
    CLAIMED = auto()  # A call in progress sends it.
    FINISHED = auto()  # A successful call has sent it, or rule 3 has released it.


@dataclass(eq=False, slots=True)
class EventQueue:
    """The unfinished events of one op. All copies of the op share it, so no two calls claim one event."""

    events: list["StoredEvent"] = field(default_factory=list)


@dataclass(eq=False, slots=True)
class StoredEvent:
    """One occurrence of an op in a failed call."""

    queue: EventQueue
    op_id: str = ""
    state: EventState = EventState.LISTED
    may_be_logged: bool = False
    call_id: str = ""  # The first op id of its latest failed call.
    # More than one if the resend of a part has failed too. Empty after unpickling, which keeps only call_id.
    calls: list["FailedCall"] = field(default_factory=list)

    def __getstate__(self) -> tuple[None, dict[str, Any]]:
        """Leave out the other ops of the call."""
        return None, {name: [] if name == "calls" else getattr(self, name) for name in self.__slots__}

    def is_claimable(self) -> bool:
        return self.state in (EventState.LISTED, EventState.ACKNOWLEDGED)


class StoredOpId(str):
    """The op_id of an op of a failed call, with a queue for each encoding that the dictionary had in it."""

    __slots__ = ("queues",)
    queues: dict[bytes, EventQueue]

    def __deepcopy__(self, memo: object) -> Self:
        return self


class CallerOpId(StoredOpId):
    """The caller's op_id, which counts once in any call. Its events show how the other ops are repeated."""

    __slots__ = ()


@dataclass(frozen=True, slots=True)
class OpResult:
    """The result of one op of a failed call."""

    event: StoredEvent
    is_invalid: bool


class FailedCall:
    """A Client.write that failed after some op may have taken effect.

    It has no Batch to own the op ids, so it stores them in the caller's ops. A later call with such ops is read by
    four rules, in this order:

    1. A call that has all ops of a failed call repeats it. It may lack or correct refused ops, but not all listed ones.
    2. An op that the error listed is resent with its id. One successful call uses that id up.
    3. Once all listed ops are acknowledged, the failed call is complete, and its other ops are new events.
    4. Any other use of an acknowledged op can be a repetition or a new event, and raises AmbiguousReuseError.
    """

    def __init__(self, results: list[OpResult]) -> None:
        self.event_count = len(results)
        self.events_by_queue: dict[EventQueue, list[StoredEvent]] = {}  # In the order of the call.
        listed = [result for result in results if result.event.state is EventState.LISTED]
        awaited = [result for result in listed if not result.is_invalid] or listed
        self.awaited_events = [result.event for result in awaited]
        # The first acknowledged op if all awaited ones precede it. A caller that repeats the whole call in
        # parts sends it straight after rule 3 has begun to hold, so a call must not start with it.
        self.continuation: StoredEvent | None = None
        # Set once rule 4 has applied to an op. The caller may be repeating all in parts, so rule 3 no longer applies.
        self.is_split = False

        shared_counts = Counter(earlier for result in results for earlier in result.event.calls)
        follows_awaited_ops, has_acknowledged_op = False, False
        for result in results:
            event = result.event
            event.calls = [earlier for earlier in event.calls if shared_counts[earlier] < earlier.event_count]
            event.calls.append(self)
            event.call_id = results[0].event.op_id
            self.events_by_queue.setdefault(event.queue, []).append(event)
            if event.state is EventState.ACKNOWLEDGED and not has_acknowledged_op:
                has_acknowledged_op, self.continuation = True, event if follows_awaited_ops else None
            follows_awaited_ops |= result in awaited[-1:]

    def is_complete(self) -> bool:
        """Report whether every awaited op has since been sent by a call that succeeded, or that is complete itself."""
        unfinished = [event for event in self.awaited_events if event.state is not EventState.FINISHED]
        if any(event.state is not EventState.ACKNOWLEDGED for event in unfinished):
            return False
        return all(later.is_complete() for later in {event.calls[-1] for event in unfinished})
