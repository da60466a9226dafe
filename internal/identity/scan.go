package identity

import "github.com/feeddb/feeddb/internal/operation"

// scanWindow is the number of buckets that scans keep cached. It covers clients whose clocks differ by a few seconds.
const scanWindow = 8

// scan holds the buckets that InsertOld has loaded.
type scan struct {
	loaded    [scanWindow]*cachedBucket
	loadCount int
	end       Bucket // Above every bucket since BeginScan.
}

// BeginScan precedes a series of calls of InsertOld.
func (t *Table) BeginScan() { t.scan.end = 0 }

// InsertOld is Insert for old identities that are roughly in time order. It evicts the buckets that it has
// loaded and passed, and reuses their memory, so it stays in the processor's cache and displaces no live bucket.
func (t *Table) InsertOld(identity operation.Identity) (isNew bool, err error) {
	bucket, key := splitIdentity(identity)
	if bucket >= t.scan.end {
		if err := t.advanceScan(bucket); err != nil {
			return false, err
		}
	}
	return t.insertRecord(bucket, key)
}

func (t *Table) advanceScan(bucket Bucket) (err error) {
	if t.scan.end = bucket + 1; t.cache[bucket] != nil {
		return nil
	}
	oldest := &t.scan.loaded[t.scan.loadCount%scanWindow]
	if passed := *oldest; passed != nil && t.cache[passed.bucket] == passed {
		t.evictBucket(passed)
	}
	t.scan.loadCount++
	*oldest, err = t.fetchBucket(bucket)
	return err
}
