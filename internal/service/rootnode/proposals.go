package rootnode

import (
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/internal/service/viewtrace"
	"github.com/salvora/salvora/protocol"
)

// maxLeaderProposalBytes bounds the memory of one leader's recent proposals, which may be invalid. It leaves 1 MiB
// for each block of a run.
const maxLeaderProposalBytes = 16 << 20

// newProposalChannel returns the host of the consensus engine, which sends large proposals through relays.
func (n *Node) newProposalChannel(config *Config) *broadcast.Channel[*simplex.Proposal] {
	return broadcast.NewChannel(broadcast.Config[*simplex.Proposal]{
		Loop: config.Loop, Signer: config.Signer, Network: config.Genesis.Network,
		// A relay uploads its fragment about 50 times before all can vote, and all payments wait for that.
		FragmentSize:   (config.Genesis.Parameters.FragmentSize + 1) / 2,
		MaxOriginBytes: maxLeaderProposalBytes,
		GetSlot: func(proposal *simplex.Proposal) broadcast.Slot {
			return broadcast.Slot{Term: uint64(proposal.Block.Header.Epoch), Sequence: uint64(proposal.Block.Header.View)}
		},
		FindParticipants: func(slot broadcast.Slot) (*broadcast.Participants, error) {
			position := simplex.Position{Epoch: protocol.Epoch(slot.Term), View: protocol.View(slot.Sequence)}
			if trace := n.engine.GetTrace(); trace != nil && n.engine.GetNotarizedPosition().IsBefore(position) {
				trace.Record(position.Epoch, position.View, viewtrace.FirstFragment)
			}
			return n.findProposalParticipants(slot), nil
		},
	})
}

// pauseUnusableProposals spares a slow member the fragments of blocks that it will not vote on.
func (n *Node) pauseUnusableProposals() {
	if n.follower.meter.isSlow && n.store.head.state.Assignment.Root.HasMember(n.self) {
		for _, leader := range n.engine.GetUpcomingLeaders(2) {
			n.proposals.Pause(leader)
		}
	}
}

func (n *Node) observeQuorum(proof *protocol.RootProof) {
	if state := n.store.head.state; proof.Header.Epoch == state.Epoch {
		n.proposals.ObserveQuorum(state.Assignment.Root, proof.Certificate.Signers)
	}
}

// findProposalParticipants also admits the first run of the next epoch, whose leader may see the closing block first.
func (n *Node) findProposalParticipants(slot broadcast.Slot) *broadcast.Participants {
	state, view := n.store.head.state, protocol.View(slot.Sequence)
	assignment := state.Assignment
	var leader protocol.ValidatorID
	var isCurrent bool
	switch next := state.NextAssignment; {
	case slot.Stream != 0 || view == 0 || n.follower.meter.isSlow:
	case slot.Term == uint64(state.Epoch):
		leader, isCurrent = n.engine.FindRecentLeader(view)
	case next != nil && slot.Term == uint64(next.Epoch) && view <= protocol.RootRunLength && len(next.RootLeaders) > 0:
		assignment, leader, isCurrent = next, next.RootLeaders[0], true
	}
	if !isCurrent || !assignment.Root.HasMember(n.self) {
		return nil
	}
	return &broadcast.Participants{
		Origin: leader, OriginKey: state.Validators[leader].Identity, HasRecipient: assignment.Root.HasMember, IsCurrent: true,
		IsOriginTentative: assignment != state.Assignment,
		GetRelays:         func() voting.RelayGroups { return voting.NewRelayGroups(listProposalRelays(assignment)) },
	}
}
