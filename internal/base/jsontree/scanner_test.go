package jsontree

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

const testDepth = 4

var usualTexts = []string{
	`{"collection":"videos","limit":50,"sources":[{"field":"topics","in":["a","é"],"boost":-1.5e+3},{}],"explain":true}`,
	" {\n\t\"a\" : [ 0 , 0.25 , 1E9 , null , false , [ ] ] ,\r\"\" : { \"a\" : \"a longer string than a word\" } } ",
	`{"ab":1,"ac":{"ab":2},"b":3,"a":[[[4]]]}`, `""`, `-0`,
}

// checkScanner reports whether the scanner accepts text, and fails unless jsontext then gives the same nodes.
func checkScanner(t *testing.T, text []byte) (isScanned bool) {
	scanned, expected := Document{text: text, hasEscapes: bytes.IndexByte(text, '\\') >= 0}, Document{text: text}
	if !scanned.scanText(testDepth) {
		return false
	}
	if err := expected.tokenizeText(testDepth); err != nil || !slices.Equal(scanned.nodes, expected.nodes) {
		t.Fatalf("text %q has the nodes %v, expected %v with error %v", text, scanned.nodes, expected.nodes, err)
	}
	return true
}

func TestScannerAgreesWithJSONText(t *testing.T) {
	const alphabet = "{}[]\",:0123456789.eE+-abctfn \t\n\x00\x1f\x7f\xc3\\"
	random := rand.New(rand.NewPCG(1, 0))
	for _, usual := range usualTexts {
		if !checkScanner(t, []byte(usual)) {
			t.Errorf("the scanner declined %q", usual)
		}
		for range 20_000 {
			text := []byte(usual)
			for range 1 + random.IntN(2) {
				start := random.IntN(len(text) + 1)
				text = slices.Replace(text, start, min(start+random.IntN(3), len(text)), []byte{alphabet[random.IntN(len(alphabet))]}[:random.IntN(2)]...)
			}
			checkScanner(t, text)
		}
	}
}

func FuzzScanner(f *testing.F) {
	for _, text := range usualTexts {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) { checkScanner(t, text) })
}
