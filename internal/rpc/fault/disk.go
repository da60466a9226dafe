package fault

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// WrapFS returns a file system that suffers the node's Disk faults.
func (i *Injector) WrapFS(fileSystem vfs.FS) vfs.FS {
	if i == nil {
		return fileSystem
	}
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(i.injectDiskFault))
}

func (i *Injector) injectDiskFault(operation errorfs.Op) error {
	disk := findSetting(i.loadState().Disks, &i.self)
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
		time.Sleep(disk.SyncDelay)
		if disk.FailSync {
			return &fs.PathError{Op: "sync", Path: operation.Path, Err: syscall.EIO}
		}
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if disk.Full {
			return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
	}
	return nil
}
