package client

import (
	"context"
	"errors"
	"net"
	"time"
)

const (
	// resolveTimeout lets the resolver pass two dead name servers, each of which takes 5 s by default.
	resolveTimeout = 15 * time.Second
	dialTimeout    = 3 * time.Second // For each IP address.
)

// extendTimeoutKey is the context key of a func(time.Duration) that restarts an attempt's timeout with that much added.
type extendTimeoutKey struct{}

// withAttemptTimeout is context.WithTimeout, except that name resolution does not count.
// A slow name server delays the connections to all routers alike, so a failover would not help.
func withAttemptTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	extendTimeout := func(extension time.Duration) { timer.Reset(timeout + extension) }
	return context.WithValue(ctx, extendTimeoutKey{}, extendTimeout), func() {
		timer.Stop()
		cancel(nil)
	}
}

// dialRouter needs a context that has the values of withAttemptTimeout.
func (c *Client) dialRouter(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ipAddresses, err := c.resolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	for _, ipAddress := range ipAddresses {
		connection, dialError := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, net.JoinHostPort(ipAddress, port))
		if dialError == nil {
			return connection, nil
		}
		err = errors.Join(err, dialError)
	}
	return nil, err
}

func (c *Client) resolveHost(ctx context.Context, host string) ([]string, error) {
	extendTimeout := ctx.Value(extendTimeoutKey{}).(func(time.Duration))
	extendTimeout(resolveTimeout)
	defer extendTimeout(0)
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	return c.lookupHost(ctx, host)
}

func isDialFailure(err error) bool {
	networkError, ok := errors.AsType[*net.OpError](err)
	return ok && networkError.Op == "dial"
}
