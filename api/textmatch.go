package api

// TextMatch changes how Query.Text matches, and can rank by how well it does. docs/search.md has the rules.
type TextMatch struct {
	// Prefix lets the last word, from 2 letters, also match the words that start with it. It requires a Field with Fuzzy.
	Prefix bool `json:"prefix,omitzero"`
	// Typos lets a word of 4 or more letters also match at one edit, and one of 8 or more at two. It requires a Field with Fuzzy.
	Typos bool `json:"typos,omitzero"`
	// MinWords is the number of distinct words that must match, or all if there are fewer. 0 means all.
	MinWords int `json:"min_words,omitzero"`
	// Weight, from 0 to MaxBoost, adds Weight times the quality of a match, which is between 0 and 1, to its score.
	Weight float64 `json:"weight,omitzero"`
}
