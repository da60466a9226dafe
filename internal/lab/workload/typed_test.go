package workload

import "testing"

func TestWordFilterAdmitsExactlyTheMatches(t *testing.T) {
	generator, err := New(Config{Seed: 1, ItemCount: 2000})
	if err != nil {
		t.Fatal(err)
	}
	random, matchCount := generator.NewRandom(1), 0
	for _, draw := range []func(*Random) Query{generator.DrawAutocompleteQuery, generator.DrawTypoQuery, generator.DrawLongTypoQuery, generator.DrawAnyWordQuery} {
		for range 4 {
			search := draw(&random)
			filter := search.NewWordFilter()
			for item := uint32(0); filter != nil && item < 2000; item++ {
				caption := generator.Caption(item, Original)
				_, isMatch := search.ComputeTextBonus(&caption)
				if filter.MayMatch(&caption) != isMatch {
					t.Fatalf("MayMatch of %q for item %d = %t, expected %t", search.Typed.Text, item, !isMatch, isMatch)
				}
				if isMatch {
					matchCount++
				}
			}
		}
	}
	if matchCount < 100 {
		t.Errorf("the searches had %d matches, expected at least 100", matchCount)
	}
}
