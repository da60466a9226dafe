package api

import (
	"fmt"
	"net/http"
)

// Code identifies a kind of error. Codes are stable; messages are not.
type Code string

// The error codes. docs/api.md describes each.
const (
	CodeInvalidJSON             Code = "invalid_json"
	CodeInvalidRequest          Code = "invalid_request"
	CodeMissingKey              Code = "missing_key"
	CodeInvalidValue            Code = "invalid_value"
	CodeLimitExceeded           Code = "limit_exceeded"
	CodeUnknownCollection       Code = "unknown_collection"
	CodeUnknownField            Code = "unknown_field"
	CodeUnknownRankProfile      Code = "unknown_rank_profile"
	CodeInvalidSchema           Code = "invalid_schema"
	CodeInvalidToken            Code = "invalid_token"
	CodeOpIDRequired            Code = "op_id_required"
	CodeOpIDInvalid             Code = "op_id_invalid"
	CodeOpIDExpired             Code = "op_id_expired"
	CodeOpIDInFuture            Code = "op_id_in_future"
	CodeUnauthorized            Code = "unauthorized"
	CodeForbidden               Code = "forbidden"
	CodeNotFound                Code = "not_found"
	CodeCollectionNotFound      Code = "collection_not_found"
	CodeEntityNotFound          Code = "entity_not_found"
	CodeMethodNotAllowed        Code = "method_not_allowed"
	CodeRequestTimeout          Code = "request_timeout"
	CodeSchemaConflict          Code = "schema_conflict"
	CodeVersionMismatch         Code = "version_mismatch"
	CodeMembershipConflict      Code = "membership_conflict"
	CodeBodyTooLarge            Code = "body_too_large"
	CodeUnsupportedEncoding     Code = "unsupported_encoding"
	CodeOverloaded              Code = "overloaded"
	CodeInternal                Code = "internal"
	CodeNotReady                Code = "not_ready"
	CodeIndexNotReady           Code = "index_not_ready"
	CodeShardMissing            Code = "shard_missing"
	CodeSchemaLeaderUnreachable Code = "schema_leader_unreachable"
	CodeReplicasUnavailable     Code = "replicas_unavailable"
	CodeMemoryFull              Code = "memory_full"
	CodeDiskFull                Code = "disk_full"
	CodeOpIDEarly               Code = "op_id_early"
	CodeResendRequired          Code = "resend_required"
	CodeOutcomeUnknown          Code = "outcome_unknown"
	CodeTimeout                 Code = "timeout"
)

var statusByCode = map[Code]int{
	CodeInvalidJSON:             http.StatusBadRequest,
	CodeInvalidRequest:          http.StatusBadRequest,
	CodeMissingKey:              http.StatusBadRequest,
	CodeInvalidValue:            http.StatusBadRequest,
	CodeLimitExceeded:           http.StatusBadRequest,
	CodeUnknownCollection:       http.StatusBadRequest,
	CodeUnknownField:            http.StatusBadRequest,
	CodeUnknownRankProfile:      http.StatusBadRequest,
	CodeInvalidSchema:           http.StatusBadRequest,
	CodeInvalidToken:            http.StatusBadRequest,
	CodeOpIDRequired:            http.StatusBadRequest,
	CodeOpIDInvalid:             http.StatusBadRequest,
	CodeOpIDExpired:             http.StatusBadRequest,
	CodeOpIDInFuture:            http.StatusBadRequest,
	CodeUnauthorized:            http.StatusUnauthorized,
	CodeForbidden:               http.StatusForbidden,
	CodeNotFound:                http.StatusNotFound,
	CodeCollectionNotFound:      http.StatusNotFound,
	CodeEntityNotFound:          http.StatusNotFound,
	CodeMethodNotAllowed:        http.StatusMethodNotAllowed,
	CodeRequestTimeout:          http.StatusRequestTimeout,
	CodeSchemaConflict:          http.StatusConflict,
	CodeVersionMismatch:         http.StatusConflict,
	CodeMembershipConflict:      http.StatusConflict,
	CodeBodyTooLarge:            http.StatusRequestEntityTooLarge,
	CodeUnsupportedEncoding:     http.StatusUnsupportedMediaType,
	CodeOverloaded:              http.StatusTooManyRequests,
	CodeInternal:                http.StatusInternalServerError,
	CodeNotReady:                http.StatusServiceUnavailable,
	CodeIndexNotReady:           http.StatusServiceUnavailable,
	CodeShardMissing:            http.StatusServiceUnavailable,
	CodeSchemaLeaderUnreachable: http.StatusServiceUnavailable,
	CodeReplicasUnavailable:     http.StatusServiceUnavailable,
	CodeMemoryFull:              http.StatusServiceUnavailable,
	CodeDiskFull:                http.StatusServiceUnavailable,
	CodeOpIDEarly:               http.StatusServiceUnavailable,
	CodeResendRequired:          http.StatusServiceUnavailable,
	CodeOutcomeUnknown:          http.StatusServiceUnavailable,
	CodeTimeout:                 http.StatusServiceUnavailable,
}

// HTTPStatus returns the status of a response that carries the code.
func (c Code) HTTPStatus() int {
	if status, ok := statusByCode[c]; ok {
		return status
	}
	return http.StatusInternalServerError
}

// IsRetryable reports whether the same request can succeed if it is sent again.
func (c Code) IsRetryable() bool {
	status := c.HTTPStatus()
	return status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
}

// Error is the value of the "error" key in every error response.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// The closed list of values in the "reasons" of a degraded answer. docs/api.md describes each.
const (
	ReasonTimeout           = "timeout"
	ReasonNodeUnreachable   = "node_unreachable"
	ReasonRegionUnreachable = "region_unreachable"
	ReasonCatchingUp        = "catching_up"
	ReasonOverloaded        = "overloaded"
	ReasonReplicationLag    = "replication_lag"
	ReasonSchemaNotReady    = "schema_not_ready"
	ReasonNodeError         = "node_error"
)
