"""Tests of the op ids that a failed write stores in its ops."""

import copy
import json
import unittest
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Any
from unittest import mock

import feeddb
from feeddb._batch import PendingOp, encode_attempt


class RepeatTest(unittest.TestCase):
    def setUp(self) -> None:
        self.op_ids: set[str] = set()  # One for each event that a cluster would apply.
        self.view: feeddb.Op = {"collection": "videos", "id": "v1", "increment": {"views": 1}}

    def write_ops(self, ops: Iterable[feeddb.Op], *outcomes: str, concurrent_ops: Iterable[feeddb.Op] = ()) -> None:
        """Write ops with the given outcomes, or else acknowledge them. Write concurrent_ops during the attempt."""

        def deliver_batch(batch: list[PendingOp]) -> bool:
            self.write_ops(concurrent_ops, *outcomes)
            sent_ops: list[dict[str, Any]] = json.loads(encode_attempt("", batch, 0))["ops"]
            for index, pending in enumerate(batch):
                outcome = outcomes[index] if outcomes else "acknowledged"
                if outcome != "refused":
                    self.op_ids.add(sent_ops[index]["op_id"])
                    pending.may_be_logged, pending.is_acknowledged = True, outcome == "acknowledged"
            return True

        client = feeddb.Client("http://127.0.0.1:1")
        with mock.patch.object(client, "_deliver_batch", deliver_batch), suppress(feeddb.WriteError):
            client.write(ops)

    def test_concurrent_calls_do_not_share_a_stored_id(self) -> None:
        self.write_ops([self.view], "unknown")
        self.write_ops([self.view], concurrent_ops=[self.view])
        self.assertEqual(len(self.op_ids), 2)

    def test_concurrent_failures_are_each_repeated(self) -> None:
        self.write_ops([self.view], "unknown", concurrent_ops=[self.view])
        for expected_count in (2, 2, 3):
            self.write_ops([self.view])
            self.assertEqual(len(self.op_ids), expected_count)

    def test_copies_do_not_share_a_stored_id(self) -> None:
        self.write_ops([self.view], "unknown")
        for op in [self.view.copy(), copy.deepcopy(self.view), self.view]:
            self.write_ops([op])
        self.assertEqual(len(self.op_ids), 3)

    def test_resent_subset_takes_the_unacknowledged_ids(self) -> None:
        self.write_ops([self.view] * 4, "acknowledged", "acknowledged", "unknown", "refused")
        for expected_count in (4, 6):
            self.write_ops([self.view] * 2)
            self.assertEqual(len(self.op_ids), expected_count)

    def test_write_without_increment_keeps_its_id(self) -> None:
        op: feeddb.Op = {"collection": "videos", "id": "v1", "set": {"views": 0}}
        self.write_ops([op], "unknown")
        self.write_ops([op])
        self.assertEqual(len(self.op_ids), 1)

    def test_refused_write_stores_no_id(self) -> None:
        self.write_ops([self.view], "refused")
        self.assertNotIn("op_id", self.view)

    def test_generator_that_changes_one_dictionary_can_be_repeated(self) -> None:
        def generate_views() -> Iterator[feeddb.Op]:
            for entity_id in ("v1", "v2"):
                self.view["id"] = entity_id
                yield self.view

        self.write_ops(generate_views(), "unknown", "unknown")
        self.write_ops(generate_views())
        self.assertEqual(len(self.op_ids), 2)

    def test_acknowledged_assignment_alone_is_a_new_event(self) -> None:
        ops: list[feeddb.Op] = [{"collection": "videos", "id": name, "delete": True} for name in "abc"]
        self.write_ops(ops, "acknowledged", "acknowledged", "refused")
        self.write_ops(ops[:1])
        self.assertEqual(len(self.op_ids), 3)
