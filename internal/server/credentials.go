package server

import (
	"context"
	"crypto/tls"
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/server/security"
)

// startCredentials loads the certificates and token hashes, and loads them again after each SIGHUP.
func (n *node) startCredentials(ctx context.Context) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP) // It is never stopped, so SIGHUP cannot interrupt the shutdown either.
	if err := n.loadCredentials(); err != nil {
		return err
	}
	factory := promauto.With(n.registry)
	if n.config.Security.IsEnabled() {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "feeddb_certificate_expiry_timestamp_seconds", Help: "Unix time at which the first of tls-cert, its authority and http-tls-cert expires.",
		}, func() float64 { return float64(n.credentials.Load().Expiry.Unix()) })
	}
	reloadFailed := factory.NewGauge(prometheus.GaugeOpts{
		Name: "feeddb_credentials_reload_failed", Help: "1 if the latest SIGHUP found invalid credentials, with which the node could not start again.",
	})
	go n.reloadCredentials(ctx, hangups, reloadFailed)
	return nil
}

func (n *node) loadCredentials() error {
	credentials, err := security.LoadCredentials(n.config.Security, n.config.Self.ID)
	if err == nil {
		n.credentials.Store(credentials)
	}
	return err
}

func (n *node) reloadCredentials(ctx context.Context, hangups <-chan os.Signal, reloadFailed prometheus.Gauge) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
		}
		if !n.config.Security.IsEnabled() {
			n.logger.Info("ignoring SIGHUP: the node has no credentials to reload")
		} else if err := n.loadCredentials(); err != nil {
			n.logger.Error("reloading the credentials failed; the previous ones stay in use", "error", err)
			reloadFailed.Set(1)
		} else {
			n.logger.Info("reloaded the certificates and token hashes", "first_expiry", n.credentials.Load().Expiry)
			reloadFailed.Set(0)
		}
	}
}

func (n *node) authorizeRequest(header *fasthttp.RequestHeader, required security.Permission) *api.Error {
	return n.credentials.Load().Authorize(header, required)
}

func (n *node) getPeerTLS() *tls.Config { return n.credentials.Load().PeerTLS }

// newHTTPTLS returns a configuration that follows reloads, or nil for a node without credentials.
func (n *node) newHTTPTLS() *tls.Config {
	if !n.config.Security.IsEnabled() {
		return nil
	}
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return n.credentials.Load().HTTPTLS, nil }}
}
