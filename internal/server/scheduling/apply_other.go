//go:build !linux

package scheduling

import "runtime"

func countMachineCores() int { return runtime.NumCPU() }

// ApplyToProcess does nothing: only Linux has these settings.
func (Policy) ApplyToProcess() {}
