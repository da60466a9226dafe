//go:build !linux

package concurrency

func yieldCore() {}
