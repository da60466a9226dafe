//go:build !linux

package server

func requestHugePages([]byte) {}
