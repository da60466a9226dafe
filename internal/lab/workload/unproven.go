package workload

// TopTierItemCount is how many items a router's top tier holds with default settings.
const TopTierItemCount = 215_000

// ListUnprovenSearches draws count searches, and returns those that have less than a page of matches in a top tier.
// Captions are independent of scores, so any TopTierItemCount items can stand for the tier's.
func (w *Workload) ListUnprovenSearches(random *Random, count int) (unproven []Query) {
	captions, postings := make([]Words, min(TopTierItemCount, w.ItemCount)), map[[2]uint32][]uint32{}
	for index := range uint32(len(captions)) {
		captions[index] = w.Caption(index, Original)
		for _, word := range captions[index].Values() {
			key := [2]uint32{uint32(w.Item(index).Language), word}
			postings[key] = append(postings[key], index)
		}
	}
	neededCount := (SearchLimit*len(captions) + TopTierItemCount - 1) / TopTierItemCount
	for range count {
		query, matchCount := w.DrawSearchQuery(random), 0
		var shortest []uint32
		for position, word := range query.Words.Values() {
			if list := postings[[2]uint32{uint32(query.Language), word}]; position == 0 || len(list) < len(shortest) {
				shortest = list
			}
		}
		for position := 0; position < len(shortest) && matchCount < neededCount; position++ {
			if captions[shortest[position]].ContainsAll(&query.Words) {
				matchCount++
			}
		}
		if matchCount < neededCount {
			unproven = append(unproven, query)
		}
	}
	return unproven
}
