package simplex

import (
	"slices"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/host"
	"github.com/salvora/salvora/internal/voting"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxDirectBytes is the total that a leader sends without relays. It takes 42 ms at 50 Mbit/s,
	// about as long as the hop that it saves.
	maxDirectBytes = 256 << 10
	// maxRetryBytes bounds the total that one direct retry sends, beyond a single copy.
	maxRetryBytes = 2 << 20
)

// disseminator sends this member's proposals. It uses each group's relay that answered its probe first:
// one that is online, fast and near, so that two hops take little longer than one.
type disseminator struct {
	loop host.Host
	self protocol.ValidatorID
	// groups holds each group's relays in order of preference.
	groups voting.RelayGroups
	probe  RelayProbe
	// replyCounts holds, by group, the number of leading relays that have answered probe.
	replyCounts []int
	// failedRelays are those whose group did not vote. Their replies are ignored.
	failedRelays map[protocol.ValidatorID]bool
}

func newDisseminator(loop host.Host, self protocol.ValidatorID, config *EpochConfig) *disseminator {
	groups := voting.NewRelayGroups(config.Relays)
	return &disseminator{
		loop: loop, self: self, groups: groups, probe: RelayProbe{Epoch: config.Epoch},
		replyCounts: make([]int, len(groups)), failedRelays: map[protocol.ValidatorID]bool{},
	}
}

func (d *disseminator) isRelayOf(id protocol.ValidatorID) bool {
	return slices.Contains(d.groups.GetRelays(id), d.self)
}

func (d *disseminator) probeRelays(view protocol.View) {
	d.probe.View = view
	clear(d.replyCounts)
	d.loop.Send(&d.probe, slices.DeleteFunc(slices.Concat(d.groups...), func(id protocol.ValidatorID) bool { return id == d.self })...)
}

func (d *disseminator) handleProbe(from protocol.ValidatorID, probe *RelayProbe) {
	if !probe.IsReply {
		d.loop.Send(&RelayProbe{Epoch: probe.Epoch, View: probe.View, IsReply: true}, from)
		return
	}
	if probe.View != d.probe.View || d.failedRelays[from] {
		return
	}
	for group, relays := range d.groups {
		if index, rank := slices.Index(relays, from), d.replyCounts[group]; index >= rank {
			relays[index], relays[rank] = relays[rank], from
			d.replyCounts[group]++
		}
	}
}

func (d *disseminator) splitByGroup(ids []protocol.ValidatorID) [][]protocol.ValidatorID {
	lists := make([][]protocol.ValidatorID, len(d.groups))
	for _, id := range ids {
		group := d.groups.GetIndex(id)
		lists[group] = append(lists[group], id)
	}
	return lists
}

// sendProposal sends proposal to recipients: directly if the copies are small, and otherwise through relays.
func (d *disseminator) sendProposal(proposal Proposal, recipients []protocol.ValidatorID) {
	if codec.MeasureSize(&proposal)*len(recipients) <= maxDirectBytes {
		d.loop.Send(&proposal, recipients...)
		return
	}
	for group, members := range d.splitByGroup(recipients) {
		if relay := d.groups[group][0]; relay == d.self || len(members) <= 1 {
			d.loop.Send(&proposal, members...)
		} else {
			addressed := proposal
			addressed.ForwardTo = members
			d.loop.Send(&addressed, relay)
		}
	}
}

// replaceRelays moves each group to its next relay, because a relay forwards once in a view. missing are
// those of members that have not voted.
func (d *disseminator) replaceRelays(members, missing []protocol.ValidatorID) {
	missingByGroup := d.splitByGroup(missing)
	for group, groupMembers := range d.splitByGroup(members) {
		relays := d.groups[group]
		if 2*len(missingByGroup[group]) > len(groupMembers) {
			d.failedRelays[relays[0]] = true
		}
		d.groups[group] = slices.Concat(relays[1:], relays[:1])
	}
}

// sendDirectly sends proposal to as many candidates as maxRetryBytes allows: responsive ones first, and
// otherwise at random. It reorders candidates.
func (d *disseminator) sendDirectly(proposal *Proposal, candidates []protocol.ValidatorID, isResponsive func(protocol.ValidatorID) bool) {
	d.loop.Random().Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	var responsive, others []protocol.ValidatorID
	for _, candidate := range candidates {
		if isResponsive(candidate) {
			responsive = append(responsive, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	count := min(len(candidates), 1+maxRetryBytes/codec.MeasureSize(proposal))
	d.loop.Send(proposal, append(responsive, others...)[:count]...)
}
