"""The exceptions of the client. Each passes its attributes to Exception, so that it can be pickled."""

from dataclasses import dataclass
from typing import Literal

from ._answers import Coverage


class FeedDBError(Exception):
    """The base class of the client's exceptions."""


class ApiError(FeedDBError):
    """An error from a router, or a proxy's refusal. The code is stable; the message is not.

    If the response has the coverage keys, as with the code shard_missing, coverage holds them.
    request_id is the response's X-Request-Id.
    """

    def __init__(
        self, status: int, code: str, message: str, coverage: Coverage | None = None, request_id: str | None = None
    ) -> None:
        super().__init__(status, code, message, coverage, request_id)
        self.request_id = request_id
        self.coverage = coverage
        self.status = status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class TransportError(FeedDBError):
    """No feeddb response arrived. If was_sent is false, the router did not receive the request."""

    def __init__(self, message: str, was_sent: bool) -> None:
        super().__init__(message, was_sent)
        self.was_sent = was_sent

    def __str__(self) -> str:
        return str(self.args[0])


class AmbiguousReuseError(FeedDBError, ValueError):
    """A call can be either the repetition of a failed write or a new event, so nothing was sent. A Batch never is."""


class DegradedError(FeedDBError):
    """An answer lacks shards or includes stale ones, and the call did not pass allow_degraded=True."""

    def __init__(self, coverage: Coverage) -> None:
        super().__init__(coverage)
        self.coverage = coverage

    def __str__(self) -> str:
        coverage = self.coverage
        return (
            f"degraded answer: {len(coverage.missing_shards)} missing and {len(coverage.stale_shards)} stale shards "
            f"({', '.join(coverage.reasons)}); pass allow_degraded=True to receive it"
        )


@dataclass(frozen=True, slots=True)
class WriteFailure:
    """An op that was not acknowledged.

    The outcome covers all attempts: it is "refused" only if none of them can take effect.
    The cause is None for a valid op that was not applied because another op failed.
    Sent again with op_id, which is empty if it had no attempt, the op takes effect once.
    """

    index: int
    outcome: Literal["refused", "unknown"]
    cause: ApiError | TransportError | None
    op_id: str = ""


class WriteError(FeedDBError):
    """Some ops of a write were not acknowledged. All others were."""

    def __init__(self, failures: list[WriteFailure]) -> None:
        super().__init__(failures)
        self.failures = failures

    def __str__(self) -> str:
        first = next((failure for failure in self.failures if failure.cause), self.failures[0])
        return f"ops[{first.index}]: outcome {first.outcome}: {first.cause} (unacknowledged ops: {len(self.failures)})"
