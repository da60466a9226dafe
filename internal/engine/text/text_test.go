package text

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func matchText(queryText, document string) bool {
	var analyzer Analyzer
	var query Query
	analyzer.ParseQuery(&query, []byte(queryText))
	return analyzer.Matches(&query, []byte(document))
}

func TestMatches(t *testing.T) {
	for _, testCase := range []struct {
		query, document string
		expected        bool
	}{
		{"piano CAT", "Cat plays piano", true},
		{"cat dog", "Cat plays piano", false},
		{"cat", "cats", false},
		{"", "anything", true},
		{"?! 🎹", "anything", true},
		{"cafe", "CAFÉ", true},
		{"café", "cafe\u0301", true},
		{"viet lodz oresund istanbul", "Việt Łódź Øresund İstanbul", true},
		{"strasse", "Straße", true},
		{"ΟΔΟΣ", "οδος", true},
		{"мои", "мой", false},
		{"abc123", "ＡＢＣ１２３", true},
		{"bold", "𝐁𝐨𝐥𝐝", true},
		{"cat piano", "cat🎹piano", true},
		{"love you", "love❤️you", true},
		{"pokemon go", "Pokémon™Go", true},
		{"1", "1️⃣", true},
		{"don t", "don’t", true},
		{"snake", "snake_case", true},
		{"ガンダム", "ｶﾞﾝﾀﾞﾑ", true},
		{"か", "がっこう", false},
		{"か", "か\u3099っこう", false},
		{"がっ", "か\u3099っこう", true},
		{"ハン", "パン", false},
		{"ーメ", "ラーメン", true},
		{"猫", "黒猫がピアノを弾く", true},
		{"猫がピ", "黒猫がピアノを弾く", true},
		{"iphone ケース", "新型iPhoneケース", true},
		{"東京都", "東京と京都", false},
		{"京都", "東京、都会", false},
		{"แมว", "ลูกแมวเล่นเปียโน", true},
		{"เลน", "ลูกแมวเล่นเปียโน", false},
		{"ข้าว", "ข่าว", false},
		{"น้ำ", "แม่น้ำโขง", true},
		{"า", "ทำ", false},
		{"고양이", "고양이 피아노", true},
		{"कम", "काम", false},
		{"cat", "\xffcat\xfe", true},
	} {
		if actual := matchText(testCase.query, testCase.document); actual != testCase.expected {
			t.Errorf("query %q on %q: match = %t, expected %t", testCase.query, testCase.document, actual, testCase.expected)
		}
	}
}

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
	f.Fuzz(func(t *testing.T, queryText, document string) {
		if !matchText(document, document) {
			t.Fatalf("%q does not match itself", document)
		}
		var analyzer Analyzer
		var query Query
		analyzer.ParseQuery(&query, []byte(queryText))
		terms := analyzer.AppendTerms(nil, []byte(document))
		hasTerms := !slices.ContainsFunc(query.Terms, func(term uint64) bool { return !slices.Contains(terms, term) })
		if matches := matchText(queryText, document); matches != hasTerms && (matches || !query.NeedsVerification()) {
			t.Fatalf("query %q on %q: match = %t, but all terms present = %t", queryText, document, matches, hasTerms)
		}
	})
}

func TestNormalizationByCharacterHasTheSameTokens(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	neighbours := []rune("aÉй か猫กาฺุ่ํำ가가\ufe0f\u0301\u3099ﾞ🎹")
	var analyzer Analyzer
	acceptedCount := 0
	for character := range rune(len(foldings)) + 50_000 {
		characters := make([]rune, 4)
		for index := range characters {
			characters[index] = neighbours[random.IntN(len(neighbours))]
		}
		if int(character) < len(foldings) {
			characters[1] = character
		}
		if text := []byte(string(characters)); analyzer.normalizeByCharacter(text) {
			acceptedCount++
			actual := strings.Fields(string(analyzer.normalized))
			if expected := strings.Fields(string(analyzer.normalizeUnicode(text))); !slices.Equal(actual, expected) {
				t.Fatalf("tokens of %+q = %+q, expected %+q", text, actual, expected)
			}
		}
	}
	if acceptedCount < 10_000 {
		t.Errorf("normalizeByCharacter accepted %d texts, expected at least 10000", acceptedCount)
	}
}
