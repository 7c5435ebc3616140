package shard

import (
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// listIncomingMembers returns the movers that are about to join the committee of term. A mover that
// followed only final blocks would lack the parent of its epoch's first block, and so vote a root round late.
// Two leader timeouts let it fetch and execute the blocks between the final head and its first proposal. One that
// still lacks the state has asked to be omitted.
func listIncomingMembers(view *rootchain.State, shard protocol.ShardID, term *rootchain.Term) (incoming []protocol.ValidatorID) {
	next := view.Assignment
	if term.Epoch == view.Epoch {
		next = view.NextAssignment
		if next == nil || view.Timestamp.Sub(view.EpochStart) < rootchain.GetEpochDuration(view)-2*view.Parameters.LeaderTimeout {
			return nil
		}
	}
	for _, member := range next.Shards[shard].Members {
		if !term.Committee.HasMember(member) {
			incoming = append(incoming, member)
		}
	}
	return incoming
}

// findClosingState returns the validated state after the closing block of term, or nil. A successor builds
// on it without waiting for its certificate, which would pause the shard at every term change. If the root
// records anything else, the successor's blocks extend no final head, and it starts another attempt (S3).
func findClosingState(p *pipeline, term protocol.TermIndex) *ledger.State {
	for _, e := range p.entries {
		if e.term.GetIndex() == term && e.state != nil && e.state.Header().Closing {
			return e.state
		}
	}
	return nil
}

// listShardPeers returns the connections that self opens ahead of use, because a handshake would add three
// round trips to a term's first block: any member can be its relay, and leaders exchange credits.
func listShardPeers(root *rootchain.State, shard protocol.ShardID, self protocol.ValidatorID) []protocol.ValidatorID {
	if root.IsTooWeak(self, shard) {
		return nil
	}
	record := root.Shards[shard]
	peers := slices.Concat(record.Term.Committee.Members, root.Assignment.Shards[shard].Members)
	if next := root.NextAssignment; next != nil && next.Shards[shard].HasMember(self) {
		// The handshakes are spread over the first three quarters of the epoch, each pair at its own time.
		const stepCount = 16
		dueSteps := int(root.Timestamp.Sub(root.EpochStart) * stepCount / rootchain.GetEpochDuration(root))
		for _, member := range next.Shards[shard].Members {
			if int(self+member)%(stepCount*3/4) < dueSteps {
				peers = append(peers, member)
			}
		}
	}
	if slices.Contains(record.ListPossibleLeaders(), self) {
		peers = append(peers, listOtherLeaders(root, shard)...)
	}
	return slices.DeleteFunc(peers, func(id protocol.ValidatorID) bool { return root.IsTooWeak(id, shard) })
}

// listOtherLeaders returns the possible leaders of every shard except one.
func listOtherLeaders(root *rootchain.State, except protocol.ShardID) (ids []protocol.ValidatorID) {
	for _, record := range root.Shards {
		if record.Head.Shard != except {
			ids = append(ids, record.ListPossibleLeaders()...)
		}
	}
	return ids
}
