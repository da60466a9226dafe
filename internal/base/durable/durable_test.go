package durable

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestCreatedDirectorySurvivesPowerLoss(t *testing.T) {
	for _, testCase := range []struct{ unsyncedPath, path string }{
		{"/", "/var/lib/feeddb/a-1"}, {"/", "/data/"}, {"/data", "/data"}, {"/var", "/var/lib"},
	} {
		fileSystem := vfs.NewCrashableMem()
		assertion.RequireNoError(t, fileSystem.MkdirAll(testCase.unsyncedPath, 0o700))
		assertion.RequireNoError(t, CreateDirectory(fileSystem, testCase.path))
		if _, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).List(testCase.path); err != nil {
			t.Errorf("%+v: after a power loss, error = %v, expected none", testCase, err)
		}
	}
}

func TestOnlyNewDirectoryNeedsReadableParent(t *testing.T) {
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpenDir {
			return syscall.EACCES
		}
		return nil
	}))
	if err := CreateDirectory(fileSystem, "/data"); err == nil {
		t.Error("a new directory whose parent cannot be fsynced gave no error")
	}
	assertion.RequireNoError(t, CreateDirectory(fileSystem, "/data"))
}
