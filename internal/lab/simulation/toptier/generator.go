package toptier

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// A copy takes an entity with largeValueBytes, and refuses one with oversizedValueBytes.
	largeValueBytes     = 40 << 10
	oversizedValueBytes = 160 << 10
)

var newestTime = time.Unix(1_800_000_000, 0)

// generator draws schemas, entities and queries from small domains, so that matches and ties are frequent.
type generator struct {
	*rand.Rand
	hasVectors bool
	idCount    int
	maxCounter int
}

func pickOne[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) drawOneIn(count int) bool { return g.IntN(count) == 0 }

// drawSkewed returns a number n below limit with a density of about 1/n.
func (g *generator) drawSkewed(limit int) int {
	return int(math.Exp(g.Float64()*math.Log(float64(limit+1)))) - 1
}

func (g *generator) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(g.Int64N(int64(limit)))
}

// evolveCatalog creates a collection, or adds a field to it and may redefine a profile.
func (g *generator) evolveCatalog(catalog *schema.Catalog, id schema.CollectionID) *schema.Catalog {
	fields := map[string]api.Field{
		"creator": {Type: "keyword"}, "language": {Type: "keyword"}, "topics": {Type: "keywords"}, "caption": {Type: "text"}, "viewers": {Type: "set"},
		"views": {Type: "counter"}, "hides": {Type: "counter"}, "created": {Type: "timestamp"}, "price": {Type: "number"}, "public": {Type: "boolean"}, "payload": {Type: "json"},
		"heat": {Type: "counter", HalfLife: "1h"},
	}
	if g.hasVectors {
		fields["embedding"] = api.Field{Type: "vector", Dimensions: vectorDimensions}
	}
	weights := map[string]float64{"views": pickOne(g, 1.0, 3)}
	for version := uint64(0); catalog.Collection(id) != nil && version < catalog.Collection(id).Version; version++ {
		name, fieldType := fmt.Sprint("added", version), []string{"counter", "keyword", "text", "timestamp"}[version%4]
		fields[name] = api.Field{Type: fieldType}
		if fieldType == "counter" {
			weights[name] = 10
		}
	}
	evolved, err := catalog.Evolve(fmt.Sprint("items", id), api.Schema{Fields: fields, RankProfiles: map[string]api.RankProfile{
		"hot": {Weights: map[string]float64{"views": 1, "hides": -3}, TimeField: "created", HalfLife: "24h"}, "top": g.drawProfile(weights),
	}}, nil)
	panicOnError(err)
	evolved.Secret = hasher.Secret
	return evolved
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

// drawWords returns words and runs of Han characters. In a query, a long run is a phrase.
func (g *generator) drawWords(count, maxRunLength int) (words []string) {
	for range count {
		word := fmt.Sprintf("w%02d", g.drawSkewed(60))
		if g.drawOneIn(3) {
			word = ""
			for range 1 + g.IntN(maxRunLength) {
				word += string(rune('一' + g.IntN(2)))
			}
		}
		words = append(words, word)
	}
	return words
}

func newPayload(sizeBytes int) schema.Value {
	return schema.StringValue(schema.TypeJSON, `"`+strings.Repeat("x", sizeBytes)+`"`)
}

func (g *generator) drawValue(field schema.Field) schema.Value {
	switch field.Type {
	case schema.TypeKeyword:
		if field.Name == "language" {
			return schema.StringValue(field.Type, fmt.Sprint("k", g.drawSkewed(5)))
		}
		return schema.StringValue(field.Type, fmt.Sprint("k", g.drawSkewed(40)))
	case schema.TypeKeywords:
		return schema.KeywordsValue(g.drawWords(g.IntN(4), 1)...)
	case schema.TypeText:
		return schema.StringValue(field.Type, strings.Join(g.drawWords(g.IntN(6), 6), " "))
	case schema.TypeVector:
		return g.drawVector()
	case schema.TypeJSON:
		return newPayload(g.IntN(8))
	case schema.TypeCounter:
		return g.addToCounter(field, 0, g.drawSkewed(pickOne(g, 2, g.maxCounter)))
	case schema.TypeNumber:
		return schema.NumberValue(float64(g.IntN(40)-4) / 4)
	case schema.TypeBoolean:
		return schema.BooleanValue(!g.drawOneIn(8))
	case schema.TypeTimestamp:
		return schema.TimestampValue(newestTime.Add(time.Duration(2-g.IntN(40)) * 12 * time.Hour)).WithScoreTime(newestTime.UnixMilli())
	default:
		return nil
	}
}

func (g *generator) drawID() string { return fmt.Sprint("v", g.IntN(g.idCount)) }

func (g *generator) drawField(fields []schema.Field, types ...schema.Type) schema.FieldID {
	for {
		if id := g.IntN(len(fields)); slices.Contains(types, fields[id].Type) {
			return schema.FieldID(id)
		}
	}
}

func (g *generator) drawState(fields []schema.Field) entityState {
	state := make(entityState, len(fields))
	for id, field := range fields {
		if !g.drawOneIn(12) {
			state[id] = g.drawValue(field)
		}
	}
	return state
}

// drawTopState returns a state that precedes most others under every profile.
func (g *generator) drawTopState(fields []schema.Field, payloadBytes int) entityState {
	state := g.drawState(fields)
	for id, field := range fields {
		switch field.Name {
		case "views", "heat":
			state[id] = g.addToCounter(field, 0, g.maxCounter*(1+g.IntN(8)))
		case "created":
			state[id] = schema.TimestampValue(newestTime)
		case "payload":
			state[id] = newPayload(payloadBytes)
		}
	}
	return state
}

// drawNextState returns the result of a random write.
func (g *generator) drawNextState(fields []schema.Field, previous entityState) entityState {
	next := make(entityState, len(fields))
	copy(next, previous)
	switch choice := g.IntN(10); {
	case previous == nil || choice == 0:
		return g.drawState(fields)
	case choice <= 2:
		return nil
	case choice <= 4:
		id := g.IntN(len(fields))
		next[id] = pickOne(g, g.drawValue(fields[id]), g.drawValue(fields[id]), nil)
	default:
		id := g.drawField(fields, schema.TypeCounter)
		next[id] = g.addToCounter(fields[id], next.getValue(fields, id).Int64(), pickOne(g, 1, 1, -1, g.maxCounter, -g.maxCounter))
	}
	return next
}

func (g *generator) drawCondition(r *request, operator query.Operator) query.Condition {
	condition := query.Condition{Operator: operator, Field: g.drawField(r.fields, schema.TypeKeyword, schema.TypeKeywords, schema.TypeBoolean)}
	if operator == query.OperatorRange || g.drawOneIn(12) {
		condition.Field = g.drawField(r.fields, schema.TypeCounter, schema.TypeNumber, schema.TypeTimestamp)
	}
	var keys []uint64
	for keyCount := pickOne(g, 1, 1, 1, 2, 4, 30); len(keys) < keyCount; {
		keys = appendKeys(keys, g.drawValue(r.fields[condition.Field]))
	}
	switch {
	case operator == query.OperatorRange && g.drawOneIn(2):
		condition.Maximum = keys[0]
	case operator == query.OperatorRange:
		condition.Minimum, condition.Maximum = keys[0], math.MaxUint64
	case r.hasViewer && g.drawOneIn(2):
		condition.FromViewer, condition.ViewerList = true, len(r.lists)
		r.lists = append(slices.Clip(r.lists), query.NewKeyList(keys[pickOne(g, 0, 0, 0, 1):]...))
	default:
		condition.Keys = query.NewKeyList(keys...)
	}
	return condition
}

func (g *generator) addFilter(r *request) {
	operator := pickOne(g, query.OperatorIn, query.OperatorIn, query.OperatorIn, query.OperatorNotIn, query.OperatorRange)
	filter := g.drawCondition(r, operator)
	if g.drawOneIn(8) {
		exists := query.Condition{Operator: pickOne(g, query.OperatorExists, query.OperatorNotExists), Field: g.drawField(r.fields, schema.TypeKeyword, schema.TypeKeywords, schema.TypeNumber)}
		filter = query.Condition{Operator: query.OperatorAny, Alternatives: [][]query.Condition{{filter}, {pickOne(g, exists, g.drawCondition(r, query.OperatorIn))}}}
	}
	r.plan.Filters = append(slices.Clip(r.plan.Filters), filter)
}

func (g *generator) drawRequest(collection *schema.Collection) request {
	r := request{fields: collection.Fields, hasViewer: g.drawOneIn(3), limit: pickOne(g, 1, 3, 5, 10)}
	r.plan = query.Plan{Collection: collection.ID, Profile: pickOne(g, collection.Profiles...), DecayTime: newestTime.UnixMilli()}
	for range pickOne(g, 0, 0, 1, 2, 4) {
		condition := g.drawCondition(&r, pickOne(g, query.OperatorIn, query.OperatorIn, query.OperatorAll))
		// The largest boost rounds different base scores to one score.
		r.plan.Sources = append(r.plan.Sources, query.Source{Condition: condition, Boost: pickOne(g, 0, 0, 1, 1, 2.5, -8, 6*g.Float64(), 1e16)})
	}
	for range pickOne(g, 0, 0, 1, 1, 2) {
		g.addFilter(&r)
	}
	r.plan.Text = []byte(strings.Join(g.drawWords(pickOne(g, 0, 0, 0, 0, 1, 1, 2), 4), " "))
	for id, field := range r.fields {
		isScalar := field.Type != schema.TypeSet && field.Type != schema.TypeJSON
		if field.Type == schema.TypeCounter || (isScalar && g.drawOneIn(2)) {
			r.plan.Fields = append(r.plan.Fields, schema.FieldID(id))
		}
	}
	return r
}

// varyRequest returns r or a similar request, which the rules that arose from r may or may not bound. shown is an earlier page of r.
func (g *generator) varyRequest(r request, shown []query.Cursor) request {
	var shownKeys []uint64
	for _, hit := range shown {
		shownKeys = append(shownKeys, hasher.ComputeKey(hit.ID))
	}
	switch choice := g.IntN(14); {
	case choice == 0:
		r.limit = 1 + g.drawSkewed(300)
	case choice == 1:
		g.addFilter(&r)
	case choice == 2:
		r.plan.Filters = r.plan.Filters[:len(r.plan.Filters)/2]
	case choice == 3: // Some phrases keep their terms.
		r.plan.Text = []byte(strings.NewReplacer("一", "丁", "丁", "一").Replace(string(r.plan.Text)))
	case choice == 4:
		r.plan.ExcludedIDs = query.NewKeyList(shownKeys...)
	case choice == 5:
		r.plan.Fields = []schema.FieldID{g.drawField(r.fields, schema.TypeJSON)}
	case choice <= 7 && len(shown) > 0:
		r.plan.PageAfter = &shown[len(shown)-1]
	case choice <= 9 && r.hasViewer:
		r.plan.ExcludedLists, r.lists = []int{len(r.lists)}, append(slices.Clip(r.lists), query.NewKeyList(shownKeys...))
	}
	return r
}
