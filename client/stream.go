package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxMessageTransfers and maxMessageBytes keep a message within the API's limits.
	maxMessageTransfers = 1024
	maxMessageBytes     = 512 << 10
	// maxQueuedTransfers bounds the transfers that wait for a node to read. Further ones time out.
	maxQueuedTransfers = 1 << 16
)

type submitCall = connect.BidiStreamForClientSimple[salvorav1.SubmitStreamRequest, salvorav1.SubmitStreamResponse]

// stream is the SubmitStream call to one node.
type stream struct {
	node     *endpoint
	cancel   context.CancelFunc
	queue    *mailbox
	liveness *livenessMonitor

	// Owned by the tracker.
	useTime time.Time
	unsent  []*submission
}

// streamMessage is a decoded response whose header and outcome paths are verified, or the error that ended the stream.
type streamMessage struct {
	stream *stream
	err    error
	final  *protocol.HeaderProof
	events []streamEvent
}

// streamEvent has an unproven claim, or else a proof.
type streamEvent struct {
	bodyHash protocol.Hash
	proof    receipt.TransferProof
	claim    *salvorav1.TransferEvent
}

// mailbox passes submissions to one goroutine without blocking the sender.
type mailbox struct {
	ready chan struct{}

	mutex       sync.Mutex
	submissions []*submission
	limit       int
}

func newMailbox(limit int) *mailbox { return &mailbox{ready: make(chan struct{}, 1), limit: limit} }

// put reports false if the mailbox is full or closed.
func (m *mailbox) put(submissions ...*submission) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.submissions) >= m.limit {
		return false
	}
	m.submissions = append(m.submissions, submissions...)
	select {
	case m.ready <- struct{}{}:
	default:
	}
	return true
}

func (m *mailbox) takeAll() (submissions []*submission) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	submissions, m.submissions = m.submissions, nil
	return submissions
}

func (m *mailbox) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.limit = 0
}

// openStream starts a stream that sends each response, and last its error, to messages until ctx ends.
func openStream(ctx context.Context, node *endpoint, answerTimeout time.Duration, proofs *verifier, messages chan<- *streamMessage) *stream {
	ctx, cancel := context.WithCancel(ctx)
	s := &stream{node: node, cancel: cancel, queue: newMailbox(maxQueuedTransfers)}
	s.liveness = &livenessMonitor{node: node, answerTimeout: answerTimeout}
	deliver := func(message *streamMessage) {
		message.stream = s
		select {
		case messages <- message:
		case <-ctx.Done():
		}
	}
	go func() { deliver(&streamMessage{err: s.run(ctx, proofs, deliver)}) }()
	return s
}

func (s *stream) run(ctx context.Context, proofs *verifier, deliver func(*streamMessage)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.liveness.isAwaitingResponse.Store(true)
	go func() { cancel(s.liveness.waitForFailure(ctx)) }()
	call, err := s.node.getService().SubmitStream(ctx)
	if err != nil {
		return err
	}
	defer func() {
		cancel(nil) // CloseResponse would otherwise wait for the node.
		_ = call.CloseResponse()
	}()
	go s.sendTransfers(ctx, call)
	for {
		response, err := call.Receive()
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		s.liveness.recordResponse()
		message, err := s.decodeResponse(ctx, proofs, response)
		if err != nil {
			return err
		}
		deliver(message)
	}
}

// sendTransfers leaves the report of a failure to Receive, which has the node's error.
func (s *stream) sendTransfers(ctx context.Context, call *submitCall) {
	defer func() { _ = call.CloseRequest() }()
	for {
		select {
		case <-s.queue.ready:
		case <-ctx.Done():
			return
		}
		for queued := s.queue.takeAll(); len(queued) > 0; {
			request := buildRequest(queued)
			s.liveness.isAwaitingResponse.Store(true)
			if call.Send(request) != nil {
				return
			}
			queued = queued[len(request.GetTransfers()):]
		}
	}
}

// buildRequest takes the longest prefix of queued that fits in a message and has the same tokens.
func buildRequest(queued []*submission) *salvorav1.SubmitStreamRequest {
	request, size := &salvorav1.SubmitStreamRequest{After: queued[0].after, EndAtCommit: true}, 0
	for _, s := range queued[:min(len(queued), maxMessageTransfers)] {
		size += len(s.encoding)
		if size > maxMessageBytes || !slices.Equal(s.after, request.GetAfter()) {
			break
		}
		request.Transfers = append(request.Transfers, s.encoding)
	}
	return request
}

func (s *stream) decodeResponse(ctx context.Context, proofs *verifier, response *salvorav1.SubmitStreamResponse) (message *streamMessage, err error) {
	message = new(streamMessage)
	if data := response.GetHeaderProof(); len(data) > 0 {
		if message.final, err = proofs.decodeHeader(ctx, s.node, data); err != nil {
			return nil, err
		}
	}
	var paths *merkle.SequenceVerifier
	if message.final != nil {
		paths = &merkle.SequenceVerifier{Root: message.final.Header.OutcomeRoot}
	}
	message.events = make([]streamEvent, len(response.GetEvents()))
	for index, claim := range response.GetEvents() {
		if err := message.events[index].decodeClaim(claim, paths); err != nil {
			return nil, err
		}
	}
	return message, nil
}

// decodeClaim sets e from claim. paths is nil if the message has no header proof.
func (e *streamEvent) decodeClaim(claim *salvorav1.TransferEvent, paths *merkle.SequenceVerifier) error {
	bodyHash := claim.GetBodyHash()
	switch {
	case claim.GetStatus() < salvorav1.Status_STATUS_COMMITTED:
		e.claim = claim
	case paths == nil:
		return fmt.Errorf("%w: %s without a header proof", protocol.ErrInvalidProof, claim.GetStatus())
	default:
		if err := codec.Decode(claim.GetTransferProof(), &e.proof); err != nil {
			return err
		}
	}
	if outcome := &e.proof.Outcome; e.claim == nil && e.proof.State == nil {
		if err := paths.VerifyPath(e.proof.Path, outcome.Hash()); err != nil {
			return fmt.Errorf("%w of outcome %s: %w", protocol.ErrInvalidProof, outcome.Key, err)
		}
		if len(bodyHash) == 0 {
			bodyHash = outcome.BodyHash[:]
		}
	}
	if len(bodyHash) != len(e.bodyHash) {
		return fmt.Errorf("event's body hash has %d bytes, expected %d", len(bodyHash), len(e.bodyHash))
	}
	e.bodyHash = protocol.Hash(bodyHash)
	return nil
}

// verifyStatus returns the status that the event's proof shows for subject.
func (e *streamEvent) verifyStatus(final *protocol.HeaderProof, subject *receipt.Subject) (receipt.Result, error) {
	if e.proof.State == nil {
		return subject.ClassifyIncluded(final, &e.proof.Outcome)
	}
	return e.proof.Verify(final, subject)
}
