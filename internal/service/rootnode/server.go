package rootnode

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

const (
	// subscriptionBlocks is the lifetime of a subscription. It counts blocks, so a stall ends none.
	subscriptionBlocks = 32
	// spareSubscriberCount, plus the validators per root member, bounds the subscribers that do not
	// prefer this server. Those that do are always accepted, so no other peer can displace them.
	spareSubscriberCount = 16
	// targetResponseSize is the size at which a response stops growing: about one round of a 5 Mbit/s link.
	targetResponseSize = 128 << 10
	// minSkippedBlocks is the number of blocks that cost more than a checkpoint.
	minSkippedBlocks = 32
	// bounded.ByteCost and peerBurst limit the responses to one peer. Requests over the limit are dropped.
	peerBurst = 2 * time.Second
)

type subscription struct {
	peer       protocol.ValidatorID
	lastHeight protocol.RootHeight
	Subscribe
	isForeign bool
}

// server answers sync requests from the store and pushes final blocks to subscribers.
type server struct {
	loop            host.Host
	self            protocol.ValidatorID
	store           *store
	subscriptions   []subscription
	pushes          map[protocol.RootHeight]*push // Above the head.
	responseLimiter bounded.CostLimiter[protocol.ValidatorID]
	onRequest       func(protocol.ValidatorID, *SyncRequest) // May be nil.
}

func newServer(loop host.Host, self protocol.ValidatorID, store *store) *server {
	s := &server{loop: loop, self: self, store: store, pushes: map[protocol.RootHeight]*push{}, responseLimiter: bounded.CostLimiter[protocol.ValidatorID]{BurstCost: peerBurst}}
	host.Handle(loop, s.handleRequest)
	host.Handle(loop, s.handleSubscribe)
	host.Handle(loop, func(from protocol.ValidatorID, _ *Unsubscribe) error {
		s.removeSubscription(from)
		return nil
	})
	return s
}

// push is the distribution of one block's body.
type push struct {
	bodyHash protocol.Hash
	shares   []broadcast.Share
	// shareIndices holds the share that each subscriber was sent.
	shareIndices map[protocol.ValidatorID]int
}

// pushNotarized sends the shares of the first notarized block of a height, so that only its proof follows finality.
func (s *server) pushNotarized(block *protocol.RootBlock) {
	height, head := block.Header.Height, s.store.head.state.Height
	if s.pushes[height] == nil && height > head && height <= head+maxPartialBlocks && block.Header.Kind != protocol.RootFiller {
		s.sendShares(&block.Header, &block.Body)
	}
}

// pushBlock sends each subscriber the proof of a block that has just become final, after any share that it lacks.
func (s *server) pushBlock(block *FinalBlock) {
	header := &block.Proof.Header
	if commitment, peers := s.sendShares(header, &block.Body); len(peers) > 0 {
		s.loop.Send(&BlockProof{Proof: block.Proof, Commitment: commitment}, peers...)
	}
	maps.DeleteFunc(s.pushes, func(height protocol.RootHeight, _ *push) bool { return height <= header.Height })
}

// sendShares returns the subscribers that now have their share of body.
func (s *server) sendShares(header *protocol.RootHeader, body *protocol.RootBody) (commitment erasure.Commitment, peers []protocol.ValidatorID) {
	state := s.store.head.state
	s.subscriptions = slices.DeleteFunc(s.subscriptions, func(entry subscription) bool {
		return entry.lastHeight <= state.Height || entry.Epoch < header.Epoch
	})
	if len(s.subscriptions) == 0 {
		return commitment, nil
	}
	current := s.pushes[header.Height]
	if current == nil || current.bodyHash != header.BodyHash {
		shares := broadcast.EncodeShares(codec.Encode(body), state.Parameters.FragmentSize, len(state.Assignment.RootRelays))
		current = &push{header.BodyHash, shares, map[protocol.ValidatorID]int{}}
		s.pushes[header.Height] = current
	}
	for index, share := range current.shares {
		var recipients []protocol.ValidatorID
		for _, entry := range s.subscriptions {
			if entry.Subscribe != (Subscribe{header.Epoch, index}) {
				continue
			}
			if sentIndex, isSent := current.shareIndices[entry.peer]; !isSent || sentIndex != index {
				current.shareIndices[entry.peer], recipients = index, append(recipients, entry.peer)
			}
			peers = append(peers, entry.peer)
		}
		if len(recipients) > 0 {
			s.loop.Send(&BlockShare{Height: header.Height, Share: share}, recipients...)
		}
	}
	return current.shares[0].Commitment, peers
}

func (s *server) handleRequest(from protocol.ValidatorID, request *SyncRequest) error {
	now := s.loop.Elapsed()
	if s.responseLimiter.IsExceeded(from, now) {
		return nil
	}
	if s.onRequest != nil {
		s.onRequest(from, request)
	}
	response, err := s.buildResponse(request)
	if err != nil {
		s.loop.Logger().Warn("cannot serve stored root data", "peer", from, "error", err)
	}
	isEmpty := len(response.Transitions) == 0 && response.Checkpoint == nil && len(response.Blocks) == 0
	if isEmpty || response.HasMore || response.Checkpoint != nil {
		s.loop.Send(&syncNotice{IsEmpty: isEmpty}, from)
	}
	if isEmpty {
		return nil
	}
	s.responseLimiter.AddCost(from, time.Duration(codec.MeasureSize(response))*bounded.ByteCost, now)
	s.loop.Send(response, from)
	return nil
}

// buildResponse returns the blocks that the requester lacks. If they are pruned or too many, it returns the
// transitions up to the current epoch, then the opening state that they prove, and then the newest snapshot.
func (s *server) buildResponse(request *SyncRequest) (*SyncResponse, error) {
	response := new(SyncResponse)
	head, opening, snapshot := s.store.head.state, s.store.opening, s.store.snapshot
	needsState := request.Height < s.store.getFirstHeight()-1 || request.Height+2*rootchain.SnapshotInterval < snapshot.state.Height ||
		request.PrefersCheckpoint && request.Height+minSkippedBlocks < snapshot.state.Height
	var transitionErr, blockErr error
	if needsState || request.TransitionCount < request.Epoch {
		transitionSize := head.Assignment.Root.Size() * len(crypto.BLSPublicKey{})
		limit := min(targetResponseSize/transitionSize+1, maxResponseItems)
		response.Transitions, transitionErr = s.store.transitions.readRange(request.TransitionCount, limit)
	}
	switch {
	case needsState && request.TransitionCount >= opening.state.Epoch && request.Height < opening.state.Height:
		response.Checkpoint = opening.encodeCheckpoint()
	case needsState && request.Epoch == head.Epoch && request.Height < snapshot.state.Height:
		response.Checkpoint = snapshot.encodeCheckpoint()
	case !needsState && request.Height < head.Height:
		response.Blocks, blockErr = s.store.readBlocks(request.Height + 1)
	}
	response.HasMore = len(response.Transitions) > 0 || request.Height < head.Height-protocol.RootHeight(len(response.Blocks))
	return response, errors.Join(transitionErr, blockErr)
}

func (s *server) handleSubscribe(peer protocol.ValidatorID, request *Subscribe) error {
	s.removeSubscription(peer)
	foreignCount := 0
	for _, entry := range s.subscriptions {
		if entry.isForeign {
			foreignCount++
		}
	}
	state := s.store.head.state
	isForeign := !slices.Contains(listPreferredSources(state.Assignment, peer), s.self)
	if isForeign && state.NextAssignment != nil { // The peer may have seen the closing block first.
		isForeign = !slices.Contains(listPreferredSources(state.NextAssignment, peer), s.self)
	}
	if !isForeign || foreignCount < spareSubscriberCount+len(state.Validators)/state.Assignment.Root.Size() {
		s.subscriptions = append(s.subscriptions, subscription{peer, state.Height + subscriptionBlocks, *request, isForeign})
	}
	return nil
}

func (s *server) removeSubscription(peer protocol.ValidatorID) {
	s.subscriptions = slices.DeleteFunc(s.subscriptions, func(entry subscription) bool { return entry.peer == peer })
}
