package ledger

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// A chunk codes the two 64-bit words of an account as minimal LEB128 integers, which saves a third of a handover's bytes.
const accountWordCount = 2

// transformWindows replaces the records of each run in proof by the result of transform.
func transformWindows(proof *trie.Proof, transform func(records []byte) ([]byte, error)) error {
	for _, node := range proof.Nodes {
		for index := range node.Runs {
			window := &node.Runs[index].Records
			result, err := transform(unsafe.Slice(unsafe.StringData(*window), len(*window)))
			if err != nil {
				return err
			}
			*window = unsafe.String(unsafe.SliceData(result), len(result))
		}
	}
	return nil
}

// packAccounts takes whole records of protocol.TableAccounts, and never fails.
func packAccounts(records []byte) ([]byte, error) {
	const keySize = len(protocol.AccountKey{})
	packed := make([]byte, 0, len(records))
	for len(records) > 0 {
		packed, records = append(packed, records[:keySize]...), records[keySize:]
		for range accountWordCount {
			packed, records = binary.AppendUvarint(packed, binary.BigEndian.Uint64(records)), records[8:]
		}
	}
	return packed, nil
}

// unpackAccounts is the inverse of packAccounts. It refuses any other input, so a sender cannot pad a chunk.
func unpackAccounts(packed []byte) ([]byte, error) {
	const keySize = len(protocol.AccountKey{})
	records := make([]byte, 0, len(packed)/(keySize+accountWordCount)*(keySize+8*accountWordCount))
	for len(packed) > 0 {
		if len(packed) < keySize {
			return nil, fmt.Errorf("an account key has %d bytes, expected %d", len(packed), keySize)
		}
		records, packed = append(records, packed[:keySize]...), packed[keySize:]
		for range accountWordCount {
			word, size := binary.Uvarint(packed)
			if size <= 0 || size > 1 && packed[size-1] == 0 {
				return nil, fmt.Errorf("an integer before the last %d bytes is truncated, too large or not minimally encoded", len(packed))
			}
			records, packed = binary.BigEndian.AppendUint64(records, word), packed[size:]
		}
	}
	return records, nil
}
