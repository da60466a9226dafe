package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

var errPowerLoss = errors.New("power loss")

// tearingFS fails one write, and destroys every 4 KiB block that it touches.
type tearingFS struct {
	vfs.FS
	remainingWriteCount int
}

type tearingFile struct {
	vfs.File
	disk *tearingFS
}

func (d *tearingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	return tearingFile{file, d}, err
}

func (d *tearingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category)
	return tearingFile{file, d}, err
}

func (f tearingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.remainingWriteCount--
	if f.disk.remainingWriteCount >= 0 {
		return f.File.WriteAt(data, offset)
	}
	_, err := f.File.WriteAt(bytes.Repeat([]byte{0xdb}, alignUp(int(offset%4096)+len(data))), offset-offset%4096)
	return 0, errors.Join(errPowerLoss, err)
}

func TestTornWriteKeepsFsyncedRecords(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 0)), &tearingFS{FS: vfs.NewMem()}
	var expected []string
	for round := range 200 {
		var recovered []string
		disk.remainingWriteCount = random.IntN(12)
		log, err := Open(Options{FS: disk, Directory: "log", SegmentSize: 10_000}, func(_ Location, record []byte) error {
			recovered = append(recovered, string(record))
			return nil
		})
		if !slices.Equal(recovered, expected) {
			t.Fatalf("round %d: Open = %d records, %v, expected the %d fsynced ones", round, len(recovered), err, len(expected))
		}
		for err == nil {
			record := strings.Repeat(fmt.Sprint(len(expected)), random.IntN(1<<random.IntN(13)))
			_, err = log.Append([]byte(record))
			if err == nil {
				expected = append(expected, record)
			}
		}
		if !errors.Is(err, errPowerLoss) {
			t.Fatalf("round %d: error = %v, expected %v", round, err, errPowerLoss)
		}
	}
}

func TestScanDuringAppendsSeesEveryFsyncedRecord(t *testing.T) {
	log, err := Open(Options{FS: vfs.Default, Directory: t.TempDir(), SegmentSize: 20_000}, nil)
	assertion.RequireNoError(t, err)
	defer log.Close()
	first, err := log.Append(nil)
	assertion.RequireNoError(t, err)
	var scans errgroup.Group
	for count := 2; count < 300; count++ {
		_, err := log.Append(make([]byte, count))
		assertion.RequireNoError(t, err)
		scans.Go(func() error {
			if records, err := scanRecords(log, first); err != nil || len(records) < count {
				return fmt.Errorf("Scan = %d records, %v, expected at least %d", len(records), err, count)
			}
			return nil
		})
	}
	assertion.RequireNoError(t, scans.Wait())
}

func BenchmarkAppend(b *testing.B) {
	for _, meanSize := range []int{100, 2000, 22_000} {
		b.Run(fmt.Sprint(meanSize), func(b *testing.B) {
			log, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), SegmentSize: 1 << 30}, nil)
			assertion.RequireNoError(b, err)
			defer log.Close()
			random, record, start := rand.New(rand.NewPCG(1, 0)), make([]byte, 2*meanSize), log.getEnd()
			for b.Loop() {
				_, err := log.Append(record[:meanSize/2+random.IntN(meanSize)])
				assertion.RequireNoError(b, err)
			}
			b.ReportMetric(float64(log.getEnd()-start)/float64(b.N), "log-bytes/op")
		})
	}
}
