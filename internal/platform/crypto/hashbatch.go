package crypto

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// laneCount is the number of 32-bit lanes in an AVX-512 register.
	laneCount = 16
	// minLaneCount is the number of messages below which hashing one at a time is faster.
	minLaneCount = 3
	// laneSize bounds a padded message that is hashed in a lane.
	laneSize = 23 * sha256.BlockSize
	// minPaddingSize is SHA-256's end marker and 64-bit length.
	minPaddingSize = 9
)

// BatchHasher computes many independent Sums. With AVX-512 it hashes 16 messages at a time, one in
// each vector lane, and with only the SHA extensions 2; otherwise it calls Sum. The zero value is ready to use.
type BatchHasher struct {
	messages     [laneCount][laneSize]byte
	sizes        [laneCount]int
	destinations [laneCount]*Hash
	count        int
}

// QueueSum stores Sum(domain, data) in destination by the time Flush returns. It does not retain data.
func (h *BatchHasher) QueueSum(destination *Hash, domain Domain, data []byte) {
	if !hasVectorLanes() && !hasSHAExtensions() || 1+len(data)+minPaddingSize > laneSize {
		*destination = Sum(domain, data)
		return
	}
	message := &h.messages[h.count]
	message[0] = byte(domain)
	h.sizes[h.count], h.destinations[h.count] = 1+copy(message[1:], data), destination
	h.count++
	if h.count == laneCount {
		h.Flush()
	}
}

// Flush completes every queued Sum.
func (h *BatchHasher) Flush() {
	destinations := h.destinations[:h.count]
	h.count = 0
	defer clear(destinations) // A stale pointer would keep the destination's object alive.
	if len(destinations) < minLaneCount {
		for lane, destination := range destinations {
			*destination = sha256.Sum256(h.messages[lane][:h.sizes[lane]])
		}
		return
	}
	var blockCounts [laneCount]uint32
	for lane, size := range h.sizes[:len(destinations)] {
		blockCount := (size + minPaddingSize + sha256.BlockSize - 1) / sha256.BlockSize
		padding := h.messages[lane][size : blockCount*sha256.BlockSize]
		clear(padding)
		padding[0] = 0x80
		binary.BigEndian.PutUint64(padding[len(padding)-8:], 8*uint64(size))
		blockCounts[lane] = uint32(blockCount)
	}
	if !hasVectorLanes() {
		h.hashPairs(destinations, &blockCounts)
		return
	}
	var digests [HashSize / 4][laneCount]uint32
	hashLanes(&digests, &h.messages, &blockCounts)
	for lane, destination := range destinations {
		for word := range digests {
			binary.BigEndian.PutUint32(destination[4*word:], digests[word][lane])
		}
	}
}

func (h *BatchHasher) hashPairs(destinations []*Hash, blockCounts *[laneCount]uint32) {
	last := len(destinations) - 1
	for lane := 0; lane < last; lane += 2 {
		hashPair(destinations[lane], destinations[lane+1], (*[2][laneSize]byte)(h.messages[lane:]), (*[2]uint32)(blockCounts[lane:]))
	}
	if last%2 == 0 {
		*destinations[last] = sha256.Sum256(h.messages[last][:h.sizes[last]])
	}
}
