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
	// relayBurst is added for a relay, so that one segment for each of a few requesters does not block the next one.
	relayBurst = 20 * time.Second
	// maxRelayedRequests bounds the requests of one requester whose responses a relay passes back.
	maxRelayedRequests = 64
	// confirmationCost limits the signed confirmations of all active requesters to 4,000 per second, and relayCost
	// the requests that a relay passes on to 500, which is less than a holder confirms for it.
	confirmationCost = 250 * time.Microsecond
	relayCost        = 2 * time.Millisecond
)

type peerLimiter = bounded.CostLimiter[protocol.ValidatorID]

// server answers and relays the requests of peers.
type server struct {
	*environment
	recorder *recorder
	refiller *refiller
	relayed  map[protocol.ValidatorID][]Envelope // By requester.
	// The active peers share half of the total upload rate equally, so they cannot keep a new one out. The requesters
	// behind a relay likewise share half of its part, so a relay gains nothing by inventing them.
	totalLimiter      bounded.CostLimiter[struct{}]
	uploadLimiter     peerLimiter
	requesterLimiters map[protocol.ValidatorID]*peerLimiter // By relay.

	confirmationLimiter, relayLimiter peerLimiter
}

func newServer(env *environment, recorder *recorder, refiller *refiller) *server {
	limiter := peerLimiter{BurstCost: maxBurst}
	return &server{
		environment: env, recorder: recorder, refiller: refiller, relayed: map[protocol.ValidatorID][]Envelope{}, requesterLimiters: map[protocol.ValidatorID]*peerLimiter{},
		totalLimiter: bounded.CostLimiter[struct{}]{BurstCost: maxBurst}, uploadLimiter: limiter, confirmationLimiter: limiter, relayLimiter: limiter,
	}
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
	case envelope.Requester != from && (s.root == nil || int(envelope.Requester) >= len(s.root.Validators) || isReachable(s.root, s.Self) && envelope.Holder == s.Self):
		// Only an outbound-only holder has relays, and the registry bounds the requesters that they can name.
	case envelope.Holder == s.Self && request.LastHeight > 0:
		s.confirmRange(from, request)
	case envelope.Holder == s.Self:
		s.serveRequest(from, request)
	case envelope.Requester != from:
		return fmt.Errorf("request of validator %d has passed a relay already", envelope.Requester)
	case s.root != nil && int(envelope.Holder) < len(s.root.Validators) && !isReachable(s.root, envelope.Holder) && !s.relayLimiter.IsExceeded(from, s.Loop.Elapsed()):
		s.relayLimiter.AddSharedCost(from, relayCost, 0, s.Loop.Elapsed())
		s.relayed[from] = bounded.Append(s.relayed[from], envelope, maxRelayedRequests)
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
		s.confirmationLimiter.AddSharedCost(from, confirmationCost, 0, now)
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
	case !s.reserveUpload(from, request.Envelope.Requester, reader.size):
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
	if s.reserveUpload(from, from, 0) {
		response := &HolderResponse{Request: *request, Sets: s.directory.listSets(request)}
		s.reserveUpload(from, from, codec.MeasureSize(response))
		s.Loop.Send(response, from)
	}
	return nil
}

// relayResponse passes the answer to a relayed request back.
func (s *server) relayResponse(response *Response) {
	requester := response.Envelope.Requester
	if !slices.Contains(s.relayed[requester], response.Envelope) {
		return
	}
	if size := len(response.Segment); size > 0 && !s.reserveUpload(requester, requester, size) {
		response = &Response{Envelope: response.Envelope, Result: ResultBusy}
	}
	s.Loop.Send(response, requester)
}

// reserveUpload charges size bytes to peer, which is requester or its relay. A relay's own requests count as those of one
// requester behind it, or the others would leave it nothing.
func (s *server) reserveUpload(peer, requester protocol.ValidatorID, size int) bool {
	now, cost := s.Loop.Elapsed(), time.Duration(size)*bounded.ByteCost
	isExceeded := s.uploadLimiter.IsExceeded(peer, now)
	if peer != requester && s.requesterLimiters[peer] == nil {
		s.requesterLimiters[peer] = &peerLimiter{BurstCost: maxBurst}
	}
	requesterLimiter := s.requesterLimiters[peer]
	if requesterLimiter != nil {
		isExceeded = requesterLimiter.IsExceeded(requester, now) || s.uploadLimiter.GetRetryDelay(peer, now) > relayBurst
	}
	if isExceeded || !s.totalLimiter.TryAddCost(struct{}{}, cost, now) {
		return false
	}
	if peerCost := s.uploadLimiter.AddSharedCost(peer, 2*cost, 0, now); requesterLimiter != nil {
		requesterLimiter.AddSharedCost(requester, 2*peerCost, 0, now)
	}
	return true
}
