"""Tests of resends, failover and degraded answers, against fake routers."""

import json
import pickle
import random
import socket
import ssl
import threading
import time
import unittest
from collections import Counter
from collections.abc import Callable
from contextlib import nullcontext
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any, cast
from unittest import mock

import feeddb

# A responder returns a status and a body, or None to drop the connection.
Reply = tuple[int, object] | None

CLUSTER_TIME_MS = 1_000_000_000_000
COMPLETE_ANSWER: dict[str, object] = {
    "hits": [],
    "degraded": False,
    "missing_shards": [],
    "stale_shards": [],
    "max_lag_ms": 0,
    "reasons": [],
    "viewer_missing": False,
    "took_ms": 1.0,
}


def create_error(code: str) -> dict[str, object]:
    return {"error": {"code": code, "message": "injected"}}


class FaultyRouter:
    """Applies writes in arrival order, discards copies of an op_id, and fails before or after applying."""

    def __init__(self, generator: random.Random) -> None:
        self.generator = generator
        self.captions: dict[str, object] = {}
        self.views: Counter[str] = Counter()
        self.op_ids: set[str | None] = set()

    def apply_op(self, op: feeddb.Op) -> None:
        if "op_id" in op and op["op_id"] in self.op_ids:
            return
        self.op_ids.add(op.get("op_id"))
        if "set" in op:
            self.captions[op["id"]] = op["set"]["caption"]
        self.views[op["id"]] += cast(int, op.get("increment", {}).get("views", 0))

    def respond_to_write(self, body: dict[str, Any]) -> Reply:
        if not body:
            return 200, {}
        failures, refused_ids = [], set()
        for index, op in enumerate(body["ops"]):
            outcome = self.generator.choice(["refused", "unknown", *["acknowledged"] * 10])
            if outcome == "refused" or ("set" in op and op["id"] in refused_ids):  # A router keeps an entity's order.
                outcome = "refused"
                refused_ids.add(op["id"])
            else:
                self.apply_op(op)
            if outcome != "acknowledged":
                failures.append({"index": index, "outcome": outcome, "code": "timeout", "retryable": True})
        answer = {"acknowledged": len(body["ops"]) - len(failures)}
        if self.generator.random() < 0.2:
            return None
        return (503, {**answer, **create_error("timeout"), "failures": failures}) if failures else (200, answer)


class FailureTest(unittest.TestCase):
    def start_router(
        self, respond: Callable[[dict[str, Any]], Reply], is_ready: bool = True, expiries: list[int] | None = None
    ) -> str:
        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                if expiries is not None and self.headers["Feeddb-Expires"]:
                    expiries.append(int(self.headers["Feeddb-Expires"]))
                if reply := respond(json.loads(self.rfile.read(int(self.headers["Content-Length"] or 0)) or "{}")):
                    self.send_response_only(reply[0])
                    if not is_ready:
                        self.send_header("Feeddb-Ready", "false")
                    if expiries is not None:
                        self.send_header("Feeddb-Time", str(CLUSTER_TIME_MS))
                    self.end_headers()
                    self.wfile.write(json.dumps(reply[1]).encode())

            def do_GET(self) -> None:
                self.do_POST()

        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.005,)).start()
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def query_until(self, url: str, is_done: Callable[[], bool]) -> None:
        client = feeddb.Client(url, fallback_urls=self.start_router(lambda _: (200, COMPLETE_ANSWER)))
        deadline = time.monotonic() + 60
        while not is_done():
            self.assertLess(time.monotonic(), deadline)
            client.query("videos", deadline_ms=10_000)
            time.sleep(0.02)

    def test_resends_keep_order_and_count_once(self) -> None:
        self.enterContext(mock.patch("time.sleep"))
        for seed in range(50):
            generator = random.Random(seed)
            router, expected = FaultyRouter(generator), FaultyRouter(generator)
            ops: list[feeddb.Op] = [{"collection": "videos", "id": f"v{generator.randrange(15)}"} for _ in range(60)]
            for index, op in enumerate(ops):
                if index % 3 != 0:
                    op["set"] = {"caption": index}
                if index % 3 != 1:
                    op["increment"] = {"views": 1}
                expected.apply_op(op)
            feeddb.Client(self.start_router(router.respond_to_write)).write(ops)
            self.assertEqual((router.captions, router.views), (expected.captions, expected.views), f"seed {seed}")

    def test_reused_op_counts_once_for_each_successful_write(self) -> None:
        router, lost_responses = FaultyRouter(random.Random(0)), [False, False, True, True, False, False, False]
        replies = iter([None if is_lost else (200, {"acknowledged": 2}) for is_lost in lost_responses])

        def apply_ops(body: dict[str, Any]) -> Reply:
            for op in body.get("ops", []):
                router.apply_op(op)
            return next(replies) if body else (200, {})

        client = feeddb.Client(self.start_router(apply_ops), retry_timeout_s=0)
        view: feeddb.Op = {"collection": "videos", "id": "v1", "increment": {"views": 1}}
        for is_lost in lost_responses:
            with self.assertRaises(feeddb.WriteError) if is_lost else nullcontext():
                client.write([view, view])
        self.assertEqual(router.views["v1"], 10)
        self.assertNotIn("op_id", view)

    def test_batch_counts_once_however_it_is_sent_or_saved(self) -> None:
        router = FaultyRouter(random.Random(0))
        view: feeddb.Op = {"collection": "videos", "id": "v1", "increment": {"views": 1}}
        client = feeddb.Client(self.start_router(router.respond_to_write))
        batch = client.create_batch([view] * 3)
        for sent in (batch, batch, feeddb.Batch.from_json(batch.to_json()), pickle.loads(pickle.dumps(batch))):
            client.write_batch(sent)
        self.assertEqual((router.views["v1"], len(batch)), (3, 3))
        self.assertNotIn("op_id", view)

    def test_batch_has_the_cluster_time_or_else_the_local_time(self) -> None:
        dead_url, url = self.start_router(lambda _: None), self.start_router(lambda _: (200, {}), expiries=[])
        for urls, expected_ms in ([dead_url, url], CLUSTER_TIME_MS), ([dead_url], time.time() * 1000):
            batch = feeddb.Client(urls).create_batch([{"collection": "videos", "id": "v1", "delete": True}])
            op_id = json.loads(batch.to_json())["ops"][0]["op_id"]
            self.assertAlmostEqual(int(op_id.replace("-", "")[:12], 16), expected_ms, delta=60_000)

    def test_older_router_refuses_only_a_visibility_that_is_set(self) -> None:
        def respond_as_older_router(body: dict[str, Any]) -> Reply:
            error = {"code": "unknown_field", "message": "visibility is an unknown key; expected one of after, ops"}
            return (400, {"error": error}) if "visibility" in body else (200, {"acknowledged": 1})

        ops: list[feeddb.Op] = [{"collection": "videos", "id": "v1", "delete": True}]
        older_url, upgraded = (
            self.start_router(respond_as_older_router),
            mock.Mock(return_value=(200, {"acknowledged": 1})),
        )
        client = feeddb.Client(older_url, retry_timeout_s=0)
        client.write(ops)
        client.write_batch(client.create_batch(ops))
        batch = client.create_batch(ops, visibility="eventual")
        with self.assertRaisesRegex(feeddb.WriteError, "outcome refused: visibility_unsupported") as caught:
            client.write_batch(batch)
        self.assertEqual(caught.exception.failures[0].op_id, json.loads(batch.to_json())["ops"][0]["op_id"])
        feeddb.Client([older_url, self.start_router(upgraded)]).write(ops, visibility="eventual")
        self.assertEqual(upgraded.call_args.args[0]["visibility"], "eventual")

    def test_write_follows_the_expiry_of_an_abandoned_attempt(self) -> None:
        expiries: list[int] = []
        respond = mock.Mock(side_effect=[(200, {}), None, (200, {"acknowledged": 1})])
        client = feeddb.Client(self.start_router(respond, expiries=expiries), retry_timeout_s=0)
        with self.assertRaisesRegex(feeddb.WriteError, "outcome unknown"):
            client.write([{"collection": "videos", "id": "v1", "delete": True}])
        client.write([{"collection": "videos", "id": "v1", "restore": True}])
        body = respond.call_args.args[0]
        self.assertEqual(int(body["after"], 16), expiries[0] << 20)
        op_id_ms = int(body["ops"][0]["op_id"].replace("-", "")[:12], 16)
        self.assertTrue(CLUSTER_TIME_MS <= op_id_ms < expiries[1] < CLUSTER_TIME_MS + 60_000)
        self.assertLess(expiries[0], expiries[1])

    def test_expiry_follows_timestamps_that_are_ahead(self) -> None:
        expiries: list[int] = []
        stamp_ms = CLUSTER_TIME_MS + 3_600_000
        failure = {"index": 0, "outcome": "refused", "code": "timeout", "retryable": True}
        refusal = {**create_error("timeout"), "failures": [failure], "token": f"{stamp_ms << 20:016x}"}
        respond = mock.Mock(side_effect=[(200, {}), (503, refusal), (200, {"acknowledged": 1})])
        client = feeddb.Client(self.start_router(respond, expiries=expiries))
        client.write([{"collection": "videos", "id": "v1", "delete": True}])
        self.assertTrue(stamp_ms < expiries[1] < stamp_ms + 60_000)

    def test_op_id_is_renewed_after_the_cluster_time_is_corrected(self) -> None:
        failure = {"index": 0, "outcome": "refused", "code": "op_id_in_future", "retryable": False}
        refusal = {**create_error("op_id_in_future"), "failures": [failure]}
        respond = mock.Mock(side_effect=[(200, {}), (400, refusal), (200, {"acknowledged": 1})])
        feeddb.Client(self.start_router(respond)).write([{"collection": "videos", "id": "v1", "delete": True}])
        self.assertEqual(len({call.args[0]["ops"][0]["op_id"] for call in respond.call_args_list[1:]}), 2)

    def test_large_write_is_split_and_ordered_by_tokens(self) -> None:
        requests: list[tuple[object, int]] = []

        def record_request(body: dict[str, Any]) -> Reply:
            if not body:
                return 200, {}
            requests.append((body.get("after"), len(body["ops"])))
            return 200, {"acknowledged": len(body["ops"]), "token": f"{10 - len(requests):016x}"}

        feeddb.Client(self.start_router(record_request)).write(
            [{"collection": "videos", "id": "v1", "delete": True}] * 10_001
        )
        self.assertEqual(requests, [(None, 5000), (f"{9:016x}", 5000), (f"{9:016x}", 1)])

    def test_outcome_is_unknown_only_if_the_op_may_be_applied(self) -> None:
        for reply, expected in [
            ((429, create_error("overloaded")), "refused"),
            (None, "unknown"),
            ((502, "proxy"), "unknown"),
        ]:
            client = feeddb.Client(self.start_router(mock.Mock(side_effect=[(200, {}), reply])), retry_timeout_s=0)
            with self.assertRaisesRegex(feeddb.WriteError, f"outcome {expected}") as caught:
                client.write([{"collection": "videos", "id": "v1", "delete": True}])
            self.assertEqual(str(pickle.loads(pickle.dumps(caught.exception))), str(caught.exception))

    def test_write_is_sent_again_after_a_request_timeout(self) -> None:
        replies = [(200, {"acknowledged": 1, "token": f"{9:016x}"}), (408, create_error("request_timeout"))]
        url = self.start_router(lambda body: replies.pop() if body else (200, {"status": "ok"}))
        feeddb.Client(url).write([{"collection": "videos", "id": "v1", "delete": True}])
        self.assertEqual(replies, [])

    def test_query_fails_over_to_another_region(self) -> None:
        urls = [self.start_router(lambda _: None), self.start_router(lambda _: (503, create_error("not_ready")))]
        client = feeddb.Client(urls, fallback_urls=self.start_router(lambda _: (200, COMPLETE_ANSWER)))
        self.assertFalse(client.query("videos", deadline_ms=10_000).coverage.degraded)

    def test_unready_router_gets_probes_instead_of_queries(self) -> None:
        respond = mock.Mock(return_value=(200, COMPLETE_ANSWER))
        self.query_until(self.start_router(respond, is_ready=False), lambda: respond.call_count >= 2)
        self.assertEqual([bool(call.args[0]) for call in respond.call_args_list[:2]], [True, False])

    def test_client_returns_to_a_router_after_a_successful_probe(self) -> None:
        respond = mock.Mock(side_effect=[None, (503, create_error("not_ready")), *[(200, COMPLETE_ANSWER)] * 100])
        self.query_until(self.start_router(respond), lambda: respond.call_count > 1 and bool(respond.call_args.args[0]))
        self.assertGreaterEqual(respond.call_count, 4)

    def test_scrolling_treats_none_as_an_absent_key(self) -> None:
        def respond_with_page(body: dict[str, Any]) -> Reply:
            hits = [] if body["cursor"] else [{"id": "v1", "shard": 0, "score": 1.0, "fields": {}}] * 20
            return 200, {**COMPLETE_ANSWER, "hits": hits, **({} if body["cursor"] is None else {"next_cursor": "c"})}

        client = feeddb.Client(self.start_router(respond_with_page), read_timeout_margin_s=60)
        query: dict[str, Any] = {"cursor": None, "limit": None, "deadline_ms": None}
        self.assertEqual([len(page.hits) for page in client.scroll_pages("videos", **query)], [20, 0])

    def test_scrolling_does_not_end_silently_while_shards_are_missing(self) -> None:
        answer = {**COMPLETE_ANSWER, "degraded": True, "missing_shards": [3], "next_cursor": "c"}
        client = feeddb.Client(self.start_router(lambda _: (200, answer)), read_timeout_margin_s=60)
        with self.assertRaisesRegex(feeddb.ApiError, "shard_missing"):
            list(client.scroll_pages("videos", allow_degraded=True))

    def test_write_reaches_a_fallback_after_the_retry_timeout(self) -> None:
        urls = [self.start_router(lambda _: None) for _ in range(2)]
        fallback_url = self.start_router(lambda _: (200, {"acknowledged": 1}))
        client = feeddb.Client(urls, fallback_urls=fallback_url, retry_timeout_s=0)
        client.write([{"collection": "videos", "id": "v1", "delete": True}])

    def test_write_fails_over_from_an_untrusted_certificate(self) -> None:
        url = self.start_router(lambda _: (200, {"acknowledged": 1}))
        client = feeddb.Client(url.replace("http:", "https:"), fallback_urls=url)
        with mock.patch("http.client.HTTPSConnection.connect", side_effect=ssl.SSLCertVerificationError):
            client.write([{"collection": "videos", "id": "v1", "delete": True}])

    def test_abandoned_increment_expires_before_a_set_or_a_deletion(self) -> None:
        expiries: list[int] = []
        respond = mock.Mock(side_effect=[(200, {}), None, *[(200, {"acknowledged": 1})] * 3])
        client = feeddb.Client(self.start_router(respond, expiries=expiries), retry_timeout_s=0)
        with self.assertRaises(feeddb.WriteError):
            client.write([{"collection": "videos", "id": "v1", "increment": {"views": 1}}])
        self.assertEqual(len(expiries), 1)
        with mock.patch("feeddb._order.WriteOrder.wait_for_expiry") as wait, mock.patch("feeddb._client.PendingChange"):
            client.write([{"collection": "videos", "id": "v1", "set": {"views": 0}}])
            client.delete_collection("videos")
        self.assertEqual(wait.call_args_list, [mock.call(0)] * 2)

    def test_degraded_answer_raises_unless_allowed(self) -> None:
        answer = {**COMPLETE_ANSWER, "degraded": True, "missing_shards": [3], "reasons": ["timeout"]}
        client = feeddb.Client(self.start_router(lambda _: (200, answer)), read_timeout_margin_s=10)
        with self.assertRaisesRegex(feeddb.DegradedError, "1 missing and 0 stale"):
            client.query("videos")
        self.assertEqual(client.query("videos", allow_degraded=True).coverage.missing_shards, [3])

    def test_missing_shard_is_read_in_another_region_unless_overloaded(self) -> None:
        def start_failing_router(reason: str) -> str:
            coverage = {"degraded": True, "missing_shards": [3], "reasons": [reason]}
            return self.start_router(lambda _: (503, {**COMPLETE_ANSWER, **coverage, **create_error("shard_missing")}))

        dead_url, remote_url = self.start_router(lambda _: None), self.start_router(lambda _: (200, COMPLETE_ANSWER))
        client = feeddb.Client(start_failing_router("timeout"), fallback_urls=[dead_url, remote_url])
        self.assertFalse(client.query("videos", deadline_ms=60_000).coverage.degraded)
        for reason, fallback_url in [("overloaded", remote_url), ("timeout", dead_url)]:
            client = feeddb.Client(start_failing_router(reason), fallback_urls=fallback_url)
            with self.assertRaisesRegex(feeddb.ApiError, "shard_missing") as caught:
                client.query("videos", deadline_ms=60_000)
            restored = pickle.loads(pickle.dumps(caught.exception))
            self.assertEqual(restored.coverage, feeddb.Coverage(True, [3], [], 0, [reason]))

    def test_write_moves_to_another_region_and_the_next_one_starts_locally(self) -> None:
        failure = {"index": 0, "outcome": "refused", "code": "replicas_unavailable", "retryable": True}
        local = mock.Mock(return_value=(503, {**create_error("replicas_unavailable"), "failures": [failure]}))
        remote_url = self.start_router(lambda _: (200, {"acknowledged": 1}))
        client = feeddb.Client(self.start_router(local), fallback_urls=remote_url)
        for _ in range(2):
            client.write([{"collection": "videos", "id": "v1", "delete": True}])
        self.assertEqual(sum("ops" in call.args[0] for call in local.call_args_list), 2)

    def test_write_that_a_proxy_refuses_is_repeated_only_after_a_temporary_status(self) -> None:
        for status in (301, 400, 403, 404, 413, 408, 429):
            respond = mock.Mock(side_effect=[(200, {}), (status, "<html>"), (200, {"acknowledged": 1})])
            is_temporary = status in (408, 429)
            with nullcontext() if is_temporary else self.assertRaisesRegex(feeddb.WriteError, "outcome refused"):
                feeddb.Client(self.start_router(respond)).write([{"collection": "videos", "id": "v1", "delete": True}])

    def test_refusal_is_read_after_the_proxy_has_closed_the_connection(self) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))

        def refuse_request() -> None:
            with listener.accept()[0] as connection:
                connection.recv(1)
                connection.sendall(b"HTTP/1.1 413 Too Large\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")

        threading.Thread(target=refuse_request).start()
        client = feeddb.Client(f"http://127.0.0.1:{listener.getsockname()[1]}")
        with self.assertRaisesRegex(feeddb.ApiError, "body_too_large"):
            client.query("videos", text="a" * (16 << 20), deadline_ms=60_000)

    def test_connections_share_one_tls_context(self) -> None:
        with (
            mock.patch.object(ssl.SSLContext, "load_default_certs") as load_authorities,
            mock.patch("socket.create_connection", side_effect=ConnectionRefusedError) as connect,
            self.assertRaises(feeddb.TransportError),
        ):
            feeddb.Client([self.start_router(lambda _: None).replace("http:", "https:")] * 3).get_status()
        self.assertEqual((connect.call_count, load_authorities.call_count), (3, 1))
