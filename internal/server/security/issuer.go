package security

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	authorityFileName    = "ca.pem"
	authorityKeyFileName = "ca-key.pem"
	authorityYears       = 20
	nodeCertificateYears = 5
	// backdating lets a node whose clock is behind accept a new certificate.
	backdating = 48 * time.Hour
)

var nodeKeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

// Issuer is a directory that holds a cluster's secrets: its certificate authority and its client tokens.
type Issuer struct{ Directory string }

// GetAuthorityPath returns the path of the certificate that nodes and clients trust.
func (i Issuer) GetAuthorityPath() string { return filepath.Join(i.Directory, authorityFileName) }

func (i Issuer) getAuthorityKeyPath() string { return filepath.Join(i.Directory, authorityKeyFileName) }

// GetTokenPath returns the path of the file that holds the token with the given permission.
func (i Issuer) GetTokenPath(permission Permission) string {
	return filepath.Join(i.Directory, permission.String()+".token")
}

// ReadToken returns the token with the given permission.
func (i Issuer) ReadToken(permission Permission) (string, error) {
	data, err := os.ReadFile(i.GetTokenPath(permission))
	return string(bytes.TrimSpace(data)), err
}

// CreateSecrets generates the authority and the tokens. It keeps those that exist.
func (i Issuer) CreateSecrets(cluster string) error {
	if err := durable.CreateDirectory(vfs.Default, i.Directory); err != nil {
		return err
	}
	for _, permission := range tokenPermissions {
		if path := i.GetTokenPath(permission); isAbsent(path) {
			if err := durable.WriteFile(path, fmt.Appendf(nil, "feeddb_%s_%s\n", permission, rand.Text()), 0o600); err != nil {
				return err
			}
		}
	}
	if !isAbsent(i.GetAuthorityPath()) {
		return nil
	}
	certificate, key, err := createCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "feeddb cluster " + cluster},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityYears, nil)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(i.getAuthorityKeyPath(), key, 0o600); err != nil {
		return err
	}
	return durable.WriteFile(i.GetAuthorityPath(), certificate, 0o644)
}

// WriteNodeCredentials writes a new key and certificate for node, the authority's certificate and the token
// hashes into outputDirectory. It returns the file names, keyed by the flag of 'feeddb server' that takes each.
func (i Issuer) WriteNodeCredentials(node shardmap.Node, outputDirectory string) (map[string]string, error) {
	authority, err := loadKeyPair(i.GetAuthorityPath(), i.getAuthorityKeyPath())
	if err != nil {
		return nil, err
	}
	template, err := newNodeTemplate(node)
	if err != nil {
		return nil, err
	}
	certificate, key, certificateError := createCertificate(template, nodeCertificateYears, &authority)
	hashes, hashError := i.encodeTokenHashes()
	if err := errors.Join(certificateError, hashError, durable.CreateDirectory(vfs.Default, outputDirectory)); err != nil {
		return nil, err
	}
	fileNames := map[string]string{}
	for _, file := range []struct {
		flag, name string
		content    []byte
	}{
		{"tls-ca", authorityFileName, encodeCertificate(authority.Leaf.Raw)},
		{"tls-cert", "node.pem", certificate},
		{"tls-key", "node-key.pem", key},
		{"token-hashes", "token-hashes.yaml", hashes},
	} {
		if err := durable.WriteFile(filepath.Join(outputDirectory, file.name), file.content, 0o600); err != nil {
			return nil, err
		}
		fileNames[file.flag] = file.name
	}
	return fileNames, nil
}

func (i Issuer) encodeTokenHashes() ([]byte, error) {
	text := []byte("# SHA-256 hashes of the accepted client tokens.\n")
	for _, permission := range tokenPermissions {
		token, err := i.ReadToken(permission)
		if errors.Is(err, fs.ErrNotExist) && permission == PermissionMetrics {
			continue // Version 0.1.0 generated no metrics token.
		}
		if err != nil {
			return nil, err
		}
		text = fmt.Appendf(text, "%s:\n  - %x\n", permission, sha256.Sum256([]byte(token)))
	}
	return text, nil
}

// newNodeTemplate names the node's id, which peers verify, and the hosts by which clients reach it.
// Load balancers and Prometheus verify "localhost", because they take one name for all nodes.
func newNodeTemplate(node shardmap.Node) (*x509.Certificate, error) {
	parsed, err := url.Parse(node.URL)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: string(node.ID)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: nodeKeyUsages,
		DNSNames:    []string{string(node.ID), "localhost"},
	}
	for _, host := range slices.Compact([]string{parsed.Hostname(), "127.0.0.1"}) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template, nil
}

// createCertificate returns a new key and its certificate as PEM. A nil authority makes it self-signed.
func createCertificate(template *x509.Certificate, years int, authority *tls.Certificate) (certificate, key []byte, err error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().AddDate(years, 0, 0)
	certificate, err = x509.CreateCertificate(rand.Reader, template, authority.Leaf, privateKey.Public(), authority.PrivateKey)
	if err != nil {
		return nil, nil, fmt.Errorf("create the certificate of %q: %w", template.Subject.CommonName, err)
	}
	key, err = x509.MarshalPKCS8PrivateKey(privateKey)
	return encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

func encodeCertificate(encoded []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
