package rootnode

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

const (
	// recipientCount is the number of upcoming leaders that receive each item: the current one, the
	// next one, and one more in case the next is unavailable.
	recipientCount = 3
	// headerRecipientCount covers the leader and its monitors, after a leader change that is not yet final.
	headerRecipientCount = rootengine.MonitorCount + 2
	// connectedLeaderCount is the number of upcoming leaders that a shard leader stays connected to.
	connectedLeaderCount = headerRecipientCount + 2
	// closingRounds before the earliest end of an epoch, the next one's first leaders become recipients.
	closingRounds = 8
	// resendBlocks is the interval of resends. It counts final blocks, so a stalled root causes none.
	resendBlocks = 3
)

// submitter sends this validator's items to the upcoming root leaders until the final state includes
// them or makes them obsolete. A leader first gets all pending items, so that no header arrives without its
// predecessors, and then only the new ones and those that final blocks pass over.
type submitter struct {
	loop               host.Host
	self               protocol.ValidatorID
	getUpcomingLeaders func(count int) []protocol.ValidatorID
	state              *rootchain.State

	pending      protocol.RootBody
	informed     []protocol.ValidatorID // The leaders that were sent all of pending.
	resendHeight protocol.RootHeight
	oldestHeader *protocol.CertifiedHeader // Of pending, at the latest resend.
	cancelTimer  func()
}

func (s *submitter) addItems(items *protocol.RootBody) {
	if !hasItems(&s.pending) {
		s.informed, s.resendHeight = nil, s.state.Height+resendBlocks
	}
	s.pending = *s.state.Filter(&protocol.RootBody{
		Headers:    mergeItems(s.pending.Headers, items.Headers, getHeaderSignature),
		Reports:    mergeItems(s.pending.Reports, items.Reports, encodeItem),
		Ready:      mergeItems(s.pending.Ready, items.Ready, encodeItem),
		Operations: mergeItems(s.pending.Operations, items.Operations, encodeItem),
	})
	s.pending.Operations = s.pending.Operations[:min(len(s.pending.Operations), protocol.MaxBlockOperations)]
	if added := s.state.Filter(items); hasItems(added) {
		s.loop.Send(&Submission{Items: *added}, s.informed...)
	}
	s.sendPending()
}

func hasItems(body *protocol.RootBody) bool {
	return len(body.Headers)+len(body.Reports)+len(body.Ready)+len(body.Operations) > 0
}

func encodeItem[P codec.Value](item P) string { return string(codec.Encode(item)) }

func (s *submitter) observeFinal(state *rootchain.State) {
	s.state, s.pending = state, *state.Filter(&s.pending)
	var leaders []protocol.ValidatorID
	if slices.ContainsFunc(state.Shards, s.mayLead) {
		leaders = s.listLeaders(connectedLeaderCount)
	}
	s.loop.KeepConnected("root recipients", leaders)
	if state.Height >= s.resendHeight {
		s.resendItems()
	}
	s.sendPending()
}

// resendItems leaves out the headers while the root records some of them: the others only wait their turn.
func (s *submitter) resendItems() {
	items := s.pending
	if len(items.Headers) > 0 && items.Headers[0] != s.oldestHeader {
		s.oldestHeader, items.Headers = items.Headers[0], nil
	}
	if s.resendHeight = s.state.Height + resendBlocks; hasItems(&items) {
		s.loop.Send(&Submission{Items: items}, s.informed...)
	}
}

func (s *submitter) mayLead(record *rootchain.ShardRecord) bool {
	return slices.Contains(record.ListPossibleLeaders(), s.self)
}

// sendPending also runs on a timer, because the upcoming leaders change while no block becomes final.
func (s *submitter) sendPending() {
	s.cancelTimer()
	if !hasItems(&s.pending) {
		return
	}
	leaderCount := recipientCount
	if len(s.pending.Headers) > 0 {
		leaderCount = headerRecipientCount
	}
	leaders := s.listLeaders(leaderCount)
	s.informed = slices.DeleteFunc(s.informed, func(id protocol.ValidatorID) bool { return !slices.Contains(leaders, id) })
	informedCount := len(s.informed)
	for _, leader := range leaders {
		if !slices.Contains(s.informed, leader) {
			s.informed = append(s.informed, leader)
		}
	}
	if len(s.informed) > informedCount {
		s.loop.Send(&Submission{Items: s.pending}, s.informed[informedCount:]...)
	}
	s.cancelTimer = s.loop.After(s.state.Parameters.RootInterval, s.sendPending)
}

// listLeaders returns count upcoming leaders and, near the end of the epoch, the next epoch's first.
func (s *submitter) listLeaders(count int) []protocol.ValidatorID {
	leaders, next, parameters := s.getUpcomingLeaders(count), s.state.NextAssignment, &s.state.Parameters
	if next == nil || s.state.Timestamp.Sub(s.state.EpochStart) < rootchain.GetEpochDuration(s.state)-closingRounds*parameters.RootInterval {
		return leaders
	}
	return slices.Concat(leaders, next.RootLeaders[:min(count-1, len(next.RootLeaders))])
}
