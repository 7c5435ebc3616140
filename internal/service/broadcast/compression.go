package broadcast

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/salvora/salvora/protocol"
)

// maxExpansionFactor keeps a faulty origin from making its recipients decode much more than it uploads.
const maxExpansionFactor = 4

// dictionary selects the portable encoder of s2. Its output is the same on every platform, as a simulation's replay requires.
var dictionary = s2.MakeDict(make([]byte, s2.MinDictSize), nil)

// compressPayload removes the repetitions of a block's frequent payers and payees.
// Leading zeros, which start no nonempty block of s2, pad the result to the size that maxExpansionFactor requires.
func compressPayload(payload []byte) []byte {
	compressed := dictionary.Encode(nil, payload)
	if paddingSize := len(payload)/maxExpansionFactor + 1 - len(compressed); paddingSize > 0 {
		return slices.Concat(make([]byte, paddingSize), compressed)
	}
	return compressed
}

// DecompressPayload returns the encoded message from which the fragments of compressed were made.
func DecompressPayload(compressed []byte) ([]byte, error) {
	maxSize, block := min(maxExpansionFactor*len(compressed), protocol.MaxMessageSize), bytes.TrimLeft(compressed, "\x00")
	if size, _ := s2.DecodedLen(block); size > maxSize {
		return nil, fmt.Errorf("decompressed size %d exceeds the limit of %d", size, maxSize)
	}
	return dictionary.Decode(nil, block)
}
