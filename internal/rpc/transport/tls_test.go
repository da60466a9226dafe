package transport

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/server/config"
	"github.com/feeddb/feeddb/internal/server/security"
)

func useCertificate(t testing.TB, issuer security.Issuer, id shardmap.NodeID) func(*Options) {
	directory := t.TempDir()
	assertion.RequireNoError(t, issuer.CreateSecrets("test"))
	fileNames, err := issuer.WriteNodeCredentials(shardmap.Node{ID: id, URL: "https://127.0.0.1:1"}, directory)
	assertion.RequireNoError(t, err)
	getPath := func(flag string) string { return filepath.Join(directory, fileNames[flag]) }
	credentials, err := security.LoadCredentials(config.Security{
		CAFile: getPath("tls-ca"), CertificateFile: getPath("tls-cert"), KeyFile: getPath("tls-key"), TokensFile: getPath("token-hashes"),
	}, id)
	assertion.RequireNoError(t, err)
	return func(options *Options) { options.GetTLS = func() *tls.Config { return credentials.PeerTLS } }
}

func TestMutualTLSChecksAuthorityAndNodeID(t *testing.T) {
	network, issuer := newTestNetwork(t), security.Issuer{Directory: t.TempDir()}
	member := network.startNode("a", useCertificate(t, issuer, "a"))
	assertion.RequireNoError(t, callEcho(network.startNode("b_1", useCertificate(t, issuer, "b_1")), "a"))
	for id, adjust := range map[shardmap.NodeID]func(*Options){
		"plaintext":       func(*Options) {},
		"other-id":        useCertificate(t, issuer, "b_1"),
		"other-authority": useCertificate(t, security.Issuer{Directory: t.TempDir()}, "other-authority"),
	} {
		untrustedNode := network.startNode(id, adjust, func(options *Options) {
			if options.GetTLS != nil {
				options.GetTLS().RootCAs, options.GetTLS().ClientCAs = member.getTLS().RootCAs, member.getTLS().RootCAs
			}
		})
		if err := callEcho(untrustedNode, "a"); !errors.Is(err, ErrNotSent) {
			t.Errorf("call from %s: error = %v, expected ErrNotSent", id, err)
		}
		if err := callEcho(member, id); !errors.Is(err, ErrNotSent) {
			t.Errorf("call to %s: error = %v, expected ErrNotSent", id, err)
		}
	}
}
