package backup

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/server/security"
)

const itemCount = 200

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error = %v, expected one that contains %q", err, expectedText)
	}
}

func TestDefinitionsReproduceFieldIDs(t *testing.T) {
	original := &schema.Collection{Name: "videos"}
	for _, name := range []string{"m", "z", "c", "b", "y", "a"} {
		original.Fields = append(original.Fields, schema.Field{Name: name, Type: schema.TypeSet, TTL: time.Hour})
	}
	catalog := &schema.Catalog{}
	for _, definition := range listDefinitions(original) {
		var err error
		catalog, err = catalog.Evolve(original.Name, definition, nil)
		assertion.RequireNoError(t, err)
	}
	if fields := catalog.Collections[0].Fields; !slices.Equal(fields, original.Fields) {
		t.Errorf("fields = %v, expected %v", fields, original.Fields)
	}
}

// writeItems gives each of 2 shards more than one chunk of data, and returns the increments.
func writeItems(t *testing.T, router *client.Client) (increments []api.Op) {
	definition := api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}, "tags": {Type: "set", TTL: "1h"}}}
	_, err := router.PutSchema(t.Context(), "videos", definition)
	assertion.RequireNoError(t, err)
	definition.Fields["details"] = api.Field{Type: "json"}
	definition.Fields["embedding"] = api.Field{Type: "vector", Dimensions: 2}
	definition.Fields["related"] = api.Field{Type: "weights", HalfLife: "1h"}
	_, err = router.PutSchema(t.Context(), "videos", definition)
	assertion.RequireNoError(t, err)
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 3*chunkSize/itemCount)
	var uploads []api.Op
	for number := range itemCount {
		_, _ = random.Read(noise) // It cannot fail.
		id := fmt.Sprint("v", number)
		uploads = append(uploads, api.Op{Collection: "videos", ID: id, Set: map[string]any{"details": slices.Clone(noise), "embedding": api.Vector{1, float32(number)}},
			Add: map[string][]string{"tags": {id}}})
		increments = append(increments, api.Op{Collection: "videos", ID: id, OpID: client.NewOpID(), Increment: map[string]int64{"views": 7},
			IncrementWeights: map[string]map[string]float64{"related": {id: 0.5}}})
	}
	assertion.RequireNoError(t, router.Write(t.Context(), slices.Concat(uploads, increments, []api.Op{{Collection: "videos", ID: "v0", Delete: true}})...))
	return increments
}

// writeExpiringItems leaves one visible entity, and one that only the cutoff of an earlier max_age hides.
func writeExpiringItems(t *testing.T, router *client.Client, collection string) {
	for _, maxAge := range []string{"1h", "100h"} {
		definition := api.Schema{Fields: map[string]api.Field{"posted": {Type: "timestamp"}}, Retention: &api.Retention{Field: "posted", MaxAge: maxAge}}
		_, err := router.PutSchema(t.Context(), collection, definition)
		assertion.RequireNoError(t, err)
	}
	for id, age := range map[string]time.Duration{"new": 0, "old": 2 * time.Hour} {
		assertion.RequireNoError(t, router.Write(t.Context(), api.Op{Collection: collection, ID: id, Set: map[string]any{"posted": time.Now().Add(-age)}}))
	}
}

func waitForDigests(t *testing.T, router *client.Client) (digests []string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		shards, err := router.GetDigests(t.Context())
		if err == nil && len(shards.FindDivergent()) == 0 {
			for _, listed := range shards.Shards {
				digests = append(digests, listed.Replicas[0].Digest)
			}
			return digests
		}
		if time.Now().After(deadline) {
			t.Fatalf("the replicas have not converged: %+v, error %v", shards, err)
		}
	}
}

func TestRestoredClusterEqualsOriginal(t *testing.T) {
	layout := localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1, ShardCount: 2, Network: "none", TLS: true}
	original := clustertest.Start(t, layout)
	router := clustertest.NewClient(t, original, "a")
	writeExpiringItems(t, router, "drafts")
	assertion.RequireNoError(t, router.DeleteCollection(t.Context(), "drafts"))
	writeExpiringItems(t, router, "stories")
	increments := writeItems(t, router)
	expectedDigests := waitForDigests(t, router)
	assertion.RequireNoError(t, original.Kill("a-storage-1"))
	options := Options{Location: filepath.Join(t.TempDir(), "backup"), Client: original.GetClientOptions("a"), Parallelism: 2, Timeout: time.Minute}
	unlock, err := lockIncomplete(t.Context(), directory(options.Location))
	assertion.RequireNoError(t, err)
	_, err = Create(t.Context(), options)
	expectError(t, err, "another backup is writing")
	unlock(false)
	manifest, err := Create(t.Context(), options)
	assertion.RequireNoError(t, err)
	if _, summary, err := inspectFile(t.Context(), directory(options.Location), 0, time.Now()); err != nil || summary.Catalog.Secret != (shard.Secret{}) {
		t.Errorf("the backup holds the cluster's secret, or is unreadable (error %v)", err)
	}
	if entityCount, sizeBytes := manifest.SumShards(); entityCount != itemCount+1 || sizeBytes < 3*chunkSize {
		t.Errorf("the backup has %d entities in %d bytes, expected %d in at least %d", entityCount, sizeBytes, itemCount+1, 3*chunkSize)
	}
	_, err = Create(t.Context(), options)
	expectError(t, err, "already holds a backup")
	later := options
	later.Location += "-later"
	unauthorized := later
	unauthorized.Client.Token, err = original.Issuer().ReadToken(security.PermissionWrite)
	assertion.RequireNoError(t, err)
	_, err = Create(t.Context(), unauthorized)
	expectError(t, err, string(api.CodeForbidden))
	assertion.RequireNoError(t, router.Write(t.Context(), api.Op{Collection: "videos", ID: "v0", Restore: true}))
	time.Sleep(6 * time.Second) // A backup may lack the writes of the last 5 s.
	_, err = Create(t.Context(), later)
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, original.Stop())

	restored := clustertest.Start(t, layout)
	router, options.Client, later.Client = clustertest.NewClient(t, restored, "c"), restored.GetClientOptions("b"), restored.GetClientOptions("b")
	for range 2 {
		_, err = Restore(t.Context(), options)
		assertion.RequireNoError(t, err)
	}
	_, err = Restore(t.Context(), later)
	expectError(t, err, "needs a new cluster")
	for _, node := range restored.Nodes() {
		assertion.RequireNoError(t, restored.Restart(node.ID))
	}
	assertion.RequireNoError(t, restored.WaitUntilReady(t.Context()))
	assertion.RequireNoError(t, router.Write(t.Context(), increments...))
	if digests := waitForDigests(t, router); !reflect.DeepEqual(digests, expectedDigests) {
		t.Errorf("after a restart and resent increments, digests = %v, expected %v", digests, expectedDigests)
	}
	assertion.RequireNoError(t, router.Write(t.Context(), api.Op{Collection: "videos", ID: "v1", Increment: map[string]int64{"views": 1}}))
	waitForDigests(t, router)
	entity, err := router.GetEntity(t.Context(), "videos", "v1", 10*time.Second)
	assertion.RequireNoError(t, err)
	if string(entity.Fields["views"]) != "8" {
		t.Errorf("views = %s, expected 8", entity.Fields["views"])
	}
	stories, err := router.Query(t.Context(), api.QueryRequest{Collection: "stories", DeadlineMS: 10_000})
	if stories == nil || len(stories.Hits) != 1 {
		t.Errorf(`the stories are %+v (error %v), expected only "new"`, stories, err)
	}
	if status, err := router.GetStatus(t.Context()); err != nil || !slices.Equal(status.Collections, []string{"stories", "videos"}) {
		t.Errorf("status = %+v (error %v), expected the collections stories and videos", status, err)
	}
	_, err = Restore(t.Context(), options) // The cluster has all of the backup, and a later write.
	expectError(t, err, "needs a new cluster")
	checkRefusalChangesNoSchema(t, options, router)
	checkDamageIsDetected(t, options, later.Location)
}

func checkRefusalChangesNoSchema(t *testing.T, options Options, router *client.Client) {
	definition, err := router.GetSchema(t.Context(), "stories")
	assertion.RequireNoError(t, err)
	definition.Retention.MaxAge = "720h"
	expected, err := router.PutSchema(t.Context(), "stories", *definition)
	assertion.RequireNoError(t, err)
	_, err = Restore(t.Context(), options)
	expectError(t, err, "needs a new cluster")
	if actual, err := router.GetSchema(t.Context(), "stories"); !reflect.DeepEqual(actual, expected) {
		t.Errorf("after a refused restore, the schema is %+v (error %v), expected %+v", actual, err, expected)
	}
}

func checkDamageIsDetected(t *testing.T, options Options, otherDirectory string) {
	manifestPath := filepath.Join(options.Location, manifestName)
	partial, err := readManifest(t.Context(), directory(options.Location))
	assertion.RequireNoError(t, err)
	partial.Shards = partial.Shards[:1]
	for _, step := range []struct {
		damage       func() error
		expectedText string
	}{
		{func() error { return writeManifest(t.Context(), directory(options.Location), partial) }, "is one of 2 shards"},
		{func() error { return os.Rename(filepath.Join(otherDirectory, manifestName), manifestPath) }, "has SHA-256"},
		{func() error { return os.Truncate(filepath.Join(options.Location, getShardName(0)), chunkSize) }, "shard-0000.snapshot is damaged"},
		{func() error { return os.Remove(manifestPath) }, "not a complete backup"},
	} {
		assertion.RequireNoError(t, step.damage())
		_, err := Verify(t.Context(), Options{Location: options.Location, Parallelism: 1})
		expectError(t, err, step.expectedText)
	}
}
