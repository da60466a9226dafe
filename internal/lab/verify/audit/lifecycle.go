package audit

import (
	"net/http"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// generation is one life of the collection with retention.
type generation struct {
	raises   []*history.Event // The attempts to raise max_age that were not refused.
	deletion *history.Event   // The first acknowledged one that began after a write to the generation.
	uploads  []upload         // The acknowledged ones.
}

type upload struct {
	*history.Event
	id        string
	posted    time.Duration // On the recorder's clock.
	isDeleted bool
}

func (a *auditor) checkLifecycle(exchanges map[history.Kind][]*history.Event) {
	generations := map[string]*generation{}
	getGeneration := func(name string) *generation {
		if generations[name] == nil {
			generations[name] = &generation{}
		}
		return generations[name]
	}
	for _, event := range exchanges[history.KindWriteGeneration] {
		var request struct {
			Ops []struct {
				ID  string
				Set api.Fields
			}
		}
		if event.Exchange.Status == http.StatusOK && a.decodeBody(event, event.Exchange.Request, &request) && len(request.Ops) > 0 {
			first := request.Ops[0]
			written := getGeneration(history.GetGeneration(first.ID))
			written.uploads = append(written.uploads, upload{event, first.ID, first.Set.Time(history.FieldPosted).Sub(a.StartTime), len(request.Ops) > 1})
		}
	}
	for _, event := range exchanges[history.KindRaiseMaxAge] {
		var request api.Schema
		answer := &schemaAnswer{event: event}
		if event.Exchange.Status != 0 && a.decodeBody(event, event.Exchange.Response, answer) && answer.isRefusal() {
			continue
		}
		a.decodeBody(event, event.Exchange.Request, &request)
		for name := range request.Fields {
			getGeneration(name).raises = append(getGeneration(name).raises, event)
		}
	}
	for _, event := range exchanges[history.KindDeleteGeneration] {
		for _, known := range generations {
			wasUploadedBefore := len(known.uploads) > 0 && known.uploads[0].End < event.Start
			if event.Exchange.Status == http.StatusOK && known.deletion == nil && wasUploadedBefore {
				known.deletion = event
			}
		}
	}
	for _, event := range exchanges[history.KindQueryGeneration] {
		var request api.QueryRequest
		var answer api.QueryResponse
		isAnswered := event.Exchange.Status == http.StatusOK && a.decodeBody(event, event.Exchange.Request, &request)
		if isAnswered && len(request.Fields) > 0 && a.decodeBody(event, event.Exchange.Response, &answer) {
			a.checkGenerationHits(event, getGeneration(request.Fields[0]), &request, &answer)
			a.checkGenerationUploads(event, getGeneration(request.Fields[0]), &request, &answer)
		}
	}
}

// checkGenerationHits checks that an answer has nothing expired, and nothing of another generation.
func (a *auditor) checkGenerationHits(event *history.Event, queried *generation, request *api.QueryRequest, answer *api.QueryResponse) {
	if deletion := queried.deletion; deletion != nil && deletion.End < event.Start {
		a.assert(SchemaVisibility, !a.isHealthy(event.Exchange.Region, deletion.Start, event.End), event, "generation %s answers after its deletion", request.Fields[0])
	}
	cutoff := event.Start - history.InitialMaxAge
	if len(queried.raises) > 0 {
		cutoff = min(event.Start, queried.raises[0].Start) - history.InitialMaxAge
	}
	for _, hit := range answer.Hits {
		a.assert(CollectionDeletion, history.GetGeneration(hit.ID) == request.Fields[0], event, "generation %s has the entity %s", request.Fields[0], hit.ID)
		posted := hit.Fields.Time(history.FieldPosted).Sub(a.StartTime)
		a.assert(Retention, posted >= cutoff-clockDisagreement, event, "hit %s was posted at %s, before the cutoff %s", hit.ID, formatTime(posted), formatTime(cutoff))
	}
}

// checkGenerationUploads checks that a complete answer has each entity that is due and has not expired.
func (a *auditor) checkGenerationUploads(event *history.Event, queried *generation, request *api.QueryRequest, answer *api.QueryResponse) {
	if answer.Degraded || len(answer.Hits) == request.Limit {
		return
	}
	for _, expected := range queried.uploads {
		if expected.End+history.StalenessBound >= event.Start || expected.posted < event.End-history.InitialMaxAge+clockDisagreement {
			continue
		}
		index := slices.IndexFunc(answer.Hits, func(hit api.Hit) bool { return hit.ID == expected.id })
		if expected.isDeleted && !request.IncludeDeleted {
			a.assert(Deletion, index < 0, event, "the deleted entity %s is a hit", expected.id)
		} else if a.assert(Retention, index >= 0, event, "entity %s is absent, although it was posted at %s", expected.id, formatTime(expected.posted)) {
			a.assert(Deletion, answer.Hits[index].Deleted == expected.isDeleted, event, "hit %s has deleted = %t", expected.id, !expected.isDeleted)
		}
	}
}
