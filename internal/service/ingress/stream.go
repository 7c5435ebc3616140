package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

// MaxStreamTransfers bounds the transfers of one Stream that have not had their last event.
const MaxStreamTransfers = 1 << 16

// Report is a batch of one stream's events. Its proofs have been verified by this node.
type Report struct {
	Final  *protocol.HeaderProof // Shared by the events that have a proof.
	Events []Event
	// Heads proves the events with StatusSettled, together with the heads of the stream's earlier reports.
	Heads []*protocol.HeaderProof
}

// StreamOptions configures a Stream.
type StreamOptions struct {
	// OnReport runs on the loop, and may keep its argument. Only StatusPending and StatusCommitted
	// can be followed by another event of the transfer.
	OnReport func(*Report)
	// Timeout is the time after which an unresolved transfer ends with StatusUnknown: at most query.MaxTimeout.
	Timeout time.Duration
	// WatchOnly follows the transfers without verifying their signatures or forwarding them.
	WatchOnly bool
	// ReportPending adds an event for the first transfer of each batch that a member has admitted.
	ReportPending bool
	// EndAtCommit makes StatusCommitted a transfer's last event.
	EndAtCommit bool
	// Client names the caller. The streams of one client share its quota.
	Client query.ClientID
}

// Stream follows one client's transfers until they settle. A submission that was accepted survives both the client's
// departure and this node's move to another committee.
type Stream struct {
	options StreamOptions
	service *Service
	id      uint64

	unfinishedCount   int
	unsentReportCount int
	sentHeights       map[protocol.ShardID]protocol.RootHeight // Of the newest head in a report.
	onIdle            func()
	isDetached        bool
}

// OpenStream returns a new Stream.
func (s *Service) OpenStream(options StreamOptions) *Stream {
	return &Stream{options: options, service: s, id: s.Loop.Random().Uint64()}
}

// Add submits or watches at most MaxBatchTransfers transfers. after must pass receipt.ValidateTokens.
// A transfer that already waits for its outcome on this stream is ignored.
func (s *Stream) Add(transfers []*protocol.Transfer, after []protocol.Token) {
	var failures []Event
	startErr := s.service.View.CheckStarted()
	transfers = slices.DeleteFunc(slices.Clone(transfers), func(transfer *protocol.Transfer) bool {
		status, err := receipt.StatusInvalid, transfer.Validate(s.service.Network)
		if err == nil {
			status = receipt.StatusUnknown
		}
		if err = cmp.Or(err, startErr); err != nil {
			event := newFailureEvent(status, err)
			event.BodyHash = transfer.BodyHash()
			failures = append(failures, event)
		}
		return err != nil
	})
	if s.options.WatchOnly { // A faulty member could submit a signed one.
		for index, transfer := range transfers {
			transfers[index] = transfer.WithoutSignature()
		}
	}
	s.startRequests(transfers, after, s.service.Loop.Elapsed()+min(s.options.Timeout, query.MaxTimeout), nil)
	s.sendReport(Report{Events: failures})
}

// startRequests starts one request for each size class in each shard that owns a payer of transfers.
// inherited is nil unless the client has already been told StatusPending.
func (s *Stream) startRequests(transfers []*protocol.Transfer, after []protocol.Token, deadline time.Duration, inherited *guarantee) {
	if len(transfers) == 0 {
		return
	}
	slots, groups := &s.service.getRoot().Slots, make([][]*protocol.Transfer, s.service.Parameters.ShardCount)
	for _, transfer := range transfers {
		shard := slots.GetOwner(transfer.Payer)
		groups[shard] = append(groups[shard], transfer)
	}
	for shard, group := range groups {
		if len(group) == 0 {
			continue
		}
		options := RequestOptions{
			Stream: s.id, Client: s.options.Client, Shard: protocol.ShardID(shard), SlotVersion: slots.Version, After: after,
			WatchOnly: s.options.WatchOnly, ReportPending: s.options.ReportPending,
		}
		for _, group := range splitBySizeClass(group) {
			s.service.startRequest(&request{
				RequestOptions: options, requester: requester{s.service.Self, s.options.Client}, stream: s, deadline: deadline,
				guarantee: inherited, isAccepted: inherited != nil,
			}, group)
		}
	}
}

// Detach sends the reports that are due, and marks the client as gone. Its watches end, and this node takes over its
// duty to resend an accepted transfer after a refusal.
func (s *Stream) Detach() {
	if s.isDetached = true; s.unsentReportCount > 0 {
		s.service.outbox.sendAll()
	}
}

// NotifyWhenIdle calls onIdle once every transfer has had its last event.
func (s *Stream) NotifyWhenIdle(onIdle func()) {
	s.onIdle = onIdle
	s.sendReport(Report{})
}

func (s *Stream) sendReport(report Report) {
	for events := range slices.Chunk(report.Events, maxReportEvents) {
		s.options.OnReport(&Report{Final: report.Final, Events: events, Heads: report.Heads})
		report.Heads = nil
	}
	if onIdle := s.onIdle; onIdle != nil && s.unfinishedCount+s.unsentReportCount == 0 {
		s.onIdle = nil
		onIdle()
	}
}
