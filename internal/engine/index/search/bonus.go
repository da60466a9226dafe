package search

// hasBonus reports whether the rows of the search need computeBonus.
func (s *searchState) hasBonus() bool { return s.maxBonus > 0 }

// computeBonus returns the bonus of a row that has passed all checks. Its magnitude is at most maxBonus.
func (s *rowEvaluator) computeBonus(row *scoredRow) (bonus float64) {
	if s.similarity.hasTarget() {
		bonus += float64(s.similarity.weight * row.cosine) // The conversion forbids a fused multiply-add.
	}
	if s.words.isActive() {
		bonus += s.words.computeBonus()
	}
	return bonus
}

// insertWithBonus is the end of evaluateRows for a search with a bonus. Its result is that of topHits.insert.
func (s *rowEvaluator) insertWithBonus(top *topHits, row *scoredRow) (unused *scoredRow) {
	if s.similarity.hasTarget() && !s.passesCosine(top, row) {
		return row
	}
	if row.pending != 0 && !s.passesChecks(row) {
		return row
	}
	score := row.baseScore + row.boost + s.computeBonus(row)
	if score < top.minScore || !s.isInPage(score, row) || !s.accepted.add(row.slot) {
		return row
	}
	return top.insert(score, row)
}
