package jsontree

import (
	"slices"
	"testing"
)

const testDepth = 3

var usualTexts = []string{
	`{"a": [1, -0.5e+3, 2E1, true, false, null], "ab": {"a": "a string of over eight bytes"}, "": ""}`, " [ ]\r\n", `{}`, `"猫と犬の動画"`, `0`,
}

func TestScannerAcceptsUsualTexts(t *testing.T) {
	for _, text := range usualTexts {
		if document := (Document{text: []byte(text)}); !document.scanText(testDepth) {
			t.Errorf("scanText(%q) = false, expected true", text)
		}
	}
}

func FuzzScannerAgreesWithTokenizer(f *testing.F) {
	for _, text := range append([]string{
		``, `[1,]`, `[,1]`, `[1}`, `{"a":1,"a":2}`, `{"a":1,"\u0061":2}`, `{"a"}`, `{"a":}`, `{1:1}`, `[[[[]]]]`, `01`, `-`, `1.`, `1e`, `1 1`, `truex`,
		`"a`, "\"a\tb\"", "\"0123456789\n\"", `"0123456\"`, "\"\xff\"", "[\x00]", `:{"`,
	}, usualTexts...) {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		scanned, tokenized := Document{text: text}, Document{text: text}
		if !scanned.scanText(testDepth) {
			return
		}
		if err := tokenized.tokenizeText(testDepth); err != nil || !slices.Equal(scanned.nodes, tokenized.nodes) {
			t.Errorf("%q: the scanner found %v, expected %v and error %v", text, scanned.nodes, tokenized.nodes, err)
		}
	})
}
