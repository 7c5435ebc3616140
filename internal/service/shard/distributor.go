package shard

import (
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

// newProposalChannel returns a host that sends large proposals through relays.
func (m *Manager) newProposalChannel(loop host.Host) *broadcast.Channel[*Proposal] {
	return broadcast.NewChannel(broadcast.Config[*Proposal]{
		Loop: loop, Signer: m.env.Signer, Network: m.env.network, FragmentSize: m.env.parameters.FragmentSize,
		MaxOriginBytes:   2 * protocol.MaxPipelineDepth * protocol.MaxPayloadSize, // Each attempt has its own slots.
		GetSlot:          func(proposal *Proposal) broadcast.Slot { return getSlot(proposal.Block.Header.Reference()) },
		FindParticipants: m.findParticipants,
	})
}

func getSlot(block protocol.BlockReference) broadcast.Slot {
	return broadcast.Slot{Stream: uint16(block.Shard), Term: uint64(block.Term), Sequence: uint64(block.Height)}
}

func (m *Manager) findParticipants(slot broadcast.Slot) (*broadcast.Participants, error) {
	block := protocol.BlockReference{Shard: protocol.ShardID(slot.Stream), Term: protocol.TermNumber(slot.Term), Height: protocol.Height(slot.Sequence)}
	if err := m.env.checkShard(block.Shard); err != nil {
		return nil, err
	}
	if m.replicas[block.Shard] == nil || block.Term.GetIndex() > m.env.getRecipientTerm(block.Shard).GetIndex() {
		return nil, errEarly
	}
	p := m.replicas[block.Shard].pipeline
	root, headHeight := p.root, p.root.GetHead(p.shard).Height
	term, isOpen := root.Shards[p.shard].FindTerm(block.Term)
	if !isOpen {
		return nil, nil
	}
	// The channel can retain these closures after the replica has closed, so they must not capture p and its states.
	participants := &broadcast.Participants{
		Origin: term.Leader, OriginKey: root.Validators[term.Leader].Identity, OtherOriginKeys: listOtherIdentities(root, term.Leader),
		GetRelays: sync.OnceValue(func() voting.RelayGroups { return voting.RelayGroups{schedule.SelectCandidates(root, term.Committee)} }),
		HasRecipient: func(id protocol.ValidatorID) bool {
			return term.Committee.HasMember(id) || root.IsAssigned(id, block.Shard)
		},
		IsLagging: block.Height > headHeight+protocol.MaxPipelineDepth*3/2, // The root blocks arrive far too late.
	}
	if !shardvote.IsWithinPipeline(root, p.shard, block.Height) || term.GetStartHeight() > root.Height+protocol.MaxPipelineDepth {
		return participants, errEarly
	}
	participants.IsCurrent = !p.isObsolete(block)
	return participants, nil
}

// listOtherIdentities returns the previous and the next identity of leader. Its term can span the block that replaces its keys.
func listOtherIdentities(root *rootchain.State, leader protocol.ValidatorID) (identities []protocol.Address) {
	for _, keys := range []*rootchain.OnlineKeys{root.Validators[leader].RetiredKeys, root.Validators[leader].NextKeys} {
		if keys != nil {
			identities = append(identities, keys.Identity)
		}
	}
	return identities
}

// observeQuorums passes on the certificates of this validator's committee in a final root block.
func (m *Manager) observeQuorums(update *rootchain.Update) {
	if update.Block == nil {
		return
	}
	for _, certified := range update.State.ListRecordedHeaders(&update.Block.Body) {
		if term, isOpen := update.State.Shards[certified.Header.Shard].FindTerm(certified.Header.Term); isOpen && term.Committee.HasMember(m.env.self) {
			m.env.proposals.ObserveQuorum(term.Committee, certified.Certificate.Signers)
		}
	}
}

// pauseUnusableProposals leaves the link of a validator that is too slow or too far behind to vote to the root chain and to catching up.
func (m *Manager) pauseUnusableProposals() {
	for _, r := range m.replicas {
		if r == nil || r.root.IsTooWeak(r.self, r.shard) { // Leaders omit it unasked.
			continue
		}
		for _, leader := range r.listLeaders(r.shard) {
			if !r.pipeline.hasRecentState() || leader == r.getRecord().Term.Leader && r.voter.isTooSlow(r.getRecord()) {
				m.env.proposals.Pause(leader)
			} else if !r.wasRecent {
				m.env.proposals.CancelPause(leader)
			}
		}
		r.wasRecent = r.pipeline.hasRecentState()
	}
}

// pauseIfRootLags takes the sender of a heartbeat. Its proposals would fill a weak link, and so keep away the root blocks that
// name it as a leader.
func (m *Manager) pauseIfRootLags(leader protocol.ValidatorID) {
	if m.isWeak && m.env.Loop.Now().Sub(m.env.root.Timestamp) > m.env.parameters.LeaderTimeout {
		m.env.proposals.Pause(leader)
	}
}

// distributor gets one leader's proposals to the members, and to the movers that are about to join them.
type distributor struct {
	*environment
	term *rootchain.Term
}

// transmission is a proposal that awaits its certificate.
type transmission struct {
	proposal *Proposal
	tally    *tally
}

func newDistributor(env *environment, term *rootchain.Term) *distributor {
	return &distributor{environment: env, term: term}
}

func (d *distributor) sendProposal(proposal *Proposal, votes *tally) *transmission {
	recipients := slices.Concat(d.term.Committee.Members, listIncomingMembers(d.root, votes.block.Shard, d.term))
	for _, id := range recipients {
		if d.root.IsTooWeak(id, votes.block.Shard) { // It may be too far behind to know this leader.
			d.proposals.Omit(id)
		}
	}
	for _, next := range d.root.Shards[votes.block.Shard].ListPossibleLeaders() {
		d.proposals.Resume(next) // The next term cannot start without the closing block.
	}
	d.proposals.Send(proposal, slices.DeleteFunc(recipients, func(id protocol.ValidatorID) bool { return id == d.self })...)
	return &transmission{proposal: proposal, tally: votes}
}

// retryIfOverdue sends nothing while certificates arrive: a saturated committee is late, and has lost nothing.
func (d *distributor) retryIfOverdue(t *transmission) {
	if now := d.Loop.Elapsed(); now >= t.tally.waitStartTime+2*d.parameters.RootInterval {
		t.tally.waitStartTime = now
		d.proposals.Send(t.proposal, t.tally.listMissingVoters()...)
	}
}
