package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/gofrs/flock"
)

// directory is a location in the file system.
type directory string

func (d directory) String() string { return string(d) }

func (d directory) formatPath(name string) string { return filepath.Join(string(d), name) }

func (d directory) openFile(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.formatPath(name))
}

func (d directory) lock(context.Context) (func(bool), error) {
	if err := durable.CreateDirectory(vfs.Default, string(d)); err != nil {
		return nil, err
	}
	lock := flock.New(d.formatPath(lockName))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	if !isLocked {
		return nil, newBusyError(d)
	}
	return func(isComplete bool) {
		if isComplete { // Before that, two processes could lock two files of this name.
			_ = os.Remove(lock.Path())
		}
		_ = lock.Close()
	}, nil
}

func (d directory) writeFile(_ context.Context, name string, produce func(io.Writer) error) error {
	path := d.formatPath(name)
	file, err := os.OpenFile(path+".partial", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600) // The next attempt reuses the name.
	if err != nil {
		return err
	}
	if err = produce(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return err
	}
	return durable.SyncDirectory(vfs.Default, string(d))
}
