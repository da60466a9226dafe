package audit

import (
	"cmp"
	"maps"
	"net/http"
	"path"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const schemaRefusalLimit = 3 * time.Second

// schemaAnswer is a response to PUT or GET. Version is 0 unless the status is 200.
type schemaAnswer struct {
	api.Schema
	Error api.Error `json:"error"`
	event *history.Event
}

// collectionHistory holds the schema exchanges of one collection. Every change adds a field with a new name.
type collectionHistory struct {
	// proposals maps a field to the answer to the first PUT that contained it.
	proposals map[string]*schemaAnswer
	changes   []*schemaChange
	accepted  []*schemaAnswer
	reads     []*schemaAnswer
}

func (a *auditor) checkSchemas(puts, gets []*history.Event) {
	collections := a.collections
	for _, event := range slices.Concat(puts, gets) {
		name, answer := path.Base(event.Exchange.Path), &schemaAnswer{event: event}
		if collections[name] == nil {
			collections[name] = &collectionHistory{proposals: map[string]*schemaAnswer{}}
		}
		if event.Exchange.Status != 0 {
			a.decodeBody(event, event.Exchange.Response, answer)
		}
		if event.Exchange.Kind == history.KindPutSchema {
			a.addSchemaChange(collections[name], answer)
		} else if answer.Version > 0 || answer.Error.Code == api.CodeCollectionNotFound {
			collections[name].reads = append(collections[name].reads, answer)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(collections)) {
		a.checkSchemaVersions(collections[name])
		a.checkSchemaReads(collections[name])
	}
}

func (a *auditor) addSchemaChange(collection *collectionHistory, answer *schemaAnswer) {
	var request api.Schema
	event, exchange := answer.event, answer.event.Exchange
	a.decodeBody(event, exchange.Request, &request)
	collection.changes = append(collection.changes, &schemaChange{request, answer})
	isRepetition := len(request.Fields) == len(collection.proposals) && len(collection.accepted) == 0
	for field := range request.Fields {
		// The request that creates the first collection is repeated until it succeeds.
		if previous := collection.proposals[field]; previous == nil || isRepetition && previous.isRefusal() {
			collection.proposals[field] = answer
		}
	}
	if exchange.Status == http.StatusOK {
		collection.accepted = append(collection.accepted, answer)
		a.report.SchemaChanges++
	}
	isLeaderUnreachable := answer.Error.Code == api.CodeSchemaLeaderUnreachable
	if isLeaderUnreachable {
		a.report.SchemaRefusals++
	}
	if slices.Contains(a.getExpectation(event.Start, event.End).NoLeader, exchange.Region) {
		a.assert(SchemaRefusal, exchange.Status != http.StatusOK, event, "version %d was accepted without a quorum", answer.Version)
	}
	expectation := a.getExpectation(event.Start-detectionTime, min(event.End, event.Start+schemaRefusalLimit))
	if a.isRouterRunning(event) && (isLeaderUnreachable || slices.Contains(expectation.NoLeader, exchange.Region)) {
		a.assert(SchemaRefusalTime, answer.isRefusal() && event.End-event.Start <= schemaRefusalLimit, event,
			"expected a refusal within %s; status %d, code %q", schemaRefusalLimit, exchange.Status, answer.Error.Code)
	}
}

func (s *schemaAnswer) isRefusal() bool {
	return s.event.Exchange.Status/100 == 4 || s.Error.Code == api.CodeSchemaLeaderUnreachable
}

// checkSchemaVersions checks that all observed versions form one chain, to which no refused change contributed.
func (a *auditor) checkSchemaVersions(collection *collectionHistory) {
	answers := slices.Concat(collection.accepted, collection.reads)
	slices.SortStableFunc(answers, func(x, y *schemaAnswer) int { return cmp.Compare(x.Version, y.Version) })
	previous := &schemaAnswer{}
	for _, answer := range answers {
		dropped, added := subtractFields(previous, answer), subtractFields(answer, previous)
		a.assert(SchemaFork, len(dropped) == 0 && (len(added) == 0 || answer.Version > previous.Version), answer.event,
			"version %d lacks the fields %v and adds %v, compared with another answer's version %d", answer.Version, dropped, added, previous.Version)
		for _, field := range added {
			proposal := collection.proposals[field]
			a.assert(SchemaRefusal, proposal != nil && !proposal.isRefusal(), answer.event,
				"version %d has field %s, whose change was refused or never sent", answer.Version, field)
		}
		previous = answer
	}
}

func subtractFields(minuend, subtrahend *schemaAnswer) (names []string) {
	for name, field := range minuend.Fields {
		if subtrahend.Fields[name] != field {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// checkSchemaReads checks that accepted changes are visible at the end, and at once if there is no fault.
func (a *auditor) checkSchemaReads(collection *collectionHistory) {
	const format = "the version is %d, although version %d was accepted before"
	for _, answer := range collection.reads {
		event := answer.event
		for _, change := range collection.accepted {
			if event.Exchange.Final {
				a.assert(SchemaFork, answer.Version >= change.Version, event, format, answer.Version, change.Version)
			} else if change.event.End < event.Start && a.isHealthy(event.Exchange.Region, change.event.Start, event.End) {
				a.assert(SchemaVisibility, answer.Version >= change.Version, event, format, answer.Version, change.Version)
			}
		}
	}
}
