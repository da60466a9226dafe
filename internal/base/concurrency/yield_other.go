//go:build !linux

package concurrency

import "syscall"

func yieldCore() {}

func readByte(descriptor uintptr, buffer *[1]byte) { _, _ = syscall.Read(int(descriptor), buffer[:]) }

func writeByte(descriptor uintptr, buffer *[1]byte) (isWritten bool) {
	_, err := syscall.Write(int(descriptor), buffer[:])
	return err == nil
}
