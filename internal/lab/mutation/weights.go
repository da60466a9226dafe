package mutation

// The bugs of weights that both a simulation and 'feeddb verify' must catch.
var (
	KeepWeightsAfterSet = NewBug("keep the increments of weights that precede a set", "engine/crdt/weights.go",
		" || r.resetStamp.isLaterOp(stamp) {", " {")
	NeverClampWeights = NewBug("never clamp a sum of weights", "model/weights/list.go", "min(max(w, -One), One)", "w")
)
