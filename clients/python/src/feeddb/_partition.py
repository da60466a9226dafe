"""The queues of a Writer."""

import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future
from typing import Literal, NamedTuple

from ._errors import FeedDBError, WriteError
from ._pending_op import MAX_BATCH_BYTES, MAX_BATCH_OPS, DeliveryPolicy, PendingOp

EntityState = Literal["purged", "deleted"] | None
# Sends the ops of one request until each has its result, or is deferred.
Deliver = Callable[[list[PendingOp], DeliveryPolicy], None]


class QueuedOp(NamedTuple):
    pending: PendingOp
    entity_id: str
    future: Future[EntityState]


class Partition:
    """Orders the ops on some entities. Each of its two queues has one request in flight.

    An op whose shard is unavailable moves from new_ops to the deferred ones, and later ops on its entity follow it
    there. new_ops waits only while that queue is full.
    """

    def __init__(self, deliver: Deliver, batch_size: int) -> None:
        self.new_ops = OpQueue(self._send_new_ops, batch_size)
        self._deferred_ops = OpQueue(self._send_deferred_ops, MAX_BATCH_OPS)
        self._deliver = deliver
        self._lock = threading.Lock()
        self._deferred_counts: Counter[str] = Counter()  # The deferred ops that have no result yet, by entity id.

    def wait_for_added_ops(self) -> None:
        self.new_ops.wait_for_added_ops()
        self._deferred_ops.wait_for_added_ops()

    def _send_new_ops(self, ops: list[QueuedOp]) -> None:
        with self._lock:
            for op in ops:
                op.pending.is_deferred = op.entity_id in self._deferred_counts
        self._send_ops([op for op in ops if not op.pending.is_deferred], "defer")
        for op in ops:
            if op.pending.is_deferred:
                op.pending.is_deferred = False  # Its next attempts are its last.
                with self._lock:
                    self._deferred_counts[op.entity_id] += 1
                self._deferred_ops.add_op(op)

    def _send_deferred_ops(self, ops: list[QueuedOp]) -> None:
        self._send_ops(ops, "skip")
        with self._lock:
            self._deferred_counts -= Counter(op.entity_id for op in ops)

    def _send_ops(self, ops: list[QueuedOp], policy: DeliveryPolicy) -> None:
        unexpected_error: Exception | None = None
        try:
            self._deliver([op.pending for op in ops], policy)
        except Exception as error:  # Its callers would otherwise wait for ever.
            unexpected_error = error
        for pending, _, future in ops:
            if pending.is_acknowledged:
                future.set_result(pending.entity_state)
            elif not pending.is_deferred:
                future.set_exception(unexpected_error or WriteError([pending.describe_failure(0)]))


class OpQueue:
    """The ops of the next request.

    Invariant: a thread sends exactly while _completed_count < _added_count. It is no daemon, so the interpreter
    waits for queued ops at its exit, and an idle writer has no thread.
    """

    def __init__(self, send_ops: Callable[[list[QueuedOp]], None], capacity: int) -> None:
        self._send_ops = send_ops
        self._capacity = capacity
        self._changed = threading.Condition()  # Guards the attributes below.
        self._ops: list[QueuedOp] = []
        self._byte_count = 0
        self._added_count = 0
        self._completed_count = 0
        self._is_closed = False

    def add_op(self, op: QueuedOp) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._has_capacity(op.pending))
            if self._is_closed:
                raise FeedDBError("the writer is closed")
            if self._completed_count == self._added_count:
                threading.Thread(target=self._send_requests, name="feeddb-writer", daemon=False).start()
            self._ops.append(op)
            self._byte_count += len(op.pending.encoded)
            self._added_count += 1

    def wait_for_added_ops(self) -> None:
        with self._changed:
            target_count = self._added_count
            self._changed.wait_for(lambda: self._completed_count >= target_count)

    def close(self) -> None:
        with self._changed:
            self._is_closed = True

    def _has_capacity(self, pending: PendingOp) -> bool:
        return len(self._ops) < self._capacity and self._byte_count + len(pending.encoded) <= MAX_BATCH_BYTES

    def _take_request(self, previous_op_count: int) -> list[QueuedOp]:
        with self._changed:
            self._completed_count += previous_op_count
            ops, self._ops, self._byte_count = self._ops, [], 0
            self._changed.notify_all()
        return ops

    def _send_requests(self) -> None:
        ops: list[QueuedOp] = []
        while ops := self._take_request(len(ops)):
            self._send_ops(ops)
