package simulation

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errDiskFault = errors.New("injected disk fault")

// disk is the part of vfs.FS that the log uses. A process crash keeps unsynced data and a power
// loss damages it. Creating and renaming directories is durable at once.
type disk struct {
	vfs.FS      // nil: any other method panics.
	node        *node
	files       map[string]*file
	directories map[string]bool
	removed     map[string]*file // Removals that a power loss may undo.
	metadata    metadata         // The node's copy of the shard map and catalog.
	// faultCountdown, if positive, is the number of writing operations up to and including one that fails.
	faultCountdown int
}

type file struct {
	vfs.File   // nil: any other method panics.
	disk       *disk
	data       []byte
	syncedSize int
	// After a failed fsync, data[lostFrom:syncedSize] is readable but stays volatile until it is written again.
	lostFrom  int
	isLinked  bool // The directory entry is durable.
	isCorrupt bool // Stands for a checksum failure in a file of the store.
}

func newDisk(node *node) *disk {
	return &disk{node: node, files: map[string]*file{}, directories: map[string]bool{}, removed: map[string]*file{}}
}

func (d *disk) clone() *disk {
	copied := newDisk(d.node)
	copied.metadata, copied.directories = d.metadata, maps.Clone(d.directories)
	for name, original := range d.files {
		copiedFile := *original
		copiedFile.disk, copiedFile.data = copied, bytes.Clone(original.data)
		copied.files[name] = &copiedFile
	}
	return copied
}

func (d *disk) listFiles() []string { return slices.Sorted(maps.Keys(d.files)) }

func (d *disk) losePower() {
	w := d.node.world
	for _, name := range slices.Sorted(maps.Keys(d.removed)) {
		if d.files[name] == nil && w.drawBool(0.5) {
			d.files[name] = d.removed[name]
		}
	}
	clear(d.removed)
	for _, name := range d.listFiles() {
		file := d.files[name]
		if !file.isLinked && w.drawBool(0.5) {
			delete(d.files, name)
		}
		if volatile := file.data[file.lostFrom:]; len(volatile) > 0 {
			w.record("torn write", d.node.ID, name)
			start := w.random.IntN(len(volatile) + 1)
			if w.drawBool(0.5) {
				file.data = file.data[:file.lostFrom+start]
			} else {
				clear(volatile[start:][:w.random.IntN(len(volatile)-start+1)])
			}
		}
		file.isLinked = true
		file.persist(file.lostFrom)
	}
}

func (d *disk) checkFault() error {
	if d.faultCountdown--; d.faultCountdown == 0 {
		return errDiskFault
	}
	return nil
}

// replaceFile writes a whole file atomically and durably.
func (d *disk) replaceFile(name string, data []byte) error {
	if err := d.checkFault(); err != nil {
		return err
	}
	d.files[name] = &file{disk: d, data: data, syncedSize: len(data), lostFrom: len(data), isLinked: true}
	return d.checkFault()
}

func (d *disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.checkFault(); err != nil {
		return nil, err
	}
	d.files[name] = &file{disk: d}
	return d.files[name], nil
}

func (d *disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if d.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return d.files[name], nil
}

func (d *disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.Open(name)
}

func (d *disk) OpenDir(name string) (vfs.File, error) { return &directory{disk: d, name: name}, nil }

func (d *disk) Remove(name string) error {
	d.removed[name] = d.files[name]
	delete(d.files, name)
	return nil
}

// Rename moves a directory.
func (d *disk) Rename(from, to string) error {
	if !d.directories[from] {
		return fs.ErrNotExist
	}
	delete(d.directories, from)
	d.directories[to] = true
	clear(d.removed)
	for _, name := range d.listFiles() {
		if relative, isInside := strings.CutPrefix(name, from+"/"); isInside {
			d.files[to+"/"+relative] = d.files[name]
			delete(d.files, name)
		}
	}
	return d.checkFault()
}

func (d *disk) MkdirAll(name string, _ fs.FileMode) error {
	d.directories[name] = true
	return nil
}

func (d *disk) List(directory string) (names []string, _ error) {
	for _, name := range d.listFiles() {
		if isInDirectory(name, directory) {
			names = append(names, path.Base(name))
		}
	}
	return names, nil
}

func isInDirectory(name, directory string) bool {
	return name[:strings.LastIndexByte(name, '/')] == directory
}

func (d *disk) Stat(name string) (vfs.FileInfo, error) {
	if d.files[name] != nil {
		return d.files[name].Stat()
	} else if d.directories[name] {
		return fileInfo{}, nil
	}
	return nil, fs.ErrNotExist
}

func (d *disk) PathJoin(elements ...string) string { return strings.Join(elements, "/") }
func (d *disk) PathDir(name string) string         { return path.Dir(name) }

// Write fails like a full disk, after writing a prefix.
func (f *file) Write(data []byte) (int, error) {
	err := f.disk.checkFault()
	if err != nil {
		data = data[:f.disk.node.world.random.IntN(len(data))]
	}
	f.data = append(f.data, data...)
	return len(data), err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.syncedSize = min(f.syncedSize, max(int(offset), f.lostFrom))
	return copy(f.data[offset:], data), nil
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	err := f.disk.checkFault()
	if err == nil && f.lostFrom == f.syncedSize {
		f.persist(f.syncedSize)
	}
	f.syncedSize = len(f.data)
	return err
}

func (f *file) persist(from int) {
	f.disk.node.world.history.observeDurable(f.disk.node, f.data[from:])
	f.syncedSize, f.lostFrom = len(f.data), len(f.data)
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{size: int64(len(f.data))}, nil }
func (f *file) Close() error                { return nil }

type fileInfo struct {
	vfs.FileInfo
	size int64
}

func (i fileInfo) Size() int64 { return i.size }

type directory struct {
	vfs.File
	disk *disk
	name string
}

func (d *directory) Sync() error {
	if err := d.disk.checkFault(); err != nil {
		return err
	}
	for name, file := range d.disk.files {
		file.isLinked = file.isLinked || isInDirectory(name, d.name)
	}
	maps.DeleteFunc(d.disk.removed, func(name string, _ *file) bool { return isInDirectory(name, d.name) })
	return nil
}

func (d *directory) Close() error { return nil }
