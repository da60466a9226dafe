"""The X-Request-Id of the requests of the current thread or task."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

REQUEST_ID_HEADER = "X-Request-Id"
current_request_id: ContextVar[str] = ContextVar("feeddb_request_id", default="")


@contextmanager
def use_request_id(request_id: str) -> Iterator[None]:
    """Send request_id with each request of the block, so that the slow query log names them by it.

    Like a router, the client ignores an id that is not printable ASCII.
    """
    previous = current_request_id.set(request_id if request_id.isascii() and request_id.isprintable() else "")
    try:
        yield
    finally:
        current_request_id.reset(previous)
