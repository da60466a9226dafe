"""Data directories and backups that a release has written must open whole."""

import copy
import random
import time
import uuid
from pathlib import Path

from cluster import REGIONS, Cluster, Json, run_command, start_cluster

FLAGS = ("--nodes-per-region=2", "--routers-per-region=1", "--network=none")
ITEMS_PER_STAGE = 10_000
WORDS = ["chess", "cats", "bread", "rain", "guitar", "orbit", "tulip"]
FIELD_TYPES = {
    "creator": "keyword",
    "topics": "keywords",
    "caption": "text",
    "quality": "number",
    "public": "boolean",
    "posted": "timestamp",
    "extra": "json",
    "views": "counter",
    "labels": "set",
}
SCHEMA = {
    "fields": {name: {"type": field_type} for name, field_type in FIELD_TYPES.items()},
    "rank_profiles": {"top": {"weights": {"views": 1}}},
}


class Dataset:
    """Writes random ops, and keeps the visible entities that must result from them."""

    def __init__(self) -> None:
        self.random = random.Random(1)
        self.expected: dict[str, Json] = {}
        self.increments: list[Json] = []
        self.created_count = 0
        self.token = ""

    def create_item(self) -> Json:
        self.created_count += 1
        fields = {
            "creator": f"creator-{self.random.randrange(50)}",
            "topics": sorted(self.random.sample(WORDS, 2)),
            "caption": " ".join(self.random.sample(WORDS, 3)),
            "quality": self.random.random(),
            "public": self.random.random() < 0.5,
            "posted": f"2024-05-{self.random.randrange(1, 29):02}T10:00:00Z",
            "extra": {"number": self.created_count},
        }
        item, views = f"item-{self.created_count}", self.random.randrange(1 << 20)
        self.expected[item] = fields | {"views": views, "labels": ["new", "old"]}
        return {"id": item, "set": fields, "initial": {"views": views}, "add": {"labels": ["new", "old"]}}

    def change_item(self, item: str) -> Json:
        if self.random.random() < 0.1:
            del self.expected[item]
            return {"id": item, self.random.choice(["delete", "purge"]): True}
        amount, quality = self.random.randrange(1, 1000), self.random.random()
        self.expected[item] |= {"views": self.expected[item]["views"] + amount, "quality": quality, "labels": ["new"]}
        op_id = uuid.UUID(int=time.time_ns() // 1_000_000 << 80 | 7 << 76 | 2 << 62 | self.random.getrandbits(62))
        op = {"id": item, "op_id": str(op_id), "increment": {"views": amount}}
        self.increments.append(op | {"set": {"quality": quality}, "remove": {"labels": ["old"]}})
        return self.increments[-1]

    def write_stage(self, cluster: Cluster, region: str) -> None:
        for _ in range(ITEMS_PER_STAGE // 250):
            ops = [self.create_item() for _ in range(250)]
            ops += [self.change_item(item) for item in self.random.sample(list(self.expected), 250)]
            self.send_ops(cluster, region, ops)

    def send_ops(self, cluster: Cluster, region: str, ops: list[Json]) -> None:
        batch: Json = {"ops": [op | {"collection": "items"} for op in ops]}
        if self.token:
            batch["after"] = self.token
        self.token = cluster.connect(region).call_until_complete("POST", "/v1/write", batch)["token"]

    def require_content(self, cluster: Cluster) -> None:
        cluster.wait_for_convergence()
        ranked = sorted(self.expected, key=lambda item: (-self.expected[item]["views"], item))
        matches = [item for item in ranked if "chess" in self.expected[item]["caption"]]
        for region in REGIONS:
            cluster.require_export(region, "items", self.expected)
            for text, expected in [("", ranked[:500]), ("chess", matches[:500])]:
                query = {"collection": "items", "limit": 500, "deadline_ms": 5000, "text": text}
                hits = cluster.connect(region).call_until_complete("POST", "/v1/query", query)["hits"]
                if [hit["id"] for hit in hits] != expected:
                    raise AssertionError(f"the hits for text={text!r} in region {region} differ from the reference")

    def require_content_and_identities(self, cluster: Cluster) -> None:
        self.require_content(cluster)
        for start in range(0, len(self.increments), 500):
            self.send_ops(cluster, "b", self.increments[start : start + 500])
        self.require_content(cluster)
        if quarantined := list(cluster.directory.glob("data/*/corrupt*")):
            raise AssertionError(f"nodes have discarded their data: {quarantined}")


def check_stored_data(old: Path, new: Path, directory: Path) -> None:
    """The old cluster is killed in a split, so its directories hold checkpoints, logs and unmerged ops."""
    dataset, data_directory, backup_directory = (
        Dataset(),
        directory / f"{old.name}-data",
        directory / f"{old.name}-backup",
    )
    with start_cluster(old, data_directory, *FLAGS) as cluster:
        cluster.connect("a").call_until_complete("PUT", "/v1/collections/items", SCHEMA)
        dataset.write_stage(cluster, "a")
    with start_cluster(old, data_directory, *FLAGS) as cluster:
        dataset.write_stage(cluster, "b")
        cluster.wait_for_convergence()
        run_command(old, "backup", backup_directory, "--url", cluster.list_router_urls("a")[0])
        backed_up = copy.deepcopy(dataset)
        cluster.run_local("partition", "c")
        dataset.write_stage(cluster, "a")
        dataset.write_stage(cluster, "c")
        for node in cluster.list_nodes():
            cluster.run_local("kill", node["id"])
    with start_cluster(new, data_directory, *FLAGS) as cluster:
        dataset.require_content_and_identities(cluster)
    with start_cluster(new, data_directory, *FLAGS) as cluster:
        dataset.require_content(cluster)
    with start_cluster(new, directory / f"{old.name}-restored", *FLAGS) as cluster:
        run_command(new, "restore", backup_directory, "--url", cluster.list_router_urls("a")[0])
        backed_up.require_content_and_identities(cluster)
    for name, checked in [("directories", dataset), ("backup", backed_up)]:
        print(f"{old.name} {name}: {len(checked.expected)} entities, {len(checked.increments)} resent increments")
