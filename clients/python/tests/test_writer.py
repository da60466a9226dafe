"""Tests of the batching writer, with a function in place of the requests."""

import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

import feeddb
from feeddb._pending_op import PendingOp

VIEW: feeddb.Op = {"collection": "videos", "id": "v1", "increment": {"views": 1}}
INVALID_OP: feeddb.Op = {"collection": "absent", "id": "v1"}


def acknowledge_valid_ops(ops: list[PendingOp], policy: str) -> None:
    for pending in ops:
        pending.is_acknowledged = b"absent" not in pending.encoded


class WriterTest(unittest.TestCase):
    def test_close_reports_only_unread_failures(self) -> None:
        writer = feeddb.Writer(acknowledge_valid_ops, 10, 2)
        futures = [writer.write(op) for op in (INVALID_OP, VIEW, INVALID_OP)]
        for _ in range(2):
            self.assertRaises(feeddb.WriteError, futures[0].result)
        self.assertIsNone(writer.write(VIEW).result())
        self.assertRaisesRegex(feeddb.FeedDBError, "1 ops have failed", writer.close)
        self.assertIsInstance(futures[2].exception(), feeddb.WriteError)
        writer.close()
        self.assertRaisesRegex(feeddb.FeedDBError, "closed", writer.write, VIEW)

    def test_ops_of_each_thread_are_sent_once_in_order_and_within_the_batch_size(self) -> None:
        requests: list[list[bytes]] = []

        def deliver(ops: list[PendingOp], policy: str) -> None:
            requests.append([pending.encoded for pending in ops])
            acknowledge_valid_ops(ops, policy)

        def write_ops(entity_id: str) -> None:
            for number in range(500):
                writer.write({"collection": "videos", "id": entity_id, "set": {"caption": f"{number:03}"}})

        with feeddb.Writer(deliver, 7, 3) as writer, ThreadPoolExecutor() as executor:
            list(executor.map(write_ops, ["v0", "v1", "v2", "v3"]))
        self.assertLessEqual(max(map(len, requests)), 7)
        for entity_id in (b"v0", b"v1", b"v2", b"v3"):
            sent = [op for request in requests for op in request if entity_id in op]
            self.assertEqual((len(sent), sent), (500, sorted(set(sent))))

    def test_unexpected_error_fails_the_futures_of_its_request(self) -> None:
        may_fail = threading.Event()

        def deliver(_: list[PendingOp], policy: str) -> None:
            may_fail.wait()
            raise KeyError("injected")

        with feeddb.Writer(deliver, 10, 1) as writer:
            future = writer.write(VIEW)
            self.addCleanup(may_fail.set)
            self.assertFalse(future.cancel())
            may_fail.set()
            self.assertRaisesRegex(KeyError, "injected", future.result)
