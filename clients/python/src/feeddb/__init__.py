"""Client for feeddb, a sharded multi-region database for ranked feeds and search."""

from ._answers import Answer, Coverage, Entity, Hit, WriteResult
from ._client import Client
from ._errors import ApiError, DegradedError, FeedDBError, TransportError, WriteError, WriteFailure
from ._op_id import derive_op_id, generate_op_id
from ._requests import (
    DecayedValue,
    Diversity,
    Divisor,
    Exclude,
    Field,
    Filter,
    Op,
    PageAfter,
    Query,
    RankProfile,
    Retention,
    Schema,
    Source,
    Viewer,
)

__all__ = [
    "Answer",
    "ApiError",
    "Client",
    "Coverage",
    "DecayedValue",
    "DegradedError",
    "Diversity",
    "Divisor",
    "Entity",
    "Exclude",
    "FeedDBError",
    "Field",
    "Filter",
    "Hit",
    "Op",
    "PageAfter",
    "Query",
    "RankProfile",
    "Retention",
    "Schema",
    "Source",
    "TransportError",
    "Viewer",
    "WriteError",
    "WriteFailure",
    "WriteResult",
    "derive_op_id",
    "generate_op_id",
]
