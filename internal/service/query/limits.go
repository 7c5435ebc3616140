package query

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/service/mempool"
)

const (
	// MaxTimeout bounds the time for which a node keeps a request.
	MaxTimeout = 30 * time.Second
	// MaxBatchTransfers bounds the transfers of one Stream.Add call.
	MaxBatchTransfers = 1024

	// maxPayments bounds the weight of the submissions that a node routes, and of those that it serves.
	maxPayments = 1 << 18
	// maxStreamPayments bounds the weight of one stream's submissions.
	maxStreamPayments = 1 << 16
	// maxReadWeight does for reads what maxPayments does for submissions.
	maxReadWeight = 1 << 14
	// bulkReadWeight is the weight of a chunk or a page of blocks.
	bulkReadWeight = 128

	// maxReportEvents keeps a report with state proofs below gRPC's default limit of 4 MiB.
	maxReportEvents = 512
	// maxPageBlocks and maxPageBytes bound a page of blocks. Its first block may exceed maxPageBytes.
	maxPageBlocks = 1024
	maxPageBytes  = 1 << 20

	// scanInterval is the resolution of all timeouts.
	scanInterval = 100 * time.Millisecond
)

// budget shares memory fairly among the owners of requests. Reads have a quota of their own, so they
// cannot starve payments.
type budget[Owner comparable] struct {
	payments, reads *mempool.Quota[Owner]
}

func newBudget[Owner comparable](ownerKind string) budget[Owner] {
	return budget[Owner]{mempool.NewQuota[Owner](ownerKind, maxPayments), mempool.NewQuota[Owner](ownerKind, maxReadWeight)}
}

// reserve takes the weight of request from owner's share. Its only error is ErrBusy.
func (b budget[Owner]) reserve(owner Owner, request *Request) (release func(), err error) {
	quota, weight := b.reads, request.getWeight()
	if request.Operation == OperationSubmit {
		quota = b.payments
	}
	if err := quota.Reserve(owner, weight); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBusy, err)
	}
	return func() { quota.Release(owner, weight) }, nil
}

// getWeight estimates the memory that serving the request takes, in payments.
func (r *Request) getWeight() int {
	weight := 1 + len(r.After)
	if r.Operation.isBulkRead() {
		weight += bulkReadWeight
	}
	for _, transfer := range r.Transfers {
		weight += len(transfer.Payments)
	}
	return weight
}
