//go:build !linux

package bench

// corePin does nothing: only Linux has core affinity.
type corePin struct{ core int }

func (*corePin) moveToCore()    {}
func (*corePin) releaseThread() {}
