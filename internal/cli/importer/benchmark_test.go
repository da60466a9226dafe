package importer

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/client"
)

// BenchmarkImport measures the time per row against a router that only acknowledges, after a round trip to a near region.
func BenchmarkImport(b *testing.B) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); request.URL.Path == "/v1/increments" {
			fmt.Fprint(writer, `{"counters": [], "max_lag_ms": 0}`) // The router's own region answers.
		} else if len(body) > 0 {
			time.Sleep(12 * time.Millisecond)
			fmt.Fprintf(writer, `{"acknowledged": %d}`, bytes.Count(body, []byte(`{"collection"`)))
		} else {
			json.NewEncoder(writer).Encode(testSchema)
		}
	}))
	defer server.Close()
	cluster, err := client.New(client.Options{URLs: []string{server.URL}})
	if err != nil {
		b.Fatal(err)
	}
	for _, format := range []struct{ name, header, row string }{
		{"CSV", "id,caption,topics,view_count,rating,created_at\n", "v%d,a cat plays the piano in the morning,cats|music,1200,4.5,2024-03-25T14:05:00Z\n"},
		{"JSONLines", "", `{"id":"v%d","caption":"a cat plays the piano in the morning","topics":["cats","music"],"view_count":1200,"rating":4.5,"created_at":"2024-03-25T14:05:00Z"}` + "\n"},
	} {
		b.Run(format.name, func(b *testing.B) {
			var rows bytes.Buffer
			for index := range b.N {
				fmt.Fprintf(&rows, format.row, index)
			}
			b.ResetTimer()
			options := Options{Collection: "videos", Writer: client.WriterOptions{Concurrency: 8}}
			if result, err := Import(b.Context(), cluster, io.MultiReader(strings.NewReader(format.header), &rows), options); err != nil || result.ImportedRows != b.N {
				b.Fatalf("result %+v, error %v", result, err)
			}
		})
	}
}
