package scenario

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const savedDirectorySuffix = ".saved"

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
	return os.Truncate(path, int64(size-seed%(size/2+1)))
}

// corruptFiles inverts one byte in about half of the files. It skips zeros, which may be padding.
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
		rest := bytes.TrimLeft(content[random.IntN(max(len(bytes.TrimRight(content, "\x00")), 1)):], "\x00")
		content[len(content)-max(len(rest), 1)] ^= 0xff
		return os.WriteFile(path, content, 0o600)
	})
}
