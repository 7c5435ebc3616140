package broadcast

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/salvora/salvora/protocol"
)

// dictionary selects the portable encoder of s2. Its output is the same on every platform, as a simulation's replay requires.
var dictionary = s2.MakeDict(make([]byte, s2.MinDictSize), nil)

// compressPayload removes the repetitions of a block's frequent payers and payees.
func compressPayload(payload []byte) []byte { return dictionary.Encode(nil, payload) }

// DecompressPayload returns the encoded message from which the fragments of compressed were made.
func DecompressPayload(compressed []byte) ([]byte, error) {
	if size, _ := s2.DecodedLen(compressed); size > protocol.MaxMessageSize {
		return nil, fmt.Errorf("decompressed size %d exceeds the limit of %d", size, protocol.MaxMessageSize)
	}
	return dictionary.Decode(nil, compressed)
}
