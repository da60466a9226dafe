"""The answers to queries, entity reads and writes."""

from dataclasses import dataclass, field
from typing import Any, Literal


@dataclass(frozen=True, slots=True)
class Coverage:
    """The needed shards that are absent from an answer (missing) or may be over 5 s behind (stale).

    remote_shards were read from another region, so they may lack this region's latest immediate writes.
    """

    degraded: bool
    missing_shards: list[int]
    stale_shards: list[int]
    max_lag_ms: int
    reasons: list[str]
    remote_shards: list[int] = field(default_factory=list)


@dataclass(frozen=True, slots=True)
class WriteResult:
    """The acknowledged ops that reads do not show.

    ignored counts the ops that have no effect because their entity is purged. hidden maps the index
    of each such op, and of each field change of a deleted entity, to the entity's state.
    """

    ignored: int
    hidden: dict[int, Literal["purged", "deleted"]]


@dataclass(frozen=True, slots=True)
class Hit:
    """One entity in the answer to a query. A timestamp field is an RFC 3339 string."""

    id: str
    shard: int
    score: float
    fields: dict[str, Any]
    source: str | None = None
    deleted: bool = False
    explored: bool = False


@dataclass(frozen=True, slots=True)
class Count:
    """The number of matches. Unless exact is true, value is an estimate or, with at_least, a lower bound."""

    value: int
    exact: bool
    at_least: bool = False


@dataclass(frozen=True, slots=True)
class Omission:
    """The reason why one of the ids of a query is no hit, such as "not_found" or "filters[1]"."""

    id: str
    reason: str


@dataclass(frozen=True, slots=True)
class Answer:
    """The answer to a query. The hits are ordered by score descending, then by id, unless explored or spaced."""

    coverage: Coverage
    hits: list[Hit]
    viewer_missing: bool
    took_ms: float
    explain: list[dict[str, Any]]
    viewer_found: bool | None = None
    next_cursor: str | None = None
    request_id: str | None = None  # The response's X-Request-Id, which the slow query log has too.
    approximate: bool | None = None  # With a similarity: False only if no better hit exists.
    similarity_used: bool | None = None  # With a similarity: False if the viewer has no vector or is missing.
    count: Count | None = None  # If the query has count.
    omitted: list[Omission] | None = None  # If the query has explain and ids.


@dataclass(frozen=True, slots=True)
class Entity:
    """The answer to an entity read. The fields are None if the entity is not visible."""

    coverage: Coverage
    id: str
    shard: int
    fields: dict[str, Any] | None
    deleted: bool = False


def parse_coverage(body: dict[str, Any]) -> Coverage:
    """Convert the coverage keys of a response."""
    shard_lists = body["missing_shards"], body["stale_shards"]
    return Coverage(body["degraded"], *shard_lists, body["max_lag_ms"], body["reasons"], body.get("remote_shards", []))


def parse_answer(body: dict[str, Any], request_id: str | None) -> Answer:
    """Convert the response to POST /v1/query."""
    hits = [
        Hit(
            hit["id"],
            hit["shard"],
            float(hit["score"]),
            hit["fields"],
            hit.get("source"),
            hit.get("deleted", False),
            hit.get("explored", False),
        )
        for hit in body["hits"]
    ]
    count, omitted = body.get("count"), body.get("omitted")
    return Answer(
        parse_coverage(body),
        hits,
        body["viewer_missing"],
        body["took_ms"],
        body.get("explain", []),
        body.get("viewer_found"),
        body.get("next_cursor"),
        request_id,
        approximate=body.get("approximate"),
        similarity_used=body.get("similarity_used"),
        count=None if count is None else Count(count["value"], count["exact"], count.get("at_least", False)),
        omitted=None if omitted is None else [Omission(entry["id"], entry["reason"]) for entry in omitted],
    )


def parse_entity(body: dict[str, Any]) -> Entity:
    """Convert the response to an entity read with status 200 or 404."""
    return Entity(parse_coverage(body), body["id"], body["shard"], body.get("fields"), body.get("deleted", False))
