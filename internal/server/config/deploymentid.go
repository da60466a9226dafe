package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/feeddb/feeddb/internal/base/durable"
)

// deploymentIDFileName is beside the topology file.
const deploymentIDFileName = "deployment-id"

// ReadDeploymentID returns the id in directory, or "" if it has none.
func ReadDeploymentID(directory string) (string, error) {
	text, err := os.ReadFile(filepath.Join(directory, deploymentIDFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(text)), err
}

// WriteDeploymentID saves id in directory, unless it is empty.
func WriteDeploymentID(directory, id string) error {
	if id == "" {
		return nil
	}
	return durable.WriteFile(filepath.Join(directory, deploymentIDFileName), []byte(id+"\n"), 0o600)
}
