"""Tests of the op ids that a failed write stores in its ops."""

import copy
import json
import pickle
import unittest
from collections.abc import Iterable, Iterator
from contextlib import nullcontext, suppress
from itertools import product
from typing import Any
from unittest import mock

import feeddb
from feeddb._pending_op import PendingOp
from feeddb._repeat import WriteCall


class RepeatTest(unittest.TestCase):
    def setUp(self) -> None:
        self.op_ids: set[str] = set()  # One for each event that a cluster would apply.
        self.view: feeddb.Op = {"collection": "videos", "id": "v1", "increment": {"views": 1}}

    def write_ops(self, ops: Iterable[feeddb.Op], *outcomes: str, concurrent_ops: Iterable[feeddb.Op] = ()) -> None:
        """Write ops with the given outcomes, or else acknowledge them. Write concurrent_ops during the attempt."""

        def deliver_batch(batch: list[PendingOp], *_: object) -> bool:
            self.write_ops(concurrent_ops, *outcomes)
            sent_ops: list[dict[str, Any]] = [json.loads(pending.encode_op(0)) for pending in batch]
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

    def test_acknowledged_op_without_a_listed_one_is_refused(self) -> None:
        for outcome, other in product(("unknown", "refused"), ("delete", "increment")):
            self.setUp()
            ops: list[feeddb.Op] = [{"collection": "videos", "id": name, "delete": True} for name in "ab"]
            ops[1] = self.view if other == "increment" else ops[1]
            self.write_ops(ops, "acknowledged", outcome)
            op_count = len(self.op_ids)
            self.assertRaises(feeddb.AmbiguousReuseError, self.write_ops, ops[:1])
            self.assertRaises(feeddb.AmbiguousReuseError, feeddb.Client("http://127.0.0.1:1").create_batch, ops[:1])
            del ops[0]["op_id"]
            self.write_ops(ops[:1])
            self.assertEqual(len(self.op_ids), op_count + 1)

    def test_acknowledged_op_stays_ambiguous_while_a_repetition_may_be_in_progress(self) -> None:
        ops = [self.view.copy() for _ in range(3)]
        self.write_ops(ops[1:], "unknown", "acknowledged")
        self.write_ops(ops[:2], "unknown", "acknowledged")
        self.assertRaises(feeddb.AmbiguousReuseError, self.write_ops, [ops[0], ops[2]])
        ops = [self.view.copy(), {**self.view, "op_id": feeddb.generate_op_id()}, self.view.copy()]
        self.write_ops(ops, "acknowledged", "acknowledged", "unknown")
        self.write_ops(ops[1:])
        self.assertRaises(feeddb.AmbiguousReuseError, self.write_ops, ops[:1])

    def test_corrected_call_that_fails_again_can_be_repeated_whole(self) -> None:
        ops = [self.view.copy() for _ in range(3)]
        self.write_ops(ops, "acknowledged", "unknown", "refused")
        ops[2]["id"] = "corrected"
        self.write_ops(ops, "acknowledged", "unknown", "acknowledged")
        self.write_ops(ops)
        self.assertEqual(len(self.op_ids), 3)

    def test_pickled_ops_repeat_their_call_once(self) -> None:
        ops = [self.view, self.view, self.view.copy()]
        self.write_ops(ops, "acknowledged", "acknowledged", "unknown")
        loaded = pickle.loads(pickle.dumps(ops))
        self.assertRaises(feeddb.AmbiguousReuseError, self.write_ops, loaded[:2])
        for expected_count in (3, 6):
            self.write_ops(loaded)
            self.assertEqual(len(self.op_ids), expected_count)

    def test_part_that_fails_again_keeps_its_position_before_an_op_with_the_callers_id(self) -> None:
        ops: list[feeddb.Op] = [{"collection": "videos", "id": id_, "set": {"views": 0}} for id_ in ("v1", "v2")]
        ops.append({**self.view, "op_id": "01a2faa6-90a3-7000-b67d-a067626fc6c8"})
        self.write_ops(ops, "acknowledged", "unknown", "acknowledged")
        self.write_ops(ops[1:2], "unknown")
        self.write_ops(ops)
        self.assertEqual(len(self.op_ids), 3)

    def test_calls_with_parts_of_a_failed_write(self) -> None:
        for calls, expected_count in (("0 !1 2 !1", 3), ("2 !012", 3), ("0 2 012", 6)):
            self.setUp()
            ops = [self.view.copy() for _ in range(3)]
            self.write_ops(ops, "unknown", "acknowledged", "unknown")
            for call in calls.split():
                with self.assertRaises(feeddb.AmbiguousReuseError) if "!" in call else nullcontext():
                    self.write_ops([ops[int(digit)] for digit in call.lstrip("!")])
            self.assertEqual(len(self.op_ids), expected_count, calls)

    def test_ops_that_are_saved_as_json_have_the_ids_that_are_sent(self) -> None:
        ops = [self.view.copy() for _ in range(2)]
        self.write_ops(ops, "unknown", "refused")
        saved = json.dumps(ops)
        self.write_ops(ops, "unknown", "acknowledged")
        for encoded in (saved, json.dumps(ops)):
            self.write_ops(json.loads(encoded))
        self.assertEqual(len(self.op_ids), 2)

    def test_expired_stored_id_is_renewed_only_if_it_is_unused(self) -> None:
        ops: list[feeddb.Op] = [{"collection": "videos", "id": "v1", "delete": True}, self.view]
        self.write_ops(ops, "refused", "unknown")
        call = WriteCall(ops)
        for pending in call.pending_ops:
            pending.record_failure(feeddb.ApiError(400, "op_id_expired", ""), is_refused=True, is_retryable=False)
            pending.encode_op(0)
        self.assertEqual([pending.is_permanent for pending in call.pending_ops], [False, True])
        call.store_op_ids(0)
        self.assertEqual(ops[0]["op_id"], call.pending_ops[0].op_id)

    def test_failed_resend_of_copies_is_repeated_whole(self) -> None:
        self.write_ops([self.view] * 3, "acknowledged", "refused", "refused")
        self.write_ops([self.view] * 2, "acknowledged", "refused")
        self.write_ops([self.view] * 2)
        self.assertEqual(len(self.op_ids), 3)

    def test_failed_repetition_lists_acknowledged_ops_again(self) -> None:
        self.write_ops([self.view] * 3, "acknowledged", "refused", "refused")
        self.write_ops([self.view] * 3, "refused", "acknowledged", "refused")
        self.write_ops([self.view] * 2)
        self.assertEqual(len(self.op_ids), 3)

    def test_call_that_may_continue_a_repetition_is_refused(self) -> None:
        ops = [self.view.copy() for _ in range(3)]
        self.write_ops(ops, "unknown", "acknowledged", "acknowledged")
        self.write_ops(ops[:1])
        for op in ops[1:]:
            self.assertRaisesRegex(ValueError, "acknowledged", self.write_ops, [op])
        self.assertRaises(feeddb.AmbiguousReuseError, self.write_ops, ops)
        self.assertEqual(len(self.op_ids), 3)
