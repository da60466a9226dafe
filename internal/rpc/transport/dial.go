package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/fault"
)

const (
	// resolveTimeout lets the resolver pass two dead name servers, each of which takes 5 s by default.
	resolveTimeout = 15 * time.Second
	// dialTimeout applies to each IP address. It keeps the kernel's exponential SYN backoff from delaying a reconnection.
	dialTimeout = time.Second
)

// lookupFunc is the type of net.Resolver.LookupHost.
type lookupFunc func(ctx context.Context, host string) ([]string, error)

func dialSocket(ctx context.Context, address string, link *fault.Link, lookupHost lookupFunc) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	resolveContext, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	ipAddresses, err := lookupHost(resolveContext, host)
	for _, ipAddress := range ipAddresses {
		socket, dialError := dialIPAddress(ctx, net.JoinHostPort(ipAddress, port), link)
		if dialError == nil {
			return socket, nil
		}
		err = errors.Join(err, dialError)
	}
	return nil, err
}

func dialIPAddress(ctx context.Context, address string, link *fault.Link) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if !link.WaitUntilOpen(ctx.Done()) || !link.WaitUntilReverseOpen(ctx.Done()) {
		return nil, fmt.Errorf("dial tcp %s: %w", address, os.ErrDeadlineExceeded)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}
