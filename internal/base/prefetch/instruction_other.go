//go:build !amd64 && !arm64

package prefetch

func prefetchLine(uintptr) {}

func prefetchRange(_, _ uintptr) {}
