package retry

import (
	"container/list"
	"time"
)

// backlog holds the transfers that yield to recent ones, from about the oldest to the newest.
type backlog struct {
	transfers list.List
	// The transfers that started after cutoffTime leave first, from the newest. The others leave from the oldest.
	cutoffTime time.Duration
}

func (b *backlog) Len() int { return b.transfers.Len() }

func (b *backlog) getOldest() *Transfer { return b.transfers.Front().Value.(*Transfer) }
func (b *backlog) getNewest() *Transfer { return b.transfers.Back().Value.(*Transfer) }

func (b *backlog) popOldest() *Transfer { return b.transfers.Remove(b.transfers.Front()).(*Transfer) }

func (b *backlog) pushNewest(transfer *Transfer) { b.transfers.PushBack(transfer) }

func (b *backlog) getNextElement() *list.Element {
	if b.getNewest().startTime > b.cutoffTime {
		return b.transfers.Back()
	}
	return b.transfers.Front()
}

func (b *backlog) getNext() *Transfer { return b.getNextElement().Value.(*Transfer) }

func (b *backlog) popTransfer() *Transfer { return b.transfers.Remove(b.getNextElement()).(*Transfer) }

// returnTransfer puts transfer back where it leaves next.
func (b *backlog) returnTransfer(transfer *Transfer) {
	if transfer.startTime > b.cutoffTime {
		b.transfers.PushBack(transfer)
	} else {
		b.transfers.PushFront(transfer)
	}
}
