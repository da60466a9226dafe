package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

const (
	testRecordCount = 9
	lastTestSegment = 3
	testBlockSize   = 64
)

// smallBlockFS has blocks that two of createTestLog's frames complete.
type smallBlockFS struct{ vfs.FS }

func (smallBlockFS) BlockSize() int      { return testBlockSize }
func (smallBlockFS) EvictCache(vfs.File) {}

func openTestLog(fileSystem vfs.FS) (log *Log, records []string, err error) {
	log, err = Open(Options{FS: smallBlockFS{fileSystem}, Directory: "log", SegmentSize: testBlockSize + 1}, func(_ Location, record []byte) error {
		records = append(records, string(record))
		return nil
	})
	return log, records, err
}

// createTestLog writes three segments of three records.
func createTestLog(t testing.TB, fileSystem vfs.FS) (log *Log, records []string, locations []Location) {
	log, _, err := openTestLog(fileSystem)
	for index := 0; index < testRecordCount && err == nil; index++ {
		var location Location
		records = append(records, fmt.Sprint("record ", index))
		location, err = log.Append([]byte(records[index]))
		locations = append(locations, location)
	}
	if err != nil || log.getEnd().Segment() != lastTestSegment {
		t.Fatalf("create log: locations %x, error %v", locations, err)
	}
	return log, records, locations
}

func editSegment(t testing.TB, log *Log, segment uint32, edit func([]byte) []byte) {
	file, err := log.options.FS.Open(log.getPath(segment))
	if err != nil {
		t.Fatal(err)
	}
	data, readErr := io.ReadAll(file)
	file, err = log.options.FS.Create(log.getPath(segment), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(edit(data))
	}
	if err := errors.Join(readErr, err); err != nil {
		t.Fatal(err)
	}
}

func scanRecords(log *Log, from Location) (records []string, err error) {
	err = log.Scan(from, func(_ Location, record []byte) bool {
		records = append(records, string(record))
		return true
	})
	return records, err
}

func isCorruption(err error) bool {
	_, found := errors.AsType[*CorruptionError](err)
	return found
}

func TestAppendAndTruncateSurvivePowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log, expected, locations := createTestLog(t, fileSystem)
	if err := log.Truncate(locations[4]); err != nil {
		t.Fatal(err)
	}
	if records, err := scanRecords(log, locations[4]); err != nil || !slices.Equal(records, expected[4:]) {
		t.Errorf("Scan = %q, %v, expected %q", records, err, expected[4:])
	}
	if _, records, err := openTestLog(fileSystem.CrashClone(vfs.CrashCloneCfg{})); err != nil || !slices.Equal(records, expected[3:]) {
		t.Errorf("Open = %q, %v, expected %q", records, err, expected[3:])
	}
}

func TestTornTailIsDiscardedAtEveryLength(t *testing.T) {
	for _, version := range []byte{unpaddedVersion, formatVersion} {
		header := encodeSegmentHeader(0)
		header[len(segmentMagic)] = version
		content, written, frameEnds := appendFrame(nil, newLocation(1, 0), header), []string{"a", strings.Repeat("b", 70), "c"}, []int{}
		for _, record := range written {
			if version == formatVersion && len(record) == 1 {
				content = append(content, make([]byte, max(-len(content)&(testBlockSize-1), prefixBlockCount*testBlockSize-len(content)))...)
			}
			content = appendFrame(content, newLocation(1, int64(len(content))), []byte(record))
			frameEnds = append(frameEnds, len(content))
		}
		for size := range len(content) + 1 {
			log, _, err := openTestLog(vfs.NewMem())
			assertion.RequireNoError(t, err)
			editSegment(t, log, 1, func([]byte) []byte { return bytes.Clone(content[:size]) })
			completeCount, _ := slices.BinarySearch(frameEnds, size+1)
			for range 2 {
				if _, records, err := openTestLog(log.options.FS); err != nil || !slices.Equal(records, written[:completeCount]) {
					t.Fatalf("version %d, size %d: Open = %q, %v, expected %q", version, size, records, err, written[:completeCount])
				}
			}
		}
	}
}

func TestTornAppendKeepsEarlierSegmentsAtEveryLength(t *testing.T) {
	_, written, locations := createTestLog(t, vfs.NewMem())
	appendRecords := func(count int) (log *Log, lastSegment []byte) {
		log, _, err := openTestLog(vfs.NewMem())
		for index := 0; index < count && err == nil; index++ {
			_, err = log.Append([]byte(written[index]))
		}
		assertion.RequireNoError(t, err)
		if log.getEnd().Segment() == lastTestSegment {
			editSegment(t, log, lastTestSegment, func(data []byte) []byte {
				lastSegment = bytes.Clone(data)
				return data
			})
		}
		return log, lastSegment
	}
	for index := 6; index < testRecordCount; index++ {
		_, before := appendRecords(index)
		_, after := appendRecords(index + 1)
		for size := range len(after) {
			torn, expected := slices.Concat(after[:size], before[min(size, len(before)):]), written[:index]
			if bytes.Contains(torn, appendFrame(nil, locations[index], []byte(written[index]))) {
				expected = written[:index+1]
			}
			log, _ := appendRecords(index + 1)
			editSegment(t, log, lastTestSegment, func([]byte) []byte { return torn })
			for range 2 {
				if _, records, err := openTestLog(log.options.FS); err != nil || !slices.Equal(records, expected) {
					t.Fatalf("record %d, size %d: Open = %q, %v, expected %q", index, size, records, err, expected)
				}
			}
		}
	}
}

// A damaged byte may be padding, or one of the two copies of a frame.
func TestDamagedByteLosesNoRecordSilently(t *testing.T) {
	for segment := uint32(1); segment <= lastTestSegment; segment++ {
		for offset, size := 0, 1; offset < size; offset++ {
			log, written, locations := createTestLog(t, vfs.NewMem())
			lastFrame := appendFrame(nil, locations[testRecordCount-1], []byte(written[testRecordCount-1]))
			editSegment(t, log, segment, func(data []byte) []byte {
				size = len(data)
				data[offset] ^= 4
				if segment == lastTestSegment && !bytes.Contains(data, lastFrame) {
					written = written[:testRecordCount-1]
				}
				return data
			})
			if _, records, err := openTestLog(log.options.FS); !isCorruption(err) && (err != nil || !slices.Equal(records, written)) {
				t.Errorf("segment %d offset %d: Open = %q, %v, expected corruption or %q", segment, offset, records, err, written)
			}
		}
	}
}

func TestDamageBeforeTheLastRecordIsCorruption(t *testing.T) {
	reference, records, locations := createTestLog(t, vfs.NewMem())
	frames, previousEnd := map[Location][]byte{}, Location(0)
	for index, location := range locations[:testRecordCount-1] {
		if start := newLocation(location.Segment(), 0); frames[start] == nil {
			frames[start] = appendFrame(nil, start, encodeSegmentHeader(previousEnd))
		}
		frames[location] = appendFrame(nil, location, []byte(records[index]))
		previousEnd = reference.layout.findNextFrame(location, len(frames[location]))
	}
	for location, frame := range frames {
		for offset := range frame {
			log, _, _ := createTestLog(t, vfs.NewMem())
			damaged := bytes.Clone(frame)
			damaged[offset] ^= 4
			editSegment(t, log, location.Segment(), func(data []byte) []byte { return bytes.ReplaceAll(data, frame, damaged) })
			if _, err := scanRecords(log, locations[0]); location >= locations[0] && !isCorruption(err) {
				t.Errorf("frame %x offset %d: Scan error = %v, expected corruption", location, offset, err)
			}
			if _, _, err := openTestLog(log.options.FS); !isCorruption(err) {
				t.Errorf("frame %x offset %d: Open error = %v, expected corruption", location, offset, err)
			}
		}
	}
}

func TestDamageInTailBlocksIsCorruption(t *testing.T) {
	options, ignoreRecord := Options{FS: vfs.NewMem(), Directory: "log"}, func(Location, []byte) error { return nil }
	log, err := Open(options, ignoreRecord)
	assertion.RequireNoError(t, err)
	for _, record := range []string{"first", "second", "third"} {
		_, err = log.Append([]byte(record))
		assertion.RequireNoError(t, err)
	}
	editSegment(t, log, 1, func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("second"), []byte("Second")) })
	if _, err := Open(options, ignoreRecord); !isCorruption(err) {
		t.Errorf("Open error = %v, expected corruption", err)
	}
}

func TestMissingSegmentIsCorruption(t *testing.T) {
	log, _, _ := createTestLog(t, vfs.NewMem())
	if err := log.removeSegment(2); err != nil {
		t.Fatal(err)
	}
	if _, _, err := openTestLog(log.options.FS); !isCorruption(err) {
		t.Errorf("Open error = %v, expected corruption", err)
	}
}

func TestFailedFsyncIsNotRetried(t *testing.T) {
	failsSync := false
	log, _, _ := createTestLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failsSync && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})))
	for _, failsSync = range []bool{true, false} {
		if _, err := log.Append([]byte("x")); !errors.Is(err, errorfs.ErrInjected) {
			t.Errorf("Append error = %v, expected the failed fsync", err)
		}
	}
}

func FuzzOpen(f *testing.F) {
	header := appendFrame(make([]byte, 0, prefixBlockCount*testBlockSize), newLocation(1, 0), encodeSegmentHeader(0))
	header = header[:cap(header)]
	f.Add(appendFrame(header, newLocation(1, int64(len(header))), []byte("record")))
	f.Fuzz(func(t *testing.T, content []byte) {
		log, _, err := openTestLog(vfs.NewMem())
		if err != nil {
			t.Fatal(err)
		}
		editSegment(t, log, 1, func([]byte) []byte { return bytes.Clone(content) })
		if _, first, err := openTestLog(log.options.FS); err == nil {
			if _, second, err := openTestLog(log.options.FS); err != nil || !slices.Equal(first, second) {
				t.Errorf("second Open = %q, %v, expected %q", second, err, first)
			}
		}
	})
}

// The other tests use a file system in memory, which has no direct I/O.
func TestRealFilesAreReadBackWhileOpenAndAfterReopening(t *testing.T) {
	options, random := Options{FS: vfs.Default, Directory: t.TempDir(), SegmentSize: 300_000}, rand.New(rand.NewPCG(1, 0))
	var expected []string
	var locations []Location
	for range 3 {
		var recovered []string
		log, err := Open(options, func(_ Location, record []byte) error {
			recovered = append(recovered, string(record))
			return nil
		})
		if err != nil || !slices.Equal(recovered, expected) {
			t.Fatalf("Open = %d records, %v, expected the %d appended ones", len(recovered), err, len(expected))
		}
		for range 30 {
			record := strings.Repeat(fmt.Sprint(len(expected)), random.IntN(1<<random.IntN(18)))
			location, appendErr := log.Append([]byte(record))
			expected, locations = append(expected, record), append(locations, location)
			first := max(len(expected)-1-random.IntN(5), 0)
			if records, err := scanRecords(log, locations[first]); errors.Join(appendErr, err) != nil || !slices.Equal(records, expected[first:]) {
				t.Fatalf("Scan from record %d of %d = %d records, %v", first, len(expected), len(records), errors.Join(appendErr, err))
			}
		}
		if err := log.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
