package client

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
)

// proxyRefusals are the statuses by which a proxy refuses a request for a cause that a router has a code for.
var proxyRefusals = map[int]api.Code{
	http.StatusBadRequest:                  api.CodeInvalidRequest,
	http.StatusUnauthorized:                api.CodeUnauthorized,
	http.StatusForbidden:                   api.CodeForbidden,
	http.StatusRequestTimeout:              api.CodeRequestTimeout,
	http.StatusRequestEntityTooLarge:       api.CodeBodyTooLarge,
	http.StatusRequestURITooLong:           api.CodeLimitExceeded,
	http.StatusUnsupportedMediaType:        api.CodeUnsupportedEncoding,
	http.StatusTooManyRequests:             api.CodeOverloaded,
	http.StatusRequestHeaderFieldsTooLarge: api.CodeLimitExceeded,
}

// errNotARouter stands for every other status from 300 to 499 that lacks a router's error object.
var errNotARouter = errors.New("the URL does not lead to a router")

// errorBody holds the keys of an error response that decide where the request goes next.
type errorBody struct {
	Error    *api.Error         `json:"error"`
	Reasons  []string           `json:"reasons"`
	Failures []api.WriteFailure `json:"failures"`
}

// parseFailure returns the error of a response with a status of 300 or more. It removes a body that is not a router's.
func (r *response) parseFailure() error {
	var parsed errorBody
	if json.Unmarshal(r.body, &parsed) == nil && parsed.Error != nil {
		r.isRegionFailure = parsed.isRegionFailure()
		return parsed.Error
	}
	description := fmt.Sprintf("status %d with a body that is not a feeddb error: %.200q", r.status, r.body)
	r.body = nil
	if code, isRefusal := proxyRefusals[r.status]; isRefusal {
		return api.Errorf(code, "a proxy refused the request: %s", description)
	}
	if r.status < http.StatusInternalServerError {
		return fmt.Errorf("%w: %s", errNotARouter, description)
	}
	return errors.New(description)
}

// isRegionFailure reports whether the router could not reach nodes that a router of another region may reach.
// Overload is excluded, as in isRouterFailure.
func (b errorBody) isRegionFailure() bool {
	switch b.Error.Code {
	case api.CodeShardMissing, api.CodeReplicasUnavailable, api.CodeOutcomeUnknown, api.CodeSchemaLeaderUnreachable:
		isUnreachable := func(failure api.WriteFailure) bool { return failure.Retryable && failure.Code != api.CodeOverloaded }
		return !slices.Contains(b.Reasons, api.ReasonOverloaded) && (len(b.Failures) == 0 || slices.ContainsFunc(b.Failures, isUnreachable))
	}
	return false
}

// isRouterFailure reports whether another router could do better. Overload is not such a failure:
// repeating refused reads elsewhere would multiply the load of a cluster that is already saturated.
func isRouterFailure(err error) bool {
	code := GetCode(err)
	isRouterFault := code == "" || code == api.CodeNotReady || code == api.CodeInternal
	return err != nil && isRouterFault
}
