package query

import (
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// MaxPeerProofAge is the age, in root blocks, up to which a peer can check a proof against its own root chain.
const MaxPeerProofAge = retainedRoots - 2*maxReplicaLag

// Observer follows the final states of a Service, on its loop.
type Observer struct {
	// OnRoot runs at each root block, before OnBlock runs for the blocks that it makes final.
	OnRoot func(hasSlotChanges bool)
	// OnBlock takes each final state that has a proof. hasGap says that outcomes may have appeared in the
	// replay table that no earlier call has shown, after a snapshot or a slot change.
	OnBlock func(execution *ledger.Execution, final *protocol.HeaderProof, hasGap bool)
	// OnClose reports that the node has left a shard.
	OnClose func(protocol.ShardID)
	// OnChange follows the other calls, whenever the results of GetCurrentState may have changed.
	OnChange func()
}

// SetObserver must precede the first ObserveRoot.
func (s *Service) SetObserver(observer Observer) { s.server.observer = observer }

// GetTime returns the node's clock.
func (s *Service) GetTime() protocol.Timestamp { return s.config.Loop.Now() }

// GetUpdate returns the newest final root state, or nil until the node has recovered one.
func (s *Service) GetUpdate() *rootchain.Update { return s.roots.getLatest() }

// GetCurrentState returns the newest final state of shard with its proof, or nil unless this node may answer from it (S6).
func (s *Service) GetCurrentState(shard protocol.ShardID) (*ledger.State, *protocol.HeaderProof) {
	if !s.server.isCurrent(shard) {
		return nil, nil
	}
	return s.server.replicas[shard].getState(), s.server.replicas[shard].final
}

// ProcessAnswer calls process once final, which is nil or a part of a peer's message, is known to be final (S4).
func (s *Service) ProcessAnswer(from protocol.ValidatorID, message host.Message, final *protocol.HeaderProof, process func() error) error {
	return s.router.processAnswer(from, message, final, process)
}
