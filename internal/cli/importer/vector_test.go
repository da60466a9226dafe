package importer

import (
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
)

func TestVectorIsReadInEveryNotation(t *testing.T) {
	expected := api.Vector{0.5, -2, 1e-3}
	for _, text := range []string{"[0.5, -2, 1e-3]", "[ 0.5 -2.\n 0.001]", "{0.5,-2,0.001}", "(0.5, -2, 0.001)", "c(0.5, -2, 0.001)", "0.5|-2|0.001", expected.Base64()} {
		if actual, err := ParseVector(text, 3); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%q gives %v and error %v, expected %v", text, actual, err, expected)
		}
	}
	for text, cause := range map[string]string{
		"[1, 2]": "2 numbers, but the field has 3", api.Vector{1}.Base64(): "1 numbers", "[0, 0, 0]": "every number is 0",
		"[1, nan, 2]": "NaN", "[1, 1e39, 2]": "float32", "[1 ... 2]": "abridged", `["a", 1, 2]`: "expected numbers", "[]": "0 numbers",
	} {
		if _, err := ParseVector(text, 3); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives the error %v, expected one with %q", text, err, cause)
		}
	}
}

func FuzzParseVector(f *testing.F) {
	f.Add("[1, 2, 3]")
	f.Add(api.Vector{1, 2, 3}.Base64())
	f.Fuzz(func(t *testing.T, text string) {
		if numbers, err := ParseVector(text, 3); err == nil && len(numbers) != 3 {
			t.Errorf("%q gives %v, expected 3 numbers", text, numbers)
		}
	})
}
