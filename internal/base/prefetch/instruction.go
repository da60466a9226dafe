//go:build amd64 || arm64

package prefetch

func prefetchLine(address uintptr)

func prefetchRange(start, end uintptr)
