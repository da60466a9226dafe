package audit

import (
	"github.com/feeddb/feeddb/internal/lab/textmatch"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// matchText returns what the text of a read adds to the score of target, and whether that matches. A request with a text has a text_match.
func (r *read) matchText(target *entity) (bonus float64, isMatch bool) {
	if r.request.TextMatch == nil {
		return 0, true
	}
	return textmatch.NewQuery(r.request.Text, *r.request.TextMatch).ComputeBonus(
		textmatch.Field{Text: history.FormatLabel(target.serial)}, textmatch.Field{Text: history.FormatTitle(target.serial), IsFuzzy: true})
}

func (r *read) lacksText(target *entity) bool {
	_, isMatch := r.matchText(target)
	return !isMatch
}
