"""Joins single ops from any number of threads into requests."""

import threading
from concurrent.futures import Future
from typing import Self

from ._batch import require_new_event
from ._errors import FeedDBError
from ._partition import Deliver, EntityState, Partition, QueuedOp
from ._pending_op import MAX_BATCH_OPS, encode_op
from ._repeat import get_caller_op_id
from ._requests import Op


class Writer:
    """Sends ops in the background, with the resends of Client.write. An invalid op fails alone. Threads may share it.

    Entities are hashed to partitions, and ops on one entity keep their order. There is no timer: a request has the ops
    that accumulated during the previous one. Ops whose shard is unavailable are resent apart, so the others continue.
    """

    def __init__(self, deliver: Deliver, batch_size: int, concurrency: int) -> None:
        if batch_size < 1 or concurrency < 1:
            raise ValueError(f"batch_size is {batch_size} and concurrency is {concurrency}; expected at least 1")
        self._partitions = [Partition(deliver, min(batch_size, MAX_BATCH_OPS)) for _ in range(concurrency)]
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
        entity_id = str(op.get("id"))
        self._partitions[hash(entity_id) % len(self._partitions)].new_ops.add_op(QueuedOp(pending, entity_id, future))
        return future

    def flush(self) -> None:
        """Wait until every op that was written before the call has its result, which only its future reports."""
        for partition in self._partitions:
            partition.wait_for_added_ops()

    def close(self) -> None:
        """Refuse further ops, and flush. Raise FeedDBError if an op has failed and nobody has read its future."""
        for partition in self._partitions:
            partition.new_ops.close()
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
