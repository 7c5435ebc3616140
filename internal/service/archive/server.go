package archive

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxBurst is how far the uploads may run ahead of the rate of bounded.ByteCost.
	maxBurst = time.Second
	// maxRelayedRequests bounds the requests whose responses a relay passes back.
	maxRelayedRequests = 256
	// confirmationCost limits the signed confirmations of all active requesters to 4,000 per second.
	confirmationCost = 250 * time.Microsecond
)

// server answers and relays the requests of peers.
type server struct {
	*environment
	recorder *recorder
	refiller *refiller
	relayed  []Envelope
	// The active requesters share half of the total upload rate equally, so they cannot keep a new one out.
	totalLimiter     bounded.CostLimiter[struct{}]
	requesterLimiter bounded.CostLimiter[protocol.ValidatorID]
	// confirmationLimiter is separate, because a cheater can use up the requesterLimiter of an honest relay.
	confirmationLimiter bounded.CostLimiter[protocol.ValidatorID]
}

func newServer(env *environment, recorder *recorder, refiller *refiller) *server {
	s := &server{environment: env, recorder: recorder, refiller: refiller}
	s.totalLimiter.BurstCost, s.requesterLimiter.BurstCost, s.confirmationLimiter.BurstCost = maxBurst, maxBurst, maxBurst
	return s
}

// connectRelays keeps a holder reachable that accepts no connections.
func (s *server) connectRelays() {
	var relays []protocol.ValidatorID
	if !isReachable(s.root, s.Self) && s.directory.holdsAnyBlock() {
		relays = selectRelays(s.root, s.Self)
	}
	s.Loop.KeepConnected("archive relays", relays)
}

func (s *server) handleRequest(from protocol.ValidatorID, request *Request) error {
	switch envelope := request.Envelope; {
	case int(request.Query.Shard) >= s.Parameters.ShardCount:
		return fmt.Errorf("request for shard %d of %d", request.Query.Shard, s.Parameters.ShardCount)
	case envelope.Holder == s.Self && request.LastHeight > 0:
		s.confirmRange(from, request)
	case envelope.Holder == s.Self:
		s.serveRequest(from, request)
	case envelope.Requester != from:
		return fmt.Errorf("request of validator %d has passed a relay already", envelope.Requester)
	case s.root != nil && int(envelope.Holder) < len(s.root.Validators) && !isReachable(s.root, envelope.Holder):
		s.relayed = bounded.Append(s.relayed, envelope, maxRelayedRequests)
		s.Loop.Send(request, envelope.Holder)
	}
	return nil
}

// confirmRange answers only while this validator has a seat, so that its own handover covers the confirmed blocks.
// It confirms no block that Config.MaxBytes excludes.
func (s *server) confirmRange(from protocol.ValidatorID, request *Request) {
	query := request.Query
	archived, found := s.inventories[query.Shard].archived.findRange(query.Height)
	hasCopy := found && archived.last >= request.LastHeight && query.Height > s.store.prunedHeights[query.Shard]
	if now := s.Loop.Elapsed(); hasCopy && isSeated(s.root, s.Self) && !s.confirmationLimiter.IsExceeded(from, now) {
		activeCount := 1 + s.confirmationLimiter.CountOtherOwners(from, now)
		s.confirmationLimiter.AddCost(from, confirmationCost*time.Duration(activeCount), now)
		s.Loop.Send(&Response{Envelope: request.Envelope, Result: ResultArchived, Signature: s.SignConfirmation(codec.Encode(request))}, from)
	}
}

func (s *server) serveRequest(from protocol.ValidatorID, request *Request) {
	sendResponse := func(response Response) {
		response.Envelope = request.Envelope
		s.Loop.Send(&response, from)
	}
	sendSegment := func(data []byte) {
		switch {
		case data != nil:
			sendResponse(Response{Result: ResultSegment, Segment: data})
		case s.refiller.isPending(request.Query):
			sendResponse(Response{Result: ResultPending, Holders: s.directory.listReferrals(request.Query)})
		default:
			sendResponse(Response{Result: ResultMissing, Holders: s.directory.listReferrals(request.Query)})
		}
	}
	switch reader := s.recorder.findSegment(request.Query); {
	case reader == nil:
		sendSegment(nil)
	case !s.reserveUpload(from, reader.size):
		sendResponse(Response{Result: ResultBusy})
	default:
		sendResponse(Response{Result: ResultSending})
		reader.read(sendSegment)
	}
}

// handleHolderRequest does not answer a requester that is over its upload limit.
func (s *server) handleHolderRequest(from protocol.ValidatorID, request *HolderRequest) error {
	if limit := s.directory.getMaxRequestedEpochs(); request.LastEpoch < request.FirstEpoch || request.LastEpoch-request.FirstEpoch >= limit {
		return fmt.Errorf("request for the holders of epochs %d to %d, expected 1 to %d epochs", request.FirstEpoch, request.LastEpoch, limit)
	}
	if s.reserveUpload(from, 0) {
		response := &HolderResponse{Request: *request, Sets: s.directory.listSets(request)}
		s.reserveUpload(from, codec.MeasureSize(response))
		s.Loop.Send(response, from)
	}
	return nil
}

// relayResponse passes the answer to a relayed request back.
func (s *server) relayResponse(response *Response) {
	if !slices.Contains(s.relayed, response.Envelope) {
		return
	}
	if size := len(response.Segment); size > 0 && !s.reserveUpload(response.Envelope.Requester, size) {
		response = &Response{Envelope: response.Envelope, Result: ResultBusy}
	}
	s.Loop.Send(response, response.Envelope.Requester)
}

func (s *server) reserveUpload(requester protocol.ValidatorID, size int) bool {
	now, cost := s.Loop.Elapsed(), time.Duration(size)*bounded.ByteCost
	if s.totalLimiter.IsExceeded(struct{}{}, now) || s.requesterLimiter.IsExceeded(requester, now) {
		return false
	}
	s.totalLimiter.AddCost(struct{}{}, cost, now)
	activeCount := 1 + s.requesterLimiter.CountOtherOwners(requester, now)
	s.requesterLimiter.AddCost(requester, 2*cost*time.Duration(activeCount), now)
	return true
}
