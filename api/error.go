package api

import (
	"fmt"
	"net/http"
)

// Code identifies a kind of error. Codes are stable; messages are not.
type Code string

// The error codes.
const (
	CodeInvalidSchema           Code = "invalid_schema"
	CodeSchemaConflict          Code = "schema_conflict"
	CodeVersionMismatch         Code = "version_mismatch"
	CodeSchemaLeaderUnreachable Code = "schema_leader_unreachable"
	CodeOutcomeUnknown          Code = "outcome_unknown"
	CodeOpIDExpired             Code = "op_id_expired"
	CodeReplicasUnavailable     Code = "replicas_unavailable"
	CodeOverloaded              Code = "overloaded"
	CodeTimeout                 Code = "timeout"
	CodeInternal                Code = "internal"
)

var statusByCode = map[Code]int{
	CodeInvalidSchema:           http.StatusBadRequest,
	CodeSchemaConflict:          http.StatusConflict,
	CodeVersionMismatch:         http.StatusConflict,
	CodeSchemaLeaderUnreachable: http.StatusServiceUnavailable,
	CodeOutcomeUnknown:          http.StatusServiceUnavailable,
	CodeOpIDExpired:             http.StatusBadRequest,
	CodeReplicasUnavailable:     http.StatusServiceUnavailable,
	CodeOverloaded:              http.StatusTooManyRequests,
	CodeTimeout:                 http.StatusServiceUnavailable,
}

// HTTPStatus returns the status of a response that carries the code.
func (c Code) HTTPStatus() int {
	if status, ok := statusByCode[c]; ok {
		return status
	}
	return http.StatusInternalServerError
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
