package history

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

var sampleEvents = []Event{
	{Start: 1, End: 9, Exchange: &Exchange{Kind: KindQuery, Status: 200, Response: []byte(`{"total":1152921504606846977}`)}},
	{Start: 2, End: 3, Pause: true},
}

// recordSample returns a file that holds sampleEvents in the order of their ends.
func recordSample(t testing.TB) []byte {
	path := filepath.Join(t.TempDir(), "history")
	recorder, err := Create(path, Header{ShardCount: 4})
	if err != nil {
		t.Fatal(err)
	}
	recorder.Record(sampleEvents[1])
	recorder.Record(sampleEvents[0])
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestDecodeReturnsEventsInOrderOfStart(t *testing.T) {
	decoded, err := Decode(bytes.NewReader(recordSample(t)))
	if err != nil || !reflect.DeepEqual(decoded.Events, sampleEvents) {
		t.Errorf("Decode returned %+v, %v; expected the events %+v", decoded, err, sampleEvents)
	}
}

func TestDecodeRefusesTruncatedFile(t *testing.T) {
	content := recordSample(t)
	for size := range content {
		if _, err := Decode(bytes.NewReader(content[:size])); err == nil {
			t.Errorf("Decode accepted the first %d of %d bytes", size, len(content))
		}
	}
}
