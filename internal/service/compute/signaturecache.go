package compute

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// signatureCacheSize covers what a busy member admits in the time until those transfers return in a block, and a large block of a leader.
const signatureCacheSize = 1 << 13

// setSize entries share a set, so that the transfers of a large block rarely evict each other before ComputeHints.
const setSize, setCount = 8, signatureCacheSize / setSize

// minParallelBatch signatures cost little more each than those of the largest batch.
const minParallelBatch = 1024

// Cached is a Direct that remembers the latest valid signatures of VerifyTransfers, so that a validator does not verify
// its own clients' transfers again in a block, and it gets hints for free. The zero value is ready, and safe for concurrent use.
type Cached struct {
	Direct
	mutex sync.Mutex
	// tags has 16 further bits of the body hash of each entry, so that most lookups read only this small table.
	tags    [setCount][setSize]uint16
	entries [setCount][setSize]signedBody // An eviction costs only a verification.
	oldest  [setCount]uint8               // The index of the entry that each set replaces next.
}

// signedBody determines the result of a verification, because a body names its signer. No body has the zero hash.
type signedBody struct {
	bodyHash  protocol.Hash
	signature [64]byte
	xSum      [32]byte
}

func locateEntry(bodyHash *protocol.Hash) (set int, tag uint16) {
	return int(binary.LittleEndian.Uint16(bodyHash[:]) % setCount), binary.LittleEndian.Uint16(bodyHash[2:])
}

// findEntryLocked returns nil unless the signature of transfer is cached.
func (c *Cached) findEntryLocked(transfer *protocol.Transfer, bodyHash *protocol.Hash) *signedBody {
	set, tag := locateEntry(bodyHash)
	for index, storedTag := range &c.tags[set] {
		if entry := &c.entries[set][index]; storedTag == tag && entry.bodyHash == *bodyHash && entry.signature == transfer.Signature {
			return entry
		}
	}
	return nil
}

func (c *Cached) addEntryLocked(entry signedBody) {
	set, tag := locateEntry(&entry.bodyHash)
	index := c.oldest[set]
	c.tags[set][index], c.entries[set][index], c.oldest[set] = tag, entry, (index+1)%setSize
}

// VerifyTransfers implements Engine.
func (c *Cached) VerifyTransfers(transfers []*protocol.Transfer) []int {
	return c.VerifyHinted(transfers, nil)
}

// VerifyHinted implements Engine. It caches the coordinates that it has checked, so a false hint reaches no other validator.
func (c *Cached) VerifyHinted(transfers []*protocol.Transfer, hints protocol.SignatureHints) []int {
	uncached, indices := c.selectUncached(protocol.SignatureBatch{Transfers: transfers, BodyHashes: protocol.ComputeBodyHashes(transfers), Hints: hints})
	uncached.XSums = make([][32]byte, len(uncached.Transfers))
	invalidPositions := verifyInParallel(uncached)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, transfer := range uncached.Transfers {
		if _, isInvalid := slices.BinarySearch(invalidPositions, position); !isInvalid {
			c.addEntryLocked(signedBody{uncached.BodyHashes[position], transfer.Signature, uncached.XSums[position]})
		}
	}
	return selectElements(indices, invalidPositions)
}

// VerifyBlock implements Engine.
func (c *Cached) VerifyBlock(block *protocol.CheckedBlock) []int {
	uncached, indices := c.selectUncached(block.GetSignatureBatch())
	return selectElements(indices, verifyInParallel(uncached))
}

// ComputeHints implements Engine.
func (c *Cached) ComputeHints(transfers []*protocol.Transfer, getBodyHash func(index int) *protocol.Hash) protocol.SignatureHints {
	batch := protocol.SignatureBatch{Transfers: transfers, XSums: make([][32]byte, len(transfers))}
	c.mutex.Lock()
	for index, transfer := range batch.Transfers {
		if entry := c.findEntryLocked(transfer, getBodyHash(index)); entry != nil {
			batch.XSums[index] = entry.xSum
		}
	}
	c.mutex.Unlock()
	hints := runInParallel(len(batch.Transfers), func(start, end int) []crypto.SignatureHint {
		return protocol.SignatureBatch{Transfers: batch.Transfers[start:end], XSums: batch.XSums[start:end]}.ComputeHints()
	})
	if len(hints) < (len(batch.Transfers)+1)/2 {
		return nil // A part has none, so the others would be at the wrong indices.
	}
	return hints
}

// selectUncached returns the transfers that need a verification, and their indices in batch. It does not separate the two of a hint.
func (c *Cached) selectUncached(batch protocol.SignatureBatch) (uncached protocol.SignatureBatch, indices []int) {
	indices = make([]int, 0, len(batch.Transfers))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isUncached := func(index int) bool {
		return c.findEntryLocked(batch.Transfers[index], &batch.BodyHashes[index]) == nil
	}
	var hintIndices []int
	for index := range batch.Transfers {
		hasHint := index/2 < len(batch.Hints)
		if isUncached(index) || hasHint && isUncached(min(index^1, len(batch.Transfers)-1)) {
			if indices = append(indices, index); hasHint && index%2 == 0 {
				hintIndices = append(slices.Grow(hintIndices, len(batch.Hints)-index/2), index/2)
			}
		}
	}
	if len(indices) == len(batch.Transfers) {
		return batch, indices
	}
	uncached.Transfers, uncached.BodyHashes = selectElements(batch.Transfers, indices), selectElements(batch.BodyHashes, indices)
	uncached.Hints = selectElements(batch.Hints, hintIndices)
	return uncached, indices
}

func selectElements[T any](elements []T, indices []int) (selected []T) {
	selected = slices.Grow(selected, len(indices))
	for _, index := range indices {
		selected = append(selected, elements[index])
	}
	return selected
}

func verifyInParallel(batch protocol.SignatureBatch) []int {
	return runInParallel(len(batch.Transfers), func(start, end int) []int {
		invalidIndices := batch.Slice(start, end).Verify()
		for position := range invalidIndices {
			invalidIndices[position] += start
		}
		return invalidIndices
	})
}

// runInParallel divides transferCount transfers among as many cores as get a minParallelBatch, at even indices, and
// concatenates the results of processRange.
func runInParallel[T any](transferCount int, processRange func(start, end int) []T) []T {
	partCount := min(transferCount/minParallelBatch, runtime.GOMAXPROCS(0))
	if partCount < 2 {
		return processRange(0, transferCount)
	}
	results, pairCount := make([][]T, partCount), (transferCount+1)/2
	var workers sync.WaitGroup
	for part := range partCount {
		workers.Go(func() {
			results[part] = processRange(part*pairCount/partCount*2, min((part+1)*pairCount/partCount*2, transferCount))
		})
	}
	workers.Wait()
	return slices.Concat(results...)
}
