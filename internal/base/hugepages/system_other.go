//go:build !linux

package hugepages

func isEnabled() bool { return false }

func measureResidentShare(uintptr) (share float64, isMapped bool) { return 0, false }

func collapseRange(uintptr) {}
