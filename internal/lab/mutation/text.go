package mutation

// The bugs of text_match.
var (
	TruncateTypos = NewBug("expand a word to its first typo", "engine/index/search/words.go",
		"	return expanded.typoKeys\n", "	return expanded.typoKeys[:min(len(expanded.typoKeys), 1)]\n")
	SkipMemtableSketches = NewBug("match only exact words in memtables", "engine/index/ranking/fuzzy.go",
		"return word.IsFuzzy() && (", "return false && (")
	ProveTyposByExactRule = NewBug("prove a text_match by the rule of its exact words", "model/query/textmatch.go",
		"if p.TextMatch.WidensMatches() {", "if false {")
	LeaveQualityOutOfBounds = NewBug("leave the weight of a text_match out of the bounds", "engine/tier/search.go",
		"s.scope.ComputeMaxBonus(s.plan)", "s.scope.ComputeMaxBonus(s.plan) - s.plan.TextMatch.Weight")
)
