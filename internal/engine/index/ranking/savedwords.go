package ranking

import (
	"github.com/feeddb/feeddb/internal/base/blockfile"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/index/vocabulary"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// savedWordsStep is the number of words that a save tests between two writes, which pace it.
const savedWordsStep = 4096

// wordSaver writes each word of a vocabulary with the first segment in which a current entry has it.
// So a saved index has no word that only a purged entity had.
type wordSaver struct {
	words     vocabulary.Vocabulary // Covers all segments that are saved.
	secret    shard.Secret
	isWritten []bool // In the order of words.All.
}

func (r *Ranking) newWordSaver() *wordSaver {
	words := r.View().Vocabulary
	return &wordSaver{words, r.store.Secret, make([]bool, words.Len())}
}

// saveWords returns a block of length-prefixed spellings.
func (w *wordSaver) saveWords(writer *blockfile.Writer, source *Segment, current segment.RankSet) blockfile.Block {
	var buffer []byte
	index := 0
	for spelling := range w.words.All() {
		if !w.isWritten[index] && source.HasKeptPosting(entity.WordKey(w.secret, spelling), current) {
			buffer, w.isWritten[index] = codec.AppendBytes(buffer, spelling), true
		}
		if index++; index%savedWordsStep == 0 {
			writer.Append(buffer)
			buffer = buffer[:0]
		}
	}
	return blockfile.WriteArray(writer, buffer)
}

// loadVocabulary returns the vocabulary of the words that were saved with segments.
func (r *Ranking) loadVocabulary(reader *blockfile.Reader, segments []SavedSegment) (loaded vocabulary.Vocabulary, _ error) {
	var words [][]byte
	entryCount := 0
	for index := range segments {
		entryCount += segments[index].Length
		if len(segments[index].FuzzyFields) == 0 {
			continue
		}
		encoded, err := blockfile.ReadSlice[byte](reader, segments[index].Words)
		if err != nil {
			return loaded, err
		}
		decoder := codec.NewReader(encoded)
		for decoder.Len() > 0 {
			spelling := decoder.Bytes()
			if len(spelling) == 0 {
				return loaded, blockfile.NewMalformedError("a segment has an empty or truncated word")
			}
			words = append(words, spelling)
		}
	}
	return loaded.Extend(words, entryCount, nil), nil
}
