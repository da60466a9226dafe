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
	if _, err := segment.WriteAt(reserveAligned(nil, diskBlockSize)[:diskBlockSize], -diskBlockSize); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("a write at a negative offset returned %v, expected %v", err, syscall.EINVAL)
	}
	assertion.RequireNoError(t, log.Close())
	log, err = Open(options, collectRecord)
	assertion.RequireNoError(t, err)
	defer log.Close()
	if !slices.EqualFunc(recovered, expected, bytes.Equal) {
		t.Errorf("recovered %d records that differ from the %d appended", len(recovered), len(expected))
	}
}
