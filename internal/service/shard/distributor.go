package shard

import (
	"math/bits"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/protocol"
)

// seatsPerFragmentGroup makes each relay send about 12 times the size of a block.
const seatsPerFragmentGroup = 50

// maxDirectBytes bounds the copies of one block that a leader sends without relays. They take 34 ms at
// 1 Gbit/s, less than the hop that they save.
const maxDirectBytes = 4 << 20

func countFragmentGroups(committee *protocol.Committee) int {
	return min(max((committee.Size()+seatsPerFragmentGroup/2)/seatsPerFragmentGroup, 1), erasure.MaxGroups)
}

// listFragmentRelays returns the members that agree to relay fragments, strongest first. The weaker half
// is exempt, so that a leader cannot fill their uplinks.
func listFragmentRelays(root *rootchain.State, term *rootchain.Term) []protocol.ValidatorID {
	relays := slices.DeleteFunc(rootchain.RankByCapacity(root, term.Committee), func(id protocol.ValidatorID) bool {
		return id == term.Leader || root.Validators[id].PeerAddress == "" || root.Validators[id].Penalty.IsBanned
	})
	return relays[:min(len(relays), max(term.Committee.Size()/2, erasure.GroupSize))]
}

// distributor gets one leader's proposals to the members: small ones through the relay tree, and large ones
// as erasure-coded fragments, each through its own relay. The leader then uploads 1.25 copies of a block
// instead of one for each relay, and a silent relay delays no one. journal/block-dissemination.md compares them.
// A fast leader needs neither while a copy for each member is within directLimit.
type distributor struct {
	*environment
	term          *rootchain.Term
	lastCertified *tally
	// directLimit is maxDirectBytes for a leader with 1.5 times the capacity that the top third of the members
	// reach, and otherwise 0. Capacity says little about the uplink, so a slow direct block lowers it.
	directLimit int
	// suspendedUntil holds the members whose vote or fragment was late. Others are preferred as relays.
	suspendedUntil map[protocol.ValidatorID]time.Duration
}

// transmission is a proposal on its way to the members.
type transmission struct {
	proposal  *Proposal
	tally     *tally
	nextRetry time.Duration

	// The remaining fields are set only for a coded proposal.
	manifest  *Manifest
	fragments []erasure.Fragment
	relays    []protocol.ValidatorID // By fragment index, followed by the replaced ones.
	held      map[protocol.ValidatorID]erasure.IndexSet
	unserved  []protocol.ValidatorID // May get fragments directly, once for each retry.
}

func (t *transmission) computeDirectSize() int {
	return int(t.proposal.Block.Header.PayloadSize) * t.tally.committee.Size()
}

// newDistributor suspends the inactive members, or each term's first blocks would go to relays that are down.
func newDistributor(env *environment, term *rootchain.Term) *distributor {
	d := &distributor{environment: env, term: term, suspendedUntil: make(map[protocol.ValidatorID]time.Duration)}
	d.suspendRelays(rootchain.ListInactiveMembers(env.root, term.Committee)...)
	if env.root.Validators[env.self].Capacity/3*2 > rootchain.GetCapacityQuantile(env.root, term.Committee, 3) {
		d.directLimit = maxDirectBytes
	}
	return d
}

func (d *distributor) sendProposal(proposal *Proposal, votes *tally) *transmission {
	t := &transmission{proposal: proposal, tally: votes, nextRetry: d.Loop.Elapsed() + 2*d.parameters.BlockInterval}
	if t.computeDirectSize() < d.directLimit {
		proposal.IsDirect = true
		d.Loop.Send(proposal, slices.DeleteFunc(slices.Clone(d.term.Committee.Members), func(id protocol.ValidatorID) bool { return id == d.self })...)
	} else if minSize := d.parameters.MinCodedBlockSize; minSize == 0 || int(proposal.Block.Header.PayloadSize) < minSize || !d.sendCoded(t) {
		d.Loop.Send(proposal, newRelayTree(d.root, d.term).listLeaderTargets(func(relay protocol.ValidatorID) bool {
			return d.lastCertified != nil && !d.lastCertified.votes.Has(relay)
		})...)
	}
	return t
}

// sendCoded reports false if the committee is too small or has too few relays.
func (d *distributor) sendCoded(t *transmission) bool {
	relays, groupCount := d.rankRelays(), countFragmentGroups(d.term.Committee)
	if len(relays) < groupCount*erasure.GroupSize {
		return false
	}
	t.manifest, t.held = &Manifest{Block: t.tally.block}, make(map[protocol.ValidatorID]erasure.IndexSet)
	t.manifest.Commitment, t.fragments = erasure.Encode(codec.Encode(t.proposal), groupCount)
	t.manifest.Signature = d.Signer.SignManifest(t.manifest.Block, &t.manifest.Commitment)
	t.relays = relays[:len(t.fragments)]
	for index, relay := range t.relays {
		d.Loop.Send(&Fragment{Manifest: *t.manifest, Part: t.fragments[index], IsForRelay: true}, relay)
	}
	return true
}

// rankRelays returns listFragmentRelays with the suspended members last.
func (d *distributor) rankRelays() []protocol.ValidatorID {
	var preferred, suspended []protocol.ValidatorID
	for _, relay := range listFragmentRelays(d.root, d.term) {
		if d.Loop.Elapsed() < d.suspendedUntil[relay] {
			suspended = append(suspended, relay)
		} else {
			preferred = append(preferred, relay)
		}
	}
	return append(preferred, suspended...)
}

func (d *distributor) suspendRelays(relays ...protocol.ValidatorID) {
	for _, relay := range relays {
		d.suspendedUntil[relay] = d.Loop.Elapsed() + d.parameters.LeaderTimeout
	}
}

// observeCertificate suspends the members that are well behind the quorum: down, or with a full uplink.
func (d *distributor) observeCertificate(t *transmission) {
	d.adaptDirectLimit(t)
	d.lastCertified = t.tally
	d.Loop.After(d.parameters.BlockInterval/2, func() { d.suspendRelays(t.tally.listMissingVoters()...) })
}

func (d *distributor) adaptDirectLimit(certified *transmission) {
	if certified.proposal.IsDirect && d.Loop.Elapsed()-certified.tally.proposed > d.parameters.BlockInterval*3/2 {
		d.directLimit = min(d.directLimit, certified.computeDirectSize()/2)
	}
}

// retryIfOverdue bypasses the relays for the members that have not voted. For a coded proposal it first
// asks what they lack: most are merely slow, and copies for all of them would take seconds to upload.
func (d *distributor) retryIfOverdue(t *transmission) {
	if d.Loop.Elapsed() < t.nextRetry {
		return
	}
	t.nextRetry, t.unserved = d.Loop.Elapsed()+d.parameters.LeaderTimeout/2, t.tally.listMissingVoters()
	if t.manifest == nil {
		d.Loop.Send(t.proposal, t.unserved...)
	} else {
		d.Loop.Send(t.manifest, t.unserved...)
	}
}

// handleRequest takes a member's FragmentRequest for a coded proposal.
func (d *distributor) handleRequest(t *transmission, member protocol.ValidatorID, held erasure.IndexSet) {
	if index := slices.Index(t.unserved, member); index >= 0 {
		t.unserved = slices.Delete(t.unserved, index, index+1)
		d.sendMissing(t, member, held)
		return
	}
	t.held[member] = held
	for index := range t.fragments {
		if t.countMissing(index) > d.term.Committee.Size()/3 { // Too many for faulty members to have invented.
			d.replaceRelay(t, index)
		}
	}
}

func (d *distributor) sendMissing(t *transmission, member protocol.ValidatorID, held erasure.IndexSet) {
	count := bits.OnesCount64(uint64(held))
	for index := 0; index < len(t.fragments) && count < t.manifest.Commitment.CountRequired(); index++ {
		if !held.Has(index) {
			d.Loop.Send(&Fragment{Manifest: *t.manifest, Part: t.fragments[index]}, member)
			count++
		}
	}
}

// replaceRelay sends a fragment through a member that has had none of this proposal, if one remains.
func (d *distributor) replaceRelay(t *transmission, index int) {
	d.suspendRelays(t.relays[index])
	spares := slices.DeleteFunc(d.rankRelays(), func(relay protocol.ValidatorID) bool { return slices.Contains(t.relays, relay) })
	if len(spares) == 0 {
		return
	}
	t.relays = append(t.relays, t.relays[index])
	t.relays[index] = spares[0]
	for member := range t.held {
		t.held[member] |= 1 << index
	}
	d.Loop.Send(&Fragment{Manifest: *t.manifest, Part: t.fragments[index], IsForRelay: true}, spares[0])
}

func (t *transmission) countMissing(index int) (memberCount int) {
	for _, held := range t.held {
		if !held.Has(index) {
			memberCount++
		}
	}
	return memberCount
}
