package packcache

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/pack"
)

const fileNameFormat = "%d-%016x-%d-%d.pack"

// ErrDamagedFile means that a file does not hold what was written to it, as after a power loss. The cache has deleted it.
var ErrDamagedFile = errors.New("pack file is damaged")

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

// readFile appends a file to *buffer, and returns its pack if it is intact.
func (c *Cache) readFile(file packFile, buffer *[]byte) (pack.Pack, error) {
	opened, err := c.fs.Open(c.getPath(file))
	if err != nil {
		return pack.Pack{}, err
	}
	start := len(*buffer)
	*buffer = codec.Grow(*buffer, file.size)[:start+file.size]
	content := (*buffer)[start:]
	_, err = opened.ReadAt(content, 0)
	if closeErr := opened.Close(); err != io.EOF && cmp.Or(err, closeErr) != nil {
		return pack.Pack{}, errors.Join(err, closeErr)
	}
	stored, parseErr := file.parseContent(content)
	err = cmp.Or(err, parseErr)
	if err != nil {
		return pack.Pack{}, fmt.Errorf("%w: %s: %v", ErrDamagedFile, c.getPath(file), err)
	}
	return stored, nil
}

func (f packFile) parseContent(content []byte) (pack.Pack, error) {
	stored, err := pack.Parse(content)
	if err != nil {
		return stored, err
	}
	if f != (packFile{replication.StreamID{Shard: stored.Shard, Origin: stored.Origin}, stored.After, stored.Through, f.size}) {
		return stored, errors.New("the header does not match the name")
	}
	return stored, stored.Validate()
}
