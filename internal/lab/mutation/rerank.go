package mutation

// The bugs of reranking and exploration that 'feeddb verify' must catch.
var (
	ShortenGap = NewBug("leave one hit too few in a gap", "model/rerank/selector.go",
		"int32(len(s.page) + rule.MinGap)", "int32(len(s.page) + rule.MinGap - 1)")
	DropDeferredCandidate = NewBug("drop a candidate that a gap defers", "model/rerank/selector.go",
		"case firstPosition < s.request.Limit:", "case false:")
	ExploreOneNode = NewBug("explore only one node", "router/explore.go",
		", {nodeCount: 8, poolSize: 24}, {}}", "}")
)
