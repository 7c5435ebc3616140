package paymentstore

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// Pebble's manifest and write-ahead logs are sequences of chunks, none of which crosses a multiple of
// logBlockBytes. A chunk starts with a checksum (4 bytes), its payload size (2) and its type (1). Pebble's own
// reader stops at the first invalid chunk, and so loses everything after it.
const (
	logBlockBytes   = 32 << 10
	chunkTypeOffset = 6
	checksumDelta   = 0xa282ead8
	// chunkPositionCount is the number of types of one header format: a whole record, and its first, middle and last part.
	chunkPositionCount = 4
)

var (
	chunkHeaderSizes = [...]int{7, 11, 19} // By header format.
	checksumTable    = crc32.MakeTable(crc32.Castagnoli)
)

type logChunk struct {
	size, headerSize int
	endsRecord       bool
}

// repairLog corrects, in place, each chunk of data that is valid in replica or has one flipped bit. It returns the
// records before the first chunk with other damage. replica may be nil.
func repairLog(data, replica []byte) (intact []byte, correctionCount int) {
	data = append(data, make([]byte, max(len(replica)-len(data), 0))...)
	for offset := 0; offset < len(data); {
		blockEnd := offset - offset%logBlockBytes + logBlockBytes
		remainder := data[offset:min(blockEnd, len(data))]
		chunk, isValid := parseChunk(remainder)
		if !isValid {
			if chunk, isValid = parseChunk(replica[min(offset, len(replica)):min(blockEnd, len(replica))]); isValid {
				copy(remainder, replica[offset:offset+chunk.size])
			} else if chunk, isValid = correctChunk(remainder); !isValid {
				break
			}
			correctionCount++
		}
		if offset += chunk.size; chunk.endsRecord {
			intact = data[:offset]
		}
		if blockEnd-offset < chunk.headerSize {
			clear(data[offset:min(blockEnd, len(data))]) // Padding has no checksum.
			offset = blockEnd
		}
	}
	return intact, correctionCount
}

// parseChunk reads the chunk at the start of data. Its size is 0 if the header is impossible.
func parseChunk(data []byte) (chunk logChunk, isValid bool) {
	if len(data) <= chunkTypeOffset {
		return logChunk{}, false
	}
	format, position := int(data[chunkTypeOffset]-1)/chunkPositionCount, (data[chunkTypeOffset]-1)%chunkPositionCount
	if format >= len(chunkHeaderSizes) {
		return logChunk{}, false
	}
	chunk = logChunk{headerSize: chunkHeaderSizes[format], endsRecord: position == 0 || position == chunkPositionCount-1}
	if chunk.size = chunk.headerSize + int(binary.LittleEndian.Uint16(data[crc32.Size:])); chunk.size > len(data) {
		return logChunk{}, false
	}
	checksum := bits.RotateLeft32(crc32.Checksum(data[chunkTypeOffset:chunk.size], checksumTable), -15) + checksumDelta
	return chunk, checksum == binary.LittleEndian.Uint32(data)
}

// correctChunk flips the bit that makes the chunk at the start of data valid, if there is one.
func correctChunk(data []byte) (chunk logChunk, isValid bool) {
	damaged, _ := parseChunk(data)
	for bit := range 8 * min(max(damaged.size, chunkTypeOffset+1), len(data)) {
		data[bit/8] ^= 1 << (bit % 8)
		if chunk, isValid = parseChunk(data); isValid {
			break
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	return chunk, isValid
}
