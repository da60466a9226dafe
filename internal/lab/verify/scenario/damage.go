package scenario

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	savedDirectorySuffix = ".saved"
	// The tail blocks of a log segment are at these offsets; see docs/formats/log.md.
	tailBlocksStart, tailBlocksEnd = 4096, 3 * 4096
	// An aligned run of paddingSize zeros counts as padding.
	paddingSize = 32
)

// damage changes the data directory of a node that is not running.
type damage struct {
	description string
	apply       func(directory string, seed uint64) error
}

var (
	emptyDisk   = damage{"empty the directory", func(directory string, _ uint64) error { return os.RemoveAll(directory) }}
	oldDisk     = damage{"roll back the directory", restoreDirectory}
	oldMetadata = damage{"roll back the metadata", restoreMetadata}
	tornLog     = damage{"truncate the last log segment", truncateLog}
	corruptDisk = damage{"corrupt files", corruptFiles}
	allDamages  = []damage{emptyDisk, oldDisk, tornLog, corruptDisk}
)

func saveDirectory(directory string) error {
	if err := os.RemoveAll(directory + savedDirectorySuffix); err != nil {
		return err
	}
	return os.CopyFS(directory+savedDirectorySuffix, os.DirFS(directory))
}

func restoreDirectory(directory string, _ uint64) error {
	return replaceDirectory(directory, directory+savedDirectorySuffix)
}

func restoreMetadata(directory string, _ uint64) error {
	return replaceDirectory(filepath.Join(directory, "meta"), filepath.Join(directory+savedDirectorySuffix, "meta"))
}

func replaceDirectory(directory, replacement string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.Rename(replacement, directory)
}

// truncateLog cuts the newest segment at a random offset in the second half of its records.
// It also clears the later records in the tail blocks, by which the node would detect the loss and rebuild.
func truncateLog(directory string, seed uint64) error {
	segments, _ := fs.Glob(os.DirFS(directory), "log/*.log") // Fails only for an invalid pattern.
	if len(segments) == 0 {
		return fmt.Errorf("directory %s has no log segment", directory)
	}
	path := filepath.Join(directory, segments[len(segments)-1])
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	size := uint64(len(bytes.TrimRight(content, "\x00")))
	content = content[:size-seed%(size/2+1)]
	if len(content) >= tailBlocksEnd {
		clear(content[tailBlocksStart:tailBlocksEnd])
	}
	return os.WriteFile(path, content, 0o600)
}

// corruptFiles inverts one byte in about half of the files, outside their padding.
func corruptFiles(directory string, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || random.IntN(2) == 0 {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		content[drawDataOffset(bytes.TrimRight(content, "\x00"), random)] ^= 0xff
		return os.WriteFile(path, content, 0o600)
	})
}

// drawDataOffset returns a uniformly random offset outside the padding of content, which is empty or ends in a nonzero byte.
func drawDataOffset(content []byte, random *rand.Rand) int {
	for len(content) > 0 {
		offset := random.IntN(len(content))
		if !bytes.HasPrefix(content[offset-offset%paddingSize:], make([]byte, paddingSize)) {
			return offset
		}
	}
	return 0
}
