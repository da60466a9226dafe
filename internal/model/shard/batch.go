package shard

// Span locates a value within a byte slice.
type Span struct{ Start, Length uint32 }

// ComputeKeys sets keys[i] to the ComputeKey of the value of data at spans[i].
func (h *Hasher) ComputeKeys(keys []uint64, data []byte, spans []Span) {
	for index := h.computeVectorKeys(keys, data, spans); index < len(spans); index++ {
		keys[index] = h.ComputeKey(data[spans[index].Start:][:spans[index].Length])
	}
}
