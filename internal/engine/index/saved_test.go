package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/blockfile"
	"github.com/feeddb/feeddb/internal/base/blockfile/blockfiletest"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// saveIndex calls betweenSteps whenever the save could be preempted.
func (f *fixture) saveIndex(betweenSteps func()) []byte {
	var file bytes.Buffer
	writer := blockfile.NewWriter(&file, func(int64) error { betweenSteps(); return nil })
	saved, err := f.index.Save(writer)
	assertion.RequireNoError(f, err)
	betweenSteps = func() {}
	_, err = writer.Finish(saved)
	assertion.RequireNoError(f, err)
	return file.Bytes()
}

func loadIndex(collection *schema.Collection, options Options, file []byte) (*Index, error) {
	var saved Saved
	reader, err := blockfile.Open(bytes.NewReader(file), int64(len(file)), &saved)
	if err != nil {
		return nil, err
	}
	return Load(collection, options, reader, &saved)
}

func (f *fixture) replaceIndex(options Options, file []byte) {
	options.ScratchDirectory, options.Secret = f.TempDir(), testSecret
	loaded, err := loadIndex(f.collection, options, file)
	assertion.RequireNoError(f, errors.Join(err, f.index.Close()))
	f.index = loaded
}

// reloadIndex saves the index under writes, loads it, and writes again what Save requires.
func (g *generator) reloadIndex(options Options, changesSchema bool) {
	before := maps.Clone(g.entities)
	writtenIDs := map[string]bool{}
	file := g.saveIndex(func() {
		if g.IntN(4) > 0 {
			return
		}
		watcher := g.index.Watch()
		defer watcher.Close()
		for range g.IntN(4) {
			g.applyRandomWrite()
		}
		var changes Changes
		watcher.TakeChanges(&changes)
		for _, removal := range changes.Removed {
			writtenIDs[removal.ID] = true
		}
	})
	for id, values := range g.entities { // Every write gives the model a new slice.
		if previous := before[id]; previous == nil || &previous[0] != &values[0] {
			writtenIDs[id] = true
		}
	}
	if changesSchema {
		g.changeSchema()
	}
	current := map[string]*Values{}
	for id := range writtenIDs {
		if values := new(Values); g.index.ReadValues([]byte(id), values) {
			current[id] = values
		}
	}
	g.replaceIndex(options, file)
	for _, id := range slices.Sorted(maps.Keys(writtenIDs)) {
		if values := current[id]; values != nil {
			g.index.Put([]byte(id), values.ByField)
		} else {
			g.index.Remove([]byte(id))
		}
	}
}

func TestLoadedIndexEqualsBruteForce(t *testing.T) {
	for seed := range uint64(max(*seedCount/2, 1)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			options := Options{ShardCount: 5, MaxSegmentEntities: []int{700, 0, 3000}[seed%3]}
			g := generator{newFixture(t, newPropertySchema(), options), random, []int{2000, 9000, 300, 1000}[seed%4], 1_800_000_000}
			g.loadRandomEntities(g.idCount)
			hitCount := 0
			for round := range 100 {
				for range g.IntN(100) {
					g.applyRandomWrite()
				}
				if round%20 == 5 {
					g.reloadIndex(options, round == 45)
				}
				hitCount += g.checkRandomQuery()
				if g.index.Len() != len(g.entities) {
					t.Fatalf("round %d: Len() = %d, expected %d", round, g.index.Len(), len(g.entities))
				}
			}
			if hitCount < 500 {
				t.Errorf("the queries had %d hits, expected at least 500", hitCount)
			}
		})
	}
}

func (f *fixture) putCaption(id, caption string) {
	f.putEntity(id, f.newValues(map[string]schema.Value{"caption": schema.StringValue(schema.TypeText, caption)}))
}

func TestEntityThatMovesDuringASaveIsLoadedOnce(t *testing.T) {
	options := Options{ShardCount: 4}
	f := newFixture(t, newTestSchema(), options)
	for number := range 20_000 {
		f.putCaption(fmt.Sprint("v", number), "word")
	}
	random := rand.New(rand.NewPCG(1, 0))
	file := f.saveIndex(func() { // The removed entities exchange their slots.
		ids := make([]string, 100)
		for index := range ids {
			ids[index] = fmt.Sprint("v", random.IntN(20_000))
			f.removeEntity(ids[index])
		}
		for _, id := range ids {
			f.putCaption(id, "word")
		}
	})
	f.replaceIndex(options, file)
	for id := range f.entities {
		f.putCaption(id, "word")
	}
	if f.index.Len() != len(f.entities) {
		t.Errorf("Len() = %d, expected %d", f.index.Len(), len(f.entities))
	}
	f.checkSearch(&query.Plan{Profile: *f.collection.FindProfile("top")}, f.newScope(len(f.entities)+1))
}

func TestSavedIndexHasNoTermOfARemovedEntity(t *testing.T) {
	f := newFixture(t, newTestSchema(), Options{ShardCount: 4})
	f.index.BeginLoad()
	for number := range 1000 {
		f.putCaption(fmt.Sprint("v", number), "common")
	}
	secrets := map[string]int{"single": 1, "sparse": 5, "dense": 100} // The number of entities with each word.
	for word, count := range secrets {
		for number := range count {
			f.putCaption(fmt.Sprint(word, number), "common "+word)
		}
	}
	f.index.FinishLoad()
	withSecrets := f.saveIndex(func() {})
	for word, count := range secrets {
		for number := range count {
			f.removeEntity(fmt.Sprint(word, number))
		}
	}
	withoutSecrets := f.saveIndex(func() {})
	for word := range secrets {
		term := entity.TermKey(entity.TextField, new(text.Analyzer).ListTerms(testSecret, []byte(word))[0])
		for _, trace := range [][]byte{[]byte(word + "0"), binary.NativeEndian.AppendUint64(nil, term), binary.NativeEndian.AppendUint64(nil, f.computeKey([]byte(word+"0")))} {
			if before, after := bytes.Contains(withSecrets, trace), bytes.Contains(withoutSecrets, trace); !before || after {
				t.Errorf("%x of %q is in the file before the removal: %t, after it: %t; expected only before", trace, word, before, after)
			}
		}
	}
}

func TestIndexOfAnotherSchemaOrClusterIsRefused(t *testing.T) {
	options := Options{ShardCount: 4, Secret: testSecret}
	f := newFixture(t, newTestSchema(), options)
	f.putCaption("v1", "word")
	file := f.saveIndex(func() {})
	for name, change := range map[string]func(*schema.Collection, *Options){
		"secret":    func(_ *schema.Collection, o *Options) { o.Secret[0]++ },
		"fields":    func(c *schema.Collection, _ *Options) { c.Fields = c.Fields[1:] },
		"successor": func(c *schema.Collection, _ *Options) { c.ClearedVersion++ },
		"retention": func(c *schema.Collection, _ *Options) { c.Retention = &schema.Retention{} },
	} {
		collection, changed := *f.collection, options
		change(&collection, &changed)
		if _, err := loadIndex(&collection, changed, file); err == nil {
			t.Errorf("%s: Load has accepted the file", name)
		}
	}
}

func FuzzLoad(f *testing.F) {
	options := Options{ShardCount: 4, Secret: testSecret, ScratchDirectory: f.TempDir()}
	definition := newPropertySchema()
	definition.RankProfiles = map[string]api.RankProfile{"hot": definition.RankProfiles["hot"]}
	g := generator{newFixture(f, definition, options), rand.New(rand.NewPCG(1, 0)), 30, 1_800_000_000}
	g.index.BeginLoad()
	for number := range 40 {
		if g.putEntity(g.drawID(), g.drawValues()); number == 20 {
			g.index.FinishLoad()
		}
	}
	file := g.saveIndex(func() {})
	for position := 0; position < len(file); position += len(file) / 50 {
		f.Add(uint32(position), []byte{0xff})
	}
	f.Fuzz(func(t *testing.T, position uint32, patch []byte) {
		loaded, err := loadIndex(g.collection, options, blockfiletest.PatchFile(file, position, patch))
		if err == nil {
			err = loaded.Close()
		}
		if len(patch) == 0 {
			assertion.RequireNoError(t, err)
		}
	})
}
