"""The request bodies of the HTTP interface, as typed dictionaries, and their encoding."""

import json
from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Literal, NotRequired, Protocol, Required, TypedDict, runtime_checkable

Operand = str | int | float | bool | datetime
Visibility = Literal["immediate", "eventual"]


class Field(TypedDict, total=False):
    """One field of a collection. Only a set has a ttl. A half_life makes a counter decay, and weights need one."""

    type: Required[
        Literal[
            "counter",
            "set",
            "weights",
            "keyword",
            "keywords",
            "text",
            "number",
            "boolean",
            "timestamp",
            "json",
            "vector",
        ]
    ]
    dimensions: int  # A vector requires it.
    fuzzy: bool  # Lets the prefixes and typos of a TextMatch match a text field.
    ttl: str
    half_life: str


class Divisor(TypedDict):
    """Subtracts log2(prior + max(0, sum of weight * value)) from a base score. prior is positive."""

    weights: dict[str, float]
    prior: float


class RankProfile(TypedDict, total=False):
    """The base score log2(1 + max(0, sum of weight * value)) + unix_ms(time_field) / half_life_ms.

    With decayed counters it is log2(sum of weight * value at T) + unix_ms(T) / half_life_ms, for any time T.
    """

    weights: dict[str, float]
    time_field: str
    half_life: str
    divide_by: Divisor


class Retention(TypedDict, total=False):
    """Hides, and later frees, the entities whose timestamp field is absent or older than max_age, such as "720h"."""

    field: Required[str]
    max_age: Required[str]
    min_cutoff: datetime | str


class Schema(TypedDict, total=False):
    """The definition of a collection.

    A request with an outdated version cannot change the schema. rank_profiles is required if the
    collection has some, and {} removes them all. Queries that name no profile use default_rank_profile.
    """

    version: int
    fields: Required[dict[str, Field]]
    rank_profiles: dict[str, RankProfile]
    default_rank_profile: str
    retention: Retention


class DecayedValue(TypedDict, total=False):
    """The value of a decayed counter at a time, which defaults to that of the write. set and initial take it."""

    value: Required[float]
    at: str | datetime


class DecayedIncrement(TypedDict):
    """An increment of a decayed counter that has decayed since the past time at, such as the withdrawal of a like."""

    value: float
    at: str | datetime


class Weights(TypedDict, total=False):
    """The map of a weights field at a time, which defaults to that of the write. set and initial take it."""

    value: Required[Mapping[str, float]]
    at: str | datetime


class Op(TypedDict, total=False):
    """An atomic change to one entity. None in set clears a register."""

    collection: Required[str]
    id: Required[str]
    op_id: str
    set: Mapping[str, object]
    initial: Mapping[str, int | float | DecayedValue | Weights | Mapping[str, float]]
    increment: Mapping[str, int | DecayedIncrement]
    increment_weights: Mapping[str, Mapping[str, float]]
    add: Mapping[str, list[str]]
    remove: Mapping[str, list[str]]
    delete: bool
    restore: bool
    purge: bool


class Viewer(TypedDict, total=False):
    """The entity whose sets in_viewer, not_in_viewer and viewer_fields refer to."""

    collection: Required[str]
    id: Required[str]
    required: bool


# "in" is a Python keyword, so these two need the functional syntax.
Source = TypedDict(
    "Source",
    {
        "field": str,
        "in": Sequence[Operand],
        "in_viewer": str,
        "text": str,
        "weighted_by_viewer": str,
        "weighted_by": Mapping[str, float],
        "boost": float,
        "name": str,
        "max_hits": int,
    },
    total=False,
)
Filter = TypedDict(
    "Filter",
    {
        "field": str,
        "in": Sequence[Operand],
        "not_in": Sequence[Operand],
        "in_viewer": str,
        "not_in_viewer": str,
        "gt": Operand,
        "gte": Operand,
        "lt": Operand,
        "lte": Operand,
        "exists": bool,
        "any": Sequence["Filter"],
    },
    total=False,
)


class Diversity(TypedDict):
    """At most max_hits hits of a page share a value of the keyword field, with at least min_gap hits between two.

    min_gap, and a list of rules, require a rerank.
    """

    field: str
    max_hits: NotRequired[int]
    min_gap: NotRequired[int]


class Rerank(TypedDict):
    """Orders the best candidates by an expression instead of their score. Caps and the limit then apply."""

    candidates: int
    expression: str
    parameters: NotRequired[dict[str, float]]


class Explore(TypedDict):
    """Fills positions, counted from 0, with random entities that pass filters and the query's conditions."""

    filters: NotRequired[list[Filter]]
    positions: list[int]


@runtime_checkable
class SupportsToList(Protocol):
    """An array of NumPy, PyTorch or the module array. It is sent as a list."""

    def tolist(self) -> object:
        """Return the elements as Python numbers."""


class TextMatch(TypedDict, total=False):
    """Changes how a query's text matches. prefix and typos require a text field with fuzzy."""

    prefix: bool  # The last word, from 2 letters, also matches the words that start with it.
    typos: bool  # A word of 4 or more letters also matches at one edit, and of 8 or more at two.
    min_words: int  # The number of distinct words that must match. The default is all.
    weight: float  # Adds weight times the quality of a match, from 0 to 1, to its score.


class Similarity(TypedDict, total=False):
    """Adds weight * cosine to each score. It has one of to, to_viewer and to_id. Items without a vector never match."""

    field: Required[str]
    weight: Required[float]
    to: Sequence[float] | SupportsToList | str  # A string is the base64 of little-endian float32.
    to_viewer: str
    to_id: str
    exact: bool


class Exclude(TypedDict, total=False):
    """Ids to leave out, given directly or as sets of the viewer."""

    ids: list[str]
    viewer_fields: list[str]


class PageAfter(TypedDict):
    """The last hit of the previous page."""

    score: float
    id: str


class Query(TypedDict, total=False):
    """The body of a query without its collection."""

    rank_profile: str
    limit: int
    deadline_ms: int
    viewer: Viewer
    sources: list[Source]
    boost_mode: Literal["max", "sum"]
    diversity: Diversity | list[Diversity]
    rerank: Rerank
    explore: Explore
    similarity: Similarity
    filters: list[Filter]
    text: str
    text_match: TextMatch
    ids: list[str]
    exclude: Exclude
    page_after: PageAfter
    cursor: str
    stale: Literal["include", "exclude"]
    fields: list[str]
    include_deleted: bool
    count: bool
    explain: bool


def require_time_zone(value: datetime) -> datetime:
    """Return value, or raise ValueError if it does not denote one instant."""
    if value.utcoffset() is None:
        raise ValueError(f"datetime {value.isoformat()} has no time zone; pass tzinfo, such as datetime.UTC")
    return value


def _convert_value(value: object) -> object:
    if isinstance(value, datetime):
        return require_time_zone(value).isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, SupportsToList):
        return value.tolist()
    raise TypeError(f"value {value!r} of type {type(value).__name__} cannot be encoded as JSON")


_ENCODER = json.JSONEncoder(default=_convert_value, ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def encode_json(value: object) -> bytes:
    """Encode value as UTF-8 JSON, with each datetime in RFC 3339."""
    return _ENCODER.encode(value).encode()
