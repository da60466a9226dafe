package history

import (
	"strings"
	"time"
)

// A run also creates, extends and deletes one collection with retention, again and again. Each *generation* of it has
// a field of its own, which every write and query names, so only a router with that generation accepts them.
const (
	KindCreateGeneration Kind = "create_generation"
	KindRaiseMaxAge      Kind = "raise_max_age"
	KindDeleteGeneration Kind = "delete_generation"
	KindWriteGeneration  Kind = "write_generation"
	KindQueryGeneration  Kind = "query_generation"
)

const (
	// FieldPosted is the retention field. One op assigns it, and may be followed by a delete in the same batch.
	FieldPosted = "posted"
	// A generation starts with InitialMaxAge, which is then raised to RaisedMaxAge.
	InitialMaxAge = 15 * time.Second
	RaisedMaxAge  = time.Hour
)

// GetGeneration returns the generation's field, with which the id of each of its entities starts.
func GetGeneration(id string) string {
	generation, _, _ := strings.Cut(id, "-")
	return generation
}
