package bench

import (
	"context"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

type timedSample struct {
	sample *checker.Sample // Nil if the answer cannot be checked.
	sent   time.Time
	phase  *phaseRun
}

// checkSamples looks for omitted items in a sample of the answers, using about 10% of a core.
func (t *trial) checkSamples(ctx context.Context) {
	random := t.newRandom()
	pin := t.newSparePin()
	defer pin.releaseThread()
	for concurrency.Sleep(ctx, 20*time.Millisecond) {
		t.sampleRequested.Store(true)
		var next timedSample
		select {
		case next = <-t.samples:
		case <-ctx.Done():
		}
		if next.sample == nil {
			continue
		}
		for _, checkChunk := range t.planOmissionCheck(next.sample, &random) {
			pin.moveToCores()
			start := time.Now()
			checkChunk()
			time.Sleep(min(9*time.Since(start), 5*time.Millisecond))
		}
		if t.settler.hasSettledSince(next.sent) {
			continue
		}
		next.phase.updateMeasurements(sharedRecorder, func(m *measurements) {
			m.OmissionSamples++
			if err := t.annotateError(next.sample.Err(), &next.sample.Query); err != nil {
				m.Queries.Wrong++
				m.WrongErrors = appendExamples(m.WrongErrors, err.Error())
			}
		})
	}
}

// maxScanCount is how many items one omission check may scan. It must end within settleDelay - stalenessLimit,
// after which writes that the answer need not contain become settled.
const maxScanCount = 1 << 20

// planOmissionCheck returns the steps of one check. They scan the items of the last three days, which supply most of
// a feed. If those are too many, they scan the likely hits, the latest uploads and a random range of those days.
func (t *trial) planOmissionCheck(sample *checker.Sample, random *workload.Random) (steps []func()) {
	const chunkSize = 1 << 15
	samples, stride := []*checker.Sample{sample}, t.Partition.Stride()
	addRange := func(from, to uint32) {
		for start := from; start < to; start += chunkSize * stride {
			steps = append(steps, func() { t.history.CheckOmissions(samples, start, min(start+chunkSize*stride, to)) })
		}
	}
	recentCount, end := uint32(t.ItemCount/10), t.history.ItemCount()
	firstRecent := uint32(t.ItemCount) - recentCount
	if recentCount <= maxScanCount*stride {
		addRange(firstRecent, end)
		return steps
	}
	for items := range slices.Chunk(t.workload.ListLikelyHits(sample.Query.Language, time.Now()), chunkSize) {
		steps = append(steps, func() { t.history.CheckOmissionsAmong(samples, items) })
	}
	length := maxScanCount / 4 * stride
	addRange(max(t.workload.FirstUpload(), end-length), end)
	from := firstRecent + random.Uint32N(recentCount-length)
	addRange(from, from+length)
	return steps
}
