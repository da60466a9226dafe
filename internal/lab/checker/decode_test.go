package checker_test

import (
	"encoding/json"
	"fmt"
	"go/build"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

const exampleBody = `{"hits":[{"id":"v1","shard":17,"score":20834.25,"fields":{"creator":"c9","views":3,"likes":2,"hides":1,"caption":"a b"}}],
 "degraded": true, "missing_shards": [3, 90], "stale_shards": [17], "max_lag_ms": 8200, "explain": [{"node": "]"}],
 "reasons": ["timeout"], "viewer_missing": true, "took_ms": 45.3}
`

func TestDecodeJSON(t *testing.T) {
	expected := checker.Answer{
		Hits:     []checker.Hit{{Item: 1, Creator: 9, Shard: 17, Score: 20834.25, Counters: workload.Counters{3, 2, 1}, Caption: []byte("a b")}},
		Degraded: true, ViewerMissing: true, MissingShards: []int{3, 90}, StaleShards: []int{17}, Reasons: []string{"timeout"}, TookMs: 45.3,
		MaxLagMs: 8200, Explain: []byte(` [{"node": "]"}]`),
	}
	var answer checker.Answer
	if err := answer.DecodeJSON([]byte(exampleBody)); err != nil || !reflect.DeepEqual(answer, expected) {
		t.Errorf("answer is %+v with error %v, expected %+v", answer, err, expected)
	}
	for _, change := range [][2]string{{`"views":3,`, ""}, {`"shard":17,`, ""}, {`"stale_shards": [17],`, ""}, {"[17]", "null"}, {"v1", "v01"}, {"caption", "topics"}, {"45.3}", "45.3"}, {"45.3}", "45.3}}"}, {`:3,`, `:3.5,`}} {
		if answer.DecodeJSON([]byte(strings.Replace(exampleBody, change[0], change[1], 1))) == nil {
			t.Errorf("a body with %q replaced by %q is accepted", change[0], change[1])
		}
	}
}

func FuzzDecodeJSON(f *testing.F) {
	f.Add([]byte(exampleBody))
	fixture := newFixture(f, workload.Partition{})
	f.Fuzz(func(t *testing.T, body []byte) {
		if fixture.answer.DecodeJSON(body) == nil && fixture.checkAnswer() == nil && !fixture.answer.Degraded {
			t.Errorf("body %q is accepted as the complete feed", body)
		}
	})
}

func TestImportsNoServerCode(t *testing.T) {
	const module = "github.com/feeddb/feeddb/"
	for _, directory := range []string{".", "../workload", "../textmatch", "../../../api"} {
		imported, err := build.ImportDir(directory, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range imported.Imports {
			if strings.HasPrefix(path, module) && !slices.Contains([]string{"api", "internal/lab/workload", "internal/lab/textmatch"}, path[len(module):]) {
				t.Errorf("package %s imports %s", imported.Name, path)
			}
		}
	}
}

func BenchmarkDecodeAndCheckFeed(b *testing.B) {
	f := newFixture(b, workload.Partition{})
	var hits []string
	for _, hit := range f.answer.Hits {
		hits = append(hits, fmt.Sprintf(`{"id":"v%d","shard":%d,"score":%v,"fields":{"creator":"c%d","views":%d,"likes":%d,"hides":%d}}`,
			hit.Item, hit.Shard, hit.Score, hit.Creator, hit.Counters[workload.OpView], hit.Counters[workload.OpLike], hit.Counters[workload.OpHideCount]))
	}
	formatBody := func(separator string) []byte {
		return fmt.Appendf(nil, `{"hits":[%s],"degraded":false,"missing_shards":[],"stale_shards":[]}`, strings.Join(hits, separator))
	}
	body, spacedBody := formatBody(","), formatBody(", ")
	for name, run := range map[string]func() error{
		"decode-general": func() error { return f.answer.DecodeJSON(spacedBody) },
		"decode-compact": func() error { return f.answer.DecodeJSON(body) },
		"encoding-json":  func() error { return json.Unmarshal(body, new(api.QueryResponse)) },
		"check":          func() error { return f.history.CheckAnswer(&f.query, f.answer, true) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
