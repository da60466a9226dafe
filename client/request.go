package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"syscall"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
)

type request struct {
	method       string
	path         string
	body         []byte
	timeout      time.Duration // Of one attempt.
	readDeadline time.Duration // Of a query or an entity read, or zero.
	expiry       time.Time     // Of a write, or zero.
	changeID     string        // The value of api.HeaderChangeID, or empty.
}

// sendFunc makes one attempt.
type sendFunc func(ctx context.Context, target *router, outgoing request) (response, error)

type response struct {
	status          int       // 0 if no response arrived.
	clusterTime     time.Time // From api.HeaderTime, or zero.
	header          http.Header
	body            []byte
	retryAfter      time.Duration
	isUnready       bool // The router answered, but is starting or stopping.
	isRegionFailure bool // The router works, but could not reach the nodes that the request needs.
}

// Call sends an idempotent request to any endpoint. It encodes body, unless that is nil, and decodes
// a successful response into result, unless that is nil. It tries each router at most once.
// A change of a schema or of the membership is sent as PutSchema sends it, so that it applies at most once.
func (c *Client) Call(ctx context.Context, method, path string, body, result any) error {
	return c.call(ctx, request{method: method, path: path, timeout: c.options.RequestTimeout}, body, result)
}

// call also decodes the body of an *api.Error into result.
func (c *Client) call(ctx context.Context, outgoing request, body, result any) (err error) {
	if body != nil {
		outgoing.body, err = json.Marshal(body)
		if err != nil {
			return fmt.Errorf("encode the body of %s %s: %w", outgoing.method, outgoing.path, err)
		}
	}
	var incoming response
	if outgoing.isChange() {
		incoming, err = c.sendChange(ctx, outgoing)
	} else {
		incoming, err = c.sendWithFailover(ctx, outgoing, c.send)
	}
	if result != nil && len(incoming.body) > 0 {
		if decodeError := json.Unmarshal(incoming.body, result); decodeError != nil && err == nil {
			return fmt.Errorf("decode the response to %s %s: %w", outgoing.method, outgoing.path, decodeError)
		}
	}
	return err
}

// sendWithFailover sends an idempotent request to one router after another until one responds.
func (c *Client) sendWithFailover(ctx context.Context, outgoing request, send sendFunc) (incoming response, err error) {
	var attempted []*router
	for target := c.routers.selectRouter(nil); target != nil; target = c.routers.selectRouter(attempted) {
		attempted = append(attempted, target)
		if outgoing.readDeadline > 0 && len(attempted) == 1 {
			result, hedgeTarget := c.sendWithHedge(ctx, target, outgoing)
			incoming, err, attempted = result.incoming, result.err, append(attempted, hedgeTarget)
		} else {
			incoming, err = send(ctx, target, outgoing)
		}
		if incoming.isRegionFailure {
			return c.sendToAlternatives(ctx, outgoing, send, attempted, incoming, err)
		}
		if !isRouterFailure(err) || ctx.Err() != nil {
			break
		}
	}
	return incoming, err
}

// sendToAlternatives follows a region failure. It returns failed and failure if no other router does better.
func (c *Client) sendToAlternatives(ctx context.Context, outgoing request, send sendFunc, attempted []*router, failed response, failure error) (response, error) {
	for target := c.routers.selectAlternative(attempted); target != nil && ctx.Err() == nil; target = c.routers.selectAlternative(attempted) {
		attempted = append(attempted, target)
		if incoming, err := send(ctx, target, outgoing); !isRouterFailure(err) && !incoming.isRegionFailure {
			return incoming, err
		}
	}
	return failed, failure
}

// send makes one attempt and records whether the router was available, and how fast.
func (c *Client) send(ctx context.Context, target *router, outgoing request) (response, error) {
	start := time.Now()
	for _, due := range c.routers.takeDueProbes(start) {
		go c.probeRouter(due)
	}
	c.routers.balancer.BeginRequest(target.index, start)
	incoming, err := c.exchange(ctx, target.baseURL+outgoing.path, outgoing)
	c.routers.balancer.EndRequest(target.index, incoming.status != 0, time.Now())
	if outgoing.readDeadline > 0 {
		c.recordRead(ctx, target, outgoing, start, attemptResult{incoming, err})
	}
	if ctx.Err() == nil {
		c.routers.recordResult(target, !isRouterFailure(err) && !incoming.isUnready)
	}
	if err != nil && GetCode(err) == "" {
		err = fmt.Errorf("%s %s%s: %w", outgoing.method, target.baseURL, outgoing.path, err)
	}
	return incoming, err
}

func (c *Client) probeRouter(target *router) {
	_, err := c.exchange(context.Background(), target.baseURL+"/readyz", request{method: http.MethodGet, timeout: probeInterval})
	if err == nil {
		c.routers.balancer.RecordReturn(target.index, time.Now())
	}
	c.routers.recordResult(target, err == nil)
}

// exchange returns a body only if the error is nil or an *api.Error.
func (c *Client) exchange(ctx context.Context, url string, outgoing request) (response, error) {
	ctx, cancel := withAttemptTimeout(ctx, outgoing.timeout)
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, outgoing.method, url, bytes.NewReader(outgoing.body))
	if err != nil {
		return response{}, err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	if !outgoing.expiry.IsZero() {
		httpRequest.Header.Set(api.HeaderExpires, formatExpiry(outgoing.expiry))
	}
	if outgoing.changeID != "" {
		httpRequest.Header.Set(api.HeaderChangeID, outgoing.changeID)
	}
	if id, hasID := ctx.Value(requestIDKey{}).(string); hasID {
		httpRequest.Header.Set(api.HeaderRequestID, id)
	}
	if c.options.Token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.options.Token)
	}
	httpResponse, err := c.transport.RoundTrip(httpRequest)
	if httpRequest.URL.Scheme == "http" && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)) {
		err = fmt.Errorf("%w; the router stopped, requires https, or serves HTTP on another port", err)
	}
	if err != nil {
		return response{}, err
	}
	defer httpResponse.Body.Close()
	body, err := io.ReadAll(httpResponse.Body)
	if err != nil {
		return response{}, err
	}
	incoming := response{status: httpResponse.StatusCode, header: httpResponse.Header, body: body, isUnready: httpResponse.Header.Get(api.HeaderReady) == "false"}
	if unixMilli, err := strconv.ParseInt(httpResponse.Header.Get(api.HeaderTime), 10, 64); err == nil {
		incoming.clusterTime = time.UnixMilli(unixMilli)
	}
	if httpResponse.StatusCode < http.StatusMultipleChoices {
		return incoming, nil
	}
	retryAfterSeconds, _ := strconv.Atoi(httpResponse.Header.Get("Retry-After"))
	incoming.retryAfter = time.Duration(retryAfterSeconds) * time.Second
	err = incoming.parseFailure()
	return incoming, err
}

// GetCode returns the code of the *api.Error in err's chain, or "" if there is none.
func GetCode(err error) api.Code {
	if apiError, ok := errors.AsType[*api.Error](err); ok {
		return apiError.Code
	}
	return ""
}
