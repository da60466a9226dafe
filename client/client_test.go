package client

import (
	"net/http"
	"testing"

	"github.com/feeddb/feeddb/api"
)

func TestRequestIDIsSentIfItIsPrintable(t *testing.T) {
	ids := make(chan string, 1)
	client := newTestClient(t, Options{}, func(_ http.ResponseWriter, request *http.Request) { ids <- request.Header.Get(api.HeaderRequestID) })
	for id, expected := range map[string]string{"trace 7": "trace 7", "a\r\nb": ""} {
		if _, err := client.GetStatus(WithRequestID(t.Context(), id)); err != nil {
			t.Fatal(err)
		}
		if actual := <-ids; actual != expected {
			t.Errorf("id %q: header = %q, expected %q", id, actual, expected)
		}
	}
}

func TestPutSchemaIfVersionSendsVersionZero(t *testing.T) {
	client := newTestClient(t, Options{}, handleWritesWith(func(writer http.ResponseWriter, request *http.Request) {
		if actual, expected := request.Method+" "+request.RequestURI, "PUT /v1/collections/videos?if_version=0"; actual != expected {
			t.Errorf("request = %q, expected %q", actual, expected)
		}
		respondWith(http.StatusOK, `{"version": 1}`)(writer, request)
	}))
	if schema, err := client.PutSchemaIfVersion(t.Context(), "videos", api.Schema{}, 0); err != nil || schema.Version != 1 {
		t.Errorf("schema %+v, error %v, expected version 1", schema, err)
	}
}
