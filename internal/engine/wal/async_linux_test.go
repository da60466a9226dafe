package wal

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestAsyncWritesKeepRecordsAndReportErrors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	options := Options{FS: WithAsyncWrites(vfs.Default), Directory: t.TempDir(), SegmentSize: 256 << 10}
	var expected, recovered [][]byte
	collectRecord := func(_ Location, record []byte) error {
		recovered = append(recovered, slices.Clone(record))
		return nil
	}
	log, err := Open(options, collectRecord)
	assertion.RequireNoError(t, err)
	for index := range 40 {
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, 1+index*index*index))
		_, err := log.Append(expected[index])
		assertion.RequireNoError(t, err)
	}
	segment, isAsync := log.file.File.(asyncSegment)
	if !isAsync {
		t.Skip("needs a kernel with asynchronous I/O, and a temporary directory with direct I/O")
	}
	if _, err := segment.WriteAt(reserveAligned(nil, diskBlockSize)[:diskBlockSize], 1); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("a write at an unaligned offset returned %v, expected %v", err, syscall.EINVAL)
	}
	assertion.RequireNoError(t, log.Close())
	log, err = Open(options, collectRecord)
	assertion.RequireNoError(t, err)
	defer log.Close()
	if !slices.EqualFunc(recovered, expected, bytes.Equal) {
		t.Errorf("recovered %d records that differ from the %d appended", len(recovered), len(expected))
	}
}

// syncCountingFile counts the blocking calls of SyncData.
type syncCountingFile struct {
	vfs.File
	syncCount int
}

func (f *syncCountingFile) SyncData() error {
	f.syncCount++
	return f.File.SyncData()
}

func TestEveryAsyncAppendIsSyncedByARequestOrABlockingCall(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, refusedOperations := range [][]uint16{nil, {operationSyncData}, {operationWrite, operationSyncData}} {
		options := Options{FS: WithAsyncWrites(vfs.Default), Directory: t.TempDir()}
		recordCount := 0
		countRecord := func(Location, []byte) error { recordCount++; return nil }
		log, err := Open(options, countRecord)
		assertion.RequireNoError(t, err)
		segment, isAsync := log.file.File.(asyncSegment)
		if !isAsync {
			t.Skip("needs a kernel with asynchronous I/O, and a temporary directory with direct I/O")
		}
		file, queue, lastOperation := &syncCountingFile{File: segment.File}, newAsyncQueue(), uint16(0)
		queue.submitRequest = func(context uintptr, block *controlBlock) syscall.Errno {
			if lastOperation = block.operation; slices.Contains(refusedOperations, block.operation) {
				return syscall.EINVAL
			}
			errno := submitRequest(context, block)
			if errno == 0 && block.operation == operationSyncData {
				file.syncCount++
			}
			return errno
		}
		log.file.File = asyncSegment{file, queue}
		const appendCount = 5
		for index := range appendCount {
			_, err := log.Append(make([]byte, 3000))
			assertion.RequireNoError(t, err)
			if lastOperation != operationSyncData || file.syncCount != index+1 {
				t.Fatalf("refusing %v: append %d ended with operation %d after %d syncs, expected a sync for each append", refusedOperations, index, lastOperation, file.syncCount)
			}
		}
		assertion.RequireNoError(t, log.Close())
		log, err = Open(options, countRecord)
		assertion.RequireNoError(t, err)
		assertion.RequireNoError(t, log.Close())
		if recordCount != appendCount {
			t.Errorf("refusing %v: recovered %d records, expected %d", refusedOperations, recordCount, appendCount)
		}
	}
}
