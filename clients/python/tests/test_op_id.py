"""Tests of op ids."""

import json
import unittest
import uuid
from datetime import datetime
from pathlib import Path

import feeddb

VECTORS_PATH = Path(__file__).resolve().parents[3] / "client" / "testdata" / "op_ids.json"


class OpIDTest(unittest.TestCase):
    def test_derived_ids_equal_those_of_the_go_client(self) -> None:
        vectors = json.loads(VECTORS_PATH.read_bytes())
        self.assertTrue(vectors)
        for vector in vectors:
            self.assertEqual(
                feeddb.derive_op_id(datetime.fromisoformat(vector["event_time"]), vector["key"]), vector["op_id"]
            )

    def test_event_time_requires_a_time_zone(self) -> None:
        with self.assertRaisesRegex(ValueError, "no time zone"):
            feeddb.derive_op_id(datetime(2027, 1, 8), "views/0/1")

    def test_generated_ids_are_distinct_uuid7(self) -> None:
        self.assertEqual(uuid.UUID(feeddb.generate_op_id()).version, 7)
        self.assertNotEqual(feeddb.generate_op_id(), feeddb.generate_op_id())
