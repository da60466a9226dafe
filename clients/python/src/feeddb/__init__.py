"""Client for feeddb, a sharded multi-region database for ranked feeds and search."""

from ._answers import Answer, Count, Coverage, Entity, Hit, Omission, WriteResult
from ._batch import Batch
from ._client import Client
from ._errors import AmbiguousReuseError, ApiError, DegradedError, FeedDBError, TransportError, WriteError, WriteFailure
from ._op_id import derive_op_id, generate_op_id
from ._request_id import use_request_id
from ._requests import (
    DecayedIncrement,
    DecayedValue,
    Diversity,
    Divisor,
    Exclude,
    Explore,
    Field,
    Filter,
    Op,
    PageAfter,
    Query,
    RankProfile,
    Rerank,
    Retention,
    Schema,
    Similarity,
    Source,
    Viewer,
    Visibility,
    Weights,
)
from ._writer import Writer

__all__ = [
    "AmbiguousReuseError",
    "Answer",
    "ApiError",
    "Batch",
    "Client",
    "Count",
    "Coverage",
    "DecayedIncrement",
    "DecayedValue",
    "DegradedError",
    "Diversity",
    "Divisor",
    "Entity",
    "Exclude",
    "Explore",
    "FeedDBError",
    "Field",
    "Filter",
    "Hit",
    "Omission",
    "Op",
    "PageAfter",
    "Query",
    "RankProfile",
    "Rerank",
    "Retention",
    "Schema",
    "Similarity",
    "Source",
    "TransportError",
    "Viewer",
    "Visibility",
    "Weights",
    "WriteError",
    "WriteFailure",
    "WriteResult",
    "Writer",
    "derive_op_id",
    "generate_op_id",
    "use_request_id",
]
