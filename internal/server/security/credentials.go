// Package security issues and checks a cluster's credentials: certificates for mutual TLS between nodes,
// and bearer tokens for clients. It also keeps web pages of other origins away from a loopback cluster.
package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/server/config"
)

// Credentials holds what one node needs to secure its two listeners.
// The zero value is that of a loopback node without TLS or tokens.
type Credentials struct {
	PeerTLS *tls.Config
	HTTPTLS *tls.Config
	// Expiry is the earliest end of a certificate that the node shows, or of the authority of its own.
	Expiry time.Time
	tokens tokenTable
}

// LoadCredentials reads a node's credentials, and checks that its peers would accept its certificate.
func LoadCredentials(files config.Security, id shardmap.NodeID) (*Credentials, error) {
	if !files.IsEnabled() {
		return &Credentials{}, nil
	}
	authorities, err := LoadAuthorities(files.CAFile)
	if err == nil {
		err = checkEveryAuthority(files.CAFile)
	}
	if err != nil {
		return nil, err
	}
	certificate, err := loadKeyPair(files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	chain, err := verifyNodeCertificate(certificate, authorities, id)
	if err != nil {
		return nil, fmt.Errorf("%s is not a certificate of node %q under %s: %w", files.CertificateFile, id, files.CAFile, err)
	}
	httpCertificate := certificate
	if files.HTTPCertificateFile != "" {
		httpCertificate, err = loadKeyPair(files.HTTPCertificateFile, files.HTTPKeyFile)
		if err != nil {
			return nil, err
		}
	}
	httpChain, err := parseChain(httpCertificate)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", files.HTTPCertificateFile, err)
	}
	firstExpiring := slices.MinFunc(slices.Concat(chain, httpChain), func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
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
		Expiry: firstExpiring.NotAfter,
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

// checkEveryAuthority fails for a damaged certificate, which LoadAuthorities skips.
func checkEveryAuthority(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	validCount := 0
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if _, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == "CERTIFICATE" {
			validCount++
		}
	}
	if count := max(bytes.Count(data, []byte("-BEGIN CERTIFICATE-")), bytes.Count(data, []byte("-END CERTIFICATE-"))); validCount < count {
		return fmt.Errorf("%s holds %d certificates, of which only %d can be parsed", path, count, validCount)
	}
	return nil
}

func loadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return certificate, fmt.Errorf("load certificate %s with key %s: %w", certificateFile, keyFile, err)
	}
	return certificate, nil
}

func parseChain(certificate tls.Certificate) ([]*x509.Certificate, error) {
	return x509.ParseCertificates(slices.Concat(certificate.Certificate...))
}

// verifyNodeCertificate returns the chain from certificate to one of authorities.
func verifyNodeCertificate(certificate tls.Certificate, authorities *x509.CertPool, id shardmap.NodeID) ([]*x509.Certificate, error) {
	presented, err := parseChain(certificate)
	if err != nil {
		return nil, err
	}
	options := x509.VerifyOptions{DNSName: string(id), Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, intermediate := range presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	var chains [][]*x509.Certificate
	for _, usage := range nodeKeyUsages {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		chains, err = certificate.Leaf.Verify(options)
		if err != nil {
			return nil, err
		}
	}
	return chains[0], nil
}
