package mutation

// The bugs of counts and omissions that 'feeddb verify' must catch.
var (
	CountWithoutSources = NewBug("count the items that match no source", "engine/index/search/count.go",
		"c.plan, c.sources = &sourceless, plan.Sources", "c.plan, c.sources = &sourceless, nil")
	OmitWithoutVerdict = NewBug("give no verdict on a node's hits that the page lacks", "engine/index/diagnosis.go",
		"d.partitionByHits(indexes, hits, true)", "d.partitionByHits(indexes, hits, false)")
)
