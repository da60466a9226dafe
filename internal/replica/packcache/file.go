package packcache

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/pack"
	"github.com/feeddb/feeddb/internal/replication"
)

const fileNameFormat = "%d-%016x-%d-%d.pack"

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// packFile describes the file of the entries in (after, through] of a stream.
type packFile struct {
	replication.StreamID
	after, through uint64
	size           int
}

func (c *Cache) getPath(file packFile) string {
	return c.fs.PathJoin(c.directory, fmt.Sprintf(fileNameFormat, file.Shard, file.Origin, file.after, file.through))
}

// listFiles returns the packs in the directory by stream and first entry, the longest first.
func (c *Cache) listFiles() (files []packFile, _ error) {
	if err := c.fs.MkdirAll(c.directory, 0o700); err != nil {
		return nil, err
	}
	names, err := c.fs.List(c.directory)
	for _, name := range names {
		var file packFile
		if _, err := fmt.Sscanf(name, fileNameFormat, &file.Shard, &file.Origin, &file.after, &file.through); err != nil {
			continue
		}
		if info, err := c.fs.Stat(c.getPath(file)); err == nil {
			file.size = int(info.Size())
			files = append(files, file)
		}
	}
	slices.SortFunc(files, func(a, b packFile) int {
		return cmp.Or(compareStreams(a.StreamID, b.StreamID), cmp.Compare(a.after, b.after), cmp.Compare(b.through, a.through))
	})
	return files, err
}

func computeChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(nil, crc32.Checksum(data, checksumTable))
}

func appendChecksum(data []byte) []byte { return append(data, computeChecksum(data)...) }

// readFile appends a file to *buffer, and returns its pack if it is intact.
func (c *Cache) readFile(file packFile, buffer *[]byte) (pack.Pack, error) {
	opened, err := c.fs.Open(c.getPath(file))
	if err != nil {
		return pack.Pack{}, err
	}
	start := len(*buffer)
	*buffer = slices.Grow(*buffer, file.size)[:start+file.size]
	content := (*buffer)[start:]
	if _, err = opened.ReadAt(content, 0); err == io.EOF {
		err = fmt.Errorf("%w: %s is truncated", codec.ErrMalformed, c.getPath(file))
	}
	if err = errors.Join(err, opened.Close()); err != nil {
		return pack.Pack{}, err
	}
	data := content[:max(len(content)-crc32.Size, 0)]
	stored, err := pack.Parse(data)
	described := packFile{replication.StreamID{Shard: stored.Shard, Origin: stored.Origin}, stored.After, stored.Through, file.size}
	if err == nil && (described != file || !bytes.Equal(computeChecksum(data), content[len(data):])) {
		err = fmt.Errorf("%w: %s does not match its checksum or its name", codec.ErrMalformed, c.getPath(file))
	}
	return stored, err
}
