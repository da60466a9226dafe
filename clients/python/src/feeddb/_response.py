"""The result of one HTTP request, and what it means for the next attempt."""

import http.client
import json
import ssl
from dataclasses import dataclass
from decimal import Decimal
from http import HTTPStatus
from typing import Any

from ._answers import parse_coverage
from ._errors import ApiError, TransportError
from ._export import ExportPage, parse_export_page
from ._request_id import REQUEST_ID_HEADER

CHANGE_ID_HEADER = "Feeddb-Change-Id"
_REGION_FAILURE_CODES = ("shard_missing", "replicas_unavailable", "outcome_unknown", "schema_leader_unreachable")

# The statuses by which a proxy refuses a request for a cause that a router has a code for.
_PROXY_REFUSALS: dict[int, str] = {
    HTTPStatus.BAD_REQUEST: "invalid_request",
    HTTPStatus.UNAUTHORIZED: "unauthorized",
    HTTPStatus.FORBIDDEN: "forbidden",
    HTTPStatus.REQUEST_TIMEOUT: "request_timeout",
    HTTPStatus.REQUEST_ENTITY_TOO_LARGE: "body_too_large",
    HTTPStatus.REQUEST_URI_TOO_LONG: "limit_exceeded",
    HTTPStatus.UNSUPPORTED_MEDIA_TYPE: "unsupported_encoding",
    HTTPStatus.TOO_MANY_REQUESTS: "overloaded",
    HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE: "limit_exceeded",
}


@dataclass(frozen=True, slots=True)
class Response:
    """The result of one attempt. The body is empty unless it came from a router."""

    body: dict[str, Any]
    error: ApiError | TransportError | None = None
    retry_after_s: float = 0.0
    is_unready: bool = False  # The router answered, but is starting or stopping.
    status: int = 0  # 0 if no response arrived.
    cluster_time_ms: int = 0  # From the header Feeddb-Time, or 0.
    export_page: ExportPage | None = None
    change_id: str = ""
    request_id: str | None = None

    def is_router_failure(self) -> bool:
        """Report whether another router could do better. Repeating a request after overload would add to it."""
        if isinstance(self.error, ApiError):
            return self.error.code in ("not_ready", "internal")
        return self.error is not None

    def is_answer(self) -> bool:
        """Report whether it is a read's result, which no other router would improve."""
        return (self.error is None and not self.is_blank()) or self._has_code("entity_not_found")

    def replaces(self, earlier: "Response") -> bool:
        """Report whether it is a better result of a read than an earlier one that is no answer."""
        return self.error is None or (earlier.error is not None and not self.is_router_failure())

    def is_blank(self) -> bool:
        """Report whether shards are missing and there is no hit. A router that is cut off answers so at once."""
        return self.error is None and bool(self.body.get("missing_shards")) and not self.body.get("hits")

    def is_unserved_read(self) -> bool:
        """Report whether the router failed or refused a valid read, or gave a blank answer."""
        return self.is_router_failure() or self.is_blank() or self._has_code("overloaded", "shard_missing")

    def _has_code(self, *codes: str) -> bool:
        return isinstance(self.error, ApiError) and self.error.code in codes

    def is_region_failure(self) -> bool:
        """Report whether the router could not reach nodes that another region may reach. Overload is excluded."""
        if not isinstance(self.error, ApiError) or self.error.code not in _REGION_FAILURE_CODES:
            return False
        if failures := self.body.get("failures"):
            return any(failure["retryable"] and failure["code"] != "overloaded" for failure in failures)
        return "overloaded" not in self.body.get("reasons", ())

    def is_from_wrong_url(self) -> bool:
        """Report whether the URL has an untrusted certificate, or answered with a status such as 301 or 404."""
        if not isinstance(self.error, TransportError):
            return False
        return is_refusal(self.status) or isinstance(self.error.__cause__, ssl.SSLCertVerificationError)

    def get_body(self) -> dict[str, Any]:
        """Return the body of a successful response, or raise its error."""
        if self.error:
            raise self.error
        return self.body


def is_refusal(status: int) -> bool:
    """Report whether a proxy that answers with status has not passed the request on."""
    return HTTPStatus.MULTIPLE_CHOICES <= status < HTTPStatus.INTERNAL_SERVER_ERROR


def read_response(response: http.client.HTTPResponse) -> Response:
    """Read a router's response or a proxy's refusal, and raise HTTPException for anything else."""
    text, status = response.read(), response.status
    is_unready = response.getheader("Feeddb-Ready") == "false"
    if export_page := parse_export_page(response, text):
        return Response({}, is_unready=is_unready, status=status, export_page=export_page)
    retry_after = response.getheader("Retry-After", "")
    retry_after_s = float(retry_after) if retry_after.isdecimal() else 0.0
    try:
        body, cluster_time_ms = dict(_decode_json(text)), int(response.getheader("Feeddb-Time", "0"))
        request_id = response.getheader(REQUEST_ID_HEADER)
        error = None if status == HTTPStatus.OK else _parse_error(status, body, request_id)
        change_id = response.getheader(CHANGE_ID_HEADER, "")
        return Response(body, error, retry_after_s, is_unready, status, cluster_time_ms, None, change_id, request_id)
    except (ValueError, KeyError, TypeError) as cause:
        message = f"status {status} with a body that is not from feeddb: {text[:200]!r}"
        if status not in _PROXY_REFUSALS:
            raise http.client.HTTPException(message) from cause
        error = ApiError(status, _PROXY_REFUSALS[status], f"a proxy refused the request: {message}")
        return Response({}, error, retry_after_s, status=status)


def _decode_json(text: bytes) -> dict[str, Any]:
    body: dict[str, Any]
    try:
        body = json.loads(text)
    except ValueError:
        body = json.loads(text, parse_int=_parse_integer)
    return body


def _parse_integer(text: str) -> int | Decimal:
    """Return a Decimal if text has more digits than int converts, as an integer in a json field may."""
    try:
        return int(text)
    except ValueError:
        return Decimal(text)


def _parse_error(status: int, body: dict[str, Any], request_id: str | None) -> ApiError:
    coverage = parse_coverage(body) if "max_lag_ms" in body else None
    return ApiError(status, body["error"]["code"], body["error"]["message"], coverage, request_id)
