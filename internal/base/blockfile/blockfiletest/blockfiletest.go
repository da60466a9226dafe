// Package blockfiletest damages block files in ways that their checksums do not reveal, for fuzzing the decoders behind them.
package blockfiletest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"

	"github.com/zeebo/xxh3"
)

const trailerBytes = 24

var blockPattern = regexp.MustCompile(`\{"offset":(\d+),"size":(\d+),"xxh3":\d+\}`)

// PatchFile returns a copy of a valid file with patch at position, modulo its size, and with matching checksums.
func PatchFile(file []byte, position uint32, patch []byte) []byte {
	trailer := file[len(file)-trailerBytes:]
	content := bytes.Clone(file[:len(file)-trailerBytes])
	copy(content[int(position)%len(content):], patch)
	manifestStart := len(content) - int(binary.LittleEndian.Uint64(trailer))
	blocks := content[:manifestStart:manifestStart]
	manifest := blockPattern.ReplaceAllFunc(content[manifestStart:], func(reference []byte) []byte {
		numbers := blockPattern.FindSubmatch(reference)
		offset, offsetErr := strconv.Atoi(string(numbers[1]))
		size, sizeErr := strconv.Atoi(string(numbers[2]))
		if offsetErr != nil || sizeErr != nil || size > len(blocks)-offset {
			return reference
		}
		return fmt.Appendf(nil, `{"offset":%d,"size":%d,"xxh3":%d}`, offset, size, xxh3.Hash(blocks[offset:offset+size]))
	})
	patched := binary.LittleEndian.AppendUint64(append(blocks, manifest...), uint64(len(manifest)))
	return append(binary.LittleEndian.AppendUint64(patched, xxh3.Hash(manifest)), trailer[16:]...)
}
