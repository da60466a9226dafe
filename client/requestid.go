package client

import "context"

type requestIDKey struct{}

// WithRequestID returns a context whose requests have id as api.HeaderRequestID, by which the slow query log names them.
// Like a router, the client ignores an id that is not printable ASCII.
func WithRequestID(ctx context.Context, id string) context.Context {
	for _, character := range id {
		if character < ' ' || character > '~' {
			return ctx
		}
	}
	return context.WithValue(ctx, requestIDKey{}, id)
}
