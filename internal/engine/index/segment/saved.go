package segment

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/base/blockfile"
)

// A saved segment has only the postings of its current entries, so that it keeps no word of a purged entity.
// Text signatures depend on the lengths that the lists had at the build, so a list that has lost postings keeps
// its length and its space. It gets shortenedFlag, and the last word of its postings holds the number that is left.

// savedStepLength is the number of items that a save collects before it writes them.
const savedStepLength = 8 << 10

// Saved is the part of a manifest that describes a Segment.
type Saved struct {
	Length     int             `json:"length"`
	HomeCount  uint64          `json:"home_count"`
	Dictionary blockfile.Block `json:"dictionary"`
	Postings   blockfile.Block `json:"postings"`
	Bitmaps    blockfile.Block `json:"bitmaps"`
	Ranges     []savedRange    `json:"ranges"`
}

type savedRange struct {
	InnerMinimum uint64          `json:"inner_minimum"`
	InnerMaximum uint64          `json:"inner_maximum"`
	Buckets      blockfile.Block `json:"buckets"`
	Postings     blockfile.Block `json:"postings"`
	Fractions    blockfile.Block `json:"fractions"`
}

type savedBucket struct{ minimum, maximum, count uint64 }

// RankSet is a bitmap of the ranks of a segment.
type RankSet []uint64

// Add inserts rank.
func (r RankSet) Add(rank int) { r[rank/64] |= 1 << (rank % 64) }

// Contains reports whether the set has a rank, or the rank of a posting.
func (r RankSet) Contains(posting uint32) bool { return r.countPosting(posting) != 0 }

func (r RankSet) countPosting(posting uint32) int {
	return int(r[posting&RankMask/64] >> (posting % 64) & 1)
}

// appendKept appends those of items whose parallel posting is in kept.
func appendKept[T any](output, items []T, postings []uint32, kept RankSet) []T {
	length := len(output)
	output = slices.Grow(output, len(items))[:length+len(items)]
	for index, posting := range postings {
		output[length] = items[index]
		length += kept.countPosting(posting)
	}
	return output[:length]
}

// writeIfFull returns an empty buffer once it has written a full one.
func writeIfFull[T any](writer *blockfile.Writer, buffer []T) []T {
	if len(buffer) < savedStepLength {
		return buffer
	}
	blockfile.AppendArray(writer, buffer)
	return buffer[:0]
}

// Save writes the segment with only the postings of kept.
func (s *Segment) Save(writer *blockfile.Writer, kept RankSet) Saved {
	saved := Saved{Length: s.length, HomeCount: s.homeCount}
	saved.Dictionary, saved.Postings, saved.Bitmaps = s.saveDictionary(writer, kept), s.savePostings(writer, kept), s.saveBitmaps(writer, kept)
	for index := range s.ranges {
		saved.Ranges = append(saved.Ranges, s.ranges[index].save(writer, kept))
	}
	return saved
}

// HasKeptPosting reports whether the list of a nonzero key has a rank of kept.
func (s *Segment) HasKeptPosting(key uint64, kept RankSet) bool {
	term := s.FindTerm(key)
	if term == nil {
		return false
	}
	list := s.List(term)
	_, isFound := list.findKeptHead(kept)
	return isFound
}

// findKeptHead returns the first posting of a list that is in kept.
func (l *List) findKeptHead(kept RankSet) (posting uint32, isFound bool) {
	for index, word := range l.Bitmap {
		if word &= kept[index]; word != 0 {
			return uint32(64*index + bits.TrailingZeros64(word)), true
		}
	}
	if index := slices.IndexFunc(l.Postings, kept.Contains); index >= 0 {
		return l.Postings[index], true
	}
	return 0, false
}

// saveDictionary leaves out the terms that have no posting left, and moves the others toward their homes.
func (s *Segment) saveDictionary(writer *blockfile.Writer, kept RankSet) blockfile.Block {
	var buffer []Term
	position := uint64(0)
	for _, term := range s.dictionary.Items {
		if term.key == 0 {
			continue
		}
		if !kept.Contains(term.head[0]) {
			list, isFound := s.List(&term), false
			if term.head[0], isFound = list.findKeptHead(kept); !isFound {
				continue
			}
		}
		for home := s.findHome(term.key); position < home; position++ {
			buffer = append(buffer, Term{})
		}
		buffer, position = writeIfFull(writer, append(buffer, term)), position+1
	}
	return blockfile.WriteArray(writer, append(buffer, make([]Term, uint64(len(s.dictionary.Items))-position)...))
}

// savePostings keeps every list at its offset. The lists are in the order of the dictionary.
func (s *Segment) savePostings(writer *blockfile.Writer, kept RankSet) blockfile.Block {
	var buffer []uint32
	end := uint32(0) // The offset that follows buffer.
	for index := range s.dictionary.Items {
		if term := &s.dictionary.Items[index]; term.offset != 0 {
			buffer = append(buffer, make([]uint32, term.offset-end)...)
			start := len(buffer)
			buffer = s.appendKeptList(buffer, term, kept)
			end = term.offset + uint32(len(buffer)-start)
			buffer = writeIfFull(writer, buffer)
		}
	}
	return blockfile.WriteArray(writer, append(buffer, make([]uint32, len(s.postings.Items)-int(end))...))
}

func (s *Segment) appendKeptList(buffer []uint32, term *Term, kept RankSet) []uint32 {
	list, start := s.List(term), len(buffer)
	if list.Bitmap != nil {
		return append(buffer, s.postings.Items[term.offset:][:bitmapHeaderWords]...)
	}
	buffer = appendKept(append(buffer, s.postings.Items[term.offset]), list.Postings, list.Postings, kept)
	keptCount := len(buffer) - start - 1
	padding := int(list.Count) - keptCount
	if padding > 0 {
		buffer = append(buffer, make([]uint32, padding)...)
		buffer[start], buffer[len(buffer)-1] = buffer[start]|shortenedFlag, uint32(keptCount)
	}
	if signatures := list.TextSignatures(); signatures != nil {
		buffer = append(appendKept(buffer, signatures, list.Postings, kept), make([]uint32, padding)...)
	}
	return buffer
}

func (s *Segment) saveBitmaps(writer *blockfile.Writer, kept RankSet) blockfile.Block {
	var buffer []uint64
	for bitmap := range slices.Chunk(s.bitmaps.Items, s.WordCount()) {
		for index, word := range bitmap {
			buffer = append(buffer, word&kept[index])
		}
		buffer = writeIfFull(writer, buffer)
	}
	return blockfile.WriteArray(writer, buffer)
}

func (r *RangeIndex) save(writer *blockfile.Writer, kept RankSet) savedRange {
	var (
		buckets   []savedBucket
		postings  []uint32
		fractions []uint8
	)
	saved := savedRange{InnerMinimum: r.innerMinimum, InnerMaximum: r.innerMaximum}
	for _, bucket := range r.buckets {
		count := 0
		for step := range slices.Chunk(bucket.Postings, savedStepLength) {
			postings = appendKept(postings[:0], step, step, kept)
			count += len(postings)
			blockfile.AppendArray(writer, postings)
		}
		if count > 0 {
			buckets = append(buckets, savedBucket{bucket.Minimum, bucket.Maximum, uint64(count)})
		}
	}
	saved.Postings = writer.FinishBlock()
	for _, bucket := range r.buckets {
		for start := 0; start < len(bucket.Postings); start += savedStepLength {
			end := min(start+savedStepLength, len(bucket.Postings))
			fractions = appendKept(fractions[:0], bucket.fractions[start:end], bucket.Postings[start:end], kept)
			writer.Append(fractions)
		}
	}
	saved.Fractions = writer.FinishBlock()
	saved.Buckets = blockfile.WriteArray(writer, buckets)
	return saved
}

// Load fills an empty segment. The caller frees it, also after an error.
func (s *Segment) Load(reader *blockfile.Reader, saved *Saved) error {
	s.length, s.homeCount, s.ranges = saved.Length, saved.HomeCount, make([]RangeIndex, len(saved.Ranges))
	err := errors.Join(
		blockfile.ReadArray(reader, saved.Dictionary, &s.dictionary),
		blockfile.ReadArray(reader, saved.Postings, &s.postings),
		blockfile.ReadArray(reader, saved.Bitmaps, &s.bitmaps),
	)
	for index := range s.ranges {
		err = errors.Join(err, s.ranges[index].load(reader, &saved.Ranges[index]))
	}
	switch {
	case err != nil:
		return err
	case s.length < 1 || s.length > MaxLength:
		return blockfile.NewMalformedError("a segment has %d ranks, expected 1 to %d", s.length, MaxLength)
	case uint64(len(s.dictionary.Items)) <= s.homeCount:
		return blockfile.NewMalformedError("a dictionary has %d entries, expected more than its %d homes", len(s.dictionary.Items), s.homeCount)
	}
	return nil
}

func (r *RangeIndex) load(reader *blockfile.Reader, saved *savedRange) error {
	buckets, err := blockfile.ReadSlice[savedBucket](reader, saved.Buckets)
	err = errors.Join(err, blockfile.ReadArray(reader, saved.Postings, &r.postings), blockfile.ReadArray(reader, saved.Fractions, &r.fractions))
	if err != nil {
		return err
	}
	r.innerMinimum, r.innerMaximum = saved.InnerMinimum, saved.InnerMaximum
	postings, fractions := r.postings.Items, r.fractions.Items
	for _, bucket := range buckets {
		if bucket.count == 0 || bucket.count > uint64(min(len(postings), len(fractions))) {
			return blockfile.NewMalformedError("a bucket has %d ranks, expected 1 to %d", bucket.count, min(len(postings), len(fractions)))
		}
		r.buckets = append(r.buckets, Bucket{bucket.minimum, bucket.maximum, postings[0] & RankMask, postings[:bucket.count], fractions[:bucket.count]})
		postings, fractions = postings[bucket.count:], fractions[bucket.count:]
	}
	return nil
}
