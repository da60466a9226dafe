package simulation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/shard"
)

var errDiskFault = errors.New("injected disk fault")

// blockSize is the number of bytes that a torn write destroys together. It is small, like the simulation's records.
const blockSize = 512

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
	// viewerCopies holds the last checkpoint of each shard of the viewer copy. The states are immutable.
	viewerCopies map[shard.ID]*crdt.State
	isDamaged    bool // A write has been torn, or a bit flipped.
}

type file struct {
	vfs.File // nil: any other method panics.
	disk     *disk
	data     []byte // What a read returns.
	durable  []byte // What a power loss is certain to keep.
	// An fsync persists data[dirtyFrom:dirtyTo]. A failed one empties that range too, as Linux does.
	dirtyFrom, dirtyTo int
	isLinked           bool // The directory entry is durable.
	isCorrupt          bool // Stands for a checksum failure in a file of the store.
}

func newDisk(node *node) *disk {
	return &disk{node: node, files: map[string]*file{}, directories: map[string]bool{}, removed: map[string]*file{}, viewerCopies: map[shard.ID]*crdt.State{}}
}

func (d *disk) clone() *disk {
	copied := newDisk(d.node)
	copied.metadata, copied.isDamaged, copied.directories = d.metadata, d.isDamaged, maps.Clone(d.directories)
	copied.viewerCopies = maps.Clone(d.viewerCopies)
	for name, original := range d.files {
		copiedFile := *original
		copiedFile.disk, copiedFile.data, copiedFile.durable = copied, bytes.Clone(original.data), bytes.Clone(original.durable)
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
		if file.dirtyFrom < file.dirtyTo {
			w.record("torn write", d.node.ID, name)
			d.isDamaged = true
			file.tearBlock()
			start := file.dirtyFrom
			file.dirtyTo -= drawFrom(w, 0, w.random.IntN(file.dirtyTo-file.dirtyFrom+1))
			file.dirtyFrom += drawFrom(w, 0, w.random.IntN(file.dirtyTo-file.dirtyFrom+1))
			if lostSize := file.dirtyFrom - start; lostSize > 0 && w.drawBool(0.5) { // A prefix survives too, leaving a gap.
				file.persist()
				file.dirtyFrom, file.dirtyTo = start, start+w.random.IntN(lostSize)
			}
		}
		file.persist()
		file.data, file.isLinked = bytes.Clone(file.durable), true
	}
}

// tearBlock may destroy one whole block of the dirty range on the disk, with the fsynced bytes that share it.
func (f *file) tearBlock() {
	w := f.disk.node.world
	if f.dirtyFrom == f.dirtyTo || w.drawBool(0.5) {
		return
	}
	w.record("torn block", f.disk.node.ID)
	start := (f.dirtyFrom + w.random.IntN(f.dirtyTo-f.dirtyFrom)) &^ (blockSize - 1)
	before := bytes.Clone(f.durable)
	f.durable, f.disk.isDamaged = overwrite(f.durable, start, bytes.Repeat([]byte{0xdb}, min(blockSize, len(f.data)-start))), true
	for op, rest := w.history.findOp(before); op != nil; op, rest = w.history.findOp(rest) {
		if !bytes.Contains(f.durable, binary.LittleEndian.AppendUint64(nil, encodeMarker(op.index))) {
			w.failf("durability", "a torn write on %s destroys the fsynced op %d", f.disk.node.ID, op.index)
		}
	}
}

// BlockSize and EvictCache implement wal.SimulatedDisk.
func (d *disk) BlockSize() int { return blockSize }

func (d *disk) EvictCache(opened vfs.File) {
	f := opened.(*file)
	f.data = bytes.Clone(f.durable)
}

func (d *disk) checkFault() error {
	d.faultCountdown--
	if d.faultCountdown == 0 {
		return errDiskFault
	}
	return nil
}

// replaceFile writes a whole file atomically and durably.
func (d *disk) replaceFile(name string, data []byte) error {
	if err := d.checkFault(); err != nil {
		return err
	}
	d.files[name] = &file{disk: d, data: data, durable: data, isLinked: true}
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
	if d.files[name] == nil {
		return fs.ErrNotExist
	}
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

// WriteAt fails like a full disk, after writing a prefix.
func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	err := f.disk.checkFault()
	if err != nil {
		data = data[:f.disk.node.world.random.IntN(len(data)+1)]
	}
	f.data = overwrite(f.data, int(offset), data)
	if f.dirtyFrom == f.dirtyTo {
		f.dirtyFrom, f.dirtyTo = int(offset), int(offset)
	}
	f.dirtyFrom, f.dirtyTo = min(f.dirtyFrom, int(offset)), max(f.dirtyTo, int(offset)+len(data))
	return len(data), err
}

func overwrite(content []byte, offset int, data []byte) []byte {
	content = append(content, make([]byte, max(offset+len(data)-len(content), 0))...)
	copy(content[offset:], data)
	return content
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	err := f.disk.checkFault()
	if err != nil {
		f.tearBlock()
		f.dirtyTo = f.dirtyFrom
	}
	f.persist()
	return err
}

func (f *file) persist() {
	if dirty := f.data[f.dirtyFrom:f.dirtyTo]; len(dirty) > 0 {
		f.disk.node.world.history.observeDurable(f.disk.node, dirty)
		f.durable = overwrite(f.durable, f.dirtyFrom, dirty)
	}
	f.dirtyFrom, f.dirtyTo = 0, 0
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{size: int64(len(f.data))}, nil }
func (f *file) Fd() uintptr                 { return vfs.InvalidFd }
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
