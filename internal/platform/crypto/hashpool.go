package crypto

import (
	"sync"

	"github.com/salvora/salvora/internal/platform/codec"
)

// batchHashers recycles buffers. It carries no state from one use to the next.
var batchHashers = sync.Pool{New: func() any { return new(BatchHasher) }}

// WithBatchHasher calls queueSums, and completes the sums that it has queued.
func WithBatchHasher(queueSums func(*BatchHasher)) {
	hasher := batchHashers.Get().(*BatchHasher)
	queueSums(hasher)
	hasher.Flush()
	batchHashers.Put(hasher)
}

// SumEncodings sets each of hashes to the SumEncoding of what code encodes for its index.
func SumEncodings(domain Domain, hashes []Hash, code func(c *codec.Codec, index int)) {
	WithBatchHasher(func(hasher *BatchHasher) {
		codec.WithEncodings(len(hashes), code, func(encoding []byte, index int) { hasher.QueueSum(&hashes[index], domain, encoding) })
	})
}
