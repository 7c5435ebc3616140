package query

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
)

const (
	// DefaultTimeout applies to a request that names no timeout, such as that for a chunk or a page of blocks.
	DefaultTimeout = 10 * time.Second
	// MaxTimeout bounds the time for which a node keeps a request.
	MaxTimeout = 30 * time.Second

	// maxReadWeight bounds the weight of the requests that a node routes, and of those that it serves.
	maxReadWeight = 1 << 14
	// bulkReadWeight is the weight of a chunk or a page of blocks.
	bulkReadWeight = 128

	// maxPageBlocks and maxPageBytes bound a page of blocks. Its first block may exceed maxPageBytes.
	maxPageBlocks = 1024
	maxPageBytes  = 1 << 20

	// scanInterval is the resolution of all timeouts.
	scanInterval = 100 * time.Millisecond
)

// reserveWeight takes the weight of request from owner's share of quota. Its only error is ErrBusy.
func reserveWeight[Owner comparable](quota *bounded.Quota[Owner], owner Owner, request *Request) (release func(), err error) {
	weight := request.getWeight()
	if err := quota.Reserve(owner, weight); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBusy, err)
	}
	return func() { quota.Release(owner, weight) }, nil
}

// getWeight estimates the memory that serving the request takes.
func (r *Request) getWeight() int {
	weight := 1 + len(r.After)
	if r.Operation.isBulkRead() {
		weight += bulkReadWeight
	}
	return weight
}
