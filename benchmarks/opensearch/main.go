// Command opensearch sends the same searches and counter updates to a running feeddb cluster or OpenSearch node,
// and reports the CPU time of its processes. benchmarks/compare-opensearch.sh runs both systems.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/spf13/pflag"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// system is a database under test. Its methods are safe for concurrent use.
type system interface {
	createCollection() error
	// writeOps applies uploads and increments durably. They need not be visible when it returns.
	writeOps(ops []workload.Op) error
	// search returns the number of hits of a complete answer.
	search(query *workload.Query) (hitCount int, err error)
}

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "opensearch benchmark:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	name := pflag.String("system", "feeddb", "feeddb, opensearch-sorted or opensearch-scored")
	url := pflag.String("url", "", "URL of a router or of the OpenSearch node")
	itemCount := pflag.Int("items", 200_000, "item count")
	loadsItems := pflag.Bool("load", false, "create the collection and load the items, instead of measuring")
	kind := pflag.String("queries", "autocomplete", "search, autocomplete or typos")
	var trial trial
	pflag.IntSliceVar(&trial.processIDs, "pids", nil, "ids of all server processes")
	pflag.Float64Var(&trial.queryRate, "rate", 200, "queries per second")
	pflag.Float64Var(&trial.opsPerQuery, "ops-per-query", workload.OpsPerQuery, "increments for each query")
	pflag.DurationVar(&trial.duration, "duration", 20*time.Second, "length of the measurement")
	pflag.Parse()

	generator, err := workload.New(workload.Config{Seed: 1, ItemCount: *itemCount, Epoch: time.Now().Truncate(24 * time.Hour), ExtraFields: workload.FuzzyCaption})
	if err != nil {
		return err
	}
	trial.generator = generator
	trial.target = map[string]system{
		"feeddb": &feedDB{*url, generator}, "opensearch-sorted": &openSearch{*url, generator, false}, "opensearch-scored": &openSearch{*url, generator, true},
	}[*name]
	trial.drawQuery = map[string]func(*workload.Random) workload.Query{
		"search": generator.DrawSearchQuery, "autocomplete": generator.DrawAutocompleteQuery, "typos": generator.DrawTypoQuery,
	}[*kind]
	if trial.target == nil || trial.drawQuery == nil {
		return fmt.Errorf("--system is %q and --queries %q; see --help for their values", *name, *kind)
	}
	if *loadsItems {
		return loadItems(trial.target, *itemCount)
	}
	summary, err := trial.measure()
	if err == nil {
		fmt.Printf("%-17s %-12s %s\n", *name, *kind, summary)
	}
	return err
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxConcurrency, DisableCompression: true}, Timeout: time.Minute}

// sendRequest decodes the body of a successful response into response.
func sendRequest(method, url, contentType string, body []byte, response any) error {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", contentType)
	reply, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if err != nil {
		return err
	}
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s gave status %d: %.500s", method, url, reply.StatusCode, text)
	}
	return json.Unmarshal(text, response)
}
