package server

import (
	"context"
	"fmt"
	"net"
	"net/http/pprof"
	"time"

	"github.com/feeddb/feeddb/internal/httpapi"
)

const shutdownTimeout = 10 * time.Second

func (n *node) startHTTP(context.Context) error {
	listener, err := net.Listen("tcp", n.config.HTTPListen)
	if err != nil {
		return fmt.Errorf("listen for HTTP on %s: %w", n.config.HTTPListen, err)
	}
	if n.faults != nil {
		n.extraRoutes.HandleFunc("/debug/pprof/", pprof.Index)
		n.extraRoutes.HandleFunc("/debug/pprof/profile", pprof.Profile)
		n.extraRoutes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	server := httpapi.New(httpapi.Options{Router: n.router, Ready: n.checkReady, Registry: n.registry, Extra: n.extraRoutes, Logger: n.logger})
	go func() {
		if err := server.Serve(listener); err != nil {
			n.fail(fmt.Errorf("serve HTTP on %s: %w", n.config.HTTPListen, err))
		}
	}()
	n.addCloser(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		return server.Shutdown(ctx)
	})
	n.logger.Info("listening", "url", n.config.Self.URL, "roles", n.config.Self.Roles)
	return nil
}
