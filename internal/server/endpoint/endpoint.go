// Package endpoint lets any part of a node add routes to the node's route table.
package endpoint

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/server/security"
)

// Route is an endpoint with a net/http handler. The handler runs after the request's token has been checked.
type Route struct {
	Method string
	// Pattern is the whole path. "{name}" matches one segment, which the handler reads with Request.PathValue.
	Pattern    string
	Permission security.Permission
	Handler    http.HandlerFunc
	// IsChange marks a route that takes api.HeaderChangeID, and refuses requests that their client has abandoned.
	IsChange bool
}

// Change describes a request to a route with IsChange. It is the zero value without api.HeaderChangeID.
type Change struct {
	ID  meta.ChangeID
	Age time.Duration // Of ID.
}

type changeKey struct{}

// AttachChange returns a request for which GetChange returns change.
func AttachChange(request *http.Request, change Change) *http.Request {
	return request.WithContext(context.WithValue(request.Context(), changeKey{}, change))
}

// GetChange returns the argument of AttachChange.
func GetChange(request *http.Request) Change {
	change, _ := request.Context().Value(changeKey{}).(Change)
	return change
}

// NewJSONRoute returns a route that answers with the result of serve, or with the API's error object.
func NewJSONRoute(method, pattern string, permission security.Permission, serve func(*http.Request) (any, error)) Route {
	return Route{Method: method, Pattern: pattern, Permission: permission, Handler: func(writer http.ResponseWriter, request *http.Request) {
		body, err := serve(request)
		writer.Header().Set("Content-Type", "application/json")
		if err != nil {
			failure := meta.ToAPIError(err)
			writer.WriteHeader(failure.Code.HTTPStatus())
			body = map[string]*api.Error{"error": failure}
		}
		_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has gone.
	}}
}
