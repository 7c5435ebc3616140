package compute

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/salvora/salvora/protocol"
)

// signatureCacheSize covers what a busy member admits in the time until those transfers return in a block.
const signatureCacheSize = 1 << 12

// minParallelBatch signatures cost little more each than those of the largest batch.
const minParallelBatch = 1024

// Cached is a Direct that remembers the latest valid signatures of VerifyTransfers, so that a validator does not verify
// its own clients' transfers again in a block. The zero value is ready, and safe for concurrent use.
type Cached struct {
	Direct
	mutex   sync.Mutex
	entries [signatureCacheSize]signedBody // Direct-mapped, so a collision costs only a verification.
}

// signedBody determines the result of a verification, because a body names its signer. No body has the zero hash.
type signedBody struct {
	bodyHash  protocol.Hash
	signature [64]byte
}

func (c *Cached) getEntry(bodyHash *protocol.Hash) *signedBody {
	return &c.entries[binary.LittleEndian.Uint32(bodyHash[:])%signatureCacheSize]
}

// VerifyTransfers implements Engine.
func (c *Cached) VerifyTransfers(transfers []*protocol.Transfer) []int {
	bodyHashes := protocol.ComputeBodyHashes(transfers)
	invalidIndices := c.verifyUncached(transfers, bodyHashes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, transfer := range transfers {
		if _, isInvalid := slices.BinarySearch(invalidIndices, index); !isInvalid {
			*c.getEntry(&bodyHashes[index]) = signedBody{bodyHashes[index], transfer.Signature}
		}
	}
	return invalidIndices
}

// VerifyBlock implements Engine.
func (c *Cached) VerifyBlock(block *protocol.CheckedBlock) []int {
	return c.verifyUncached(block.Body.Transfers, block.GetBodyHashes())
}

func (c *Cached) verifyUncached(transfers []*protocol.Transfer, bodyHashes []protocol.Hash) []int {
	var indices []int
	c.mutex.Lock()
	for index, transfer := range transfers {
		if entry := c.getEntry(&bodyHashes[index]); entry.bodyHash != bodyHashes[index] || entry.signature != transfer.Signature {
			indices = append(slices.Grow(indices, len(transfers)-index), index)
		}
	}
	c.mutex.Unlock()
	if len(indices) == len(transfers) {
		return verifyInParallel(transfers, bodyHashes)
	}
	uncached, uncachedHashes := make([]*protocol.Transfer, len(indices)), make([]protocol.Hash, len(indices))
	for position, index := range indices {
		uncached[position], uncachedHashes[position] = transfers[index], bodyHashes[index]
	}
	invalidIndices := verifyInParallel(uncached, uncachedHashes)
	for position, index := range invalidIndices {
		invalidIndices[position] = indices[index]
	}
	return invalidIndices
}

// verifyInParallel is protocol.VerifyHashedTransfers on as many cores as get a minParallelBatch.
func verifyInParallel(transfers []*protocol.Transfer, bodyHashes []protocol.Hash) []int {
	batchCount := min(len(transfers)/minParallelBatch, runtime.GOMAXPROCS(0))
	if batchCount < 2 {
		return protocol.VerifyHashedTransfers(transfers, bodyHashes)
	}
	invalidIndices := make([][]int, batchCount)
	var workers sync.WaitGroup
	for batch := range batchCount {
		workers.Go(func() {
			start, end := batch*len(transfers)/batchCount, (batch+1)*len(transfers)/batchCount
			for _, index := range protocol.VerifyHashedTransfers(transfers[start:end], bodyHashes[start:end]) {
				invalidIndices[batch] = append(invalidIndices[batch], start+index)
			}
		})
	}
	workers.Wait()
	return slices.Concat(invalidIndices...)
}
