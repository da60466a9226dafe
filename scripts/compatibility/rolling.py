"""A rolling upgrade by the runbook, while the previous release's Python client writes and every write is read back."""

import importlib
import itertools
import random
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from cluster import REGIONS, Cluster, Connection, Json, run_command, start_cluster, wait_until

WRITERS_PER_REGION = 3
ITEMS_PER_WRITER = 6
EVENTS_PER_ROUND = 10
SCHEMAS: dict[str, Json] = {
    "items": {
        "fields": {"round": {"type": "number"}, "views": {"type": "counter"}},
        "rank_profiles": {"top": {"weights": {"views": 1}}},
    },
    "users": {"fields": {"hidden": {"type": "set"}}},
    "events": {"fields": {"round": {"type": "number"}, "views": {"type": "counter"}}},
}


class Writer:
    """Each round changes one item, hides another from a viewer, and reads both through a router of the region."""

    def __init__(self, cluster: Cluster, region: str, number: int) -> None:
        self.name, self.random = f"{region}{number}", random.Random(f"{region}{number}")
        self.client = importlib.import_module("feeddb").Client(cluster.list_router_urls(region), retry_timeout_s=120)
        self.routers = [(url, Connection(url)) for url in cluster.list_router_urls(region)]
        self.stage = "start"  # Empty once the writer must stop.
        self.counts: Counter[str] = Counter()
        self.expected: dict[str, dict[str, Json]] = {collection: {} for collection in SCHEMAS}
        self.shards: dict[str, int] = {}
        self.misses: list[str] = []

    def run_rounds(self) -> None:
        for number in itertools.takewhile(lambda _: self.stage, itertools.count(1)):
            item, hidden = (f"{self.name}-{index}" for index in self.random.sample(range(ITEMS_PER_WRITER), 2))
            viewer = f"{self.name}-{self.random.randrange(ITEMS_PER_WRITER)}"
            self.write_round(number, item, viewer, hidden)
            if item in self.shards:
                self.read_round(number, item, viewer, hidden)
            time.sleep(0.01)

    def write_round(self, number: int, item: str, viewer: str, hidden: str) -> None:
        shown = [other for other in self.expected["users"].get(viewer, {}).get("hidden", []) if other != hidden]
        ops: list[Json] = [{"collection": "users", "id": viewer, "add": {"hidden": [hidden]}}]
        if shown:
            ops[0]["remove"] = {"hidden": shown}
        self.expected["users"][viewer] = {"hidden": [hidden]}
        events = [("events", f"{self.name}-{number}-{index}") for index in range(EVENTS_PER_ROUND)]
        for collection, entity_id in [("items", item), *events]:
            ops.append({"collection": collection, "id": entity_id, "set": {"round": number}, "increment": {"views": 1}})
            view_count = self.expected[collection].get(entity_id, {}).get("views", 0)
            self.expected[collection][entity_id] = {"round": number, "views": view_count + 1}
        self.client.write(ops)
        self.counts["acknowledged ops"] += len(ops)

    def read_round(self, number: int, item: str, viewer: str, hidden: str) -> None:
        url, router = self.random.choice(self.routers)
        query: Json = {"collection": "items", "limit": 100, "exclude": {"viewer_fields": ["hidden"]}}
        query["viewer"] = {"collection": "users", "id": viewer, "required": False}
        query |= self.random.choice([{}, {}, {"ids": [item, hidden]}])
        status, answer = router.call("POST", "/v1/query", query)
        if status != 200:
            self.counts[f"queries with status {status}"] += 1
            return
        rounds = {hit["id"]: hit["fields"]["round"] for hit in answer["hits"]}
        named = answer["missing_shards"] + answer["stale_shards"] + answer.get("remote_shards", [])
        # An id's shard does not depend on its collection, and each viewer has the id of an item.
        is_item_visible = rounds.get(item) == number or (self.shards[viewer] in named and item not in rounds)
        for kind, entity_id, is_visible in [("item", item, is_item_visible), ("hide", viewer, hidden not in rounds)]:
            outcome = "visible" if is_visible else "named" if self.shards[entity_id] in named else "missed"
            self.counts[f"{kind}s {outcome}"] += 1
            if outcome == "missed":
                coverage = {key: value for key, value in answer.items() if key != "hits"}
                self.misses.append(f"{self.stage}: {url} lacks a {kind} of shard {self.shards[entity_id]}: {coverage}")


class Load:
    def __init__(self, cluster: Cluster) -> None:
        self.writers = [Writer(cluster, region, number) for region in REGIONS for number in range(WRITERS_PER_REGION)]

    def set_stage(self, stage: str) -> None:
        for writer in self.writers:
            writer.stage = stage

    def list_misses(self) -> list[str]:
        return [miss for writer in self.writers for miss in writer.misses]


def create_items(cluster: Cluster, load: Load) -> None:
    router = cluster.connect("a")
    for collection, schema in SCHEMAS.items():
        router.call_until_complete("PUT", f"/v1/collections/{collection}", schema)
    for writer in load.writers:
        ids = [f"{writer.name}-{index}" for index in range(ITEMS_PER_WRITER)]
        ops = [{"collection": "items", "id": item, "set": {"round": 0}} for item in ids]
        router.call_until_complete("POST", "/v1/write", {"ops": ops})
        for item in ids:
            writer.expected["items"][item] = {"round": 0, "views": 0}
    cluster.wait_for_convergence()
    hits = router.call_until_complete("POST", "/v1/query", {"collection": "items", "limit": 100})["hits"]
    for writer in load.writers:
        writer.shards = {hit["id"]: hit["shard"] for hit in hits}


@contextmanager
def run_load(cluster: Cluster) -> Iterator[Load]:
    """On exit it requires that every region holds exactly the acknowledged ops."""
    load = Load(cluster)
    create_items(cluster, load)
    with ThreadPoolExecutor(len(load.writers)) as pool:
        futures = [pool.submit(writer.run_rounds) for writer in load.writers]
        try:
            yield load
        finally:
            load.set_stage("")
    for future in futures:
        future.result()
    cluster.wait_for_convergence()
    for collection in SCHEMAS:
        expected = {key: value for writer in load.writers for key, value in writer.expected[collection].items()}
        for region in REGIONS:
            cluster.require_export(region, collection, expected)
    counts = sum((writer.counts for writer in load.writers), Counter[str]())
    print("every region has every op once:", dict(sorted(counts.items())), *load.list_misses()[:20], sep="\n  ")


def check_rolling_upgrade(old: Path, new: Path, directory: Path) -> None:
    with start_cluster(old, directory / "rolling") as cluster, run_load(cluster) as load:
        url = cluster.list_router_urls("a")[0]
        time.sleep(3)
        run_command(old, "backup", directory / "rolling-backup", "--url", url)
        cluster.install_binary(new)
        nodes = sorted(cluster.list_nodes(), key=lambda node: "router" not in node["roles"])
        for node in (node["id"] for node in nodes):
            run_command(new, "node", "safe-to-stop", node, "--wait", "2m", "--url", url)
            load.set_stage(f"stop of {node}")
            cluster.run_local("stop", node)
            load.set_stage(f"start of {node}")
            cluster.run_local("restart", node)
        wait_until("the leader raises the op format", cluster.has_raised_op_format)
        load.set_stage("op format 4")
        time.sleep(10)
    if misses := load.list_misses():
        raise AssertionError(f"{len(misses)} answers lacked an immediate write and did not name its shard")
