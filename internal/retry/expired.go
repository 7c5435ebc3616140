package retry

import (
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// A proof of expiry takes about 4 kB, and an overload expires thousands of transfers a second. From
	// minLookupTransfers on, one download of the shard's replay table decides all of them.
	minLookupTransfers = 1024
	// collectionTime is the wait for more expired transfers after the first.
	collectionTime = time.Second
	// lookupInterval is the pause between two lookups. It allows a second try within ledger.ReplayGraceTime.
	lookupInterval = 8 * time.Second
)

// expiredSet holds the transfers, not in flight, whose validity the shard's head has passed. Their
// status can no longer change, but is not yet proven.
type expiredSet struct {
	lookUp    func(*protocol.ShardHeader, []*Transfer) // Config.LookUpExpired
	head      *protocol.ShardHeader                    // The newest verified one, or nil.
	transfers []*Transfer
	dueTime   time.Duration // Of the next lookup. It is infinite during one.
	undecided []*Transfer   // By a lookup.
}

func (e *expiredSet) recordHead(head *protocol.ShardHeader) {
	if e.head == nil || e.head.Height < head.Height {
		e.head = head
	}
}

func (e *expiredSet) addIfExpired(transfer *Transfer) bool {
	isAdded := e.lookUp != nil && e.head != nil && transfer.ValidUntil < e.head.Timestamp && !transfer.needsOwnProof
	if isAdded {
		e.transfers = append(e.transfers, transfer)
	}
	return isAdded
}

func (e *expiredSet) isLookupDue(now time.Duration) bool {
	return now >= e.dueTime && len(e.transfers) >= minLookupTransfers
}

// takeUndecidable starts a lookup that is due, and returns the transfers that need proofs of their own.
func (e *expiredSet) takeUndecidable(now time.Duration) (transfers []*Transfer) {
	transfers, e.undecided = e.undecided, nil
	switch {
	case len(e.transfers) == 0:
		e.dueTime = max(e.dueTime, now+collectionTime)
	case now < e.dueTime:
	case e.isLookupDue(now):
		e.lookUp(e.head, e.transfers)
		e.transfers, e.dueTime = nil, -never
	default:
		transfers, e.transfers = append(transfers, e.transfers...), nil
	}
	for _, transfer := range transfers {
		transfer.needsOwnProof = true
	}
	return transfers
}

// finishLookup repeats a failed lookup, but not for all transfers, since it may fail forever. A successful one leaves
// a transfer undecided if its payer has moved.
func (e *expiredSet) finishLookup(transfers []*Transfer, isSuccessful bool, now time.Duration) {
	transfers = slices.DeleteFunc(transfers, func(transfer *Transfer) bool { return !transfer.needsOutcome() })
	e.undecided, e.dueTime = transfers, now+lookupInterval
	if count := min(len(transfers), minLookupTransfers); !isSuccessful {
		e.undecided, e.transfers, e.dueTime = transfers[:count], append(e.transfers, transfers[count:]...), now+collectionTime
	}
}
