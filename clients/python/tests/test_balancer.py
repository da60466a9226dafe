"""Tests of the choice of routers, and of hedged reads against fake routers."""

import json
import threading
import unittest
from collections import Counter
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from test_failures import COMPLETE_ANSWER, create_error

import feeddb
from feeddb._balancer import Balancer

CASES_PATH = Path(__file__).resolve().parents[3] / "client" / "testdata" / "router_choice.json"
# What a router that is cut off from every storage node returns at once.
BLANK_ANSWER = {**COMPLETE_ANSWER, "degraded": True, "missing_shards": [0, 1]}


class BalancerTest(unittest.TestCase):
    def test_share_of_a_returned_router_rises_gradually(self) -> None:
        balancer = Balancer(2)
        balancer.record_return(0, 0)
        counts = Counter(step // 1000 for step in range(7000) if balancer.select_router([0, 1], step / 1000) == 0)
        self.assertLessEqual(counts[0], 40)
        self.assertEqual(counts[6], 500)

    def start_router(self, respond: Callable[[], tuple[int, object]]) -> str:
        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                status, body = respond()
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(text := json.dumps(body).encode())))
                self.end_headers()
                self.wfile.write(text)

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.005,)).start()
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def test_shared_cases(self) -> None:
        for case in json.loads(CASES_PATH.read_text()):
            indexes = range(len(case["latencies_ms"]))
            balancer = Balancer(len(indexes))
            for index in indexes:
                balancer.record_read(index, case["latencies_ms"][index] / 1000, 0.05, 0)
                if case["silent_ms"][index]:
                    balancer.begin_request(index, -case["silent_ms"][index] / 1000)
            counts = Counter(balancer.select_router(indexes, 0) for _ in range(600))
            self.assertEqual([counts[index] for index in indexes], case["expected_counts"], case["name"])
            self.assertAlmostEqual(1000 * balancer.plan_hedge(indexes[1:], 0.05, 0), case["expected_hedge_delay_ms"])

    def test_hedges_stay_within_the_budget(self) -> None:
        balancer, hedge_count = Balancer(2), 0
        for _ in range(10_000):
            balancer.plan_hedge([1], 0.05, 0)
            hedge_count += balancer.select_hedge([1], 0) is not None
        self.assertEqual(hedge_count, 401)

    def check_hedge_of_a_stalled_read(self, earlier_read_count: int) -> None:
        is_running, stalls = threading.Event(), threading.Semaphore(0)

        def respond() -> tuple[int, object]:
            if stalls.acquire(blocking=False):
                is_running.wait()
                return 200, {**COMPLETE_ANSWER, "took_ms": 2.0}
            return 200, COMPLETE_ANSWER

        urls = [self.start_router(respond), self.start_router(respond)]
        self.addCleanup(is_running.set)
        client = self.enterContext(feeddb.Client(urls, read_timeout_margin_s=3600))
        for _ in range(earlier_read_count):
            client.query("videos", deadline_ms=60_000)
        stalls.release()
        self.assertEqual(client.query("videos").took_ms, 1.0)

    def test_read_on_a_new_connection_is_hedged(self) -> None:
        self.check_hedge_of_a_stalled_read(0)

    def test_read_on_an_open_connection_is_hedged(self) -> None:
        self.check_hedge_of_a_stalled_read(10)

    def test_cut_off_router_attracts_no_reads(self) -> None:
        counts: Counter[str] = Counter()

        def answer_blank() -> tuple[int, object]:
            counts["blank"] += 1
            return 200, BLANK_ANSWER

        urls = [self.start_router(answer_blank), self.start_router(lambda: (200, COMPLETE_ANSWER))]
        client = self.enterContext(feeddb.Client(urls))
        for _ in range(200):
            try:
                client.query("videos", deadline_ms=60_000)
            except feeddb.DegradedError:
                counts["unhedged"] += 1
        self.assertIn(counts["blank"], range(1, 21))
        self.assertLess(counts["unhedged"], counts["blank"] - 1)  # The first read has a new connection.

    def test_refused_hedge_does_not_replace_the_answer(self) -> None:
        self.check_failed_hedge(429, create_error("overloaded"))

    def test_blank_hedge_does_not_replace_the_answer(self) -> None:
        self.check_failed_hedge(200, BLANK_ANSWER)

    def check_failed_hedge(self, status: int, body: object) -> None:
        is_refused = threading.Event()

        def answer_late() -> tuple[int, object]:
            is_refused.wait()
            return 200, COMPLETE_ANSWER

        def refuse_read() -> tuple[int, object]:
            threading.Timer(0.02, is_refused.set).start()
            return status, body

        urls = [self.start_router(answer_late), self.start_router(refuse_read)]
        with feeddb.Client(urls, read_timeout_margin_s=3600) as client:
            self.assertEqual(client.query("videos").hits, [])
