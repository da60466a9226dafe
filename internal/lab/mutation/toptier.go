package mutation

// The bugs of the top tier that both its simulation and 'feeddb verify' must catch.
var (
	NeverRaiseBound = NewBug("never raise a bound", "engine/tier/follower.go", "next.bounds[loaded.ruleID] = loaded",
		"if known, exists := f.published.bounds[loaded.ruleID]; exists && known.score < loaded.score { loaded.bound = known.bound }; next.bounds[loaded.ruleID] = loaded")
	IgnoreOmittedMatches = NewBug("apply caps without checking what replies omit", "model/query/caps.go", "return o != 0", "return false")
	LoseRemoval          = NewBug("lose a removal", "engine/tier/selection.go",
		"range s.taken.Removed {", "range s.taken.Removed[:0] {")
	NeverAgeProof = NewBug("never age a copy's proof", "engine/tier/view.go",
		"s := &follower.published", "s := new(follower.published); s.asOf, s.leaseExpiry = now, now.Add(leaseMargin)")
	ReplyBeforeCopyHasWrite = NewBug("reply before the copy has the write", "engine/tier/writegate.go",
		"if !g.isBlocked(&reply, now) {", "if true {")
)
