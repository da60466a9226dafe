package storagenode

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"
)

// tableRecordOverheadBytes is the minimum that a Pebble table adds to a record: three lengths and the key's trailer.
const tableRecordOverheadBytes = 11

// checkTableSpace fails, and blocks further copies, if the disk cannot hold the tables of a downloaded snapshot.
func (n *Node) checkTableSpace(snapshot *io.SectionReader) error {
	tableBytes, err := estimateTableBytes(snapshot)
	if err != nil {
		return fmt.Errorf("read the downloaded snapshot: %w", err)
	}
	if _, freeBytes, isKnown := n.readDiskSpace(); isKnown && freeBytes <= tableBytes {
		n.capacity.snapshotSpaceBytes.Store(snapshot.Size() + tableBytes)
		return fmt.Errorf("the tables of the snapshot need at least %d bytes of disk space, but only %d are free", tableBytes, freeBytes)
	}
	return nil
}

// estimateTableBytes returns about the size of the tables for the output of Store.WriteSnapshot. Tables are not
// compressed, but omit the prefix that a key shares with the previous one. The disk's reserve covers their indexes.
func estimateTableBytes(snapshot io.Reader) (tableBytes int64, err error) {
	records := bufio.NewReader(s2.NewReader(snapshot))
	for key, previousKey := new(bytes.Buffer), new(bytes.Buffer); ; key, previousKey = previousKey, key {
		key.Reset()
		keyBytes, err := copyField(key, records)
		if err != nil || keyBytes == 0 { // The last record has an empty key.
			return tableBytes, err
		}
		valueBytes, err := binary.ReadUvarint(records)
		if err == nil {
			_, err = records.Discard(int(valueBytes))
		}
		if err != nil {
			return 0, err
		}
		tableBytes += tableRecordOverheadBytes + keyBytes - int64(countSharedPrefixBytes(key.Bytes(), previousKey.Bytes())) + int64(valueBytes)
	}
}

// copyField copies the next length-prefixed key of records.
func copyField(destination io.Writer, records *bufio.Reader) (sizeBytes int64, err error) {
	length, err := binary.ReadUvarint(records)
	if err != nil {
		return 0, err
	}
	return io.CopyN(destination, records, int64(length))
}

func countSharedPrefixBytes(first, second []byte) (count int) {
	for count < min(len(first), len(second)) && first[count] == second[count] {
		count++
	}
	return count
}
