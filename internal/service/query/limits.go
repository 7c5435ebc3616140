package query

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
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

// reserveWeight takes the weight of request from the share of its client at peer. Each shard is a separate flow, so
// that a stalled one leaves capacity for the others. The only error is ErrBusy.
func (c *Config) reserveWeight(quota *bounded.Quota, peer protocol.ValidatorID, request *Request, onEvict func()) (release func(), err error) {
	reservation, err := quota.Reserve(request.getWeight(), onEvict, GetQuotaPath(c.Self, peer, request.Client, uint64(request.Shard))...)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBusy, err)
	}
	return reservation.Release, nil
}

// getWeight estimates the memory that serving the request takes.
func (r *Request) getWeight() int {
	weight := 1 + len(r.After) + len(r.Payees)/2
	if r.Operation.isBulkRead() {
		weight += bulkReadWeight
	}
	return weight
}
