package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

const testRound = 250 * time.Millisecond

func joinURLs(nodes ...*endpoint) (urls string) {
	for _, node := range nodes {
		urls += node.url
	}
	return urls
}

func TestRankMembersPrefersFastMembersThatStay(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		edit     func(d *directory, members []member)
		expected string
	}{
		"response time": {func(*directory, []member) {}, "abcd"},
		"leaving":       {func(_ *directory, members []member) { members[0].isLeaving = true }, "bcde"},
		"capacity":      {func(_ *directory, members []member) { members[1].capacity = 30 }, "acde"},
		"failed":        {func(d *directory, members []member) { d.penalize(members[2].endpoint, conditionFailed, now) }, "abde"},
		"one fast member": {func(_ *directory, members []member) {
			for _, m := range members[1:] {
				m.responseTime += time.Second
			}
		}, "ab"},
		"stalled committee": {func(d *directory, members []member) {
			members[4].capacity = 1
			for _, m := range members[:4] {
				d.penalize(m.endpoint, conditionSlow, now)
			}
		}, "abcd"},
	} {
		r := new(route)
		for index, url := range "abcde" {
			node := &endpoint{url: string(url), confirmedRoute: r, responseTime: time.Duration(index+1) * time.Millisecond}
			r.members = append(r.members, member{endpoint: node, capacity: 100})
		}
		test.edit(new(directory), r.members)
		r.rankMembers(now)
		require.Equal(t, test.expected, joinURLs(r.active...), name)
	}
}

func TestPlaceBatchGivesUnprovenAndLaggingMembersOneTransfer(t *testing.T) {
	now := time.Now()
	active := []*endpoint{
		{url: "a", load: nodeLoad{inFlightCount: 10, refusalCount: 80, answeredTime: now}},
		{url: "b", load: nodeLoad{inFlightCount: 80, answeredTime: now, lag: testRound}},
		{url: "c", load: nodeLoad{answeredTime: now, lag: 2 * testRound}},
		{url: "d", load: nodeLoad{inFlightCount: 1}},
		{url: "e"},
	}
	result := selectPlacement(active, testRound, now)
	require.Equal(t, []string{"b", "ce", "c"}, []string{result.target.url, joinURLs(result.trials...), joinURLs(result.lagging...)})
	require.Equal(t, placement{target: active[4]}, selectPlacement(active[3:], testRound, now))
}

func TestOnlyAnOvertakenMemberTimesOutEarly(t *testing.T) {
	start := time.Now()
	later := start.Add(2 * testRound)
	for name, test := range map[string]struct {
		shardAnswer, nodeAnswer time.Time
		expectedRounds          int
		expected                condition
	}{
		"overtaken":       {later, start, 3 + overtakenRounds, conditionFailed},
		"slow committee":  {start, start, 4 * latencyTimeoutFactor, conditionSlow},
		"queued transfer": {later, later, 4 * latencyTimeoutFactor, conditionSlow},
	} {
		d := sender{
			nodes: &directory{answerTimeout: answerTimeoutRounds * testRound}, round: testRound,
			shards: []shardProgress{{answeredTime: test.shardAnswer, latency: 4 * testRound}},
		}
		node := &endpoint{load: nodeLoad{inFlightCount: 1, answeredTime: test.nodeAnswer}}
		s := &submission{attempt: attempt{window: new(congestionWindow), node: node, isInFlight: true, attemptCount: 1, sendTime: start}}
		s.dueTime = start.Add(d.computeTimeout(s))
		now := later
		for s.isInFlight {
			now = now.Add(testRound)
			d.checkTimeout(s, now)
		}
		require.EqualValues(t, test.expectedRounds, now.Sub(start)/testRound, name)
		require.Equal(t, test.expected, node.getCondition(now), name)
		require.Zero(t, node.load.inFlightCount, name)
	}
}

func TestStalledCommitteeGetsOneResendInEachRound(t *testing.T) {
	start, node := time.Now(), new(endpoint)
	d := sender{
		nodes: &directory{answerTimeout: answerTimeoutRounds * testRound}, round: testRound,
		shards: make([]shardProgress, 1), streams: map[*endpoint]*stream{node: {}},
	}
	submissions := make([]submission, 100)
	for index := range submissions {
		d.sendAttempt(&submissions[index], node, start)
	}
	now := start
	countInFlightAfter := func(roundCount int) int {
		for range roundCount {
			now = now.Add(testRound)
			for index := range submissions {
				if submissions[index].isInFlight {
					d.checkTimeout(&submissions[index], now)
				}
			}
		}
		return node.load.inFlightCount
	}
	require.Equal(t, 97, countInFlightAfter(answerTimeoutRounds+2))

	other := new(endpoint)
	d.streams[other] = new(stream)
	d.sendAttempt(&submissions[0], other, now)
	d.recordAnswer(&submissions[0], other, now)
	node.load.lastMessageTime = now.Add(time.Hour) // Only a silent node loses its transfers sooner.
	require.Equal(t, 97, countInFlightAfter(recoveryRounds-1))
	require.Zero(t, countInFlightAfter(1))
}

func TestLagCountsFromTheFirstReportOfAHeight(t *testing.T) {
	var progress shardProgress
	start := time.Now()
	require.True(t, progress.recordHead(&protocol.ShardHeader{Height: 100}, start))
	require.True(t, progress.recordHead(&protocol.ShardHeader{Height: 103}, start.Add(time.Second)))
	require.False(t, progress.recordHead(&protocol.ShardHeader{Height: 103}, start.Add(2*time.Second)))
	for height, expected := range map[protocol.Height]time.Duration{1: 3 * time.Second, 100: 3 * time.Second, 101: 2 * time.Second, 103: 2 * time.Second} {
		require.Equal(t, expected, progress.computeLag(height, start.Add(3*time.Second)), "height %d", height)
	}
}
