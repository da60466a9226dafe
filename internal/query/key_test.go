package query

import "testing"

func TestKeyListFindsExactlyItsKeys(t *testing.T) {
	const spacing = 1 << 57 // Half of the keys have the top bit set.
	for length := range uint64(60) {
		var keys []uint64
		for index := range length {
			keys = append(keys, (2*index+1)*spacing)
		}
		list := NewKeyList(keys...)
		for probe := range 2*length + 2 {
			expected := probe%2 == 1 && probe < 2*length
			if index, found := list.Search(probe * spacing); found != expected || index != int(probe/2) || list.Contains(probe*spacing) != expected {
				t.Fatalf("length %d, probe %d: Search = (%d, %t) or Contains is wrong, expected (%d, %t)", length, probe, index, found, probe/2, expected)
			}
		}
	}
}
