package retry

import (
	"container/list"
	"time"
)

// backlog holds the transfers that yield to recent ones, from about the oldest to the newest.
type backlog struct {
	transfers list.List
	// returned has the older transfers that were sent before. Their retry delays differ, so they come back in any order.
	returned queue
	// The transfers that started after cutoffTime leave first, from the newest. The others leave from the oldest.
	cutoffTime time.Duration
}

func (b *backlog) Len() int { return b.transfers.Len() + len(b.returned) }

func (b *backlog) isOldestReturned() bool {
	return len(b.returned) > 0 && (b.transfers.Len() == 0 || b.returned.getNext().sequence < b.transfers.Front().Value.(*Transfer).sequence)
}

func (b *backlog) getOldest() *Transfer {
	if b.isOldestReturned() {
		return b.returned.getNext()
	}
	return b.transfers.Front().Value.(*Transfer)
}

func (b *backlog) popOldest() *Transfer {
	if b.isOldestReturned() {
		return b.returned.popTransfer()
	}
	return b.transfers.Remove(b.transfers.Front()).(*Transfer)
}

func (b *backlog) getNewest() *Transfer { return b.transfers.Back().Value.(*Transfer) }

func (b *backlog) pushNewest(transfer *Transfer) { b.transfers.PushBack(transfer) }

func (b *backlog) isNewestNext() bool {
	return b.transfers.Len() > 0 && b.getNewest().startTime > b.cutoffTime
}

func (b *backlog) getNext() *Transfer {
	if b.isNewestNext() {
		return b.getNewest()
	}
	return b.getOldest()
}

func (b *backlog) popTransfer() *Transfer {
	if b.isNewestNext() {
		return b.transfers.Remove(b.transfers.Back()).(*Transfer)
	}
	return b.popOldest()
}

// returnTransfer takes back a transfer that has left the backlog.
func (b *backlog) returnTransfer(transfer *Transfer) {
	if transfer.startTime > b.cutoffTime {
		b.pushNewest(transfer)
	} else {
		b.returned.pushTransfer(transfer.sequence, transfer)
	}
}
