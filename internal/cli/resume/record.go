package resume

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/go-json-experiment/json"
	"github.com/gofrs/flock"
)

const (
	formatVersion = 2
	recordSuffix  = ".json"
	lockSuffix    = ".lock"
)

// record lists the ops of a run that may have taken effect, in the order in which they were first sent.
type record struct {
	Version int `json:"version"`
	Invocation
	OpCount int          `json:"op_count"` // Of the input.
	Ops     []recordedOp `json:"ops"`
	// IsDiscarded is set once --unfinished discard has said that a standard input with some of the ops has other events.
	IsDiscarded bool `json:"is_other_input,omitzero"`
}

type recordedOp struct {
	Hash          string `json:"hash"`
	CanonicalHash string `json:"canonical_hash,omitzero"` // With 1.0 spelled as 1, if that differs from Hash.
	EntityHash    string `json:"entity_hash"`
	Index         int    `json:"index"` // In the input, or -1 if the last run lacked the op.
	OpID          string `json:"op_id"`
	HasIncrement  bool   `json:"has_increment,omitzero"`
	HasCallerOpID bool   `json:"has_caller_op_id,omitzero"`
}

// isCountedBySavedID reports whether only the record keeps the op from counting twice.
func (o recordedOp) isCountedBySavedID() bool { return o.HasIncrement && !o.HasCallerOpID }

func (o recordedOp) getCanonicalHash() string { return cmp.Or(o.CanonicalHash, o.Hash) }

// hasFixedID reports whether the op cannot be applied again under a new id.
func (o recordedOp) hasFixedID() bool { return o.HasIncrement || o.HasCallerOpID }

func computeHash(data []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(data)) }

// FindDirectory returns the user's directory of records, and creates it if it is absent.
func FindDirectory() (string, error) {
	var candidates []string
	if state := os.Getenv("XDG_STATE_HOME"); state != "" {
		candidates = append(candidates, filepath.Join(state, "feeddb"))
	} else if home, err := os.UserHomeDir(); err == nil {
		candidates = append(candidates, filepath.Join(home, ".local", "state", "feeddb"))
	}
	var err error
	for _, directory := range append(candidates, filepath.Join(os.TempDir(), fmt.Sprint("feeddb-state-", os.Getuid()))) {
		err = os.MkdirAll(directory, 0o700)
		if err == nil {
			err = os.Chmod(directory, 0o700) // Fails for another user's directory.
		}
		if err == nil {
			return directory, nil
		}
	}
	return "", fmt.Errorf("no directory can hold the op ids of the increments; set XDG_STATE_HOME to a writable one, or give each increment an op_id: %w", err)
}

// readRecord returns an empty record if path does not exist.
func readRecord(path string) (decoded record, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &decoded)
	}
	if err == nil && (decoded.Version < 1 || decoded.Version > formatVersion) {
		err = fmt.Errorf("version is %d, expected 1 to %d", decoded.Version, formatVersion)
	}
	if err != nil {
		return record{}, fmt.Errorf("read the op ids of an unfinished run from %s: %w", path, err)
	}
	return decoded, nil
}

func saveRecord(path string, saved record) error {
	saved.Version = formatVersion
	encoded, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, encoded, 0o600)
}

// removeRecord fails only if the record remains. It releases lock.
func removeRecord(path string, lock *flock.Flock) error {
	defer lock.Unlock()
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = os.Remove(lock.Path())
	_ = durable.SyncDirectory(vfs.Default, filepath.Dir(path))
	return nil
}
