package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

// listWords returns all strings of the given length over alphabet.
func listWords(alphabet string, length int) (words []string) {
	if length == 0 {
		return []string{""}
	}
	for _, prefix := range listWords(alphabet, length-1) {
		for _, letter := range alphabet {
			words = append(words, prefix+string(letter))
		}
	}
	return words
}

// listSplits returns all divisions of indexes into consecutive chunks.
func listSplits(indexes []int) (splits [][][]int) {
	for size := 1; size < len(indexes); size++ {
		for _, rest := range listSplits(indexes[size:]) {
			splits = append(splits, append([][]int{indexes[:size]}, rest...))
		}
	}
	return append(splits, [][]int{indexes})
}

// repeatModel is a caller's ops, and a cluster that applies each op id once, at its first arrival.
type repeatModel struct {
	ops            []api.Op
	appliedIDs     []string
	appliedIndexes []int
}

// writeOps makes one call with the ops at indexes. outcomes is as in failWrite, or empty for a success.
func (m *repeatModel) writeOps(indexes []int, outcomes string) error {
	var ops []api.Op
	for _, index := range indexes {
		ops = append(ops, m.ops[index])
	}
	pending, err := prepareOps(ops)
	if err != nil {
		return err
	}
	encodeAttempt("", "", listUnfinishedOps(pending), time.Now())
	for offset, index := range indexes {
		op := &pending[offset]
		op.isAcknowledged = outcomes == "" || outcomes[offset] == 'a'
		op.mayBeLogged = op.mayBeLogged || op.isAcknowledged || outcomes[offset] == 'u'
		if (op.isAcknowledged || outcomes[offset] == 'u') && !slices.Contains(m.appliedIDs, op.opID) {
			m.appliedIDs, m.appliedIndexes = append(m.appliedIDs, op.opID), append(m.appliedIndexes, index)
		}
	}
	if outcomes == "" {
		removeOpIDs(ops, pending)
	} else {
		storeOpIDs(ops, slices.Clone(ops), pending, time.Now())
	}
	for offset, index := range indexes {
		m.ops[index] = ops[offset]
	}
	return nil
}

// checkRepetition fails a call failureCount times, sends chunks, and then reuses one op. kinds has "i" for an increment and "s" for a set.
func checkRepetition(kinds, outcomes string, failureCount int, chunks [][]int, reusedIndex int) error {
	model := repeatModel{}
	for index, kind := range kinds {
		if model.ops = append(model.ops, newView("v1")); kind == 's' {
			model.ops[index].Increment, model.ops[index].Set = nil, map[string]any{"caption": index}
		}
	}
	for range failureCount {
		if err := model.writeOps([]int{0, 1, 2, 3}[:len(kinds)], outcomes); err != nil {
			return err
		}
	}
	// Only a chunk with an acknowledged op can be ambiguous, and the whole call never is. The caller skips a refused chunk.
	hasRefusal := false
	for _, chunk := range chunks {
		mayBeAmbiguous := len(chunks) > 1 && slices.ContainsFunc(chunk, func(index int) bool { return outcomes[index] == 'a' })
		err := model.writeOps(chunk, "")
		if err != nil && !(mayBeAmbiguous && errors.Is(err, ErrAmbiguousReuse)) {
			return fmt.Errorf("chunk %v: error = %v", chunk, err)
		}
		hasRefusal = hasRefusal || err != nil
	}
	// Both kinds of repetition make the same calls if the listed ops come first, and the next call starts with the op after them.
	ambiguousIndex := strings.Index(outcomes, "a")
	if strings.Trim(outcomes[ambiguousIndex+1:], "a") != "" {
		ambiguousIndex = -1
	}
	isWhole, counts, lastSet := len(slices.Concat(chunks...)) == len(kinds), map[int]int{}, -1
	for _, index := range model.appliedIndexes {
		if counts[index]++; kinds[index] == 's' {
			lastSet = index
		}
	}
	for index := range kinds {
		if counts[index] == 0 && !hasRefusal || counts[index] > 1 {
			return fmt.Errorf("op %d is applied %d times", index, counts[index])
		}
	}
	if hasRefusal {
		return nil
	}
	// A failed call that applied the last set and refused an earlier one has reversed them itself.
	expectedSet, isReversed := strings.LastIndex(kinds, "s"), false
	for index := range max(expectedSet, 0) {
		isReversed = isReversed || kinds[index] == 's' && outcomes[index] == 'r' && outcomes[expectedSet] != 'r'
	}
	if isWhole && !isReversed && lastSet != expectedSet {
		return fmt.Errorf("op %d wins, expected op %d", lastSet, expectedSet)
	}
	appliedCount := len(model.appliedIDs)
	err := model.writeOps([]int{reusedIndex}, "")
	if isAmbiguous := !isWhole && reusedIndex == ambiguousIndex; (err != nil) != isAmbiguous || (len(model.appliedIDs) == appliedCount) != isAmbiguous {
		return fmt.Errorf("the reuse applied %d ops, with the error %v", len(model.appliedIDs)-appliedCount, err)
	}
	return nil
}

func TestEveryRepetitionOfUpToFourOps(t *testing.T) {
	for opCount := 1; opCount <= 4; opCount++ {
		indexes := []int{0, 1, 2, 3}[:opCount]
		for _, outcomes := range listWords("aur", opCount)[1:] {
			listed := slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return outcomes[index] == 'a' })
			for _, kinds := range listWords("is", opCount) {
				for _, chunks := range append(listSplits(indexes), listSplits(listed)...) {
					for _, reusedIndex := range indexes {
						for failureCount := 1; failureCount <= min(2, 5-opCount); failureCount++ {
							if err := checkRepetition(kinds, outcomes, failureCount, chunks, reusedIndex); err != nil {
								t.Fatalf("ops %s, %d failures with the outcomes %s, chunks %v, reuse of op %d: %v", kinds, failureCount, outcomes, chunks, reusedIndex, err)
							}
						}
					}
				}
			}
		}
	}
}

// completeOps writes the ops at indexes, with up to failureCount nested failures. After each, it repeats all ops or the listed ones, in random chunks.
func (m *repeatModel) completeOps(random *rand.Rand, indexes []int, failureCount int, maySplit bool) error {
	words := listWords("au", len(indexes))
	outcomes := words[random.IntN(len(words))]
	if failureCount == 0 || !strings.Contains(outcomes, "u") {
		return m.writeOps(indexes, "")
	}
	if err := m.writeOps(indexes, outcomes); err != nil {
		return err
	}
	repeated := indexes
	if random.IntN(2) == 0 {
		repeated = slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return outcomes[slices.Index(indexes, index)] == 'a' })
	}
	chunks := [][]int{repeated}
	if splits := listSplits(repeated); maySplit {
		chunks = splits[random.IntN(len(splits))]
	}
	for _, chunk := range chunks {
		if err := m.completeOps(random, chunk, failureCount-1, maySplit); err != nil {
			return err
		}
	}
	return nil
}

func TestNestedRepetitionsCountOnce(t *testing.T) {
	indexes := []int{0, 1, 2, 3}
	for seed := range uint64(6000) {
		random, model, maySplit := rand.New(rand.NewPCG(seed, 0)), repeatModel{}, seed%2 == 0
		var expected []int
		for index := range indexes {
			if model.ops = append(model.ops, newView("v1")); random.IntN(5) == 0 {
				model.ops[index].OpID = DeriveOpID(time.Now(), fmt.Sprint(index))
			} else {
				expected = append(expected, index)
			}
		}
		err := model.completeOps(random, indexes, 3, maySplit)
		applied := slices.Sorted(slices.Values(model.appliedIndexes))
		if err != nil && maySplit && errors.Is(err, ErrAmbiguousReuse) && len(slices.Compact(slices.Clone(applied))) == len(applied) {
			continue // An ambiguous chunk was refused.
		}
		if err != nil || !slices.Equal(applied, indexes) {
			t.Fatalf("seed %d: applied %v, with the error %v", seed, applied, err)
		}
		model.appliedIndexes = nil
		err = model.writeOps(indexes, "")
		if isRefused := maySplit && errors.Is(err, ErrAmbiguousReuse); !isRefused && (err != nil || !slices.Equal(model.appliedIndexes, expected)) {
			t.Fatalf("seed %d: the reuse applied %v with the error %v, expected %v", seed, model.appliedIndexes, err, expected)
		}
	}
}
