package sink

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// applyTexts applies one message for each text. refuse returns the status and body of a write's response, or 0 to acknowledge it.
func applyTexts(t *testing.T, refuse func(body string) (int, string), texts ...string) (messages []Message, acknowledgedIDs []string, _ error) {
	var mutex sync.Mutex
	router := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		body, _ := io.ReadAll(request.Body)
		var batch api.WriteRequest
		if json.Unmarshal(body, &batch) != nil {
			return
		}
		if status, response := refuse(string(body)); status != 0 || batch.Visibility != api.VisibilityEventual {
			http.Error(writer, response, max(status, http.StatusBadRequest))
			return
		}
		for _, op := range batch.Ops {
			acknowledgedIDs = append(acknowledgedIDs, op.ID)
		}
		fmt.Fprintf(writer, `{"acknowledged": %d}`, len(batch.Ops))
	}))
	defer router.Close()
	database, err := client.New(client.Options{URLs: []string{router.URL}, RetryTimeout: time.Millisecond})
	assertion.RequireNoError(t, err)
	defer database.Close()
	for index, text := range texts {
		messages = append(messages, Message{Time: time.Now(), Key: fmt.Sprint(index), Data: []byte(text)})
	}
	applier := Applier{Database: database, Log: NewFailureLog(slog.New(slog.NewTextHandler(t.Output(), nil)))}
	err = applier.Apply(t.Context(), messages)
	return messages, acknowledgedIDs, err
}

func formatError(code api.Code, message string) string {
	return fmt.Sprintf(`{"error": {"code": %q, "message": %q}}`, code, message)
}

func TestFailuresOfTheClusterRejectNothing(t *testing.T) {
	t.Parallel()
	responses := []struct {
		status int
		body   string
	}{
		{400, formatError(api.CodeUnknownField, "visibility is an unknown key")}, {400, formatError(api.CodeUnknownField, "visibility is an unknown key")},
		{400, "a proxy's page"}, {404, formatError(api.CodeNotFound, "")}, {429, formatError(api.CodeOverloaded, "")}, {503, formatError(api.CodeDiskFull, "")},
		{400, formatError(api.CodeUnknownCollection, "the schema has not reached this router")},
	}
	messages, acknowledgedIDs, err := applyTexts(t, func(string) (int, string) {
		if len(responses) == 0 {
			return 0, ""
		}
		next := responses[0]
		responses = responses[1:]
		return next.status, next.body
	}, `{"id": "a"}`, `{"id": "b"}`)
	if err != nil || !slices.Equal(acknowledgedIDs, []string{"a", "b"}) || messages[0].Rejection != nil || messages[1].Rejection != nil {
		t.Errorf("acknowledged %v of %+v with the error %v, expected both messages", acknowledgedIDs, messages, err)
	}
}

func TestRefusalOfARequestRejectsOnlyItsCause(t *testing.T) {
	t.Parallel()
	deep := `{"id": "deep", "set": {"f": ` + strings.Repeat("[", 100) + strings.Repeat("]", 100) + `}}`
	messages, acknowledgedIDs, err := applyTexts(t, func(body string) (int, string) {
		if strings.Contains(body, "large") {
			return http.StatusRequestEntityTooLarge, formatError(api.CodeBodyTooLarge, "")
		}
		return 0, ""
	}, `{"id": "a"}`, `{"id": "large"}`, `{"id": "b"}`, deep, `{"id": "c"}`, `{"id": "typed", "collection": 1}`, `{"id": "d"}`)
	if err != nil || !slices.Equal(acknowledgedIDs, []string{"a", "b", "c", "d"}) {
		t.Errorf("acknowledged %v with the error %v, expected a, b, c and d", acknowledgedIDs, err)
	}
	for index, message := range messages {
		if (message.Rejection != nil) != (index%2 == 1) {
			t.Errorf("message %.40s has the rejection %+v", message.Data, message.Rejection)
		}
	}
}

func TestRejectionAfterAnUnknownOutcomeSaysSo(t *testing.T) {
	t.Parallel()
	status := http.StatusBadGateway
	messages, _, err := applyTexts(t, func(string) (int, string) {
		if status == http.StatusBadGateway {
			status = http.StatusBadRequest
			return http.StatusBadGateway, ""
		}
		return status, formatError(api.CodeLimitExceeded, "")
	}, `{"id": "a"}`)
	if rejection := messages[0].Rejection; err != nil || rejection == nil || rejection.Outcome != api.OutcomeUnknown {
		t.Errorf("rejection = %+v with the error %v, expected the outcome unknown", rejection, err)
	}
}

func TestRefusedTokenEndsTheWrite(t *testing.T) {
	messages, _, err := applyTexts(t, func(string) (int, string) { return http.StatusUnauthorized, formatError(api.CodeUnauthorized, "") }, `{"id": "a"}`)
	if client.GetCode(err) != api.CodeUnauthorized || messages[0].Rejection != nil {
		t.Errorf("error = %v and rejection = %+v, expected unauthorized and none", err, messages[0].Rejection)
	}
}

func TestOnlyEntitiesWithoutAnAssignmentSpanLanes(t *testing.T) {
	messages := make([]Message, 4*meanLaneSize)
	for index := range messages {
		messages[index].Data = fmt.Appendf(nil, `{"collection": "videos", "id": "v%d", "increment": {"views": 1}}`, index/7%2)
	}
	messages[len(messages)-1].Data = []byte(`{"collection": "videos", "id": "v1", "set": {"views": 0}}`)
	for index := range messages {
		assertion.RequireNoError(t, messages[index].prepareOp())
	}
	lanes, laneCounts := assignLanes(messages), map[string]int{}
	for _, lane := range lanes {
		for _, id := range []string{"v0", "v1"} {
			if slices.ContainsFunc(lane, func(message *Message) bool { return message.entityID == id }) {
				laneCounts[id]++
			}
		}
	}
	if laneCounts["v0"] != len(lanes) || laneCounts["v1"] != 1 {
		t.Errorf("the lanes of each entity are %v, expected %d for v0 and 1 for v1", laneCounts, len(lanes))
	}
}

// FuzzPrepareOp checks that a message cannot add an op to its batch, and that its members arrive unchanged beside an op_id.
func FuzzPrepareOp(f *testing.F) {
	for _, seed := range []string{`{"id":"a","increment":{"n":9007199254740993}}`, ` {"op_id":null,"id":"\u0061"}`, `{"id":"a"},{"id":"b"}`, `{"id":"a","op_id":"x"}`, `{}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message := Message{Time: time.Unix(1, 0), Key: "key", Data: data}
		if err := message.prepareOp(); err != nil {
			if ClassifyFailure(err) != Reject {
				t.Fatalf("%q gave the error %v, expected a rejection", data, err)
			}
			return
		}
		var original, prepared map[string]jsontext.Value
		assertion.RequireNoError(t, json.Unmarshal(data, &original))
		assertion.RequireNoError(t, json.Unmarshal(message.op, &prepared))
		if opID := string(original["op_id"]); opID == "" || opID == "null" || opID == `""` {
			original["op_id"] = fmt.Appendf(nil, "%q", client.DeriveOpID(message.Time, message.Key))
		}
		for key, value := range original {
			actual := prepared[key]
			if value.Compact() != nil || actual.Compact() != nil || string(value) != string(actual) || len(original) != len(prepared) {
				t.Fatalf("%q became %q", data, message.op)
			}
		}
	})
}

func TestMessagesThatTheClientRefusesSplitNoRequest(t *testing.T) {
	t.Parallel()
	requestCount := 0
	texts := slices.Repeat([]string{`{"id": "valid"}`, `{"id": "invalid", "op_id": 5}`}, 20)
	_, acknowledgedIDs, err := applyTexts(t, func(string) (int, string) { requestCount++; return 0, "" }, texts...)
	if err != nil || len(acknowledgedIDs) != 20 || requestCount != 1 {
		t.Errorf("acknowledged %d ops in %d requests with the error %v, expected 20 in 1", len(acknowledgedIDs), requestCount, err)
	}
}
