package client

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestBatchCountsOnceHoweverItIsSentOrSaved(t *testing.T) {
	router := newFakeRouter()
	client := newTestClient(t, Options{}, router.ServeHTTP)
	ops, expected := generateOps(rand.New(rand.NewPCG(1, 0)), 60)
	batch, err := client.NewBatch(t.Context(), ops...)
	if err != nil || batch.Len() != len(ops) || ops[0].OpID != "" {
		t.Fatalf("error = %v and the caller's op id = %q, expected neither", err, ops[0].OpID)
	}
	if _, err := newLossyClient(t, router).WriteBatch(t.Context(), batch); err == nil {
		t.Fatal("a write succeeded without a response")
	}
	var fromJSON, fromGob Batch
	var buffer bytes.Buffer
	encoded, err := json.Marshal(batch)
	if err = errors.Join(err, json.Unmarshal(encoded, &fromJSON), gob.NewEncoder(&buffer).Encode(batch), gob.NewDecoder(&buffer).Decode(&fromGob)); err != nil {
		t.Fatal(err)
	}
	var calls sync.WaitGroup
	for _, sent := range []*Batch{batch, batch, &fromJSON, &fromJSON, &fromGob} {
		calls.Go(func() {
			if _, err := client.WriteBatch(t.Context(), sent); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	if !maps.Equal(router.entities, expected) || len(router.opIDs) != len(ops) || len(router.requests) != 6 {
		t.Errorf("entities %v from %d op ids in %d requests, expected %v from %d in 6", router.entities, len(router.opIDs), len(router.requests), expected, len(ops))
	}
}

func TestBatchHasTheClusterTimeOrElseTheLocalTime(t *testing.T) {
	router := newFakeRouter()
	router.clockOffset = 48 * time.Hour
	for offset, handlers := range map[time.Duration][]http.HandlerFunc{router.clockOffset: {abortConnection, router.ServeHTTP}, 0: {abortConnection}} {
		batch, err := newTestClient(t, Options{}, handlers...).NewBatch(t.Context(), newView("v1"))
		if err != nil {
			t.Fatal(err)
		}
		if opID := batch.ops[0].opID; opID < DeriveOpID(time.Now().Add(offset-time.Minute), "") || opID > DeriveOpID(time.Now().Add(offset+time.Minute), "") {
			t.Errorf("op id %s, expected a time %v from now", opID, offset)
		}
	}
}

func TestLoadingRefusesWhatIsNotASavedBatch(t *testing.T) {
	for text, expected := range map[string]string{
		`{"ops": [{"collection": "videos", "id": "v1", "increment": {"views": 1}}]}`: "ops[0]: op_id_required",
		`{"ops": [null]}`:           "ops[0]: op_id_required",
		`{}`:                        "ops is absent",
		`{"ops": [], "after": "1"}`: "after",
	} {
		if err := new(Batch).UnmarshalJSON([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", text, err, expected)
		}
	}
}

func FuzzLoadedBatchIsSavedUnchanged(f *testing.F) {
	batch, _ := NewBatchAt(time.Unix(1, 0), api.Op{ID: "<v1>", Set: map[string]any{"ratio": json.RawMessage("1.0")}, Increment: map[string]int64{"views": math.MaxInt64}})
	batch.Visibility = api.VisibilityEventual
	seed, _ := batch.MarshalJSON()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text []byte) {
		var first, second Batch
		if first.UnmarshalJSON(text) != nil {
			return
		}
		saved, err := first.MarshalJSON()
		err = errors.Join(err, second.UnmarshalJSON(saved))
		if resaved, _ := second.MarshalJSON(); err != nil || !bytes.Equal(saved, resaved) || bytes.Equal(text, seed) && !bytes.Equal(saved, seed) {
			t.Errorf("%s is saved as %s and then as %s, with the error %v", text, saved, resaved, err)
		}
	})
}

// listWriteForms returns each way to write one view with visibility.
func listWriteForms(t *testing.T, visibility api.Visibility) map[string]func(*Client) error {
	return map[string]func(*Client) error{
		"WriteWithOptions": func(client *Client) error {
			_, err := client.WriteWithOptions(t.Context(), WriteOptions{Visibility: visibility}, newView("v1"))
			return err
		},
		"WriteBatch": func(client *Client) error {
			batch, _ := client.NewBatch(t.Context(), newView("v1"))
			batch.Visibility = visibility
			_, err := client.WriteBatch(t.Context(), batch)
			return err
		},
		"Writer": func(client *Client) error {
			writer := client.NewWriter(t.Context(), WriterOptions{Visibility: visibility})
			return errors.Join(writer.Add(newView("v1")), writer.Close())
		},
	}
}

func TestOlderRouterRefusesOnlyAVisibilityThatIsSet(t *testing.T) {
	olderRouter := handleWritesWith(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); bytes.Contains(body, []byte("visibility")) {
			respondWith(400, `{"error": {"code": "unknown_field", "message": "visibility is an unknown key; expected one of after, ops"}}`)(writer, request)
		} else {
			respondWith(200, `{"acknowledged": 1}`)(writer, request)
		}
	})
	for _, visibility := range []api.Visibility{"", api.VisibilityImmediate, api.VisibilityEventual} {
		for name, writeView := range listWriteForms(t, visibility) {
			err := writeView(newTestClient(t, Options{RetryTimeout: time.Millisecond}, olderRouter))
			opError, _ := errors.AsType[*OpError](err)
			if visibility == "" && err != nil || visibility != "" && (!errors.Is(err, ErrVisibilityUnsupported) || opError.Outcome != api.OutcomeRefused || !GetCode(err).IsRetryable()) {
				t.Errorf("%s with the visibility %q: error = %v, expected a retryable refusal only if it is set", name, visibility, err)
			}
			upgraded := newFakeRouter()
			if err := writeView(newTestClient(t, Options{}, olderRouter, upgraded.ServeHTTP)); err != nil || visibility != "" && upgraded.requests[0].Visibility != visibility {
				t.Errorf("%s with the visibility %q: error = %v and requests %v, expected a write through the upgraded router", name, visibility, err, upgraded.requests)
			}
		}
	}
}
