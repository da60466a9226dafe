package identity

import "github.com/feeddb/feeddb/internal/operation"

// scanWindow is the number of buckets that a Scan keeps cached. It covers clients whose clocks differ by a few seconds.
const scanWindow = 8

// Scan inserts old identities that are roughly in time order. It evicts the buckets that it has loaded
// and passed, and reuses their memory, so it stays in the processor's cache and displaces no live bucket.
// The zero value is ready for use with one table.
type Scan struct {
	loaded    [scanWindow]*cachedBucket
	loadCount int
	end       Bucket // Above every bucket so far.
}

// Insert is Table.Insert.
func (s *Scan) Insert(table *Table, identity operation.Identity) (isNew bool, err error) {
	bucket, key := splitIdentity(identity)
	if bucket >= s.end {
		if err := s.advanceTo(table, bucket); err != nil {
			return false, err
		}
	}
	return table.insertRecord(bucket, key)
}

func (s *Scan) advanceTo(table *Table, bucket Bucket) (err error) {
	if s.end = bucket + 1; table.cache[bucket] != nil {
		return nil
	}
	oldest := &s.loaded[s.loadCount%scanWindow]
	if passed := *oldest; passed != nil && table.cache[passed.bucket] == passed {
		table.evictBucket(passed)
	}
	s.loadCount++
	*oldest, err = table.fetchBucket(bucket)
	return err
}
