package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// rewrittenUnmergedName, in Options.Directory, is the next content of one file of unmergedDirectory.
const rewrittenUnmergedName = "unmerged.tmp"

// FindPurgedFunc reports whether each of a shard's entities, named by its crdt.AppendKey, is purged.
type FindPurgedFunc func(id shard.ID, keys [][]byte) ([]bool, error)

// EraseUnmergedOps removes the ops of purged entities and deleted collections from the files of unmerged ops, where they could have no effect.
func (s *Storage) EraseUnmergedOps(catalog *schema.Catalog, findPurged FindPurgedFunc) error {
	err := s.options.FS.RemoveAll(s.getPath(rewrittenUnmergedName))
	for _, name := range s.listUnmergedFiles() {
		var id shard.ID
		if _, scanErr := fmt.Sscanf(name, "shard-%d-", &id); scanErr == nil && strings.HasSuffix(name, ".jsonl") && int(id) < len(s.options.Map.Shards) {
			err = errors.Join(err, s.filterUnmergedFile(s.options.FS.PathJoin(s.getPath(unmergedDirectory), name), id, catalog, findPurged))
		}
	}
	return err
}

// IdentifyUnmergedOps adds to each line of version 0.1.0 or 0.2.0 the id of the collection that has its name in catalog.
// Unlike EraseUnmergedOps, which does so too, it needs no other node.
func (s *Storage) IdentifyUnmergedOps(catalog *schema.Catalog) error {
	return s.EraseUnmergedOps(catalog, findNoPurged)
}

func findNoPurged(_ shard.ID, keys [][]byte) ([]bool, error) { return make([]bool, len(keys)), nil }

// addCollectionID does not decode the line's op, whose integers could lose precision.
func addCollectionID(line []byte, id schema.CollectionID, catalogVersion uint64) []byte {
	return fmt.Appendf(nil, `%s,"collection_id":%d,"catalog_version":%d}`+"\n", line[:bytes.LastIndexByte(line, '}')], id, catalogVersion)
}

func (s *Storage) filterUnmergedFile(path string, id shard.ID, catalog *schema.Catalog, findPurged FindPurgedFunc) error {
	text, err := s.readUnmerged(path)
	if err != nil {
		return err
	}
	lines := slices.Collect(bytes.Lines(text))
	keys := make([][]byte, len(lines)) // Empty for a line that names no entity.
	isDeleted := make([]bool, len(lines))
	for index, line := range lines {
		var entry unmergedEntry
		if json.Unmarshal(line, &entry) != nil || entry.Op == nil {
			continue
		}
		isDeleted[index] = entry.CatalogVersion != 0 && catalog.IsDeletedSince(entry.CollectionID, entry.CatalogVersion)
		if collection := catalog.FindCollection(entry.Op.Collection); collection != nil {
			keys[index] = crdt.AppendKey(nil, collection.ID, []byte(entry.Op.ID))
			if entry.CatalogVersion == 0 {
				lines[index] = addCollectionID(line, collection.ID, catalog.Version)
			}
		} else if entry.CatalogVersion == 0 { // Versions 0.1.0 and 0.2.0 wrote only a name that their catalog had.
			isDeleted[index] = catalog.FindLastDeletion() != 0
		}
	}
	isPurged, err := findPurged(id, keys)
	if err != nil {
		return err
	}
	var remaining []byte
	for index, line := range lines {
		if !isPurged[index] && !isDeleted[index] {
			remaining = append(remaining, line...)
		}
	}
	if bytes.Equal(remaining, text) {
		return nil
	}
	return s.replaceUnmerged(path, remaining)
}

func (s *Storage) readUnmerged(path string) ([]byte, error) {
	s.unmergedMutex.Lock()
	defer s.unmergedMutex.Unlock()
	file, err := s.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// replaceUnmerged changes a file atomically, or deletes it if text is empty.
func (s *Storage) replaceUnmerged(path string, text []byte) error {
	s.unmergedMutex.Lock()
	defer s.unmergedMutex.Unlock()
	fileSystem, rewrittenPath := s.options.FS, s.getPath(rewrittenUnmergedName)
	if len(text) == 0 {
		return fileSystem.Remove(path)
	}
	if err := s.writeSyncedFile(rewrittenPath, text); err != nil {
		return err
	}
	return errors.Join(fileSystem.Rename(rewrittenPath, path), durable.SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}

// RemoveQuarantinedData deletes the corrupt logs and stores that Open has moved aside.
func (s *Storage) RemoveQuarantinedData() error {
	names, err := s.options.FS.List(s.options.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, quarantineDirectory+"-") {
			s.options.Logger.Info("deleting corrupt data, which the node has rebuilt", "directory", s.getPath(name))
			err = errors.Join(err, s.options.FS.RemoveAll(s.getPath(name)))
		}
	}
	return err
}
