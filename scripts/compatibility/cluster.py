"""Local clusters of any version, and plain HTTP calls to them."""

import http.client
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

REGIONS = "abc"
Json = dict[str, Any]


def run_command(*arguments: object, directory: Path | None = None) -> str:
    result = subprocess.run(list(map(str, arguments)), cwd=directory, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result.stdout


def wait_until(description: str, condition: Callable[[], object], timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {timeout_s} s: {description}")
        time.sleep(0.2)


class Connection:
    """A connection to one router. call returns the status 0 if there is no response."""

    def __init__(self, url: str) -> None:
        self._connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=30)

    def call(self, method: str, path: str, body: Json | None = None) -> tuple[int, Json]:
        try:
            self._connection.request(method, path, None if body is None else json.dumps(body).encode())
            response = self._connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            self._connection.close()
            return 0, {}

    def call_until_complete(self, method: str, path: str, body: Json | None = None) -> Json:
        """Returns the first response that is neither a temporary failure nor degraded."""
        deadline = time.monotonic() + 60
        while True:
            status, response = self.call(method, path, body)
            if status in (200, 404) and not response.get("degraded"):
                return response
            if status == 400 or time.monotonic() > deadline:
                raise RuntimeError(f"{method} {path}: status {status}: {response}")
            time.sleep(0.1)


class Cluster:
    """The launcher starts each node from the path self.binary, so replacing that file upgrades a restarted node."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.binary = directory, directory / "feeddb"

    def install_binary(self, source: Path) -> None:
        self.directory.mkdir(exist_ok=True)
        self.binary.unlink(missing_ok=True)
        shutil.copy(source, self.binary)

    def list_nodes(self) -> list[Json]:
        nodes: list[Json] = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return nodes

    def list_router_urls(self, regions: str) -> list[str]:
        return [node["url"] for node in self.list_nodes() if node["region"] in regions and "router" in node["roles"]]

    def connect(self, region: str) -> Connection:
        return Connection(self.list_router_urls(region)[0])

    def run_local(self, *arguments: object) -> str:
        return run_command(self.binary, "local", *arguments, "--dir", self.directory)

    def wait_for_convergence(self) -> None:
        router = self.connect("a")

        def has_equal_digests() -> bool:
            shards = router.call("GET", "/v1/shards?digest=true")[1].get("shards", [])
            full = [[replica for replica in shard["replicas"] if replica["kind"] == "full"] for shard in shards]
            digests = [{replica.get("digest") for replica in replicas} for replicas in full]
            return bool(digests) and all(len(distinct) == 1 and None not in distinct for distinct in digests)

        wait_until("the cluster is healthy", lambda: router.call("GET", "/v1/status")[1].get("healthy"))
        wait_until("all replicas have equal digests", has_equal_digests)

    def require_export(self, region: str, collection: str, expected: dict[str, Json]) -> None:
        output = run_command(self.binary, "export", collection, "--url", self.list_router_urls(region)[0])
        rows = [json.loads(line) for line in output.splitlines()]
        actual = {
            row.pop("id"): {field: sorted(value) if isinstance(value, list) else value for field, value in row.items()}
            for row in rows
        }
        if len(rows) != len(expected) or actual != expected:
            wrong = [(key, actual.get(key), expected.get(key)) for key in actual | expected]
            wrong = [difference for difference in wrong if difference[1] != difference[2]]
            raise AssertionError(f"{collection} in region {region}: {len(wrong)} (id, actual, expected): {wrong[:5]}")

    def search_logs(self, pattern: str) -> list[str]:
        paths = (self.directory / "logs").iterdir()
        return [line for path in paths for line in path.read_text().splitlines() if pattern in line]

    def has_raised_op_format(self) -> bool:
        return any("op_format=4" in line or '"op_format":4' in line for line in self.search_logs("op format raised"))


@contextmanager
def start_cluster(binary: Path, directory: Path, *flags: str) -> Iterator[Cluster]:
    cluster, state_path = Cluster(directory), directory / "cluster.json"
    cluster.install_binary(binary)
    state_path.unlink(missing_ok=True)
    flags = ("--dir", str(directory), "--base-port", os.environ.get("BASE_PORT", "23000"), "--shards=32", *flags)
    with subprocess.Popen([cluster.binary, "local", "start", *flags], stdout=subprocess.DEVNULL) as launcher:
        try:
            wait_until(f"{binary} has started", lambda: state_path.exists() or launcher.poll() is not None)
            yield cluster
        finally:
            launcher.terminate()
