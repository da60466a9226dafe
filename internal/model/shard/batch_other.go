//go:build !amd64

package shard

func (*Hasher) computeVectorKeys([]uint64, []byte, []Span) (count int) { return 0 }
