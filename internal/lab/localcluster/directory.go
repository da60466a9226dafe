package localcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/feeddb/feeddb/internal/server/security"
)

// The entries of a cluster's directory. docs/local-cluster.md describes them.
const (
	clusterFileName    = "cluster.json"
	layoutFileName     = "layout.json"
	topologyFileName   = "topology.yaml"
	controlFileName    = "launcher.json"
	lockFileName       = "launcher.lock"
	faultDirectoryName = "faults"
	logDirectoryName   = "logs"
	dataDirectoryName  = "data"
	tlsDirectoryName   = "tls"
)

// directory is the absolute path of a cluster's directory.
type directory string

func (d directory) joinPath(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

func (d directory) getIssuer() security.Issuer {
	return security.Issuer{Directory: d.joinPath(tlsDirectoryName)}
}

func (d directory) readJSON(name string, value any) error {
	data, err := os.ReadFile(d.joinPath(name))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", d.joinPath(name), err)
	}
	return nil
}

// writeJSON replaces a file atomically.
func (d directory) writeJSON(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(d.joinPath(name), append(data, '\n'), 0o600, renameio.WithTempDir(string(d)))
}
