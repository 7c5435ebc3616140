package trie

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// maxRuns bounds the runs of a partition.
	maxRuns = 32
	// In an insert-only partition, the oldest maxSealedRuns runs merge no further once they have sealedRunRecords. One payer's
	// replay entries share a partition, and merging all of them would stall its whole committee in the same block.
	sealedRunRecords = 1 << 16
	maxSealedRuns    = 10
	// minRunRecords is the size below which rewriting a run costs less than searching it.
	minRunRecords = 16
	// mergePhaseCount is the number of distinct thresholds for a full merge. It is prime, so that it shares
	// no factor with the distance between the slots of a shard.
	mergePhaseCount = 61
)

func (l *Layout) sealsRuns() bool { return l.IsInsertOnly && !l.HasUnboundedMerges }

// countMergedRuns returns how many of the newest runs of partition merge with addedCount new records. It
// determines the root, so it is part of the protocol.
//
// Runs merge like the digits of a binary counter. All of them merge once the newer ones exceed between an
// eighth and a quarter of the oldest, which bounds the superseded records. That share differs between
// partitions, because they fill at the same rate and would otherwise all merge in one update.
func (l *Layout) countMergedRuns(partition *node, addedCount int) (runCount int) {
	runs := partition.runs
	if len(runs) > 0 && !l.IsInsertOnly {
		oldestCount, phase := runs[len(runs)-1].countRecords(), int(partition.partition)%mergePhaseCount
		if (int(partition.count)-oldestCount+addedCount)*8*mergePhaseCount > oldestCount*(mergePhaseCount+phase) {
			return len(runs)
		}
	}
	for ; runCount < len(runs); runCount++ {
		olderCount := runs[runCount].countRecords()
		keptCount := len(runs) - runCount
		isSealed := l.sealsRuns() && olderCount >= sealedRunRecords && keptCount <= maxSealedRuns
		isLarger := olderCount >= minRunRecords && bits.Len(uint(olderCount)) > bits.Len(uint(addedCount))
		if isSealed || isLarger && keptCount < maxRuns {
			break
		}
		addedCount += olderCount
	}
	return runCount
}

// merger merges runs between two buffers that it reuses.
type merger struct {
	Layout
	buffers [2][]byte
}

// listRecords returns, in key order, the current records of a partition that have prefix.
func (m *merger) listRecords(runs []run, prefix Prefix) string {
	var records []byte
	for index := range runs {
		start, end := m.findPrefix(&runs[index], prefix)
		older := runs[index].data[start*m.RecordSize : end*m.RecordSize]
		if len(runs) == 1 {
			return older
		}
		records = m.mergeOlder(records, older)
	}
	return string(records)
}

// mergeRuns returns the union of sorted records and older runs. The result is valid until the next call.
func (m *merger) mergeRuns(records []byte, runs []run) []byte {
	for index := range runs {
		records = m.mergeOlder(records, m.getRecords(&runs[index]))
	}
	return records
}

// mergeOlder returns the union of two sorted arrays. newer may be the result of the previous call.
func (m *merger) mergeOlder(newer []byte, older string) []byte {
	m.buffers[0], m.buffers[1] = m.appendUnion(slices.Grow(m.buffers[1][:0], len(newer)+len(older)), newer, older), m.buffers[0]
	return m.buffers[0]
}

func (m *merger) appendUnion(union, newer []byte, older string) []byte {
	size, keySize, mask := m.RecordSize, m.KeySize, m.getKeyMask()
	for ; len(newer) > 0 && older != ""; newer = newer[size:] {
		newerBits, end := binary.BigEndian.Uint64(newer)&mask, 0
		for end < len(older) && loadBits(older[end:])&mask < newerBits {
			end += size
		}
		next := end
		for next < len(older) && loadBits(older[next:])&mask == newerBits && older[next:][:keySize] <= string(newer[:keySize]) {
			if older[next:][:keySize] != string(newer[:keySize]) {
				end += size
			}
			next += size
		}
		union, older = append(append(union, older[:end]...), newer[:size]...), older[next:]
	}
	return append(append(union, newer...), older...)
}
