package storageapi

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

type message interface {
	AppendTo([]byte) []byte
	Decode([]byte) error
}

func newExampleMessages() []message {
	keys := query.NewKeyList(3, 1, 2)
	coverage := stream.Coverage{Serving: shard.SetOf(1, 200), Stale: shard.SetOf(200), MaxLag: 7}
	var hits query.Hits
	hits.Append(query.Hit{Score: 2.5, ID: []byte("v1"), JSON: []byte("{}")})
	return []message{
		&query.Plan{
			Collection: 2,
			Profile:    schema.RankProfile{Name: "hot", Version: 4, Weights: []schema.Weight{{Field: 1, Factor: -3}}, TimeField: 2, HalfLife: 9},
			Sources:    []query.Source{{Condition: query.Condition{Operator: query.OperatorIn, Field: 3, FromViewer: true, ViewerList: 1}, Boost: 4}, {Boost: -8}},
			Filters:    []query.Condition{{Operator: query.OperatorNotIn, Keys: keys}, {Operator: query.OperatorRange, Minimum: 1, Maximum: 2}},
			Text:       []byte("cat"), IDs: [][]byte{[]byte("v1")}, HasIDs: true, ExcludedIDs: keys, ExcludedLists: []int{0}, Fields: []schema.FieldID{255},
		},
		&QueryRequest{
			TimeLeft: 5, ExcludeStale: true, Plan: []byte("plan"),
			Scope:  query.Scope{Shards: shard.SetOf(9), Limit: 50, MinScore: 1, HasMinScore: true, ViewerLists: []query.KeyList{keys}},
			Viewer: ViewerLookup{Collection: 1, ID: []byte("u7"), Fields: []schema.FieldID{1, 2}},
		},
		&QueryRequest{Plan: []byte("plan"), Scope: query.Scope{GroupMinScores: []float64{-1, 2.5}}},
		&QueryReply{Coverage: coverage, ViewerLists: []query.KeyList{keys}, Hits: hits},
		&IncrementsRequest{Collection: 1, IDs: [][]byte{[]byte("v1")}},
		&IncrementsReply{Serving: shard.SetOf(3), Counters: []IncrementedCounter{{Index: 1, Field: 2, Initial: 100, Increments: -50}}},
		&ExportRequest{Collection: 1, ExcludeStale: true, Position: query.ExportPosition{Shard: 3, ID: []byte("u7"), IsInSet: true, Field: 2, Element: []byte("v1")}},
		&ExportReply{IsStale: true, Next: query.ExportPosition{Shard: 3, ID: []byte("u7"), Element: []byte("v1")}, Lines: []byte("{}\n")},
		&QueryFrame{QueryFrameHeader{Shards: shard.SetOf(9), Delay: 5, HasFullLimits: true}, []FramedQuery{{FullLimit: 50, Request: []byte("request")}}},
		&HealthReply{Coverage: coverage, Now: time.UnixMicro(9)},
		&EntityRequest{TimeLeft: 5, EntityRead: query.EntityRead{Collection: 1, ID: []byte("v1")}},
		&EntityRequest{EntityRead: query.EntityRead{ID: []byte("v1"), Fields: []schema.FieldID{3}, HasFields: true, IncludesDeleted: true, Cutoff: -7, HasCutoff: true}},
		&WriteRequest{TimeLeft: time.Second, IsInRound: true, After: 6, SentAfter: 5, Ops: [][]byte{{1}, {2, 3}}},
		&WriteFrame{IsEventual: true, Requests: []WriteRequest{{TimeLeft: time.Second, After: 6, ExpiresAt: 7, Ops: [][]byte{{1}}}}},
		&WriteFrameReply{Replies: []WriteReply{{Timestamp: 8, Failures: []WriteFailure{{Index: 1, Code: api.CodeTimeout}}}}},
		&WriteReply{Timestamp: 8, Failures: []WriteFailure{{Index: 1, Unknown: true, Code: api.CodeTimeout}}, Hidden: []api.HiddenOp{{Index: 2, Entity: api.EntityPurged}}},
	}
}

func decodeLike(example message, data []byte) (message, error) {
	decoded := reflect.New(reflect.TypeOf(example).Elem()).Interface().(message)
	return decoded, decoded.Decode(data)
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, expected := range newExampleMessages() {
		encoded := expected.AppendTo(nil)
		if decoded, err := decodeLike(expected, encoded); err != nil || fmt.Sprint(decoded) != fmt.Sprint(expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
		for length := range encoded {
			if _, err := decodeLike(expected, encoded[:length]); err == nil {
				t.Errorf("%T truncated to %d bytes decodes without an error", expected, length)
			}
		}
	}
}

// newDrawMessages returns messages whose last part is optional, so that some of their prefixes are valid.
func newDrawMessages() []message {
	var hits query.Hits
	hits.Append(query.Hit{Score: -0.25, ID: []byte("v1"), JSON: []byte("{}")})
	return []message{
		&QueryReply{Drawn: DrawnHits{Coverage: stream.Coverage{Serving: shard.SetOf(1, 200), MaxLag: 7}, Hits: hits}},
		&query.Plan{
			Sources: []query.Source{{RerankGroup: 1}}, Projection: query.Projection{IsSet: true, ValueFields: []schema.FieldID{3}},
			Draw: query.Draw{Count: 2, MaxPriority: 0.5, Filters: []query.Condition{{Operator: query.OperatorRange, Maximum: 2}}},
		},
	}
}

func TestDrawsRoundTrip(t *testing.T) {
	for _, expected := range newDrawMessages() {
		if decoded, err := decodeLike(expected, expected.AppendTo(nil)); err != nil || fmt.Sprint(decoded) != fmt.Sprint(expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	examples := append(newExampleMessages(), newDrawMessages()...)
	for _, example := range examples {
		f.Add(example.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, example := range examples {
			decoded, err := decodeLike(example, data)
			if err != nil {
				continue
			}
			encoded := decoded.AppendTo(nil)
			if again, err := decodeLike(example, encoded); err != nil || !bytes.Equal(again.AppendTo(nil), encoded) {
				t.Errorf("%T does not survive a round trip: %v", example, err)
			}
		}
	})
}
