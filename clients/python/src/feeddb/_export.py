"""The pages of an export, and their conversion to lines."""

import http.client
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from ._answers import Coverage
from ._errors import DegradedError

END_CURSOR = "end"


@dataclass(frozen=True, slots=True)
class ExportPage:
    """A part of an export's text, which may end within a line."""

    text: bytes
    next_cursor: str
    stale_shard: int | None


def parse_export_page(response: http.client.HTTPResponse, text: bytes) -> ExportPage | None:
    """Return None for any other response."""
    next_cursor = response.getheader("Feeddb-Next-Cursor")
    if not next_cursor:
        return None
    stale_shard = response.getheader("Feeddb-Stale-Shard")
    return ExportPage(text, next_cursor, int(stale_shard) if stale_shard else None)


def iterate_lines(read_page: Callable[[str], ExportPage], allow_degraded: bool) -> Iterator[bytes]:
    """Yield whole lines. read_page returns the page of a cursor."""
    cursor, incomplete_line = "", b""
    while cursor != END_CURSOR:
        page = read_page(cursor)
        if page.stale_shard is not None and not allow_degraded:
            raise DegradedError(Coverage(True, [], [page.stale_shard], 0, ["replication_lag"]))
        lines = (incomplete_line + page.text).splitlines(keepends=True)
        incomplete_line = lines.pop() if lines and not lines[-1].endswith(b"\n") else b""
        cursor = page.next_cursor
        yield from lines
