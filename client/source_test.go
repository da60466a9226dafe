package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
)

func TestEmptyTextOfASourceIsSent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); request.Method == http.MethodPost && strings.Count(string(body), `"text"`) != 1 {
			t.Errorf("body = %s, expected a text only in the first source", body)
		}
		fmt.Fprint(writer, `{"hits": []}`)
	}))
	defer server.Close()
	database, err := New(Options{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	sources := []api.Source{{Field: "title"}, {Field: "topics", In: []any{}}, {Field: "creator", InViewer: "follows"}, {}}
	if _, err = database.Query(t.Context(), api.QueryRequest{Collection: "videos", Sources: sources, DeadlineMS: 20_000}); err != nil || sources[0].Text != "" {
		t.Errorf("error = %v with the sources %+v, expected nil and no change", err, sources)
	}
}
