package client

import (
	"github.com/salvora/salvora/protocol"
)

const (
	// maxPageEvents bounds a page, as in the gateway's API.
	maxPageEvents = 1000
	// maxBufferedPages bounds the pages that wait for their proof. A longer backlog is read twice.
	maxBufferedPages = 100
)

// feedBuffer holds a feed's events until they account for the totals of a target, a later cursor whose totals are proved.
//
// Of a backlog beyond maxPages it keeps only a cursor for each maxPages pages. Once the whole backlog is proved, so are
// those cursors, and they become the targets of a second read.
type feedBuffer struct {
	maxPages  int
	delivered protocol.FeedCursor
	targets   []protocol.FeedCursor // The first is the current one.

	counted   protocol.FeedCursor   // After delivered and the events of the current target so far.
	pages     []*PaymentPage        // Of those events since the last of waypoints.
	waypoints []protocol.FeedCursor // Where pages were discarded.
	ages      eventAges             // Of the counted events, if delivered skips a gap.
	later     []accountEvent        // The events that the current target does not follow.
}

func newFeedBuffer(start protocol.FeedCursor) *feedBuffer {
	return &feedBuffer{maxPages: maxBufferedPages, delivered: start, counted: start}
}

// addEvents takes the next events of each shard, in order, and reports whether the target follows one of them.
func (b *feedBuffer) addEvents(events []accountEvent) (hasProgressed bool) {
	for _, event := range events {
		switch {
		case b.counted.Follows(event.header, event.Offset):
		case len(b.targets) > 0 && b.targets[0].Follows(event.header, event.Offset):
			b.countEvent(&event)
			hasProgressed = true
		default:
			b.later = append(b.later, event)
		}
	}
	return hasProgressed
}

func (b *feedBuffer) countEvent(event *accountEvent) {
	if account := b.counted.GetAccount(); account.HasGap {
		b.ages.addEvent(event.Effect, account.RootBlock.Timestamp, len(b.counted))
	}
	if bound := b.counted.GetAccount().Bound; bound != nil && event.Offset < bound[event.Shard].TransferOffset {
		b.counted = b.counted.Advance(event.Effect)
		return
	}
	if len(b.pages) == 0 || b.pages[len(b.pages)-1].countEvents() == maxPageEvents {
		if len(b.pages) == b.maxPages {
			b.waypoints, b.pages = append(b.waypoints, b.counted), nil
		}
		b.pages = append(b.pages, new(PaymentPage))
	}
	page := b.pages[len(b.pages)-1]
	b.counted = b.counted.Advance(event.Effect)
	page.addEvent(event)
	page.Cursor = b.counted
}

// setTargets requires that the buffer has delivered its earlier target.
func (b *feedBuffer) setTargets(targets ...protocol.FeedCursor) {
	events := b.later
	b.targets, b.later, b.counted, b.ages = targets, nil, b.delivered, eventAges{}
	if len(targets) > 0 {
		account := *b.delivered.GetAccount()
		account.RootBlock = targets[0].GetAccount().RootBlock
		b.counted = b.delivered.WithAccount(&account)
	}
	b.addEvents(events)
}

// discardWaypoints makes the last target the current one. The caller must add the events after delivered again.
func (b *feedBuffer) discardWaypoints() {
	b.pages, b.waypoints, b.later = nil, nil, nil
	b.setTargets(b.targets[len(b.targets)-1])
}

// getShortfall returns what the events so far lack for the current target.
func (b *feedBuffer) getShortfall() protocol.AccountTotals {
	return b.targets[0].GetAccount().Subtract(b.counted.GetAccount().AccountTotals)
}

// takePages requires that getShortfall is zero. It returns the pages up to the current target, of which there is at least
// one. If it returns none, the caller must add the events after delivered again.
func (b *feedBuffer) takePages() []*PaymentPage {
	pages, waypoints := b.pages, b.waypoints
	b.pages, b.waypoints = nil, nil
	if len(waypoints) > 0 {
		b.later = nil
		b.setTargets(append(waypoints, b.targets...)...)
		return nil
	}
	if len(pages) == 0 {
		pages = []*PaymentPage{{}}
	}
	b.delivered, pages[len(pages)-1].Cursor = b.targets[0], b.targets[0]
	b.setTargets(b.targets[1:]...)
	return pages
}
