package cli

import (
	"bytes"
	"regexp"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// droppedValuePattern matches "POINTER VALUE" for the values that a router refuses, and that api.QueryRequest encodes as a default.
var droppedValuePattern = regexp.MustCompile(`^/(?:(?:limit|deadline_ms|text_match/min_words|diversity(?:/\d+)?/max_hits) -?0|(?:rerank/parameters|explore/positions|similarity/to)/\S+ null|(?:rank_profile|boost_mode|stale) |(?:sources|filters|explore/filters)/\d+(?: null|/(?:field|in_viewer|not_in_viewer|weighted_by_viewer) ))$`)

// decodeQuery refuses a value that would be sent as another query.
func decodeQuery(value jsontext.Value, query *api.QueryRequest) error {
	if err := decodeRequest(value, query); err != nil {
		return err
	}
	var members struct {
		PageAfter map[string]any `json:"page_after"`
	}
	if json.Unmarshal(value, &members) == nil && query.PageAfter != nil && members.PageAfter["score"] == nil {
		return api.Errorf(api.CodeMissingKey, `"/page_after" lacks "score"`)
	}
	for decoder := jsontext.NewDecoder(bytes.NewReader(value)); ; {
		token, err := decoder.ReadToken()
		if err != nil {
			return nil // decodeRequest has validated the syntax.
		}
		if text, pointer := token.String(), decoder.StackPointer(); droppedValuePattern.MatchString(string(pointer) + " " + text) {
			return api.Errorf(api.CodeInvalidValue, "%q is empty, 0 or null; give it a value or leave it out", pointer)
		}
	}
}
