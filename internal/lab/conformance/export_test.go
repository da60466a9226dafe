package conformance

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

// runCommand runs feeddb against the tester's router, and returns its standard output.
func (t tester) runCommand(expectedExitCode int, input []byte, arguments ...string) []byte {
	t.Helper()
	var messages bytes.Buffer
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(arguments, "--url", t.url)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &messages
	output, err := command.Output()
	if command.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf("feeddb %q: error %v, expected the exit code %d\n%.2000s", arguments, err, expectedExitCode, &messages)
	}
	return output
}

func (t tester) getExportPath(parameters string) string {
	return "/v1/collections/" + t.collection + "/export?" + parameters
}

// countExportedIDs returns the number of lines of each id.
func (t tester) countExportedIDs(text []byte, idKey string) map[string]int {
	t.Helper()
	lineCounts := map[string]int{}
	for line := range bytes.Lines(text) {
		lineCounts[decodeJSON[api.Fields](t.T, line).String(idKey)]++
	}
	return lineCounts
}

// expectEqualCopy exports the collection, imports it into a new one, and compares the reads of visibleIDs.
func (t tester) expectEqualCopy(schema, idKey string, visibleIDs ...string) {
	t.Helper()
	text := t.runCommand(0, nil, "export", t.collection, "--allow-degraded")
	exportedIDs := slices.Sorted(maps.Keys(t.countExportedIDs(text, idKey)))
	if !slices.Equal(exportedIDs, slices.Sorted(slices.Values(visibleIDs))) || bytes.Count(text, []byte("\n")) != len(visibleIDs) {
		t.Fatalf("the export of %s is %.1000s, expected one line for each of %q", t.collection, text, visibleIDs)
	}
	imported := t.createCollection(t.collection+"_copy", schema)
	t.runCommand(0, text, "import", "-", "--collection", imported.collection)
	connection := clustertest.NewClient(t, t.cluster, "a")
	for _, id := range visibleIDs {
		expected, err := connection.GetEntity(t.Context(), t.collection, id, time.Minute)
		assertion.RequireNoError(t.T, err)
		actual, err := connection.GetEntity(t.Context(), imported.collection, id, time.Minute)
		assertion.RequireNoError(t.T, err)
		if actual.Error != nil || !reflect.DeepEqual(actual.Fields, expected.Fields) {
			t.Errorf("%s %q: fields = %.500s with the error %v, expected %.500s", imported.collection, id, actual.Fields, actual.Error, expected.Fields)
		}
	}
}

func checkExportedValues(t tester) {
	videos := t.createCollection("exported", videoSchema)
	ids := []string{"NULL", "1.23457E+17", "17.0", " padded ", "a/b?c", "猫\n\"\\\u2028\x00", "Total", "123456789012345000", strings.Repeat("x", api.MaxIDBytes)}
	for _, id := range ids {
		quotedID, _ := json.Marshal(id)
		videos.applyOps(`"id": ` + string(quotedID) + `, "initial": {"views": 9223372036854775807, "hides": -9007199254740993}, "add": {"labels": ["", " a|b ", "1e+17"]},
			"set": {"creator": " 1.0 ", "topics": ["b,c", "", "b,c"], "caption": "\r\n\ufeff", "quality": 1.234, "live": false,
			"created_at": "0001-02-03T04:05:06.000007Z", "extra": {"n": [9007199254740993, 1e400, null]}}`)
	}
	videos.applyOps(`"id": "empty", "set": {"creator": "", "topics": [], "caption": "", "quality": 5e-324, "extra": "[1]"}`,
		`"id": "cleared", "set": {"creator": null}`, formatIncrement("cleared", client.NewOpID(), 3), `"id": "unwritten", "initial": {"views": 1}`,
		`"id": "deleted", "set": {"live": true}`, `"id": "deleted", "delete": true`, `"id": "purged", "set": {"live": true}`, `"id": "purged", "purge": true`)
	videos.expectEqualCopy(videoSchema, "id", append(ids, "empty", "cleared")...)

	for index, testCase := range []struct{ fields, idKey, firstOp, secondOp string }{
		{`"id": {"type": "number"}, "_id": {"type": "keyword"}, "visible": {"type": "text"}`, api.ExportIDKey, `"set": {"id": 7, "_id": "x"}`, `"set": {"id": null, "_id": null}`},
		{`"ID": {"type": "keyword"}, "a_b": {"type": "text"}, "aB": {"type": "text"}`, api.ExportIDKey, `"set": {"ID": "x", "a_b": "1", "aB": "2"}`, `"set": {"ID": null, "aB": null}`},
		{`"follows": {"type": "set"}`, "id", `"add": {"follows": ["c"]}`, `"remove": {"follows": ["c"]}`},
	} {
		schema := `{"fields": {` + testCase.fields + `}}`
		source := t.createCollection(fmt.Sprint("exported", index), schema)
		source.applyOps(`"id": "a", `+testCase.firstOp, `"id": "b", `+testCase.firstOp, `"id": "b", `+testCase.secondOp)
		source.expectEqualCopy(schema, testCase.idKey, "a", "b")
	}

	streamed := videos.sendRequest("GET", videos.getExportPath("stale=include"), "")
	if paged := videos.runCommand(0, nil, "export", videos.collection, "--allow-degraded"); streamed.status != 200 || !bytes.Equal(streamed.body, paged) {
		t.Errorf("%s\nexpected %s", streamed.description, paged)
	}
	t.sendRequest("GET", videos.getExportPath("stale=yes"), "").expectError(400, api.CodeInvalidValue, "stale", "yes")
	t.sendRequest("GET", videos.getExportPath("cursor="+url.QueryEscape("v 1")), "").expectError(400, api.CodeInvalidValue, "cursor", "v 1")
	t.sendRequest("GET", "/v1/collections/absent/export", "").expectError(404, api.CodeCollectionNotFound)
}

// formatEscapedString returns JSON that is six times as long as its value.
func formatEscapedString(prefix, length int) string {
	return fmt.Sprintf(`"%d%s"`, prefix, strings.Repeat(`\u0001`, length))
}

// checkExportOfLargeEntity exceeds the size of a page, the size of an op, and the elements of an op.
func checkExportOfLargeEntity(t tester) {
	const schema = `{"fields": {"a": {"type": "text"}, "b": {"type": "text"}, "many": {"type": "set"}, "other": {"type": "set"}, "views": {"type": "counter"}}}`
	t = t.createCollection("exported_large", schema)
	t.applyOps(`"id": "u1", "initial": {"views": 5}, "set": {"a": ` + formatEscapedString(1, 750_000) + `, "b": ` + formatEscapedString(2, 750_000) + `}`)
	t.applyOps(`"id": "u1", "add": {"many": `+formatIDs(api.MaxSetElements)+`}`, `"id": "u1", "add": {"many": ["x"], "other": ["y"]}`)
	t.expectEqualCopy(schema, "id", "u1")
}

type writerFunc func([]byte)

func (w writerFunc) Write(text []byte) (int, error) {
	w(text)
	return len(text), nil
}

// checkExportUnderFaults kills the replicas of the last shard one after another.
func checkExportUnderFaults(t tester) {
	const entityCount = 100 // Their 48 MB fill several pages of each shard, and exceed the buffers of a socket.
	t = t.createCollection("exported_faults", videoSchema)
	for index := range entityCount {
		t.applyOps(fmt.Sprintf(`"id": "v%d", "set": {"caption": %s}`, index, formatEscapedString(index, 80_000)))
	}
	t.waitForEqualDigests()
	replicas := slices.DeleteFunc(t.getDigests().Shards[shardCount-1].Replicas, func(replica api.Replica) bool { return replica.Kind != api.ReplicaFull })
	slices.SortFunc(replicas, func(a, b api.Replica) int { return strings.Compare(a.Region, b.Region) })

	var text []byte
	connection, pageCount := clustertest.NewClient(t, t.cluster, "a"), 0
	_, err := connection.Export(t.Context(), t.collection, writerFunc(func(page []byte) {
		text, pageCount = append(text, page...), pageCount+1
		if pageCount < shardCount {
			t.applyOps(fmt.Sprintf(`"id": "new%d", "set": {"live": true}`, pageCount), fmt.Sprintf(`"id": "v%d", "set": {"live": true}`, pageCount))
		} else if pageCount == shardCount {
			assertion.RequireNoError(t.T, t.cluster.Kill(replicas[0].Node))
		}
	}))
	assertion.RequireNoError(t.T, err)
	for index := range entityCount {
		if lineCount := bytes.Count(text, fmt.Appendf(nil, `{"id":"v%d",`, index)); lineCount != 1 || pageCount <= shardCount {
			t.Errorf("v%d has %d lines in %d pages, expected 1 line and over %d pages", index, lineCount, pageCount, shardCount)
		}
	}

	response, err := http.Get(t.url + t.getExportPath("stale=include"))
	assertion.RequireNoError(t.T, err)
	defer response.Body.Close()
	for _, replica := range replicas[1:] {
		assertion.RequireNoError(t.T, t.cluster.Kill(replica.Node))
	}
	text, err = io.ReadAll(response.Body)
	lastLine := text[bytes.LastIndexByte(bytes.TrimSpace(text), '\n')+1:]
	if !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.HasPrefix(lastLine, []byte(`{"@error":{"code":"shard_missing"`)) {
		t.Errorf("the stream ends with %.200s and the error %v, expected shard_missing and no final chunk", lastLine, err)
	}

	path := filepath.Join(t.TempDir(), "videos.jsonl")
	assertion.RequireNoError(t.T, os.WriteFile(path, []byte("previous"), 0o600))
	t.runCommand(1, nil, "export", t.collection, "--output", path)
	content, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(filepath.Dir(path)); string(content) != "previous" || len(entries) != 1 {
		t.Errorf("after a failed export the directory has %v and the file has %.100q, expected no change", entries, content)
	}
	for _, replica := range replicas {
		assertion.RequireNoError(t.T, t.cluster.Restart(replica.Node))
	}
	t.healCluster()
}

// expectStaleExport requires that every shard is stale, and that the collection has only the entity v1.
func (t tester) expectStaleExport() {
	t.Helper()
	t.sendRequest("GET", t.getExportPath(""), "").expectError(503, api.CodeShardMissing, "stale=include")
	if text := t.runCommand(3, nil, "export", t.collection); !maps.Equal(t.countExportedIDs(text, "id"), map[string]int{"v1": 1}) {
		t.Errorf("the stale export is %s, expected v1", text)
	}
}
