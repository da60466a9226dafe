package client

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/google/uuid"
)

// The Python client's tests read the same vectors.
func TestDeriveOpIDMatchesVectors(t *testing.T) {
	text, err := os.ReadFile("testdata/op_ids.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors []struct {
		EventTime time.Time `json:"event_time"`
		Key       string    `json:"key"`
		OpID      string    `json:"op_id"`
	}
	if err := json.Unmarshal(text, &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("decoded %d vectors: %v", len(vectors), err)
	}
	for _, vector := range vectors {
		if opID := DeriveOpID(vector.EventTime, vector.Key); opID != vector.OpID {
			t.Errorf("DeriveOpID(%s, %q) = %s, expected %s", vector.EventTime, vector.Key, opID, vector.OpID)
		}
	}
}

func TestNewOpIDIsAUniqueCurrentUUIDv7(t *testing.T) {
	before := time.Now().Truncate(time.Millisecond)
	opID := uuid.MustParse(NewOpID())
	created := time.Unix(opID.Time().UnixTime())
	if opID.Version() != 7 || opID.Variant() != uuid.RFC4122 || created.Before(before) || created.After(time.Now()) {
		t.Errorf("%s has version %d, variant %s and time %s", opID, opID.Version(), opID.Variant(), created)
	}
	if NewOpID() == opID.String() {
		t.Errorf("%s was generated twice", opID)
	}
}
