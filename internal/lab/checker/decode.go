package checker

import (
	"fmt"
	"strconv"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// DecodeJSON replaces the answer with the body of a response to POST /v1/query.
//
// encoding/json takes about 80 us for 50 hits, which is five cores at 60,000 queries/s. This
// decoder accepts members in any order, but only the types and the unescaped strings that an
// answer to a workload query can hold.
func (a *Answer) DecodeJSON(body []byte) error {
	a.Reset()
	s := scanner{input: body}
	requiredCount := 0
	for more := s.openList('{', '}'); more; more = s.continueList('}') {
		switch string(s.readKey()) {
		case "hits":
			for more := s.openList('[', ']'); more; more = s.continueList(']') {
				a.Hits = append(a.Hits, Hit{})
				hit := &a.Hits[len(a.Hits)-1]
				if length := decodeCompactHit(body[s.offset:], hit); length > 0 {
					s.offset += length
				} else {
					s.readHit(hit)
				}
			}
			requiredCount++
		case "degraded":
			a.Degraded = s.readBool()
			requiredCount++
		case "missing_shards":
			a.MissingShards = s.appendIntegers(a.MissingShards)
			requiredCount++
		case "stale_shards":
			a.StaleShards = s.appendIntegers(a.StaleShards)
			requiredCount++
		case "remote_shards":
			a.RemoteShards = s.appendIntegers(a.RemoteShards)
		case "viewer_missing":
			a.ViewerMissing = s.readBool()
		case "approximate":
			a.IsApproximate = s.readBool()
		case "similarity_used":
			a.IsSimilarityUsed = s.readBool()
		case "next_cursor":
			a.NextCursor = s.readString()
		case "took_ms":
			a.TookMs = s.readFloat()
		case "max_lag_ms":
			a.MaxLagMs = s.readFloat()
		case "count":
			a.Count = s.readCount()
		case "explain":
			start := s.offset
			s.skipValue()
			a.Explain = body[start:s.offset]
		case "reasons":
			for more := s.openList('[', ']'); more; more = s.continueList(']') {
				a.Reasons = append(a.Reasons, string(s.readString()))
			}
		default:
			s.skipValue()
		}
	}
	s.peekByte()
	if requiredCount != 4 || s.offset < len(body) {
		s.fail("the end of an object with hits, degraded, missing_shards and stale_shards")
	}
	return s.err
}

func (s *scanner) readHit(hit *Hit) {
	requiredCount := 0
	for more := s.openList('{', '}'); more; more = s.continueList('}') {
		switch string(s.readKey()) {
		case "id":
			hit.Item = s.readID(workload.ItemPrefix)
		case "shard":
			hit.Shard = int(s.readInteger())
		case "score":
			hit.Score = s.readFloat()
		case "fields":
			s.readFields(hit)
		case "source":
			hit.Source = findSource(s.readString())
			continue
		case "explored":
			hit.IsExplored = s.readBool()
			continue
		default:
			s.skipValue()
			continue
		}
		requiredCount++
	}
	if requiredCount != 4 {
		s.fail("a hit with id, shard, score and fields")
	}
}

func (s *scanner) readFields(hit *Hit) {
	requiredCount := 0
	for more := s.openList('{', '}'); more; more = s.continueList('}') {
		switch string(s.readKey()) {
		case "creator":
			hit.Creator = s.readID(workload.CreatorPrefix)
		case "views":
			hit.Counters[workload.OpView] = s.readInteger()
		case "likes":
			hit.Counters[workload.OpLike] = s.readInteger()
		case "hides":
			hit.Counters[workload.OpHideCount] = s.readInteger()
		case "caption":
			hit.Caption = s.readString()
			continue
		default:
			s.fail("only requested fields")
		}
		requiredCount++
	}
	if requiredCount != 4 {
		s.fail("the fields creator, views, likes and hides")
	}
}

// scanner reads JSON tokens. After the first error it is at the end of its input.
type scanner struct {
	input  []byte
	offset int
	err    error
}

func (s *scanner) fail(expected string) {
	if s.err == nil {
		excerpt := s.input[max(0, s.offset-60):min(len(s.input), s.offset+20)]
		s.err = fmt.Errorf("decode answer: expected %s at offset %d, near %q", expected, s.offset, excerpt)
	}
	s.offset = len(s.input)
}

// peekByte skips white space and returns the next byte, or 0 at the end.
func (s *scanner) peekByte() byte {
	for ; s.offset < len(s.input); s.offset++ {
		if next := s.input[s.offset]; next > ' ' {
			return next
		}
	}
	return 0
}

func (s *scanner) acceptByte(expected byte) bool {
	if s.peekByte() != expected {
		return false
	}
	s.offset++
	return true
}

// openList reads the start of an array or object, and reports whether an element follows.
func (s *scanner) openList(opener, closer byte) bool {
	if !s.acceptByte(opener) {
		s.fail(string(opener))
		return false
	}
	return !s.acceptByte(closer)
}

// continueList reads a comma or closer, and reports whether an element follows.
func (s *scanner) continueList(closer byte) bool {
	if s.acceptByte(',') {
		return true
	}
	if !s.acceptByte(closer) {
		s.fail(string(closer))
	}
	return false
}

func (s *scanner) readString() []byte {
	if s.acceptByte('"') {
		rest := s.input[s.offset:]
		for length, next := range rest {
			if next == '"' {
				s.offset += length + 1
				return rest[:length]
			}
		}
	}
	s.fail("a string")
	return nil
}

func (s *scanner) readKey() []byte {
	key := s.readString()
	if !s.acceptByte(':') {
		s.fail(":")
	}
	return key
}

func (s *scanner) readID(prefix byte) uint32 {
	index, ok := workload.ParseID(s.readString(), prefix)
	if !ok {
		s.fail("an id of the workload")
	}
	return index
}

// readLiteral returns the bytes of a number, true, false or null.
func (s *scanner) readLiteral() []byte {
	s.peekByte()
	rest := s.input[s.offset:]
	for length, next := range rest {
		if isValueEnd(next) || next <= ' ' {
			rest = rest[:length]
			break
		}
	}
	s.offset += len(rest)
	return rest
}

func (s *scanner) readBool() bool {
	literal := s.readLiteral()
	if string(literal) != "true" && string(literal) != "false" {
		s.fail("a boolean")
	}
	return string(literal) == "true"
}

func (s *scanner) readFloat() float64 {
	value, err := strconv.ParseFloat(string(s.readLiteral()), 64)
	if err != nil {
		s.fail("a number")
	}
	return value
}

func (s *scanner) readInteger() (value int64) {
	s.peekByte()
	length := 0
	for _, digit := range s.input[s.offset:] {
		if digit-'0' > 9 {
			break
		}
		value = value*10 + int64(digit-'0')
		length++
	}
	s.offset += length
	if length == 0 || length > 18 {
		s.fail("a non-negative integer")
	}
	return value
}

func (s *scanner) appendIntegers(values []int) []int {
	for more := s.openList('[', ']'); more; more = s.continueList(']') {
		values = append(values, int(s.readInteger()))
	}
	return values
}

func isValueEnd(next byte) bool { return next == ',' || next == '}' || next == ']' }

// skipValue advances to the comma or bracket that ends the current value.
func (s *scanner) skipValue() {
	for depth := 0; ; {
		switch next := s.peekByte(); {
		case next == 0, depth == 0 && isValueEnd(next):
			return
		case next == '"':
			s.readString()
			continue
		case next == '{' || next == '[':
			depth++
		case next == '}' || next == ']':
			depth--
		}
		s.offset++
	}
}
