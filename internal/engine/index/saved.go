package index

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/feeddb/feeddb/internal/base/blockfile"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Saved is the part of a manifest that describes an Index.
type Saved struct {
	Collection *schema.Collection `json:"collection"`
	// EmptyKey is the key of the empty string, which tells whether the secret is the same.
	EmptyKey uint64             `json:"empty_key"`
	Entities entity.SavedStore  `json:"entities"`
	Deleted  *entity.SavedStore `json:"deleted,omitempty"`
	Rankings []savedRanking     `json:"rankings"`
}

type savedRanking struct {
	Profile  schema.RankProfile     `json:"profile"`
	Segments []ranking.SavedSegment `json:"segments"`
}

// Save writes the index while writes and searches continue, and takes no lock for an entity. Whoever loads it must Put or
// Remove again every entity that is written meanwhile, and every entity with blobs. Close waits for it.
func (x *Index) Save(writer *blockfile.Writer) (*Saved, error) {
	x.mutex.Lock()
	if x.isClosed.Load() {
		x.mutex.Unlock()
		return nil, ErrClosed
	}
	saved, layout := &Saved{Collection: x.collection, EmptyKey: x.store.ComputeKey(nil)}, x.store.Layout()
	x.closing.Add(1)
	x.mutex.Unlock()
	defer x.closing.Done()

	claims := map[*indexedProfile]*ranking.Claim{}
	for _, definition := range listDefinitions(saved.Collection) {
		if profile := x.findProfile(&definition); profile != nil && profile.IsReady() {
			if claim := profile.ClaimSegments(writer); claim != nil {
				defer claim.Release()
				claims[profile] = claim
			}
		}
	}
	saved.Entities = x.store.Save(writer)
	if deleted := x.deleted.Load(); deleted != nil {
		saved.Deleted = new(deleted.store.Save(writer))
	}
	x.store.WaitForWriters() // A counter that exceeds its bound is in the row before the entity has its new entry.
	for profile, claim := range claims {
		segments := claim.Save(writer)
		if slices.Contains(*x.profiles.Load(), profile) { // Otherwise writers have stopped updating it.
			saved.Rankings = append(saved.Rankings, savedRanking{*profile.Profile, segments})
		}
	}
	if current := x.store.Layout(); len(current.Fields) != len(layout.Fields) {
		return nil, fmt.Errorf("collection %q has gained fields during the save", saved.Collection.Name)
	}
	return saved, nil
}

// checkCollection returns an error unless collection only adds fields and changes rank profiles.
func (s *Saved) checkCollection(collection *schema.Collection) error {
	previous := s.Collection
	switch {
	case previous == nil:
		return blockfile.NewMalformedError("an index has no schema")
	case previous.ID != collection.ID || previous.ClearedVersion != collection.ClearedVersion:
		return fmt.Errorf("the index is of another collection than %q", collection.Name)
	case !slices.Equal(previous.Fields, collection.Fields[:min(len(previous.Fields), len(collection.Fields))]):
		return fmt.Errorf("the index has other fields than collection %q", collection.Name)
	case !reflect.DeepEqual(previous.Retention, collection.Retention):
		return fmt.Errorf("the retention of collection %q has changed", collection.Name)
	case s.Deleted != nil:
		return errors.Join(s.Entities.CheckFields(previous.Fields), s.Deleted.CheckFields(previous.Fields))
	}
	return s.Entities.CheckFields(previous.Fields)
}

// findSegments returns nil if the definition was not saved.
func (s *Saved) findSegments(definition schema.RankProfile) []ranking.SavedSegment {
	for _, next := range s.Rankings {
		if next.Profile.Previous, definition.Previous = nil, nil; isSameJSON(next.Profile, definition) {
			return next.Segments
		}
	}
	return nil
}

// isSameJSON, unlike reflect.DeepEqual, takes an empty slice for an absent one.
func isSameJSON(a, b any) bool {
	left, leftErr := json.Marshal(a)
	right, rightErr := json.Marshal(b)
	return cmp.Or(leftErr, rightErr) == nil && bytes.Equal(left, right)
}

// Load returns the index that Save has written with the same options, on all processors.
// It indexes the entities and rank profiles that have no saved entries.
func Load(collection *schema.Collection, options Options, reader *blockfile.Reader, saved *Saved) (*Index, error) {
	if err := saved.checkCollection(collection); err != nil {
		return nil, err
	}
	x, err := newUnranked(collection, options, saved.Entities.FieldCounts)
	if err != nil {
		return nil, err
	}
	if err := x.loadContent(reader, saved); err != nil {
		return nil, errors.Join(fmt.Errorf("load the index of collection %q: %w", collection.Name, err), x.Close())
	}
	return x, nil
}

func (x *Index) loadContent(reader *blockfile.Reader, saved *Saved) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if saved.EmptyKey != x.store.ComputeKey(nil) {
		return errors.New("its keys are of another cluster")
	}
	if saved.Deleted != nil {
		if _, err := x.createDeletedIndex(saved.Deleted.FieldCounts).store.Load(reader, saved.Deleted); err != nil {
			return err
		}
	}
	emptySlot, err := x.store.Load(reader, &saved.Entities)
	for _, definition := range x.listRankedDefinitions() {
		if err == nil {
			err = x.addProfile(definition).Load(reader, saved.findSegments(definition), emptySlot)
		}
	}
	return err
}
