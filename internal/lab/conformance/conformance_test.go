// Package conformance tests a real cluster against api/openapi.yaml and docs/api.md.
package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"
)

const (
	shardCount = 16
	deadlineMS = 20_000 // Long enough for a busy machine.
)

// TestConformance sends plain HTTP to a real cluster. Every response, and every request that the
// server accepts, must agree with openapi.yaml, and every operation of that file must be called.
func TestConformance(t *testing.T) {
	specification := loadSpecification(t)
	routes, err := gorillamux.NewRouter(specification)
	assertion.RequireNoError(t, err)
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1, ShardCount: shardCount, Network: "none"})
	calledOperations := map[string]bool{}
	for _, step := range []struct {
		name string
		run  func(tester)
	}{
		{"schemas", checkSchemas}, {"schema defaults", checkSchemaDefaults}, {"invalid schemas", checkInvalidSchemas},
		{"field types", checkFieldTypes}, {"counters", checkCounters}, {"lifecycle", checkLifecycle}, {"late attempts", checkLateAttempts}, {"invalid writes", checkInvalidWrites},
		{"hidden ops", checkHiddenOps}, {"increments", checkIncrements},
		{"matching", checkMatching}, {"ranking", checkRanking}, {"future timestamps", checkFutureTimestamps},
		{"decayed counters", checkDecayedCounters}, {"rates", checkRates}, {"weights", checkWeights}, {"weighted sources", checkWeightedSources},
		{"vectors", checkVectors}, {"similarity", checkSimilarity}, {"short page with similarity", checkShortSimilarPage},
		{"text", checkText}, {"text match", checkTextMatch}, {"random text matches", checkTextMatchEqualsBruteForce}, {"invalid queries", checkInvalidQueries},
		{"viewer lifecycle", checkViewerLifecycle}, {"scrolling", checkScrolling}, {"answer size", checkAnswerSize}, {"long values", checkLongValuesOfEachType},
		{"composed pages", checkComposedPages}, {"reranked pages", checkRerankedPages}, {"explored pages", checkExploredPages},
		{"counts and omissions", checkCountsAndOmissions}, {"counts with similarity", checkCountsWithSimilarity}, {"large counts", checkLargeCounts},
		{"retention", checkRetention}, {"deleted entities", checkDeletedReads}, {"deleted collections", checkCollectionDeletion},
		{"limits", checkLimits}, {"paths", checkPaths}, {"cluster", checkCluster}, {"backup", checkBackup},
		{"exported values", checkExportedValues}, {"export of a large entity", checkExportOfLargeEntity}, {"export under faults", checkExportUnderFaults},
		{"split", checkSplit}, {"missing shards", checkMissingShards},
	} {
		t.Run(step.name, func(t *testing.T) {
			step.run(tester{T: t, cluster: cluster, routes: routes, calledOperations: calledOperations}.inRegion("a"))
		})
	}
	t.Run("every operation is called", func(t *testing.T) {
		for _, path := range specification.Paths.Map() {
			for _, operation := range path.Operations() {
				if !calledOperations[operation.OperationID] {
					t.Errorf("no step calls %s", operation.OperationID)
				}
			}
		}
	})
}

// tester sends requests to one node, about one collection.
type tester struct {
	*testing.T
	cluster          *localcluster.Cluster
	routes           routers.Router
	calledOperations map[string]bool
	url, collection  string
}

func (t tester) inRegion(region string) tester {
	t.url = t.cluster.GetRouterURLs(region)[0]
	return t
}

type reply struct {
	t           *testing.T
	description string
	status      int
	body        []byte
}

func (t tester) sendRequest(method, path, body string) reply {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, t.url+path, strings.NewReader(body))
	assertion.RequireNoError(t.T, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	assertion.RequireNoError(t.T, err)
	defer response.Body.Close()
	result := reply{t: t.T, status: response.StatusCode}
	result.body, err = io.ReadAll(response.Body)
	assertion.RequireNoError(t.T, err)
	result.description = fmt.Sprintf("%s %.100s %.400s\ngave %d %.1000s", method, path, body, result.status, result.body)
	request.Body = io.NopCloser(strings.NewReader(body))
	if err := t.validateExchange(request, response, result.body); err != nil {
		t.Errorf("%s\nwhich violates openapi.yaml: %.500v", result.description, err)
	}
	return result
}

func (t tester) validateExchange(request *http.Request, response *http.Response, responseBody []byte) error {
	route, parameters, err := t.routes.FindRoute(request)
	if err != nil {
		if response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusMethodNotAllowed {
			return nil
		}
		return err
	}
	t.calledOperations[route.Operation.OperationID] = true
	options := &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
	if response.StatusCode == http.StatusOK {
		if err := openapi3filter.ValidateRequest(t.Context(), input); err != nil {
			return err
		}
	}
	output := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Options: options}
	return openapi3filter.ValidateResponse(t.Context(), output.SetBodyBytes(responseBody))
}

// createCollection returns a tester for a new collection.
func (t tester) createCollection(name, schema string) tester {
	t.Helper()
	t.sendRequest("PUT", "/v1/collections/"+name, schema).expectJSON(200, `{}`)
	t.collection = name
	return t
}

// sendOps sends a batch. Each op is given as its members other than "collection".
func (t tester) sendOps(ops ...string) reply {
	t.Helper()
	prefix := fmt.Sprintf(`{"collection": %q, `, t.collection)
	return t.sendRequest("POST", "/v1/write", `{"ops": [`+prefix+strings.Join(ops, "}, "+prefix)+`}]}`)
}

func (t tester) applyOps(ops ...string) {
	t.Helper()
	t.sendOps(ops...).expectJSON(200, fmt.Sprintf(`{"acknowledged": %d}`, len(ops)))
}

// sendQuery sends a query, given as its members other than "collection" and "deadline_ms".
func (t tester) sendQuery(members string) reply {
	t.Helper()
	body := fmt.Sprintf(`{"collection": %q, "deadline_ms": %d, %s`, t.collection, deadlineMS, members)
	return t.sendRequest("POST", "/v1/query", strings.TrimSuffix(body, ", ")+"}")
}

// readEntity takes a percent-encoded id.
func (t tester) readEntity(id string) reply {
	t.Helper()
	return t.sendRequest("GET", fmt.Sprintf("/v1/collections/%s/entities/%s?deadline_ms=%d", t.collection, id, deadlineMS), "")
}

// expectHits checks that a query has a complete answer with the given space-separated ids, in order.
func (t tester) expectHits(members, expectedIDs string) {
	t.Helper()
	var hits []string
	for id := range strings.FieldsSeq(expectedIDs) {
		hits = append(hits, fmt.Sprintf(`{"id": %q}`, id))
	}
	t.sendQuery(members).expectJSON(200, `{"hits": [`+strings.Join(hits, ", ")+`], "degraded": false, "missing_shards": [], "stale_shards": []}`)
}

func (t tester) waitUntil(description string, isDone func() bool) {
	t.Helper()
	assertion.WaitUntil(t, time.Minute, description, isDone)
}

func decodeJSON[T any](t *testing.T, text []byte) (value T) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	assertion.RequireNoError(t, decoder.Decode(&value))
	return value
}

// matchesPattern compares JSON values. An object may have keys that pattern lacks; null requires an absent key.
func matchesPattern(actual, pattern any) bool {
	switch pattern := pattern.(type) {
	case map[string]any:
		object, isMatch := actual.(map[string]any)
		for key, value := range pattern {
			member, isPresent := object[key]
			isMatch = isMatch && isPresent == (value != nil) && matchesPattern(member, value)
		}
		return isMatch
	case []any:
		array, isArray := actual.([]any)
		return isArray && slices.EqualFunc(array, pattern, matchesPattern)
	default:
		return reflect.DeepEqual(actual, pattern)
	}
}

func (r reply) hasJSON(pattern string) bool {
	r.t.Helper()
	return matchesPattern(decodeJSON[any](r.t, r.body), decodeJSON[any](r.t, []byte(pattern)))
}

func (r reply) expectJSON(status int, pattern string) reply {
	r.t.Helper()
	if r.status != status || !r.hasJSON(pattern) {
		r.t.Errorf("%s\nexpected %d %.1000s", r.description, status, pattern)
	}
	return r
}

// expectError also checks that the message has each of messageParts.
func (r reply) expectError(status int, code api.Code, messageParts ...string) reply {
	r.t.Helper()
	r.expectJSON(status, fmt.Sprintf(`{"error": {"code": %q}}`, code))
	message := decodeJSON[struct{ Error api.Error }](r.t, r.body).Error.Message
	for _, part := range messageParts {
		if !strings.Contains(message, part) {
			r.t.Errorf("%s\nexpected %q in the message", r.description, part)
		}
	}
	return r
}

// invalidInput is a part of a request with the error that it must give.
type invalidInput struct {
	text         string
	code         api.Code
	messageParts string // Separated by spaces: the parameter and its value.
}

func (r reply) expectRefusalOf(input invalidInput) reply {
	r.t.Helper()
	return r.expectError(400, input.code, strings.Fields(input.messageParts)...)
}
