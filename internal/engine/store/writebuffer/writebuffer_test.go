package writebuffer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestBufferMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var buffer Buffer
	operands, replaced := map[string][]string{}, map[string]bool{}
	for step := range 20_000 {
		key := strings.Repeat("k", random.IntN(3)*10) + fmt.Sprint(random.IntN(1000)) + strings.Repeat("\x00", random.IntN(2))
		if _, exists := operands[key]; exists != (buffer.Find([]byte(key)) != 0) {
			t.Fatalf("step %d: key %q: found = %t, expected %t", step, key, !exists, exists)
		}
		record := buffer.Insert([]byte(key))
		if random.IntN(10) == 0 {
			buffer.Replace(record)
			operands[key], replaced[key] = nil, true
		}
		data := strings.Repeat(fmt.Sprint(step), random.IntN(1<<random.IntN(14)+1)/(1+step%7))
		copy(buffer.AddOperand(record, len(data)), data)
		operands[key] = slices.Insert(operands[key], 0, data)
	}
	var keys []string
	for record := range buffer.SortedRecords() {
		key := string(buffer.Key(record))
		keys = append(keys, key)
		var actual []string
		for operand := range buffer.Operands(record, 0) {
			actual = append(actual, string(operand))
		}
		if !slices.Equal(actual, operands[key]) || buffer.IsReplaced(record) != replaced[key] {
			t.Fatalf("key %q: operands %.20q and replaced %t, expected %.20q and %t", key, actual, buffer.IsReplaced(record), operands[key], replaced[key])
		}
		if newer := slices.Collect(buffer.Operands(record, buffer.Newest(record))); len(newer) > 0 {
			t.Fatalf("key %q has %d operands after its newest", key, len(newer))
		}
	}
	if !slices.Equal(keys, slices.Sorted(maps.Keys(operands))) {
		t.Errorf("the %d sorted keys differ from the %d inserted ones", len(keys), len(operands))
	}
}
