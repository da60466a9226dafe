package text

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

func TestUnspacedQueriesMatchExactlyTheSubstrings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, alphabet := range [][]rune{[]rune("かが猫ー"), []rune("กาำ่")} {
		drawRun := func(maxLength int) string {
			run := make([]rune, 1+random.IntN(maxLength))
			for index := range run {
				run[index] = alphabet[random.IntN(len(alphabet))]
			}
			return string(run)
		}
		for range 3000 {
			query, document := drawRun(4), drawRun(20)+"、"+drawRun(20)
			if actual, expected := matchText(query, document), strings.Contains(document, query); actual != expected {
				t.Fatalf("query %q on %q: match = %t, expected %t", query, document, actual, expected)
			}
		}
	}
}

func FuzzTermsAgreeWithMatches(f *testing.F) {
	f.Add("Café 東京都", "東京と京都 cafe")
	f.Add("ｶﾞ น้ำ", "ガ\xff น้ำ")
	f.Add("C++ #a_b @c.d U.S.S.R. 1,000% 학교를", "👍🏽 🇺🇸 1\ufe0f\u20e3 l'a-b 학교에서")
	f.Fuzz(func(t *testing.T, queryText, document string) {
		if text := document + " word"; !matchText(text, text) { // A text without terms matches nothing.
			t.Fatalf("%q does not match itself", document)
		}
		var analyzer Analyzer
		var query Query
		analyzer.ParseQuery(testSecret, &query, []byte(queryText))
		terms := analyzer.AppendTerms(testSecret, nil, []byte(document))
		hasTerms := !slices.ContainsFunc(query.Terms, func(term uint64) bool { return !slices.Contains(terms, term) })
		if matches := matchText(queryText, document); matches != hasTerms && (matches || !query.NeedsVerification()) {
			t.Fatalf("query %q on %q: match = %t, but all terms present = %t", queryText, document, matches, hasTerms)
		}
	})
}

func splitNormalized(text string) []string {
	return strings.Fields(string(new(Analyzer).normalize([]byte(text))))
}

func TestUnicodeEquivalentsHaveOneNormalizedForm(t *testing.T) {
	for character := range rune(0x30000) {
		if !unicode.IsGraphic(character) || strings.ContainsRune(optionalSymbols+"´\u1ffd", character) {
			continue
		}
		text := "x" + string(character) + "x"
		for _, equivalent := range []string{norm.NFD.String(text), norm.NFKC.String(caseFolder.String(norm.NFKD.String(text))), strings.ToUpper(text)} {
			if equivalent != text && !slices.Equal(splitNormalized(equivalent), splitNormalized(text)) {
				t.Errorf("normalized %+q = %+q, expected %+q as for %+q", equivalent, splitNormalized(equivalent), splitNormalized(text), text)
			}
		}
	}
}

func TestRandomTexts(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	alphabet := []rune("aaC100 #@$.,'_-+&%Éиßか猫กาฺุ่ํำ집이가는가\u0306\u3099ﾞبש\u064e🎹🏽🇺™Ⓜ♀\ufe0f\u20e3\u200b\u200c\u200d\U000e0067")
	var analyzer Analyzer
	finalCount := 0
	for range 50_000 {
		characters := make([]rune, 1+random.IntN(8))
		for index := range characters {
			characters[index] = alphabet[random.IntN(len(alphabet))]
		}
		if random.IntN(2) == 0 {
			characters[random.IntN(len(characters))] = random.Int32N(0x20000)
		}
		text := string(characters) + " word"
		if !matchText(text, text) {
			t.Fatalf("%+q does not match itself", text)
		}
		if analyzer.normalizeByCharacter([]byte(text)) {
			finalCount++
			actual := string(analyzer.normalized)
			analyzer.normalizeWithComposition([]byte(text))
			if actual != string(analyzer.normalized) {
				t.Fatalf("normalizeByCharacter(%+q) = %+q, expected %+q", text, actual, analyzer.normalized)
			}
		}
	}
	if finalCount < 10_000 {
		t.Errorf("normalizeByCharacter was final for %d texts, expected at least 10000", finalCount)
	}
}
