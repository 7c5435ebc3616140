package query

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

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
	// Timeout is the time after which an unresolved transfer ends with StatusUnknown: at most MaxTimeout.
	Timeout time.Duration
	// WatchOnly follows the transfers without verifying their signatures or forwarding them.
	WatchOnly bool
	// ReportPending adds an event when a member starts to watch a transfer.
	ReportPending bool
	// EndAtCommit makes StatusCommitted a transfer's last event.
	EndAtCommit bool
	// Client names the caller. The streams of one client share its quota.
	Client string
}

// Stream follows one client's transfers until they settle. It needs no closing: a transfer is followed
// until its last event, so one that was accepted survives both the client's departure and this node's
// move to another committee.
type Stream struct {
	options StreamOptions
	service *Service
	id      uint64

	weight      int                           // Of the batches in progress.
	uncommitted map[protocol.Hash]*streamItem // By body hash.
	unsettled   []*streamItem
	sentHeights map[protocol.ShardID]protocol.RootHeight // Of the newest head in a report.
	onIdle      func()
}

// streamBatch is the call for the transfers of one Add and one shard.
type streamBatch struct {
	call
	items     []*streamItem
	weight    int
	openCount int // Of the items without a last event.
}

type streamItem struct {
	receipt.Subject
	batch  *streamBatch
	tokens []protocol.Token // Nil until the transfer is committed.
	isDone bool
}

// OpenStream returns a new Stream.
func (s *Service) OpenStream(options StreamOptions) *Stream {
	return &Stream{
		options: options, service: s, id: s.config.Loop.Random().Uint64(),
		uncommitted: make(map[protocol.Hash]*streamItem), sentHeights: make(map[protocol.ShardID]protocol.RootHeight),
	}
}

// Add submits or watches at most MaxBatchTransfers transfers. after must pass receipt.ValidateTokens.
// A transfer that already waits for its outcome on this stream is ignored.
func (s *Stream) Add(transfers []*protocol.Transfer, after []protocol.Token) {
	s.addTransfers(transfers, after, s.options.Timeout)
}

func (s *Stream) addTransfers(transfers []*protocol.Transfer, after []protocol.Token, timeout time.Duration) {
	var refusals []Event
	var batches []*streamBatch
	for _, transfer := range transfers {
		item := &streamItem{Subject: receipt.NewSubject(transfer)}
		if s.uncommitted[item.BodyHash] != nil {
			continue
		}
		if status, err := s.checkTransfer(transfer); err != nil {
			refusals = append(refusals, NewUnprovenEvent(item.BodyHash, status, err))
			continue
		}
		shard := s.service.roots.getState().Slots.GetOwner(transfer.Payer)
		index := slices.IndexFunc(batches, func(batch *streamBatch) bool { return batch.Shard == shard })
		if index < 0 {
			index, batches = len(batches), append(batches, s.newBatch(shard, after, timeout))
		}
		item.batch = batches[index]
		item.batch.items, item.batch.Transfers = append(item.batch.items, item), append(item.batch.Transfers, transfer)
		s.uncommitted[item.BodyHash] = item
	}
	for _, batch := range batches {
		batch.weight, batch.openCount = batch.getWeight(), len(batch.items)
		s.weight += batch.weight
		s.service.streams[s.id] = s
		s.service.router.startCall(&batch.call)
	}
	s.sendReport(Report{Events: refusals})
}

// NotifyWhenIdle calls onIdle once every transfer has had its last event.
func (s *Stream) NotifyWhenIdle(onIdle func()) {
	s.onIdle = onIdle
	s.sendReport(Report{})
}

func (s *Stream) checkTransfer(transfer *protocol.Transfer) (receipt.Status, error) {
	if err := transfer.Validate(s.service.config.Network); err != nil {
		return receipt.StatusInvalid, err
	}
	if s.weight >= maxStreamPayments {
		return receipt.StatusBusy, fmt.Errorf("the stream has reached its limit of %d unresolved payments", maxStreamPayments)
	}
	return receipt.StatusUnknown, s.service.checkStarted()
}

func (s *Stream) newBatch(shard protocol.ShardID, after []protocol.Token, timeout time.Duration) *streamBatch {
	batch := new(streamBatch)
	batch.Request = Request{Shard: shard, Timeout: timeout, After: after, Stream: s.id, ReportPending: s.options.ReportPending}
	batch.client = s.options.Client
	if s.options.WatchOnly {
		batch.Operation = OperationWatch
	}
	batch.listTransfers = func() []*protocol.Transfer {
		transfers := make([]*protocol.Transfer, 0, batch.openCount)
		for index, item := range batch.items {
			if !item.isDone && item.tokens == nil {
				transfers = append(transfers, batch.Transfers[index])
			}
		}
		return transfers
	}
	batch.onFailure = func(err error) { s.failBatch(batch, err) }
	batch.onSlotChange = func(slots *protocol.SlotMap) { rerouteBatch(s, batch, slots, after) }
	return batch
}

func (s *Stream) failBatch(batch *streamBatch, cause error) {
	var events []Event
	for _, item := range batch.items {
		if item.isDone {
			continue
		}
		status := receipt.StatusUnknown
		if errors.Is(cause, ErrBusy) && item.tokens == nil {
			status = receipt.StatusBusy
		}
		events = append(events, NewUnprovenEvent(item.BodyHash, status, cause))
		s.finishItem(item)
	}
	s.sendReport(Report{Events: events})
}

func (s *Stream) finishItem(item *streamItem) {
	item.isDone = true
	if item.tokens == nil {
		delete(s.uncommitted, item.BodyHash)
	}
	item.batch.openCount--
	if item.batch.openCount > 0 {
		return
	}
	s.service.router.finishCall(&item.batch.call)
	s.weight -= item.batch.weight
	if s.weight == 0 {
		delete(s.service.streams, s.id)
	}
}

// applyNotification verifies and reports the events of a notification whose header is final.
func (s *Stream) applyNotification(from protocol.ValidatorID, notification *Notification) (err error) {
	report := Report{Final: notification.Final, Events: make([]Event, 0, len(notification.Events))}
	oldCount := len(s.unsettled)
	for _, event := range notification.Events {
		item := s.uncommitted[event.BodyHash]
		if item == nil || event.Proof == nil && from != item.batch.member {
			continue
		}
		if err = verifyEvent(&event, notification.Final, item, from == s.service.config.Self); err != nil {
			break
		}
		report.Events = append(report.Events, event)
		switch {
		case event.Status == receipt.StatusPending:
		case event.Status == receipt.StatusCommitted && !s.options.EndAtCommit:
			delete(s.uncommitted, item.BodyHash)
			item.tokens, s.unsettled = event.Tokens, append(s.unsettled, item)
		default:
			s.finishItem(item)
		}
	}
	s.sendReport(report)
	s.reportSettled(oldCount)
	if oldCount == 0 && len(s.unsettled) > 0 {
		s.service.settling = append(s.service.settling, s)
	}
	return err
}

// verifyEvent sets the result of an event with a proof.
func verifyEvent(event *Event, final *protocol.HeaderProof, item *streamItem, isLocal bool) (err error) {
	switch {
	case event.Proof == nil:
		event.Reason = receipt.SanitizeReason(event.Reason)
	case final == nil:
		err = fmt.Errorf("%w: transfer proof without a header proof", protocol.ErrInvalidProof)
	case isLocal && event.Proof.State == nil: // This node built the outcome tree itself.
		event.Result, err = item.ClassifyIncluded(final, &event.Proof.Outcome)
	default:
		event.Result, err = event.Proof.Verify(final, &item.Subject)
	}
	return err
}

// reportSettled checks the unsettled items from firstIndex on against the root's heads.
func (s *Stream) reportSettled(firstIndex int) {
	update := s.service.roots.getLatest()
	var report Report
	remaining := slices.DeleteFunc(s.unsettled[firstIndex:], func(item *streamItem) bool {
		if _, isUnsettled := receipt.FindUnsettled(item.tokens, update.State.GetSettledPosition); isUnsettled || item.isDone {
			return item.isDone
		}
		for _, token := range item.tokens[1:] {
			if height := update.State.Height; height > s.sentHeights[token.Destination] {
				head, _ := update.ProveHeader(token.Destination, update.State.GetHead(token.Destination).Height) // Every root block proves each head.
				report.Heads, s.sentHeights[token.Destination] = append(report.Heads, head), height
			}
		}
		result := receipt.Result{Status: receipt.StatusSettled, Tokens: item.tokens}
		report.Events = append(report.Events, Event{BodyHash: item.BodyHash, Result: result})
		s.finishItem(item)
		return true
	})
	s.unsettled = s.unsettled[:firstIndex+len(remaining)]
	s.sendReport(report)
}

func (s *Stream) sendReport(report Report) {
	for events := range slices.Chunk(report.Events, maxReportEvents) {
		s.options.OnReport(&Report{Final: report.Final, Events: events, Heads: report.Heads})
		report.Heads = nil
	}
	if onIdle := s.onIdle; onIdle != nil && s.weight == 0 {
		s.onIdle = nil
		onIdle()
	}
}
