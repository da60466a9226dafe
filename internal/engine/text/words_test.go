package text

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/hbollon/go-edlib"
)

func matchWords(search, field string, tolerance Tolerance) (quality float64, isMatch bool) {
	var analyzer Analyzer
	var query WordQuery
	var match Match
	analyzer.ParseWords(shard.Secret{1, 2}, &query, []byte(search), tolerance)
	match.Reset(&query)
	analyzer.MatchField(&query, &match, []byte(field), true)
	return match.Evaluate(&query)
}

func TestWordsMatchByTheirTolerance(t *testing.T) {
	prefix, typos, anyWord, twoWords := Tolerance{Prefix: true}, Tolerance{Typos: true}, Tolerance{MinWords: 1}, Tolerance{MinWords: 2}
	const tenWords = "a b c d e f g h i j "
	for _, testCase := range []struct {
		tolerance     Tolerance
		search, field string
		expected      bool
	}{
		{prefix, "star wa", "Star Wars", true}, {prefix, "sta wars", "Star Wars", false}, {prefix, "star w", "Star Wars", false}, {prefix, "star wa!? ", "Star Wars", true},
		{prefix, "STRAS", "Straße", true}, {prefix, "καλη", "Καλημέρα", true}, {prefix, "при", "Привет", true}, {prefix, "כתו", "כְּתוּבָּה", true},
		{prefix, "كتا", "الكتاب", true}, {prefix, "नमस", "नमस्ते", true}, {prefix, "20", "2024", true}, {prefix, "k-po", "K-pop", true}, {prefix, "kpo", "K-pop", true},
		{prefix, "#ch", "#chess", true}, {prefix, "che", "#chess", true}, {prefix, "#che", "chess", false}, {prefix, "#c", "#chess", false}, {prefix, "@red", "@red_owl", true},
		{prefix, "#猫が", "#猫がピアノ", true}, {prefix, "red_o", "red_owl", true}, {prefix, "a_b_c_d", "a_b_c_dog", true}, {prefix, "#don't", "#donut", false},
		{prefix, "猫がピ", "黒猫がピアノ", true}, {prefix, "김치", "김치찌개", true}, {prefix, "สวัส", "สวัสดี", true}, {prefix, "👩", "👩‍🚀", false},
		{typos, "cot", "cat", false}, {typos, "cats", "cat", true}, {typos, "paino", "piano", true}, {typos, "gitaur", "guitar", false}, {typos, "gitaurist", "guitarist", true},
		{typos, "gitaursit", "guitarist", false}, {typos, "првиет", "Привет", true}, {typos, "ΚΑΛΜΗΕΡΑ", "καλημέρα", true}, {typos, "مدرصة", "مدرسة", true},
		{typos, "2025", "2024", false}, {typos, "ps5pro", "ps4pro", false}, {typos, "#chass", "#chess", false}, {typos, "chass", "#chess", true}, {typos, "@owls", "@owl", false},
		{typos, "黒犬がピアノ", "黒猫がピアノ", false}, {typos, "김치찌게", "김치찌개", false}, {typos, "สวัสดึ", "สวัสดี", false},
		{typos, tenWords[2:] + "paino", tenWords + "piano", true}, {typos, tenWords + "paino", tenWords + "piano", false},
		{Tolerance{Prefix: true, Typos: true}, "painis", "pianist", false},
		{anyWord, "dog 猫がピ", "黒猫がピアノ", true}, {anyWord, "dog 猫がピ", "猫が がピ", false}, {anyWord, "#chess dog", "chess", false}, {anyWord, "🔥 dog", "hot🔥", true},
		{anyWord, "고양이를 dog", "고양이가", true}, {anyWord, "LEGO® dog", "®", false}, {anyWord, "®", "LEGO®", true}, {anyWord, "?!", "?!", false},
		{twoWords, "cat cat dog", "cat", false}, {twoWords, "cat CAT", "cat", true}, {twoWords, "#chess red_owl dog", "#chess", false},
	} {
		if _, actual := matchWords(testCase.search, testCase.field, testCase.tolerance); actual != testCase.expected {
			t.Errorf("%q with %+v matches %q: %t, expected %t", testCase.search, testCase.tolerance, testCase.field, actual, testCase.expected)
		}
	}
}

func TestQualityRisesWithWordsThenPenaltiesThenCloseness(t *testing.T) {
	previous := math.Inf(1)
	for index, field := range []string{
		"Guitarist, Star!", "star guitarist", "the guitarist star", "guitarist star " + strings.Repeat("and more ", 100),
		"guitarist stars", "guitarist tsar", "gitarist stars", "gitaurist stars", "gitaurist tsar " + strings.Repeat("and more ", 100), "guitarist", "stars",
	} {
		quality, isMatch := matchWords("guitarist star", field, Tolerance{Prefix: true, Typos: true, MinWords: 1})
		if !isMatch || quality <= 0 || quality >= previous || (index == 0) != (quality == 1) {
			t.Errorf("%.40q has the quality %v after %v, expected a lower one, and 1 only for the first", field, quality, previous)
		}
		previous = quality
	}
}

func TestEditsEqualTheLibrarysDistance(t *testing.T) {
	random, alphabet := rand.New(rand.NewPCG(1, 2)), []rune("abжз")
	for range 30_000 {
		left := make([]rune, 1+random.IntN(12))
		for index := range left {
			left[index] = alphabet[random.IntN(len(alphabet))]
		}
		right := slices.Clone(left)
		for range random.IntN(4) {
			position := random.IntN(len(right))
			right = slices.Replace(right, position, position+random.IntN(2)*min(len(right)-1, 1), alphabet[random.IntN(len(alphabet)):][:random.IntN(2)]...)
		}
		word, other := Word{Spelling: []byte(string(left)), MaxEdits: 1 + random.IntN(2)}, []byte(string(right))
		word.Sketch = NewSketch(word.Spelling)
		expected := edlib.OSADamerauLevenshteinDistance(string(left), string(right)) <= word.MaxEdits
		if word.MatchesWithTypos(other) != expected || (expected && !word.MayMatchWithTypos(NewSketch(other))) {
			t.Fatalf("%q and %q are within %d edits: %t, but the distance or the sketch says otherwise", word.Spelling, other, word.MaxEdits, expected)
		}
	}
}

// FuzzWordQuery checks that words divide the terms of a Query, and that a text has the quality 1 for itself.
func FuzzWordQuery(f *testing.F) {
	for _, seed := range []string{"Cat🎹plays #PIANO at l'Café", "PS5를 @red.owl 10:30pm C++ Disney+", "黒猫が #a猫 U.S.S.R. a_b_c_d", "™ ?!", "$1.50 .NET #️⃣"} {
		f.Add(seed, "piano cafe")
	}
	f.Fuzz(func(t *testing.T, search, field string) {
		var analyzer Analyzer
		var plain, required Query
		var query WordQuery
		analyzer.ParseQuery(shard.Secret{1, 2}, &plain, []byte(search))
		analyzer.ParseWords(shard.Secret{1, 2}, &query, []byte(search), Tolerance{})
		if query.ListRequiredTerms(&required); !slices.Equal(required.Terms, plain.Terms) {
			t.Fatalf("the words of %q have the terms %x, expected %x", search, required.Terms, plain.Terms)
		}
		for _, text := range []string{search, field, field + " " + search} {
			if len(query.Words) == 0 {
				return
			}
			_, isStrictMatch := matchWords(search, text, Tolerance{})
			quality, isMatch := matchWords(search, text, Tolerance{Prefix: true, Typos: true, MinWords: 1})
			if expected := analyzer.Matches(&plain, []byte(text)); isStrictMatch != expected || (expected && !isMatch) {
				t.Fatalf("%q matches %q: %t without and %t with a tolerance, expected %t", search, text, isStrictMatch, isMatch, expected)
			}
			if quality < 0 || quality > 1 || (text == search && isStrictMatch && quality != 1) {
				t.Fatalf("%q has the quality %v for %q", search, quality, text)
			}
		}
	})
}

func TestOnlyAFieldWithFewLettersMayRaiseCloseness(t *testing.T) {
	var analyzer Analyzer
	var query WordQuery
	var match Match
	analyzer.ParseWords(shard.Secret{1, 2}, &query, []byte("star"), Tolerance{})
	match.Reset(&query)
	analyzer.MatchField(&query, &match, []byte("Star Wars"), true)
	for text, expected := range map[string]bool{
		"star": true, strings.Repeat("- ", 200) + "star": true, "star" + strings.Repeat(" \u200b", 200): true,
		strings.Repeat("star ", 200): false, strings.Repeat("звезда ", 200): false,
	} {
		if actual := analyzer.MayRaiseCloseness(&query, &match, []byte(text)); actual != expected {
			t.Errorf("MayRaiseCloseness(%.20q) = %t, expected %t", text, actual, expected)
		}
	}
}
