package client

import (
	"fmt"
	"math"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// ageBucketsPerDoubling gives a bucket about 1% of its age.
	ageBucketsPerDoubling = 64
	// marginDivisor gives the share of a backlog's time span that outlasts one of a gateway's 32 deletions in a retention
	// period, and the reader's restart.
	marginDivisor = 16
)

// eventAges sums the events of a backlog by their age at its proof. A gateway prunes a busy account's oldest events
// while the backlog is read, so a cursor that skips only the missing ones fails again.
type eventAges struct {
	buckets map[int]*ageBucket
	maxAge  time.Duration
}

type ageBucket struct {
	cursor     protocol.FeedCursor // After its events, with their sum as the totals.
	eventCount int
}

func getAgeIndex(age time.Duration) int {
	return int(ageBucketsPerDoubling * math.Log2(float64(max(age.Milliseconds(), 1))))
}

// addEvent takes the events of each shard in order.
func (a *eventAges) addEvent(effect protocol.Effect, proofTime protocol.Timestamp, shardCount int) {
	age := proofTime.Sub(effect.Timestamp)
	index := getAgeIndex(age)
	if a.buckets == nil {
		a.buckets = make(map[int]*ageBucket)
	}
	if a.buckets[index] == nil {
		empty := &protocol.AccountCursor{AccountTotals: protocol.NewAccountTotals(0, 0)}
		a.buckets[index] = &ageBucket{cursor: protocol.NewGenesisCursor(shardCount).WithAccount(empty)}
	}
	bucket := a.buckets[index]
	bucket.cursor, bucket.eventCount, a.maxAge = bucket.cursor.Advance(effect), bucket.eventCount+1, max(a.maxAge, age)
}

// skipOldest returns start after the events that a gateway may prune during two reads of readTime each, and a clause that
// names them. It skips none if they fill no page: another attempt then succeeds without their loss.
func (a *eventAges) skipOldest(start protocol.FeedCursor, readTime time.Duration) (_ protocol.FeedCursor, description string) {
	minIndex := getAgeIndex(a.maxAge - min(a.maxAge/marginDivisor+2*readTime, a.maxAge/2))
	account, cursor, eventCount := *start.GetAccount(), start.WithAccount(nil), 0
	for index, bucket := range a.buckets {
		if index < minIndex {
			continue
		}
		sum := bucket.cursor.GetAccount()
		account.AccountTotals, account.Timestamp, eventCount = account.Add(sum.AccountTotals), max(account.Timestamp, sum.Timestamp), eventCount+bucket.eventCount
		for shard, offset := range bucket.cursor {
			cursor[shard].TransferOffset = max(cursor[shard].TransferOffset, offset.TransferOffset)
		}
	}
	if eventCount < maxPageEvents {
		return start, ""
	}
	return cursor.WithAccount(&account), fmt.Sprintf("; the gateway prunes during each read, so the cursor also skips its oldest %d events, with a balance change of %d",
		eventCount, account.Subtract(start.GetAccount().AccountTotals).Balance)
}
