package main

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

func TestSecondConnectionKeepsTheTLSServerName(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	natsServer, err := server.NewServer(&server.Options{
		Host: "127.0.0.1", Port: server.RANDOM_PORT, NoSigs: true, TLSTimeout: waitTimeout.Seconds(), TLSConfig: &tls.Config{Certificates: certificateSource.TLS.Certificates},
	})
	assertion.RequireNoError(t, err)
	natsServer.Start()
	defer natsServer.Shutdown()
	if !natsServer.ReadyForConnections(waitTimeout) {
		t.Fatal("the NATS server did not start")
	}
	roots, serverName := x509.NewCertPool(), certificateSource.Certificate().DNSNames[0]
	roots.AddCert(certificateSource.Certificate())
	first, err := nats.Connect(natsServer.ClientURL(), nats.Timeout(waitTimeout), nats.Secure(&tls.Config{RootCAs: roots, ServerName: serverName}))
	assertion.RequireNoError(t, err)
	defer first.Close()
	first.Opts.TLSConfig = &tls.Config{RootCAs: roots} // As after a failover, neither the options nor the URL have the name.
	second, err := connectWithoutReconnection(first)
	assertion.RequireNoError(t, err)
	defer second.Close()
	if state, err := second.TLSConnectionState(); err != nil || state.ServerName != serverName {
		t.Errorf("server name %q and error %v, expected %q", state.ServerName, err, serverName)
	}
}
