package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

const (
	stateFileName   = "state.json"
	versionFileName = "version"
	lockFileName    = "lock"
	versionSize     = 8
)

// sharedVersion is a counter in a memory-mapped file. Update increments it after it has replaced the
// state file, and an Injector compares it on every use. A change is therefore in force on all nodes,
// paused ones included, when Update returns, and no node needs an endpoint that accepts faults.
type sharedVersion struct{ counter *atomic.Uint64 }

func mapVersion(directory string) (*sharedVersion, error) {
	file, err := os.OpenFile(filepath.Join(directory, versionFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(versionSize); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, versionSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mmap %s: %w", file.Name(), err)
	}
	version := &sharedVersion{counter: (*atomic.Uint64)(unsafe.Pointer(&memory[0]))}
	runtime.AddCleanup(version, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return version, nil
}

func (v *sharedVersion) load() uint64 {
	defer runtime.KeepAlive(v)
	return v.counter.Load()
}

func (v *sharedVersion) increment() {
	v.counter.Add(1)
	runtime.KeepAlive(v)
}

// ReadState returns the faults stored in directory. Its maps are never nil.
func ReadState(directory string) (*State, error) {
	state := newState()
	path := filepath.Join(directory, stateFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	}
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, state); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return state, nil
}

// Update applies change to the faults stored in directory. It is atomic across processes.
func Update(directory string, change func(*State)) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(directory, lockFileName))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	defer lock.Close()
	version, err := mapVersion(directory)
	if err != nil {
		return err
	}
	state, err := ReadState(directory)
	if err != nil {
		return err
	}
	change(state)
	if err := state.validate(); err != nil {
		return err
	}
	data, err := json.MarshalIndent(state, "", "  ")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(directory, stateFileName), data, 0o600); err != nil {
		return err
	}
	version.increment()
	return nil
}
