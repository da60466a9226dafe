package traffic

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	requestTimeout     = 15 * time.Second
	maxIdleConnections = 32
	pollInterval       = 200 * time.Millisecond
)

type router struct{ id, region, url string }

// Connection calls the routers of a cluster over plain HTTP. Unlike package client, it never resends a write.
type Connection struct {
	ShardCount int
	Regions    []string

	routers []router
	token   string
	client  *http.Client
}

// Connect asks each router for its id and region.
func Connect(ctx context.Context, urls []string, token string, tlsConfig *tls.Config) (*Connection, error) {
	transport := &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: maxIdleConnections}
	c := &Connection{token: token, client: &http.Client{Transport: transport, Timeout: requestTimeout}}
	for _, url := range urls {
		var status api.Status
		url = strings.TrimSuffix(url, "/")
		if err := c.callRouter(ctx, router{url: url}, http.MethodGet, "/v1/status", &status); err != nil {
			return nil, err
		}
		c.routers, c.ShardCount = append(c.routers, router{status.Router, status.Region, url}), status.ShardCount
		if !slices.Contains(c.Regions, status.Region) {
			c.Regions = append(c.Regions, status.Region)
		}
	}
	return c, nil
}

// Close releases the sockets.
func (c *Connection) Close() { c.client.CloseIdleConnections() }

// Call makes an unrecorded request without a body to the first router, and decodes the response into result.
func (c *Connection) Call(ctx context.Context, method, path string, result any) error {
	return c.callRouter(ctx, c.routers[0], method, path, result)
}

func (c *Connection) callRouter(ctx context.Context, target router, method, path string, result any) error {
	exchange := &history.Exchange{Method: method, Path: path}
	if err := c.send(ctx, target, exchange); err != nil {
		return err
	}
	if exchange.Status != http.StatusOK {
		return fmt.Errorf("%s %s%s: status %d: %s", method, target.url, path, exchange.Status, exchange.Response)
	}
	return json.Unmarshal(exchange.Response, result)
}

// send makes the request of exchange, and sets its Status and Response if a whole JSON response arrives.
func (c *Connection) send(ctx context.Context, target router, exchange *history.Exchange) error {
	url := strings.TrimSuffix(target.url+exchange.Path+"?"+exchange.Query, "?")
	request, err := http.NewRequestWithContext(ctx, exchange.Method, url, bytes.NewReader(exchange.Request))
	if err != nil {
		return err
	}
	if exchange.ExpiresAt != 0 {
		request.Header.Set(api.HeaderExpires, strconv.FormatInt(exchange.ExpiresAt, 10))
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if !json.Valid(body) {
		return fmt.Errorf("%s: status %d with a body that is not JSON: %.200q", url, response.StatusCode, body)
	}
	exchange.Status, exchange.Response = response.StatusCode, body
	return nil
}

// PollUntilSuccess calls check until it returns nil, timeout passes or ctx ends, and returns its last result.
func PollUntilSuccess(ctx context.Context, timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := check(); err == nil || time.Now().After(deadline) || !concurrency.Sleep(ctx, pollInterval) {
			return err
		}
	}
}
