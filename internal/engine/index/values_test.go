package index

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestReadValuesReturnsTheBytesOfPut(t *testing.T) {
	values := []schema.Value{
		schema.CounterValue(-3), schema.NumberValue(math.Copysign(0, -1)), schema.NumberValue(0), schema.BooleanValue(false), schema.BooleanValue(true),
		schema.TimestampValue(time.Unix(0, 0)), schema.TimestampValue(time.Unix(-5, 0)), schema.KeywordsValue(), schema.KeywordsValue("a", ""),
		schema.StringValue(schema.TypeKeyword, ""), schema.StringValue(schema.TypeText, "two words"), schema.StringValue(schema.TypeJSON, "[1]"),
		schema.TimestampValue(time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)).WithScoreTime(1000),
	}
	collection := &schema.Collection{Name: "items", Version: 1}
	for position, value := range values {
		collection.Fields = append(collection.Fields, schema.Field{Name: fmt.Sprint("f", position), Type: value.Type()})
	}
	collection.Fields, values = append(collection.Fields, schema.Field{Name: "set", Type: schema.TypeSet}), append(values, nil)
	created, err := New(collection, Options{ShardCount: 1})
	assertion.RequireNoError(t, err)
	defer created.Close()
	var actual Values
	for absentField := 1; absentField < len(values); absentField++ {
		expected := slices.Clone(values)
		expected[absentField] = nil
		created.Put([]byte("id"), expected)
		if !created.ReadValues([]byte("id"), &actual) || !slices.EqualFunc(actual.ByField, expected, func(a, b schema.Value) bool { return bytes.Equal(a, b) }) {
			t.Errorf("ReadValues = %x, expected %x", actual.ByField, expected)
		}
	}
}
