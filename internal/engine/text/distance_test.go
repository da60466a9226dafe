package text

import (
	"testing"

	"github.com/hbollon/go-edlib"
)

// The encodings of ж and з start with the same byte, and those of ж and ö end with the same.
func TestIsWithinEditsEqualsTheMatrixForAllShortSpellings(t *testing.T) {
	spellings := []string{""}
	for index := 0; len([]rune(spellings[index])) < 4; index++ {
		for _, letter := range "aжзö" {
			spellings = append(spellings, spellings[index]+string(letter))
		}
	}
	for _, left := range spellings {
		for _, right := range spellings {
			distance := edlib.OSADamerauLevenshteinDistance(left, right)
			for maxEdits := 1; maxEdits <= 2; maxEdits++ {
				if isWithin := isWithinEdits([]byte(left), []byte(right), maxEdits); isWithin != (distance <= maxEdits) {
					t.Fatalf("isWithinEdits(%q, %q, %d) = %t, but the distance is %d", left, right, maxEdits, isWithin, distance)
				}
			}
		}
	}
}
