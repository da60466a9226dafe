package upgrade

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// The archives hold this workload, so a change to it requires new ones. Requests are JSON text,
// which stays valid for a released version whatever package api becomes.

const (
	shardCount = 4
	// groupSize is the number of entities of each kind, which is enough to reach every shard.
	groupSize = 12
)

// writtenAt is the clock of the cluster that writes an archive. It is in the past wherever the test runs.
var writtenAt = time.Date(2025, time.June, 1, 0, 0, 0, 0, time.UTC)

// A phase is a batch of writes that an archive holds in one form.
type phase int

const (
	phaseCheckpointed phase = iota // In the stores only.
	phaseMerged                    // In the logs; in that of region c as packs.
	phaseLogged                    // In the logs only.
	phaseMajority                  // In the logs and pack files of regions a and b.
	phaseMinority                  // In the logs and pack files of region c.
	phaseCount
)

const videoFields = `"title": {"type": "text"}, "views": {"type": "counter"}, "topics": {"type": "keywords"}, "posted": {"type": "timestamp"}`

// schemaChanges adds fields in two steps, so that their ids are not in the order of their names.
var schemaChanges = []struct{ collection, body string }{
	{"videos", `{"fields": {` + videoFields + `}}`},
	{"users", `{"fields": {"follows": {"type": "set"}, "seen": {"type": "set", "ttl": "876000h"}}}`},
	{"videos", `{"fields": {` + videoFields + `, "creator": {"type": "keyword"}, "quality": {"type": "number"},
		"is_public": {"type": "boolean"}, "details": {"type": "json"}, "cleared": {"type": "keyword"}, "large": {"type": "counter"}},
		"rank_profiles": {"popular": {"weights": {"views": 1}}, "trending": {"weights": {"views": 1}, "time_field": "posted", "half_life": "1h"}}}`},
}

func formatOp(collection, id, changes string) string {
	return fmt.Sprintf(`{"collection": %q, "id": %q, %s}`, collection, id, changes)
}

func formatIncrement(id string, opNumber, amount int) string {
	unixMilli := writtenAt.UnixMilli()
	return formatOp("videos", id, fmt.Sprintf(`"op_id": "%08x-%04x-7000-8000-%012x", "increment": {"views": %d}`, unixMilli>>16, unixMilli&0xffff, opNumber, amount))
}

func (p phase) formatID(kind string, index int) string {
	return fmt.Sprintf("%s-%d-%d", kind, p, index)
}

func (p phase) formatRegisters(index int) string {
	return fmt.Sprintf(`"title": "Café 東京 phase%d", "topics": ["chess", "topic%[2]d"], "posted": "2025-05-1%[1]dT%02[2]d:00:00.000123Z",
		"creator": "creator%[1]d", "quality": -%[2]d.25, "is_public": %[3]t, "details": {"sizes": [%[2]d, null, "x"]}`, p, index, index%2 == 0)
}

// listIncrements returns the ops of the phase that have an op_id. Both sides of the split send the same increment of 1000.
func (p phase) listIncrements() (ops []string) {
	for index := range groupSize {
		sharedID := fmt.Sprint("shared-", index)
		ops = append(ops, formatIncrement(p.formatID("video", index), 0, index), formatIncrement(sharedID, int(p), 1<<p))
		if p >= phaseMajority {
			ops = append(ops, formatIncrement(sharedID, int(phaseCount), 1000))
		}
	}
	return ops
}

// listOps creates the phase's own entities, changes those that all phases share, and undoes writes of the previous phase.
func (p phase) listOps() (ops []string) {
	for index := range groupSize {
		registers := `"set": {` + p.formatRegisters(index) + `}`
		ops = append(ops,
			formatOp("videos", p.formatID("video", index), registers+`, "initial": {"views": 100, "large": 9007199254740993}`),
			formatOp("videos", p.formatID("video", index), `"set": {"cleared": "x"}`),
			formatOp("videos", p.formatID("video", index), `"set": {"cleared": null}`),
			formatOp("videos", p.formatID("deleted", index), registers),
			formatOp("videos", p.formatID("deleted", index), `"delete": true`),
			formatOp("videos", fmt.Sprint("shared-", index), fmt.Sprintf(`"set": {"quality": %d}`, p)),
			formatOp("users", fmt.Sprint("user-", index), fmt.Sprintf(`"add": {"follows": ["creator%d"], "seen": [%q]}, "remove": {"follows": ["creator%d"]}`, p, p.formatID("video", index), p-1)),
			formatOp("videos", (p-1).formatID("purged", index), `"purge": true`))
		if p < phaseCount-1 {
			ops = append(ops, formatOp("videos", p.formatID("purged", index), registers))
		}
	}
	return append(ops, p.listIncrements()...)
}

// listExpectedEntities returns the fields of each entity by its path, or "null" if it is not visible.
func listExpectedEntities() map[string]string {
	entities := map[string]string{}
	for index := range groupSize {
		var seen []string
		for p := range phaseCount {
			entities["videos/entities/"+p.formatID("video", index)] = fmt.Sprintf(`{%s, "views": %d, "large": 9007199254740993}`, p.formatRegisters(index), 100+index)
			entities["videos/entities/"+p.formatID("deleted", index)] = "null"
			entities["videos/entities/"+p.formatID("purged", index)] = "null"
			seen = append(seen, fmt.Sprintf("%q", p.formatID("video", index)))
		}
		entities[fmt.Sprint("videos/entities/shared-", index)] = fmt.Sprintf(`{"quality": %d, "views": %d, "large": 0}`, phaseMinority, 1000+1<<phaseCount-1)
		entities[fmt.Sprint("users/entities/user-", index)] = fmt.Sprintf(`{"follows": ["creator%d"], "seen": [%s]}`, phaseMinority, strings.Join(seen, ","))
	}
	return entities
}

// listExpectedHits returns the ids of the hits for the keys of each query.
func listExpectedHits() map[string][]string {
	hits := map[string][]string{}
	for p := range phaseCount {
		var ids []string
		for index := range groupSize {
			ids = slices.Insert(ids, 0, p.formatID("video", index))
		}
		hits[fmt.Sprintf(`"rank_profile": "popular", "text": "cafe 東京 phase%d"`, p)] = ids
		hits[fmt.Sprintf(`"rank_profile": "trending", "filters": [{"field": "creator", "in": ["creator%d"]}, {"field": "topics", "in": ["chess"]}]`, p)] = ids
		if p == phaseMinority {
			hits[`"rank_profile": "trending", "viewer": {"collection": "users", "id": "user-0"},
				"sources": [{"field": "creator", "in_viewer": "follows"}], "exclude": {"viewer_fields": ["seen"]}`] = ids[:groupSize-1]
		}
	}
	return hits
}
