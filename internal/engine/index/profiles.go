package index

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/livehead"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/search"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// maxForegroundEntities is the size of the largest collection that SetCollection indexes before it returns.
	maxForegroundEntities = 2000
	// A search by a definition that is not indexed scans up to maxScannedEntities, or up to
	// maxReplacedEntities if the router can fall back on another definition of the profile.
	maxScannedEntities  = 200_000
	maxReplacedEntities = 20_000
	// Without a fallback, up to maxLongScans searches at a time attempt to scan more, if they have minScanTimePerEntity.
	maxLongScans         = 2
	minScanTimePerEntity = 20 * time.Nanosecond
	// From minHugePageEntities on, a search spends a third of its time on walking the tables of small pages.
	minHugePageEntities = 2_000_000
	// profileRetention is how long a definition that the schema no longer has stays indexed after its
	// last use. Routers ask for it until every node has indexed its replacement.
	profileRetention = time.Minute
)

// indexedProfile is the ranking of one definition of a rank profile.
type indexedProfile struct {
	*ranking.Ranking
	heads      head.Cache
	liveHeads  *livehead.Set
	wasUsed    atomic.Bool   // A search has used it since the last maintenance.
	unusedTime time.Duration // Guarded by Index.mutex.
}

func (p *indexedProfile) close() {
	p.Ranking.Close()
	p.liveHeads.Close()
}

func (p *indexedProfile) hasDefinition(definition *schema.RankProfile) bool {
	return definition != nil && p.Profile.Version == definition.Version && p.Profile.Name == definition.Name
}

func (x *Index) findProfile(definition *schema.RankProfile) *indexedProfile {
	for _, profile := range *x.profiles.Load() {
		if profile.hasDefinition(definition) {
			return profile
		}
	}
	return nil
}

// findRanking returns the ranking for a search, or nil if definition is not indexed yet.
func (x *Index) findRanking(definition *schema.RankProfile) *indexedProfile {
	profile := x.findProfile(definition)
	if profile == nil || !profile.IsReady() {
		return nil
	}
	if !profile.wasUsed.Load() {
		profile.wasUsed.Store(true)
		offheap.ReportSearches(x.Len() >= minHugePageEntities)
	}
	return profile
}

// ListIndexedDefinitions returns the definitions that are completely indexed.
func (x *Index) ListIndexedDefinitions() (indexed []schema.DefinitionID) {
	for _, profile := range *x.profiles.Load() {
		if profile.IsReady() {
			indexed = append(indexed, profile.Profile.ID())
		}
	}
	if fields := x.rankings.GetFuzzyFields(); len(fields) > 0 && x.hasIndexedFuzzyFields(fields) {
		indexed = append(indexed, schema.NewFuzzyDefinitionID(fields))
	}
	return indexed
}

// hasFallback reports whether a router can ask for another definition of the profile.
func (x *Index) hasFallback(definition *schema.RankProfile) bool {
	// A router that asks for a replaced definition has no further choice.
	isPrevious := slices.ContainsFunc(*x.profiles.Load(), func(other *indexedProfile) bool {
		return other.Profile.Name == definition.Name && other.Profile.Version > definition.Version
	})
	return !isPrevious && slices.ContainsFunc(*x.profiles.Load(), func(other *indexedProfile) bool { return other.Profile.Name == definition.Name && other.IsReady() })
}

// attemptLongScan uses at most half of the remaining time, so that the router can still ask for a replaced default profile.
func (x *Index) attemptLongScan(plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	defer x.longScanCount.Add(-1)
	if x.longScanCount.Add(1) > maxLongScans || x.hasFallback(&plan.Profile) {
		return query.ErrProfileNotReady
	}
	if deadline := scope.Deadline; !deadline.IsZero() {
		scanTime := time.Until(deadline) / 2
		if scanTime < time.Duration(x.Len())*minScanTimePerEntity {
			return query.ErrProfileNotReady
		}
		scope.Deadline = deadline.Add(-scanTime)
		defer func() { scope.Deadline = deadline }()
	}
	err := search.Run(x.store, nil, nil, plan, scope, hits)
	if errors.Is(err, query.ErrDeadlineExceeded) {
		return query.ErrProfileNotReady
	}
	return err
}

func (x *Index) shouldScan(definition *schema.RankProfile) bool {
	if x.hasFallback(definition) {
		return x.Len() <= maxReplacedEntities
	}
	return x.Len() <= maxScannedEntities
}

// SetCollection adopts a newer version of the schema. New and changed rank profiles are indexed
// in the background, while the definitions that they replace keep serving.
func (x *Index) SetCollection(collection *schema.Collection) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if collection.Version <= x.collection.Version {
		return
	}
	isReady := x.readBuildStates()
	x.removeProfiles(func(profile *indexedProfile) bool { return x.isObsoleteIn(collection, profile, isReady) })
	x.collection = collection
	x.rankings.SetFuzzyFields(collection.FuzzyFields)
	for _, store := range x.listEntityStores() {
		store.SetFields(collection.Fields)
	}
	if !x.isLoading {
		_, fileBytes := x.store.MeasureSpace() // Only large entities have files.
		x.addProfiles(x.Len() > maxForegroundEntities || fileBytes > 0)
	}
}

// readBuildStates returns one reading of each ranking's IsReady, which changes without the mutex.
func (x *Index) readBuildStates() map[*indexedProfile]bool {
	isReady := map[*indexedProfile]bool{}
	for _, profile := range *x.profiles.Load() {
		isReady[profile] = profile.IsReady()
	}
	return isReady
}

// isObsoleteIn reports whether adopting next drops profile. Beside its definition in next, a profile keeps
// at most one that is indexed: that definition's Previous, or else the newest that a router with the current schema could ask for.
func (x *Index) isObsoleteIn(next *schema.Collection, profile *indexedProfile, isReady map[*indexedProfile]bool) bool {
	current := findDefinition(x.collection, profile.Profile.Name)
	adopted := findDefinition(next, profile.Profile.Name)
	var previous *indexedProfile
	if adopted != nil {
		previous = x.findProfile(adopted.Previous)
	}
	switch replacement := x.findProfile(current); {
	case profile.hasDefinition(adopted):
		return false
	case isReady[previous]:
		return profile != previous
	case replacement == nil || !isReady[profile]:
		return true
	default:
		return profile != replacement && (isReady[replacement] || !profile.hasDefinition(current.Previous))
	}
}

// BeginLoad starts a bulk load: until FinishLoad, writes store entities without ranking them.
func (x *Index) BeginLoad() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isLoading = true
	x.removeProfiles(func(*indexedProfile) bool { return true })
	x.store.ReuseInlineColumn()
}

// FinishLoad ranks all entities, on all processors, and returns when every profile is indexed.
func (x *Index) FinishLoad() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isLoading = false
	x.addProfiles(false)
}

// listDefinitions returns the schema's profiles. Without any, queries use the zero profile.
func listDefinitions(collection *schema.Collection) []schema.RankProfile {
	if len(collection.Profiles) == 0 {
		return []schema.RankProfile{{}}
	}
	return collection.Profiles
}

func findDefinition(collection *schema.Collection, name string) *schema.RankProfile {
	return (&schema.Collection{Profiles: listDefinitions(collection)}).FindProfile(name)
}

// listRankedDefinitions returns the profiles that need a ranking.
func (x *Index) listRankedDefinitions() []schema.RankProfile {
	if x.isLookupOnly {
		return nil
	}
	return listDefinitions(x.collection)
}

func (x *Index) addProfiles(inBackground bool) {
	for _, definition := range x.listRankedDefinitions() {
		if x.findProfile(&definition) != nil {
			continue
		}
		if added := x.addProfile(definition); inBackground {
			added.BuildInBackground()
		} else {
			added.Build()
		}
	}
}

// addProfile makes writers use a new ranking, which lacks the existing entities.
func (x *Index) addProfile(definition schema.RankProfile) *indexedProfile {
	added := &indexedProfile{Ranking: ranking.New(x.store, definition, x.rankings), heads: head.Cache{TotalLengthLimit: x.maxHeadEntries}}
	added.liveHeads = livehead.NewSet(x.store, added.Ranking, x.liveHeads)
	added.BeforePublish = func(view *ranking.View) {
		added.heads.PrepareHeads(func(definition *head.Definition, length int) *head.Head {
			return search.BuildHead(head.Source{Store: x.store, Ranking: added.Ranking, View: view}, definition, length)
		})
	}
	if x.needsWords(&definition) {
		added.RequireWords()
	}
	x.storeProfiles(append(slices.Clone(*x.profiles.Load()), added))
	x.store.WaitForWriters() // The build sees every write that did not see the new ranking.
	return added
}

// needsWords reports whether a new ranking indexes all words from the start: that of the default profile or else of the first,
// and one that replaces a ranking that does.
func (x *Index) needsWords(definition *schema.RankProfile) bool {
	if first := cmp.Or(x.collection.FindDefaultProfile(), &listDefinitions(x.collection)[0]); first.Name == definition.Name {
		return true
	}
	return slices.ContainsFunc(*x.profiles.Load(), func(other *indexedProfile) bool { return other.Profile.Name == definition.Name && other.NeedsWords() })
}

// storeProfiles takes a removed ranking from searches before it takes it from writers.
func (x *Index) storeProfiles(profiles []*indexedProfile) {
	rankings := make([]*ranking.Ranking, len(profiles))
	for index, profile := range profiles {
		rankings[index] = profile.Ranking
	}
	x.rankings.SetRankings(rankings)
	x.profiles.Store(&profiles)
}

func (x *Index) removeProfiles(shouldRemove func(*indexedProfile) bool) {
	var kept, removed []*indexedProfile
	for _, profile := range *x.profiles.Load() {
		if shouldRemove(profile) {
			removed = append(removed, profile)
		} else {
			kept = append(kept, profile)
		}
	}
	if len(removed) == 0 {
		return
	}
	x.storeProfiles(kept)
	if len(kept) > 0 && !slices.ContainsFunc(kept, (*indexedProfile).NeedsWords) {
		kept[0].RequireWords()
	}
	x.store.WaitForWriters()
	for _, profile := range removed {
		x.closing.Go(profile.close)
	}
}

func (x *Index) removeUnusedProfiles() {
	x.removeProfiles(func(profile *indexedProfile) bool {
		current := x.findProfile(findDefinition(x.collection, profile.Profile.Name))
		profile.unusedTime += maintenanceInterval
		isStillNeeded := func() bool { return current == profile || (current != nil && !current.IsReady()) }
		if profile.wasUsed.Swap(false) || isStillNeeded() {
			profile.unusedTime = 0
		}
		return profile.unusedTime >= profileRetention
	})
}
