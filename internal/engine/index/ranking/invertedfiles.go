package ranking

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ivf"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Only searches in which similarity outweighs the base scores need an inverted file, so segments have none until one asks.
// The existing segments then get theirs in the background, and new ones before they are published, until no search has asked for demandLifetime.

const (
	demandLifetime = 24 * time.Hour
	// Searches that lack the files can read far more vectors instead, but under load those would starve the build that ends this.
	// So together they get maxScanCredit at once, and then one in scanCreditDivisor of a core's time.
	maxScanCredit     = 50 * time.Millisecond
	scanCreditDivisor = 16
)

var processStart = time.Now()

// invertedFileDemand records the vector fields whose inverted files searches use. It is safe for concurrent use.
type invertedFileDemand struct {
	requestedAt [schema.MaxFields]atomic.Int64 // In Unix seconds, by field.
	// keyFields holds the InvertedFile.KeyField of new files, by field.
	keyFields  [schema.MaxFields]atomic.Pointer[entity.Field]
	isBuilding atomic.Bool
	// creditRestoredAt is the time since processStart at which the scan credit is whole again. Concurrent updates may be lost.
	creditRestoredAt atomic.Int64
}

// HasScanCredit reports whether a search that lacks inverted files may spend time on replacing them.
func (r *Ranking) HasScanCredit() bool {
	return time.Duration(r.demand.creditRestoredAt.Load())-time.Since(processStart) < maxScanCredit*scanCreditDivisor
}

// SpendScanCredit records the time of such a search.
func (r *Ranking) SpendScanCredit(spent time.Duration) {
	now := time.Since(processStart)
	restoredAt := max(time.Duration(r.demand.creditRestoredAt.Load()), now) + spent*scanCreditDivisor
	r.demand.creditRestoredAt.Store(int64(min(restoredAt, now+2*maxScanCredit*scanCreditDivisor)))
}

// InvertedFile is that of one vector field in one segment.
type InvertedFile struct {
	*ivf.Index
	KeyField *entity.Field // The keyword field whose value keys decide the partitions, or nil.
}

// ProposeKeyField has the later inverted files of field partitioned by keyField, by which a search filters.
func (r *Ranking) ProposeKeyField(field schema.FieldID, keyField *entity.Field) {
	if r.demand.keyFields[field].Load() != keyField {
		r.demand.keyFields[field].Store(keyField)
	}
}

// invertedFiles holds those of one segment.
type invertedFiles struct {
	byField atomic.Pointer[[]*InvertedFile]
	mutex   sync.Mutex // Guards isFreed and stores to byField.
	isFreed bool
}

// FindInvertedFile returns nil if the segment has none for field.
func (f *invertedFiles) FindInvertedFile(field schema.FieldID) *InvertedFile {
	if files := f.byField.Load(); files != nil && int(field) < len(*files) {
		return (*files)[field]
	}
	return nil
}

// addInvertedFile takes the ownership of added.
func (f *invertedFiles) addInvertedFile(field schema.FieldID, added *InvertedFile) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isFreed {
		added.Free()
		return
	}
	files := slices.Clone(f.listInvertedFiles())
	files = append(files, make([]*InvertedFile, max(int(field)+1-len(files), 0))...)
	files[field] = added
	f.byField.Store(&files)
}

// listInvertedFiles returns a list by field, with nil for none.
func (f *invertedFiles) listInvertedFiles() []*InvertedFile {
	if files := f.byField.Load(); files != nil {
		return *files
	}
	return nil
}

func (f *invertedFiles) measureInvertedFiles() (sizeBytes int) {
	for _, file := range f.listInvertedFiles() {
		if file != nil {
			sizeBytes += file.SizeBytes()
		}
	}
	return sizeBytes
}

func (f *invertedFiles) freeInvertedFiles() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, file := range f.listInvertedFiles() {
		if file != nil {
			file.Free()
		}
	}
	f.isFreed = true
}

// RequestInvertedFiles gives every segment an inverted file of field, without waiting for that. The caller is within an epoch.
func (r *Ranking) RequestInvertedFiles(field schema.FieldID) {
	if now := time.Now().Unix(); r.demand.requestedAt[field].Load() != now {
		r.demand.requestedAt[field].Store(now)
	}
	if !r.HasInvertedFiles(field) && r.demand.isBuilding.CompareAndSwap(false, true) {
		r.RunInBackground(func() {
			defer r.demand.isBuilding.Store(false)
			for _, field := range r.ListRequestedFields() {
				for !r.isClosed.Load() && r.addMissingFile(field) {
				}
			}
		})
	}
}

// ListRequestedFields returns the fields for which new segments get an inverted file.
func (r *Ranking) ListRequestedFields() (fields []schema.FieldID) {
	oldest := time.Now().Add(-demandLifetime).Unix()
	for field := range r.store.Layout().Fields {
		if r.demand.requestedAt[field].Load() > oldest {
			fields = append(fields, schema.FieldID(field))
		}
	}
	return fields
}

func (r *Ranking) findSegmentWithoutFile(field schema.FieldID) *Segment {
	for _, segment := range r.View().Segments {
		if segment.FindInvertedFile(field) == nil {
			return segment
		}
	}
	return nil
}

// addMissingFile reports whether a segment lacked one. It works on a copy of the segment's slots, because an epoch that
// lasted for the whole build would keep the memory of every record that is replaced meanwhile.
func (r *Ranking) addMissingFile(field schema.FieldID) (isAdded bool) {
	epoch := r.store.Epochs.Enter()
	segment := r.findSegmentWithoutFile(field)
	if segment == nil {
		r.store.Epochs.Exit(epoch)
		return false
	}
	slots, vectorCount := offheap.NewBuffer[uint32](segment.Len()), segment.CountVectors(field)
	defer slots.Free()
	copy(slots.Items, segment.slots.Items)
	r.store.Epochs.Exit(epoch)
	segment.addInvertedFile(field, r.buildInvertedFile(field, slots.Items, vectorCount))
	return true
}

// addRequestedFiles completes a segment that is not published yet.
func (r *Ranking) addRequestedFiles(segment *Segment) {
	for _, field := range r.ListRequestedFields() {
		segment.addInvertedFile(field, r.buildInvertedFile(field, segment.slots.Items, segment.CountVectors(field)))
	}
}

// CountVectors returns the number of entries that had a vector in field when the segment was built.
func (s *Segment) CountVectors(field schema.FieldID) int {
	if term := s.FindTerm(entity.TermKey(field, entity.PresenceKey)); term != nil {
		return s.CountRanks(term)
	}
	return 0
}

// buildInvertedFile reads the present vector of each slot. If that is not the entry's, the entry is outdated, and no search uses it.
func (r *Ranking) buildInvertedFile(field schema.FieldID, taggedSlots []uint32, vectorCount int) *InvertedFile {
	if vectorCount == 0 {
		return &InvertedFile{Index: new(ivf.Index)}
	}
	keyField := r.demand.keyFields[field].Load()
	return &InvertedFile{KeyField: keyField, Index: ivf.Build(func(stride int) iter.Seq[ivf.Entry] {
		return func(yield func(ivf.Entry) bool) {
			var yielder concurrency.Yielder
			for start := 0; start < len(taggedSlots) && !r.isClosed.Load(); start += batchLength * stride {
				if !r.visitVectors(field, keyField, taggedSlots[:min(start+batchLength*stride, len(taggedSlots))], start, stride, yield) {
					return
				}
				yielder.Advance(64 * batchLength)
			}
		}
	}, len(taggedSlots), vectorCount)}
}

// visitVectors passes the vectors of every stride-th rank from start on to visit, until that returns false.
func (r *Ranking) visitVectors(id schema.FieldID, keyField *entity.Field, taggedSlots []uint32, start, stride int, visit func(ivf.Entry) bool) (isComplete bool) {
	defer r.store.Epochs.Exit(r.store.Epochs.Enter())
	layout := r.store.Layout()
	for rank := start; rank < len(taggedSlots); rank += stride {
		layout.PrefetchRow(taggedSlots[rank] &^ risingFlag)
	}
	for rank := start; rank < len(taggedSlots); rank += stride {
		r.store.PrefetchRecordOf(layout, taggedSlots[rank]&^risingFlag)
	}
	for rank := start; rank < len(taggedSlots); rank += stride {
		reference := layout.LoadReference(taggedSlots[rank] &^ risingFlag)
		if reference == 0 {
			continue
		}
		record, entry := r.store.Record(reference), ivf.Entry{Rank: uint32(rank)}
		if keyField != nil {
			entry.Key = layout.Fields[keyField.ID].ComputeValueKey(record)
		}
		if entry.Vector, _ = record.Body(&layout.Fields[id]); entry.Vector != nil && !visit(entry) {
			return false
		}
	}
	return true
}

// HasInvertedFiles reports whether every segment has one for field. The caller is within an epoch.
func (r *Ranking) HasInvertedFiles(field schema.FieldID) bool {
	return r.findSegmentWithoutFile(field) == nil
}
