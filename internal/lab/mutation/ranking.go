package mutation

// The bugs of decayed counters and rates that both a simulation and 'feeddb verify' must catch.
var (
	RoundEachDecayedSum = NewBug("round a decayed sum at each addition", "model/decay/sum.go",
		"offset := uint64(s.topPosition - other.topPosition)", "offset := uint64(s.topPosition - other.topPosition); if offset == 0 { s.digits[1] &^= 0xf }")
	IgnoreRisingLogarithm = NewBug("keep the bound of a rising rate or decayed score", "engine/index/ranking/sumlimit.go",
		"return sum > previous &&", "return !s.isLogarithmic && sum > previous &&")
)
