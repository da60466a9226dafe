// Package client is the Go client of feeddb's HTTP interface.
//
// A Client avoids slow routers, fails over between them, orders each write after its earlier ones, and resends
// unacknowledged ops so that every increment counts once. A Batch can be sent again or saved. A Writer joins single ops into requests.
// Errors that come from a router can be inspected with errors.As and *api.Error.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/feeddb/feeddb/api"
)

// Options configures a Client. Only URLs is required.
type Options struct {
	// URLs are routers of the nearest region, such as "http://127.0.0.1:7100". A slower one gets fewer requests,
	// and a read whose answer is overdue is also sent to another one.
	URLs []string
	// FallbackURLs are routers of other regions, used while none of URLs is ready,
	// and for a request whose shards the nearest region cannot reach.
	FallbackURLs []string
	// Token is sent as a bearer token.
	Token string
	// TLS configures https connections. The default trusts the system's certificate authorities.
	TLS *tls.Config
	// AllowDegraded makes reads return a degraded answer without a *DegradedError.
	// The caller then has to inspect the answer's Coverage.
	AllowDegraded bool
	// RequestTimeout limits one attempt of a request that has no deadline_ms. The default is 15 s.
	RequestTimeout time.Duration
	// ReadTimeoutMargin is how long after its deadline_ms a read fails over. The default is 1 s.
	ReadTimeoutMargin time.Duration
	// RetryTimeout is how long unacknowledged ops are resent. The default is 30 s.
	RetryTimeout time.Duration
}

const (
	defaultRequestTimeout    = 15 * time.Second
	defaultReadTimeoutMargin = time.Second
	defaultRetryTimeout      = 30 * time.Second
	handshakeTimeout         = 15 * time.Second
	idleConnectionTimeout    = 30 * time.Second
	maxIdleConnections       = 256 // Per router.
)

// Client calls a feeddb cluster. It is safe for concurrent use.
type Client struct {
	options    Options
	routers    *routerPool
	transport  *http.Transport
	order      writeOrder
	byValue    byValueGuard
	lookupHost func(ctx context.Context, host string) ([]string, error)
}

// New returns a Client. It connects on first use.
func New(options Options) (*Client, error) {
	routers, err := newRouterPool(options.URLs, options.FallbackURLs)
	if err != nil {
		return nil, err
	}
	options.RequestTimeout = cmp.Or(options.RequestTimeout, defaultRequestTimeout)
	options.ReadTimeoutMargin = cmp.Or(options.ReadTimeoutMargin, defaultReadTimeoutMargin)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, defaultRetryTimeout)
	c := &Client{options: options, routers: routers, lookupHost: net.DefaultResolver.LookupHost}
	c.transport = &http.Transport{
		DialContext:         c.dialRouter,
		TLSHandshakeTimeout: handshakeTimeout, // A dial outlives the request that started it.
		TLSClientConfig:     options.TLS,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}
	return c, nil
}

// Close releases the client's idle connections. Just after a write with the outcome unknown it first
// waits, usually under 1 s, until that write has expired, so that it cannot overwrite a later client's writes.
func (c *Client) Close() {
	c.order.waitForExpiry(context.Background(), 0)
	c.transport.CloseIdleConnections()
}

// PutSchema creates or changes a collection, and returns its schema with the version.
func (c *Client) PutSchema(ctx context.Context, collection string, schema api.Schema) (*api.Schema, error) {
	return callFor[api.Schema](ctx, c, http.MethodPut, getCollectionPath(collection), schema)
}

// PutSchemaIfVersion is PutSchema on the condition that the collection is at the given version,
// which is 0 for a collection that does not exist.
func (c *Client) PutSchemaIfVersion(ctx context.Context, collection string, schema api.Schema, version uint64) (*api.Schema, error) {
	path := getCollectionPath(collection) + "?if_version=" + strconv.FormatUint(version, 10)
	return callFor[api.Schema](ctx, c, http.MethodPut, path, schema)
}

// GetSchema returns a collection's schema.
func (c *Client) GetSchema(ctx context.Context, collection string) (*api.Schema, error) {
	return callFor[api.Schema](ctx, c, http.MethodGet, getCollectionPath(collection), nil)
}

// GetStatus returns the state of the cluster as one router observes it.
func (c *Client) GetStatus(ctx context.Context) (*api.Status, error) {
	return callFor[api.Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// GetShards returns the replicas of every shard.
func (c *Client) GetShards(ctx context.Context) (*api.ShardList, error) {
	return callFor[api.ShardList](ctx, c, http.MethodGet, "/v1/shards", nil)
}

// GetDigests is GetShards with the digest of every full replica. The cluster reads all of its data to answer.
func (c *Client) GetDigests(ctx context.Context) (*api.ShardList, error) {
	return callFor[api.ShardList](ctx, c, http.MethodGet, "/v1/shards?digest=true", nil)
}

func callFor[T any](ctx context.Context, c *Client, method, path string, body any) (*T, error) {
	var result T
	if err := c.Call(ctx, method, path, body, &result); err != nil {
		return nil, err
	}
	return &result, nil
}

func getCollectionPath(collection string) string {
	return "/v1/collections/" + url.PathEscape(collection)
}
