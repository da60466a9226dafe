package text

import (
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/model/shard"
)

var testSecret = shard.Secret{1, 2}

func TestTermsDependOnTheSecret(t *testing.T) {
	var analyzer Analyzer
	document := []byte("red_owl 黒猫 🔥 김치찌개")
	terms := analyzer.AppendTerms(testSecret, nil, document)
	for _, term := range analyzer.AppendTerms(shard.Secret{3, 4}, nil, document) {
		if slices.Contains(terms, term) {
			t.Errorf("term %x is the same under two secrets", term)
		}
	}
}
