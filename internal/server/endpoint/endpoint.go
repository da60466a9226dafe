// Package endpoint turns functions into the JSON endpoints of a node's administrative API.
package endpoint

import (
	"encoding/json"
	"net/http"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/meta"
)

// New returns a handler that answers one method with the result of serve, or with the API's error object.
func New(method string, serve func(*http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var body any
		var err error
		if request.Method == method {
			body, err = serve(request)
		} else {
			writer.Header().Set("Allow", method)
			err = api.Errorf(api.CodeMethodNotAllowed, "method is %.20q; expected %s", request.Method, method)
		}
		writer.Header().Set("Content-Type", "application/json")
		if err != nil {
			failure := meta.ToAPIError(err)
			writer.WriteHeader(failure.Code.HTTPStatus())
			body = map[string]*api.Error{"error": failure}
		}
		_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has gone.
	}
}
