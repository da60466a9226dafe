package server

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/feeddb/feeddb/internal/base/descriptors"
	"github.com/feeddb/feeddb/internal/server/httpapi"
	"github.com/feeddb/feeddb/internal/server/statuspage"
)

const (
	shutdownTimeout = 10 * time.Second
	// inFlightTime is how long a node that is stopping keeps working after it has told its
	// clients or routers to move away, so that requests already on their way succeed.
	inFlightTime = 600 * time.Millisecond
	// maxListenDelay is how long a new router refuses clients while it connects to its region's storage nodes.
	maxListenDelay = 100 * time.Millisecond

	routerDescriptorCount  = 1 << 16
	storageDescriptorCount = 1 << 12
)

func (n *node) waitForStorageConnections() {
	for start := time.Now(); len(n.router.ListAvoidedNodes()) > 0 && time.Since(start) < maxListenDelay; {
		time.Sleep(time.Millisecond)
	}
}

func (n *node) startHTTP(context.Context) error {
	if n.router != nil {
		descriptors.GrowTable(routerDescriptorCount)
		n.waitForStorageConnections()
	} else {
		descriptors.GrowTable(storageDescriptorCount)
	}
	// Requests wait from here on, so every slow step precedes it. A client that is refused tries another router.
	listener, err := net.Listen("tcp", n.config.HTTPListen)
	if err != nil {
		return fmt.Errorf("listen for HTTP on %s: %w", n.config.HTTPListen, err)
	}
	server := httpapi.New(httpapi.Options{
		Loop: n.loop, TLS: n.newHTTPTLS(),
		Router: n.router, Ready: n.checkReady, Registry: n.registry, Authorize: n.authorizeRequest, Logger: n.logger,
	})
	n.httpServer = server
	server.AddRoutes(n.extraRoutes...)
	if n.router != nil {
		server.AddRoutes(statuspage.ListRoutes()...)
	}
	go func() {
		if err := server.Serve(listener); err != nil {
			n.fail(fmt.Errorf("serve HTTP on %s: %w", n.config.HTTPListen, err))
		}
	}()
	n.addCloser(func() error {
		server.BeginDrain()
		if n.router != nil {
			time.Sleep(inFlightTime)
		}
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		return server.Shutdown(ctx)
	})
	n.logger.Info("listening", "url", n.config.Self.URL, "roles", n.config.Self.Roles)
	return nil
}
