"""Tests of the resends of a schema change, against fake routers."""

import json
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import count

import feeddb

STATUSES = {"": 200, "collection_not_found": 404}


class ChangeTest(unittest.TestCase):
    def delete_collection(self, issues_ids: bool, codes: list[str | None]) -> tuple[list[str], str]:
        """Return the ids of the attempts, and the outcome. The code None drops the connection."""
        received_ids: list[str] = []
        issued_ids = count(1)

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response_only(200)
                if issues_ids:
                    self.send_header("Feeddb-Change-Id", str(next(issued_ids)))
                self.end_headers()
                self.wfile.write(b"{}")

            def do_DELETE(self) -> None:
                received_ids.append(self.headers.get("Feeddb-Change-Id", ""))
                if (code := codes[min(len(received_ids), len(codes)) - 1]) is not None:
                    self.send_response_only(STATUSES.get(code, 503))
                    self.end_headers()
                    self.wfile.write(json.dumps({"error": {"code": code, "message": "injected"}}).encode())

        urls = []
        for _ in range(2):
            server = self.enterContext(HTTPServer(("127.0.0.1", 0), Handler))
            threading.Thread(target=server.serve_forever, args=(0.005,)).start()
            self.addCleanup(server.shutdown)
            urls.append(f"http://127.0.0.1:{server.server_port}")
        try:
            feeddb.Client(urls).delete_collection("videos")
        except feeddb.TransportError as error:
            return received_ids, "unknown" if error.was_sent else "unsent"
        except feeddb.ApiError as error:
            return received_ids, error.code
        return received_ids, "success"

    def test_change_is_resent_only_with_its_id(self) -> None:
        self.assertEqual(self.delete_collection(True, [None, ""]), (["1", "1"], "success"))
        election: list[str | None] = ["outcome_unknown", "schema_leader_unreachable", ""]
        self.assertEqual(self.delete_collection(True, election), (["1", "1", "1"], "success"))
        self.assertEqual(self.delete_collection(True, ["timeout", ""]), (["1", "2"], "success"))
        self.assertEqual(self.delete_collection(True, ["collection_not_found"]), (["1"], "collection_not_found"))
        self.assertEqual(self.delete_collection(True, [None, "collection_not_found"]), (["1", "1"], "unknown"))
        self.assertEqual(self.delete_collection(False, [None, ""]), ([""], "unknown"))
