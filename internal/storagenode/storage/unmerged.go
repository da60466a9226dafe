package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// unmergedDirectory, in Options.Directory, holds the ops that a handoff could not merge. Only an operator deletes them.
const unmergedDirectory = "unmerged"

// unmergedEntry is one line of a file in unmergedDirectory. docs/formats/log.md describes it.
type unmergedEntry struct {
	LoggedAt time.Time `json:"logged_at"`
	Identity string    `json:"identity,omitempty"`
	Op       *api.Op   `json:"op,omitempty"`
	Payload  []byte    `json:"payload,omitempty"` // Set instead of Op if the entry does not decode.
	// CollectionID and CatalogVersion tell the op's collection from a later one of the same name. Versions 0.1.0 and 0.2.0 omit them.
	CollectionID   schema.CollectionID `json:"collection_id"`
	CatalogVersion uint64              `json:"catalog_version"`
}

// Salvage performs the disk work of a salvage. After an error the node must stop.
func (s *Storage) Salvage(salvage *replication.Salvage, catalog *schema.Catalog) error {
	runs, err := s.Read(&salvage.Plan)
	if err != nil {
		return err
	}
	entries, err := salvage.Split(runs)
	entries = slices.DeleteFunc(entries, func(entry stream.Entry) bool {
		var op operation.Op
		return op.Decode(entry.Payload) == nil && catalog.IsDeletedSince(op.Collection, op.CatalogVersion)
	})
	if len(entries) == 0 {
		return err
	}
	var text []byte
	for _, entry := range entries {
		line, err := json.Marshal(describeEntry(entry, catalog))
		if err != nil {
			return fmt.Errorf("encode entry %d of stream %x of shard %d: %w", entry.Sequence, entry.Origin, entry.Shard, err)
		}
		text = append(append(text, line...), '\n')
	}
	first, last := entries[0], entries[len(entries)-1]
	name := fmt.Sprintf("shard-%d-%016x-%d-%d.jsonl", first.Shard, first.Origin, first.Sequence, last.Sequence)
	path := s.options.FS.PathJoin(s.getPath(unmergedDirectory), name)
	if err := s.writeUnmerged(path, text); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	s.options.Logger.Error("ops of a removed replica are older than the retry window and were not merged; see docs/runbook.md#unmerged-ops", "file", path, "ops", len(entries))
	return nil
}

func (s *Storage) writeUnmerged(path string, text []byte) error {
	s.unmergedMutex.Lock()
	defer s.unmergedMutex.Unlock()
	fileSystem, directory := s.options.FS, s.getPath(unmergedDirectory)
	if err := durable.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	return errors.Join(s.writeSyncedFile(path, text), durable.SyncDirectory(fileSystem, directory))
}

func (s *Storage) writeSyncedFile(path string, text []byte) error {
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(text, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// CountUnmergedFiles returns the number of files that wait for an operator's decision.
func (s *Storage) CountUnmergedFiles() int { return len(s.listUnmergedFiles()) }

func (s *Storage) listUnmergedFiles() []string {
	names, _ := s.options.FS.List(s.getPath(unmergedDirectory)) // The directory normally does not exist.
	return names
}

func describeEntry(entry stream.Entry, catalog *schema.Catalog) unmergedEntry {
	described := unmergedEntry{LoggedAt: entry.Timestamp.Time().UTC()}
	var op operation.Op
	if op.Decode(entry.Payload) != nil {
		described.Payload = entry.Payload
		return described
	}
	described.CollectionID, described.CatalogVersion = op.Collection, op.CatalogVersion
	described.Op = describeOp(&op, catalog.Collection(op.Collection), entry.Timestamp.UnixMilli())
	if !op.Identity.IsZero() {
		described.Identity = fmt.Sprintf("%016x%016x", op.Identity.High, op.Identity.Low)
	}
	return described
}

func describeOp(op *operation.Op, collection *schema.Collection, loggedAt int64) *api.Op {
	described := &api.Op{
		Collection: collection.Name, ID: string(op.ID),
		InitialDecayed: map[string]api.DecayedValue{}, IncrementDecayed: map[string]api.DecayedValue{},
		InitialWeights: map[string]api.Weights{}, IncrementWeights: map[string]map[string]float64{},
		Initial: map[string]int64{}, Increment: map[string]int64{}, Add: map[string][]string{}, Remove: map[string][]string{},
		Delete: op.Lifecycle == operation.LifecycleDelete, Restore: op.Lifecycle == operation.LifecycleRestore, Purge: op.Lifecycle == operation.LifecyclePurge,
	}
	for _, change := range op.Changes {
		if field := &collection.Fields[change.Field]; field.IsDecayed() {
			describeDecayedChange(described, field, change, op.Identity.UnixMilli(), loggedAt)
			continue
		}
		if change.WritesWeights() {
			describeWeightsWrite(described, collection.Fields[change.Field].Name, change.Bytes, loggedAt)
			continue
		}
		switch name := collection.Fields[change.Field].Name; change.Kind {
		case operation.KindSet:
			describeSet(described, name, nil)
			if len(change.Bytes) > 0 {
				described.Set[name] = json.RawMessage(schema.Value(change.Bytes).AppendJSON(nil))
			}
		case operation.KindInitial, operation.KindSetCounter:
			described.Initial[name] = change.Integer
		case operation.KindIncrement:
			described.Increment[name] = change.Integer
		case operation.KindAdd:
			described.Add[name] = append(described.Add[name], string(change.Bytes))
		case operation.KindRemove:
			described.Remove[name] = append(described.Remove[name], string(change.Bytes))
		}
	}
	return described
}

// describeDecayedChange takes the Unix milliseconds of the op's op_id and of its entry.
func describeDecayedChange(described *api.Op, field *schema.Field, change operation.Change, createdAt, loggedAt int64) {
	amount := decay.Amount(change.Integer)
	if change.Kind.IsIncrement() {
		// A dated increment may be followed by two that cancel each other.
		if _, isDescribed := described.IncrementDecayed[field.Name]; !isDescribed {
			value, unixMillis := amount.ToTimedValue(createdAt, field.HalfLife)
			described.IncrementDecayed[field.Name] = api.DecayedValue{Value: value, At: time.UnixMilli(unixMillis).UTC()}
		}
		return
	}
	value, unixMillis := amount.ToTimedValue(loggedAt, field.HalfLife)
	described.InitialDecayed[field.Name] = api.DecayedValue{Value: value, At: time.UnixMilli(unixMillis).UTC()}
}

func describeSet(described *api.Op, name string, value any) {
	if described.Set == nil {
		described.Set = map[string]any{}
	}
	described.Set[name] = value
}

// describeWeightsWrite takes the Unix millisecond of the write's entry.
func describeWeightsWrite(described *api.Op, name string, write weights.Write, loggedAt int64) {
	dated := api.Weights{Value: map[string]float64{}, At: time.UnixMilli(write.GetTime(loggedAt)).UTC()}
	_ = write.VisitNumbers(func(key []byte, number float64) { dated.Value[string(key)] = number }) // Its origin has validated it.
	switch write.Kind() {
	case weights.KindIncrement:
		described.IncrementWeights[name] = dated.Value
	case weights.KindInitial:
		described.InitialWeights[name] = dated
	default:
		describeSet(described, name, dated)
	}
}
