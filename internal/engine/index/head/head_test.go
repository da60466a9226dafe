package head

import (
	"testing"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

var creatorDefinition = &Definition{SourceFields: []schema.FieldID{0}}

// newSource returns a ranking whose only segment holds the entity "v", with the creator "first".
func newSource(t *testing.T) Source {
	source := Source{Store: entity.NewStore([]schema.Field{{Name: "creator", Type: schema.TypeKeyword}}, shard.Hasher{ShardCount: 1}, t.TempDir())}
	source.replaceEntity("first", func() {})
	source.Ranking = ranking.New(source.Store, schema.RankProfile{}, ranking.NewGroup(segment.MaxLength))
	source.Ranking.Build()
	source.View = source.Ranking.View()
	t.Cleanup(source.Store.Free)
	t.Cleanup(source.Ranking.Close)
	return source
}

// replaceEntity calls duringWrite once the new entry exists, but the row does not have its values yet.
func (s *Source) replaceEntity(creator string, duringWrite func()) {
	handle, layout := s.Store.Lock([]byte("v")), s.Store.Layout()
	defer handle.Unlock()
	if !handle.Exists {
		handle.AllocateSlot()
	}
	record := handle.StoreRecord(layout.Encode(nil, nil, []byte("v"), []schema.Value{schema.StringValue(schema.TypeKeyword, creator)}))
	if s.Ranking != nil {
		s.Ranking.Insert(&ranking.Change{Layout: layout, Slot: handle.Slot, Row: entity.Row{IDKey: handle.IDKey, Record: record}})
	}
	duringWrite()
	handle.Replace(layout, nil, record)
}

func checkMatchesEverySource(t *testing.T, run *Run) {
	t.Helper()
	if len(run.Entries) != 1 || run.Terms.FindTerm(UnknownTerm) == nil || run.Copy(&run.Entries[0]).Record != 0 {
		t.Errorf("run has %d entries, expected one with UnknownTerm and no values", len(run.Entries))
	}
}

func TestEntryWhoseWriteHasNotReachedTheRowHasNoValues(t *testing.T) {
	source := newSource(t)
	source.replaceEntity("second", func() {
		checkMatchesEverySource(t, &Build(source, creatorDefinition, []Origin{{}}, []uint32{1}).Delta)
	})
}

func TestEntryStandsInForAReplacementThatTheHeadDoesNotCover(t *testing.T) {
	source := newSource(t)
	head := Build(source, creatorDefinition, []Origin{{}}, []uint32{1})
	source.replaceEntity("second", func() {})
	end := source.View.EndSequence()
	source.replaceEntity("third", func() {})
	checkMatchesEverySource(t, &head.extendDelta(source, end).Delta)

	c := newCopier(source, &Head{definition: creatorDefinition}, 1, nil)
	c.copyOrigins([]Origin{{}}, head.EndSequence)
	c.run.indexTerms(&c.terms)
	checkMatchesEverySource(t, &c.run)
}
