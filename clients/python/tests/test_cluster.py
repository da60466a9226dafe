"""Tests against the real cluster that python_test.go starts."""

import json
import os
import ssl
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import feeddb

URL = os.environ["FEEDDB_TEST_URL"]
SSL_CONTEXT = ssl.create_default_context(cafile=os.environ["FEEDDB_TEST_CA_FILE"])
DEADLINE_MS = 10_000
SCHEMA: feeddb.Schema = {
    "fields": {
        "caption": {"type": "text"},
        "created_at": {"type": "timestamp"},
        "views": {"type": "counter"},
        "viewers": {"type": "set"},
    },
    "rank_profiles": {"top": {"weights": {"views": 1}}},
}


class ClusterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(
            feeddb.Client(URL, token=os.environ["FEEDDB_TEST_TOKEN"], ssl_context=SSL_CONTEXT)
        )
        self.collection = self.id().rpartition(".")[2]
        self.client.put_schema(self.collection, SCHEMA)

    def get_fields(self, entity_id: str) -> object:
        return self.client.get_entity(self.collection, entity_id, deadline_ms=DEADLINE_MS).fields

    def test_malformed_ops_fail_alone_in_a_writer(self) -> None:
        too_deep: feeddb.Op = {"collection": "absent", "id": "v1", "set": {"extra": json.loads("[" * 70 + "]" * 70)}}
        view: feeddb.Op = {"collection": self.collection, "id": "v1", "increment": {"views": 1}}
        with self.client.create_writer() as writer:
            futures = [writer.write(op) for op in [too_deep, view] * 200]
            self.assertEqual([future.exception() is None for future in futures], [False, True] * 200)

    def test_schema_has_a_version(self) -> None:
        self.assertEqual(self.client.get_schema(self.collection), {"version": 1, **SCHEMA})
        self.assertIn(self.collection, self.client.get_status()["collections"])
        with self.assertRaisesRegex(feeddb.ApiError, "version_mismatch"):
            self.client.put_schema(self.collection, SCHEMA, if_version=0)

    def test_request_id_is_sent_within_its_block_if_it_is_printable(self) -> None:
        for request_id, expected in ("trace 7", "trace 7"), ("a\r\nb", None):
            with feeddb.use_request_id(request_id):
                self.assertEqual(self.client.query(self.collection, deadline_ms=DEADLINE_MS).request_id, expected)
        with feeddb.use_request_id("r1"), self.assertRaises(feeddb.ApiError) as caught:
            self.client.get_schema("absent")
        self.assertEqual(caught.exception.request_id, "r1")
        self.assertIsNone(self.client.query(self.collection, deadline_ms=DEADLINE_MS).request_id)

    def test_decayed_counter_and_rate(self) -> None:
        divisor: feeddb.Divisor = {"weights": {"views": 1}, "prior": 1}
        schema: feeddb.Schema = {
            "fields": {**SCHEMA["fields"], "heat": {"type": "counter", "half_life": "1h"}},
            "rank_profiles": {"rising": {"weights": {"heat": 1}, "divide_by": divisor}},
        }
        self.client.put_schema(self.collection, schema)
        start = datetime(2020, 1, 1, tzinfo=UTC)
        heat: feeddb.DecayedValue = {"value": 0.5, "at": start}
        self.client.write([{"collection": self.collection, "id": "a", "set": {"views": 3}, "initial": {"heat": heat}}])
        answer = self.client.query(self.collection, deadline_ms=DEADLINE_MS)
        self.assertAlmostEqual(answer.hits[0].score, start.timestamp() / 3600 - 3)

    def test_lifecycle_of_entities_and_collection(self) -> None:
        self.client.put_schema(self.collection, {**SCHEMA, "retention": {"field": "created_at", "max_age": "24h"}})
        for entity_id, created_at in ("new", datetime.now(UTC)), ("old", datetime(2020, 1, 1, tzinfo=UTC)):
            self.client.write([{"collection": self.collection, "id": entity_id, "set": {"created_at": created_at}}])
        self.client.write([{"collection": self.collection, "id": "new", "delete": True}])
        hits = self.client.query(self.collection, include_deleted=True, deadline_ms=DEADLINE_MS).hits
        self.assertEqual([(hit.id, hit.deleted) for hit in hits], [("new", True)])
        entity = self.client.get_entity(
            self.collection, "new", fields=["views"], include_deleted=True, deadline_ms=DEADLINE_MS
        )
        self.assertEqual((entity.fields, entity.deleted), ({"views": 0}, True))
        self.client.delete_collection(self.collection, if_version=2)
        self.assertNotIn(self.collection, self.client.get_status()["collections"])

    def test_write_reports_ops_on_purged_and_deleted_entities(self) -> None:
        edits: list[feeddb.Op] = [
            {"collection": self.collection, "id": entity_id, "set": {"caption": "a"}} for entity_id in "abc"
        ]
        self.assertEqual(self.client.write(edits), feeddb.WriteResult(0, {}))
        self.client.write([{"collection": self.collection, "id": "b", "purge": True}])
        self.client.write([{"collection": self.collection, "id": "c", "delete": True}])
        self.assertEqual(self.client.write(edits), feeddb.WriteResult(1, {1: "purged", 2: "deleted"}))

    def test_increments_are_separate_from_the_initial_value(self) -> None:
        self.client.write([{"collection": self.collection, "id": "v", "initial": {"views": 100}}])
        self.client.write([{"collection": self.collection, "id": "v", "increment": {"views": 50}}])
        expected = [{"id": "v", "field": "views", "initial": 100, "increments": 50}]
        self.assertEqual(self.client.get_increments(self.collection, ["v", "absent"]), expected)

    def test_export_yields_whole_lines(self) -> None:
        viewers = [f"{index:04d}" + "\x01" * 1000 for index in range(1500)]  # Their JSON exceeds a page.
        self.client.write(
            {"collection": self.collection, "id": "a", "add": {"viewers": part}}
            for part in (viewers[:750], viewers[750:])
        )
        self.client.write([{"collection": self.collection, "id": "b", "set": {"caption": "\r", "views": 2**63 - 1}}])
        lines = self.client.export_lines(self.collection, allow_degraded=True)
        first, second = sorted(map(json.loads, lines), key=lambda entity: entity["id"])
        self.assertEqual(sorted(first["viewers"]), viewers)
        self.assertEqual(second, {"id": "b", "caption": "\r", "views": 2**63 - 1, "viewers": []})
        with self.assertRaisesRegex(feeddb.ApiError, "collection_not_found"):
            next(self.client.export_lines("absent"))

    def test_search_returns_ranked_hits_with_exact_counters(self) -> None:
        created_at = datetime(2024, 3, 25, tzinfo=UTC)
        self.client.write(
            {
                "collection": self.collection,
                "id": caption,
                "set": {"caption": caption, "created_at": created_at},
                "initial": {"views": views},
            }
            for caption, views in [("猫とピアノ", 3), ("黒猫", 2**63 - 1), ("犬", 7)]
        )
        answer = self.client.query(
            self.collection, text="猫", filters=[{"field": "created_at", "gte": created_at}], deadline_ms=DEADLINE_MS
        )
        self.assertEqual(
            [(hit.id, hit.score, hit.fields["views"]) for hit in answer.hits],
            [("黒猫", 63, 2**63 - 1), ("猫とピアノ", 2, 3)],
        )
        pages = self.client.scroll_pages(self.collection, limit=2, deadline_ms=DEADLINE_MS)
        self.assertEqual([[hit.id for hit in page.hits] for page in pages], [["黒猫", "犬"], ["猫とピアノ"]])
        cats: feeddb.Source = {"name": "cats", "field": "caption", "text": "猫", "max_hits": 1}
        pages = self.client.scroll_pages(self.collection, sources=[cats, {}], deadline_ms=DEADLINE_MS)
        self.assertEqual(
            [[(hit.id, hit.source) for hit in page.hits] for page in pages],
            [[("黒猫", "cats"), ("犬", None)], [("猫とピアノ", "cats")], []],
        )
        rerank: feeddb.Rerank = {"candidates": 2, "expression": "views > 9 ? w / 0 : -views", "parameters": {"w": 1}}
        pages = self.client.scroll_pages(self.collection, limit=2, rerank=rerank, deadline_ms=DEADLINE_MS)
        self.assertEqual([[hit.score for hit in page.hits] for page in pages], [[-7], [-3], []])
        explore: feeddb.Explore = {"positions": [0], "filters": [{"field": "views", "lt": 5}]}
        answer = self.client.query(self.collection, limit=2, explore=explore, deadline_ms=DEADLINE_MS)
        self.assertEqual([(hit.id, hit.explored) for hit in answer.hits], [("猫とピアノ", True), ("黒猫", False)])
        answer = self.client.query(
            self.collection, limit=1, ids=["黒猫", "犬", "x"], count=True, explain=True, deadline_ms=DEADLINE_MS
        )
        self.assertEqual(answer.count, feeddb.Count(2, exact=True))
        self.assertEqual(answer.omitted, [feeddb.Omission("犬", "limit"), feeddb.Omission("x", "not_found")])

    def test_replays_from_several_threads_count_once(self) -> None:
        entity_id, event_time = "a/b c?%é", datetime.now(UTC)

        def write_event(offset: int) -> None:
            op_id = feeddb.derive_op_id(event_time, f"views/0/{offset}")
            self.client.write(
                [
                    {
                        "collection": self.collection,
                        "id": entity_id,
                        "op_id": op_id,
                        "increment": {"views": 1},
                        "add": {"viewers": ["u1"]},
                    }
                ]
            )

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(write_event, [*range(20)] * 2))
        self.assertEqual(self.get_fields(entity_id), {"views": 20, "viewers": ["u1"]})

    def test_invalid_op_aborts_its_batch(self) -> None:
        with self.assertRaisesRegex(feeddb.WriteError, r"ops\[1\]: outcome refused: unknown_field") as caught:
            self.client.write(
                {"collection": self.collection, "id": "v1", "set": {name: "a"}} for name in ("caption", "title")
            )
        self.assertIsNone(caught.exception.failures[0].cause)
        self.assertIsNone(self.get_fields("v1"))

    def test_credentials_are_checked(self) -> None:
        with (
            feeddb.Client(URL, ssl_context=SSL_CONTEXT) as client,
            self.assertRaisesRegex(feeddb.ApiError, "unauthorized"),
        ):
            client.query(self.collection)
        with (
            feeddb.Client(URL, retry_timeout_s=3600) as client,
            self.assertRaisesRegex(feeddb.WriteError, "refused.*CERTIFICATE"),
        ):
            client.write([{"collection": self.collection, "id": "v1", "delete": True}])
