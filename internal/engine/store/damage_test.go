package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func newClosedHarness(t *testing.T) *harness {
	h := newHarness(t, 1, Options{})
	h.applyRandomEntries(300)
	h.runCheckpoint()
	h.closeStore()
	return h
}

func TestUnrecognizedOpenErrorsAreNotCorruption(t *testing.T) {
	h := newClosedHarness(t)
	original := h.cloneDisk()
	for _, injected := range []error{errors.New("unrecognized"), syscall.ENOENT, syscall.EIO} {
		for _, target := range []errorfs.Op{
			{Kind: errorfs.OpOpen, Path: "MANIFEST"}, {Kind: errorfs.OpFileRead, Path: "MANIFEST"},
			{Kind: errorfs.OpOpen, Path: ".log"}, {Kind: errorfs.OpCreate, Path: ".dbtmp"},
		} {
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			err := h.reopenStore(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == target.Kind && strings.Contains(op.Path, target.Path) {
					return injected
				}
				return nil
			})))
			if err == nil || errors.Is(err, ErrCorrupt) {
				t.Errorf("%q in %+v: error = %v, expected one that is not ErrCorrupt", injected, target, err)
			}
			assertion.RequireNoError(t, h.reopenStore(disk))
			assertion.RequireNoError(t, h.compareStore())
		}
	}
}

func TestDamagedOptionsFileLosesNothing(t *testing.T) {
	h := newClosedHarness(t)
	disk := h.cloneDisk()
	file, err := disk.Create(pebbleDirectory+"OPTIONS-999999", vfs.WriteCategoryUnspecified)
	assertion.RequireNoError(t, err)
	_, err = file.Write([]byte("not a setting"))
	assertion.RequireNoError(t, errors.Join(err, file.Close(), h.reopenStore(disk)))
	assertion.RequireNoError(t, h.compareStore())
}
