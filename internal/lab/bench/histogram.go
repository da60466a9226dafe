package bench

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// histogram counts durations to three significant digits. The zero value is empty.
type histogram struct{ microseconds *hdrhistogram.Histogram }

const maxRecordedDuration = 10 * time.Minute

func (h *histogram) getCounts() *hdrhistogram.Histogram {
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, maxRecordedDuration.Microseconds(), 3)
	}
	return h.microseconds
}

func (h *histogram) recordDuration(duration time.Duration) {
	// RecordValue fails only outside the histogram's range.
	_ = h.getCounts().RecordValue(min(max(duration, 0), maxRecordedDuration).Microseconds())
}

func (h *histogram) addFrom(other *histogram) {
	if other.microseconds != nil {
		h.getCounts().Merge(other.microseconds)
	}
}

func (h *histogram) MarshalText() ([]byte, error) {
	return h.getCounts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (h *histogram) UnmarshalText(text []byte) (err error) {
	h.microseconds, err = hdrhistogram.Decode(text)
	return err
}

// Percentiles summarizes durations, in milliseconds.
type Percentiles struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

func (h *histogram) computePercentiles() Percentiles {
	counts := h.getCounts()
	getMs := func(percentile float64) float64 { return float64(counts.ValueAtPercentile(percentile)) / 1000 }
	return Percentiles{counts.TotalCount(), getMs(50), getMs(90), getMs(99), getMs(99.9), getMs(100)}
}

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %.1f  p90 %.1f  p99 %.1f  p99.9 %.1f  max %.1f ms", p.P50, p.P90, p.P99, p.P999, p.Max)
}

func convertToMs(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func convertFromMs(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
