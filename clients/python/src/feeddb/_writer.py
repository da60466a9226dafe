"""Joins single ops from any number of threads into requests."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Literal, Self

from ._batch import require_new_event
from ._errors import FeedDBError, WriteError
from ._pending_op import MAX_BATCH_BYTES, MAX_BATCH_OPS, PendingOp, encode_op
from ._repeat import get_caller_op_id
from ._requests import Op

EntityState = Literal["purged", "deleted"] | None
# Sends the ops of one request until each has its result.
Deliver = Callable[[list[PendingOp]], None]


class Writer:
    """Sends ops in the background, with the resends of Client.write. An invalid op fails alone. Threads may share it.

    Entities are hashed to partitions, and each partition has one request in flight, so ops on one entity keep
    their order. There is no timer: a request has the ops that accumulated during the previous one.
    """

    def __init__(self, deliver: Deliver, batch_size: int, concurrency: int) -> None:
        if batch_size < 1 or concurrency < 1:
            raise ValueError(f"batch_size is {batch_size} and concurrency is {concurrency}; expected at least 1")
        self._partitions = [_Partition(deliver, min(batch_size, MAX_BATCH_OPS)) for _ in range(concurrency)]
        self._unread_failures = _UnreadFailures()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def write(self, op: Op) -> Future[EntityState]:
        """Queue a copy of op as a new event, and block while the queue is full.

        The future gives the entity's state if reads do not show the op, or raises WriteError. It cannot be cancelled.
        Its callbacks run on a thread of the writer, and must not call the writer's methods.
        """
        require_new_event(op, 0)
        pending, future = encode_op(Op(**op), str(get_caller_op_id(op, 0))), _OpFuture(self._unread_failures)
        self._partitions[hash(str(op.get("id"))) % len(self._partitions)].add_op(pending, future)
        return future

    def flush(self) -> None:
        """Wait until every op that was written before the call has its result, which only its future reports."""
        for partition in self._partitions:
            partition.wait_for_added_ops()

    def close(self) -> None:
        """Refuse further ops, and flush. Raise FeedDBError if an op has failed and nobody has read its future."""
        for partition in self._partitions:
            partition.close()
        self.flush()
        if failure_count := self._unread_failures.count:
            message = f"{failure_count} ops have failed, and their futures were not read"
            raise FeedDBError(f"{message}; the writer's last failure: {self._unread_failures.last_failure}")


class _UnreadFailures:
    """Counts the failed futures of a writer that nobody has read, since Python ignores those silently."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.count = 0
        self.last_failure: BaseException | None = None


class _OpFuture(Future[EntityState]):
    def __init__(self, unread_failures: _UnreadFailures) -> None:
        super().__init__()
        self._unread_failures = unread_failures
        self._is_unread_failure = False
        self.set_running_or_notify_cancel()

    def set_exception(self, exception: BaseException | None) -> None:
        with self._unread_failures.lock:
            self._is_unread_failure, self._unread_failures.last_failure = True, exception
            self._unread_failures.count += 1
        super().set_exception(exception)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if (exception := super().exception(timeout)) is not None:
            with self._unread_failures.lock:
                self._unread_failures.count -= self._is_unread_failure
                self._is_unread_failure = False
        return exception

    def result(self, timeout: float | None = None) -> EntityState:
        self.exception(timeout)
        return super().result()


class _Partition:
    """The next request of some entities.

    Invariant: a thread sends exactly while _completed_count < _added_count. It is no daemon, so the interpreter
    waits for queued ops at its exit, and an idle writer has no thread.
    """

    def __init__(self, deliver: Deliver, batch_size: int) -> None:
        self._deliver = deliver
        self._batch_size = batch_size
        self._changed = threading.Condition()  # Guards the attributes below.
        self._futures: dict[PendingOp, _OpFuture] = {}  # In the order of the writes.
        self._byte_count = 0
        self._added_count = 0
        self._completed_count = 0
        self._is_closed = False

    def add_op(self, pending: PendingOp, future: _OpFuture) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._has_capacity(pending))
            if self._is_closed:
                raise FeedDBError("the writer is closed")
            if self._completed_count == self._added_count:
                threading.Thread(target=self._send_requests, name="feeddb-writer", daemon=False).start()
            self._futures[pending] = future
            self._byte_count += len(pending.encoded)
            self._added_count += 1

    def wait_for_added_ops(self) -> None:
        with self._changed:
            target_count = self._added_count
            self._changed.wait_for(lambda: self._completed_count >= target_count)

    def close(self) -> None:
        with self._changed:
            self._is_closed = True

    def _has_capacity(self, pending: PendingOp) -> bool:
        return len(self._futures) < self._batch_size and self._byte_count + len(pending.encoded) <= MAX_BATCH_BYTES

    def _take_request(self, previous_op_count: int) -> dict[PendingOp, _OpFuture]:
        with self._changed:
            self._completed_count += previous_op_count
            futures, self._futures, self._byte_count = self._futures, {}, 0
            self._changed.notify_all()
        return futures

    def _send_requests(self) -> None:
        futures: dict[PendingOp, _OpFuture] = {}
        while futures := self._take_request(len(futures)):
            unexpected_error: Exception | None = None
            try:
                self._deliver(list(futures))
            except Exception as error:  # Its callers would otherwise wait for ever.
                unexpected_error = error
            for pending, future in futures.items():
                if pending.is_acknowledged:
                    future.set_result(pending.entity_state)
                else:
                    future.set_exception(unexpected_error or WriteError([pending.describe_failure(0)]))
