//go:build !linux

package bench

// corePin does nothing: only Linux has core affinity.
type corePin struct{ cores []int }

func (*corePin) moveToCores()   {}
func (*corePin) releaseThread() {}
