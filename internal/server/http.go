package server

import (
	"context"
	"fmt"
	"net"
	"net/http/pprof"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/rpc/rawsocket"
	"github.com/feeddb/feeddb/internal/server/httpapi"
	"github.com/feeddb/feeddb/internal/server/security"
	"github.com/feeddb/feeddb/internal/server/statuspage"
	"github.com/valyala/fasthttp"
)

const (
	shutdownTimeout = 10 * time.Second
	// drainTime is how long a node that is stopping keeps working after it has told its
	// clients or routers to move away, so that requests already on their way succeed.
	drainTime = 600 * time.Millisecond
	// maxListenDelay is how long a new router refuses clients while it connects to its region's storage nodes.
	maxListenDelay = 100 * time.Millisecond

	routerDescriptorCount  = 1 << 16
	storageDescriptorCount = 1 << 12
)

var requiredPermissions = [...]security.Permission{
	httpapi.AccessPublic: security.PermissionNone,
	httpapi.AccessRead:   security.PermissionRead,
	httpapi.AccessWrite:  security.PermissionWrite,
	httpapi.AccessAdmin:  security.PermissionAdmin,
}

func (n *node) authorizeRequest(header *fasthttp.RequestHeader, access httpapi.Access) *api.Error {
	return n.credentials.Authorize(header, requiredPermissions[access])
}

func (n *node) waitForStorageConnections() {
	for start := time.Now(); len(n.router.ListAvoidedNodes()) > 0 && time.Since(start) < maxListenDelay; {
		time.Sleep(time.Millisecond)
	}
}

func (n *node) startHTTP(context.Context) error {
	if n.config.RegisterRoutes != nil {
		n.config.RegisterRoutes(n.extraRoutes)
	}
	if n.faults != nil {
		n.extraRoutes.HandleFunc("/debug/pprof/", pprof.Index)
		n.extraRoutes.HandleFunc("/debug/pprof/profile", pprof.Profile)
		n.extraRoutes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	if n.router != nil {
		statuspage.RegisterHandlers(n.extraRoutes)
		rawsocket.ReserveDescriptors(routerDescriptorCount)
		n.waitForStorageConnections()
	} else {
		rawsocket.ReserveDescriptors(storageDescriptorCount)
	}
	// Requests wait from here on, so every slow step precedes it. A client that is refused tries another router.
	listener, err := net.Listen("tcp", n.config.HTTPListen)
	if err != nil {
		return fmt.Errorf("listen for HTTP on %s: %w", n.config.HTTPListen, err)
	}
	server := httpapi.New(httpapi.Options{
		Loop: n.loop, TLS: n.credentials.HTTPTLS,
		Router: n.router, Ready: n.checkReady, Registry: n.registry, Extra: n.extraRoutes, Authorize: n.authorizeRequest, Logger: n.logger,
	})
	go func() {
		if err := server.Serve(listener); err != nil {
			n.fail(fmt.Errorf("serve HTTP on %s: %w", n.config.HTTPListen, err))
		}
	}()
	n.addCloser(func() error {
		server.BeginDrain()
		if n.router != nil {
			time.Sleep(drainTime)
		}
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		return server.Shutdown(ctx)
	})
	n.logger.Info("listening", "url", n.config.Self.URL, "roles", n.config.Self.Roles)
	return nil
}
