// Package security issues and checks a cluster's credentials: certificates for mutual TLS between nodes,
// and bearer tokens for clients. It also keeps web pages of other origins away from a loopback cluster.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/server/config"
)

// Credentials holds what one node needs to secure its two listeners.
// The zero value is that of a loopback node without TLS or tokens.
type Credentials struct {
	PeerTLS *tls.Config
	HTTPTLS *tls.Config
	tokens  tokenTable
}

// LoadCredentials reads a node's credentials, and checks that its peers would accept its certificate.
func LoadCredentials(files config.Security, id shardmap.NodeID) (*Credentials, error) {
	if !files.IsEnabled() {
		return &Credentials{}, nil
	}
	authorities, err := LoadAuthorities(files.CAFile)
	if err != nil {
		return nil, err
	}
	certificate, err := loadKeyPair(files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	if err := verifyNodeCertificate(certificate, authorities, id); err != nil {
		return nil, fmt.Errorf("%s is not a certificate of node %q under %s: %w", files.CertificateFile, id, files.CAFile, err)
	}
	httpCertificate := certificate
	if files.HTTPCertificateFile != "" {
		httpCertificate, err = loadKeyPair(files.HTTPCertificateFile, files.HTTPKeyFile)
		if err != nil {
			return nil, err
		}
	}
	tokens, err := readTokenTable(files.TokensFile)
	if err != nil {
		return nil, err
	}
	return &Credentials{
		PeerTLS: &tls.Config{
			MinVersion:                  tls.VersionTLS13,
			Certificates:                []tls.Certificate{certificate},
			RootCAs:                     authorities,
			ClientCAs:                   authorities,
			ClientAuth:                  tls.RequireAndVerifyClientCert,
			SessionTicketsDisabled:      true,
			DynamicRecordSizingDisabled: true,
		},
		HTTPTLS: &tls.Config{
			MinVersion:                  tls.VersionTLS12,
			Certificates:                []tls.Certificate{httpCertificate},
			DynamicRecordSizingDisabled: true, // One record, and so one system call, for each answer.
		},
		tokens: tokens,
	}, nil
}

// LoadAuthorities reads a PEM file of certificate authorities.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

func loadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return certificate, fmt.Errorf("load certificate %s with key %s: %w", certificateFile, keyFile, err)
	}
	return certificate, nil
}

func verifyNodeCertificate(certificate tls.Certificate, authorities *x509.CertPool, id shardmap.NodeID) error {
	options := x509.VerifyOptions{DNSName: string(id), Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		options.Intermediates.AddCert(intermediate)
	}
	for _, usage := range nodeKeyUsages {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := certificate.Leaf.Verify(options); err != nil {
			return err
		}
	}
	return nil
}
