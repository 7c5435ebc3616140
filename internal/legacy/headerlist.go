package legacy

import (
	"encoding/binary"
	"slices"
)

// repeatTable holds the values that a header list has named. A repeated one is coded as its number, from 1.
type repeatTable []string

func (t *repeatTable) readValue(r *reader, size int) string {
	if number := r.readIndex(len(*t) + 1); number > 0 {
		return (*t)[number-1]
	}
	*t = append(*t, string(r.readFixed(size)))
	return (*t)[len(*t)-1]
}

// headerList expands the shard headers of a root body since format 2, which omits what they share.
type headerList struct {
	networks, hashes repeatTable
	previous         shardHeader
	encoding         []byte // Of the header that is being expanded.
}

func (l *headerList) readHeader(r *reader) *shardHeader {
	l.encoding = []byte(l.networks.readValue(r, networkIDSize))
	var parent shardHeader // A child's counters are XORed with its parent's.
	if isChild := r.readUint() == 1; isChild {
		if parent = l.previous; !slices.Contains(l.hashes, string(parent.hash[:])) {
			l.hashes = append(l.hashes, string(parent.hash[:]))
		}
	}
	l.copyIntegers(r, 0, 0, 0, parent.height)
	l.copyHashes(r, 1)
	l.copyIntegers(r, parent.rootHeight, parent.timestamp, 0)
	l.copyHashes(r, 1)
	l.copyIntegers(r, 0, 0)
	l.copyHashes(r, 4)
	l.copyIntegers(r, 0, 0, 0)
	for _, positions := range [][]uint64{parent.sent, parent.cursors} {
		masks := make([]uint64, r.readIndex(len(r.data)))
		copy(masks, positions)
		l.encoding = binary.AppendUvarint(l.encoding, uint64(len(masks)))
		l.copyIntegers(r, masks...)
	}
	start := r.data
	new(shardHeader).readReports(r)
	l.previous = *readShardHeader(&reader{format: r.format, data: append(l.encoding, r.getConsumed(start)...)})
	for range r.readElements() {
		if isNewClaim := r.readUint() == 0; isNewClaim {
			readClaim(r)
		}
	}
	r.skipFields("b") // Recorded claims.
	return new(l.previous)
}

func (l *headerList) copyIntegers(r *reader, masks ...uint64) {
	for _, mask := range masks {
		l.encoding = binary.AppendUvarint(l.encoding, r.readUint()^mask)
	}
}

func (l *headerList) copyHashes(r *reader, count int) {
	for range count {
		l.encoding = append(l.encoding, l.hashes.readValue(r, 32)...)
	}
}
