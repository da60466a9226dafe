"""Checks the working tree against real builds of the earlier releases.

Usage: [BASE_PORT=23000] python3 scripts/compatibility/check.py DIRECTORY [rolling] [stored] [clients]

DIRECTORY keeps the releases' builds between runs, and the clusters of the last run. The default is all three checks.
"""

import os
import shutil
import sys
import traceback
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cluster import run_command
from rolling import check_rolling_upgrade
from stored import check_stored_data

ROOT = Path(__file__).resolve().parents[2]
RELEASES = {"0.1.0": "9d24a50", "0.2.0": "5e376a5", "0.3.0": "88cf0e3"}
PREVIOUS_RELEASE = "0.3.0"
CLIENT_PACKAGES = [
    "./clients/python",
    "./internal/lab/conformance",
    "./internal/cli",
    "./internal/cli/importer",
    "./internal/storagenode/backup",
    "./internal/server",
    "./examples/nats",
]
TEST_EDITS = {
    "internal/lab/localcluster/clustertest/clustertest.go": (
        "Binary = BuildBinary(t)",
        'Binary = os.Getenv("FEEDDB_SERVER_BINARY")',
    ),
    # The test's example of an unknown field type has become a valid one.
    "internal/lab/conformance/write_test.go": ('vector"', 'matrix"'),
}


def build_release(directory: Path, version: str) -> Path:
    source, binary, archive = directory / f"src-{version}", directory / f"feeddb-{version}", directory / "source.tar"
    if not binary.exists():
        source.mkdir(parents=True, exist_ok=True)
        run_command("git", "archive", "--output", archive, RELEASES[version], directory=ROOT)
        run_command("tar", "-xf", archive, "-C", source)
        run_command("go", "build", "-o", binary, "./cmd/feeddb", directory=source)
    return binary


def check_clients(source: Path, new: Path) -> None:
    """Runs a release's own tests of its clients and commands, with new as the executable of their clusters."""
    for path, (old_text, new_text) in TEST_EDITS.items():
        (source / path).write_text((source / path).read_text().replace(old_text, new_text))
    os.environ["FEEDDB_SERVER_BINARY"] = str(new)
    output = run_command("go", "test", "-p=2", "-count=1", "-v", *CLIENT_PACKAGES, directory=source)
    print(dict(Counter(line.split()[1] for line in output.splitlines() if line.lstrip().startswith("--- "))))


def main() -> int:
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= {"rolling", "stored", "clients"}:
        sys.exit(__doc__)
    directory = Path(sys.argv[1]).resolve()
    releases = {version: build_release(directory, version) for version in RELEASES}
    source, new, clusters = directory / f"src-{PREVIOUS_RELEASE}", directory / "feeddb-new", directory / "clusters"
    run_command("go", "build", "-o", new, "./cmd/feeddb", directory=ROOT)
    shutil.rmtree(clusters, ignore_errors=True)
    clusters.mkdir()
    sys.path.append(str(source / "clients/python/src"))
    checks: dict[str, list[Callable[[], None]]] = {
        "rolling": [partial(check_rolling_upgrade, releases[PREVIOUS_RELEASE], new, clusters)],
        "stored": [partial(check_stored_data, old, new, clusters) for old in releases.values()],
        "clients": [partial(check_clients, source, new)],
    }
    print("commit", run_command("git", "describe", "--always", "--dirty", directory=ROOT), end="", flush=True)
    failure_count = 0
    for name in sys.argv[2:] or checks:
        for check in checks[name]:
            try:
                check()
                print("PASS", name, flush=True)
            except (AssertionError, RuntimeError, OSError):
                failure_count += 1
                print(traceback.format_exc(), "FAIL ", name, sep="", flush=True)
    return min(failure_count, 1)


if __name__ == "__main__":
    sys.exit(main())
