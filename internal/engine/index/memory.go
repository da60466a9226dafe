package index

// MeasureMemory returns the memory of the entities' values, anonymous and in mapped files, and about that of the rankings.
func (x *Index) MeasureMemory() (valueBytes, mappedBytes, rankingBytes int) {
	valueBytes, mappedBytes = x.store.MeasureMemory()
	x.mutex.Lock() // No profile is closed meanwhile.
	defer x.mutex.Unlock()
	for _, profile := range *x.profiles.Load() {
		rankingBytes += profile.EstimateSize()
	}
	return valueBytes, mappedBytes, rankingBytes
}
