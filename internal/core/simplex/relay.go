package simplex

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxDirectBytes is the total that a leader sends without relays. It takes 42 ms at 50 Mbit/s,
	// about as long as the hop that it saves.
	maxDirectBytes = 256 << 10
	// maxRetryBytes bounds the total that one direct retry sends, beyond a single copy.
	maxRetryBytes = 2 << 20
	// maxRelayedBytes is the total that a leader sends to the relays without hubs. It takes 26 ms at
	// 50 Mbit/s, about as long as the detour through the nearest relay.
	maxRelayedBytes = 160 << 10
	// hubCount lets one hub fail without a delay.
	hubCount = 2
	// replyDelayFactor estimates the time to upload a block to a group from the time to vote for it.
	replyDelayFactor = 3
)

// disseminator sends this member's proposals. It uses each group's relay that answered its probe first:
// one that is online, fast and near, so that two hops take little longer than one. The first
// relays of all are its hubs, which send a large proposal to the others if this member's uplink may be slow.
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
	probers      map[protocol.ValidatorID]bool // Those with a scheduled reply.
	hubs         []protocol.ValidatorID
	voteDuration time.Duration // A moving average, with the check of the body.
	// This member forwards one proposal of a view as a relay, and one as a hub.
	relayView, hubView protocol.View
}

func newDisseminator(loop host.Host, self protocol.ValidatorID, config *EpochConfig) *disseminator {
	groups := voting.NewRelayGroups(config.Relays)
	return &disseminator{
		loop: loop, self: self, groups: groups, probe: RelayProbe{Epoch: config.Epoch},
		replyCounts: make([]int, len(groups)), failedRelays: map[protocol.ValidatorID]bool{}, probers: map[protocol.ValidatorID]bool{},
	}
}

func (d *disseminator) isRelay(id protocol.ValidatorID) bool {
	return slices.ContainsFunc(d.groups, func(relays []protocol.ValidatorID) bool { return slices.Contains(relays, id) })
}

// isForwardTarget reports whether this member serves id, for a proposal that arrives by route.
func (d *disseminator) isForwardTarget(id protocol.ValidatorID, route Route) bool {
	if route == RouteToHub {
		return d.isRelay(d.self) && d.isRelay(id)
	}
	return slices.Contains(d.groups.GetRelays(id), d.self)
}

func (d *disseminator) mustForward(proposal *Proposal, from protocol.ValidatorID, isFromLeader bool) bool {
	switch view := proposal.Block.Header.View; proposal.Route {
	case RouteToHub:
		return view > d.hubView && isFromLeader && len(proposal.ForwardTo) <= len(d.groups)
	case RouteFromHub:
		return view > d.relayView && d.isRelay(from)
	default:
		return view > d.relayView && isFromLeader && len(proposal.ForwardTo) > 0
	}
}

// forwardProposal takes an authenticated proposal for which mustForward holds.
func (d *disseminator) forwardProposal(proposal *Proposal, justification []*Certificate, peers []protocol.ValidatorID) {
	forwarded, recipients := &Proposal{Block: proposal.Block, Signature: proposal.Signature, Certificates: justification}, proposal.ForwardTo
	if proposal.Route == RouteToHub {
		d.hubView, forwarded.Route = proposal.Block.Header.View, RouteFromHub
	} else {
		d.relayView = proposal.Block.Header.View
	}
	if proposal.Route == RouteFromHub {
		recipients = slices.DeleteFunc(slices.Clone(peers), func(id protocol.ValidatorID) bool { return !d.isForwardTarget(id, RouteFromHub) })
	}
	d.loop.Send(forwarded, recipients...)
}

func (d *disseminator) probeRelays(view protocol.View) {
	d.probe.View, d.hubs = view, nil
	clear(d.replyCounts)
	d.loop.Send(&d.probe, slices.DeleteFunc(slices.Concat(d.groups...), func(id protocol.ValidatorID) bool { return id == d.self })...)
}

func (d *disseminator) recordVote(duration time.Duration) {
	d.voteDuration += (duration - d.voteDuration) / 4
}

// handleProbe delays a reply in proportion to voteDuration, this machine's time for one block. Leaders then
// avoid slow relays, which the draw includes while capacity scores are missing or noisy.
func (d *disseminator) handleProbe(from protocol.ValidatorID, probe *RelayProbe) {
	if !probe.IsReply {
		if !d.probers[from] {
			d.probers[from] = true
			d.loop.After(replyDelayFactor*d.voteDuration, func() {
				delete(d.probers, from)
				d.loop.Send(&RelayProbe{Epoch: probe.Epoch, View: probe.View, IsReply: true}, from)
			})
		}
		return
	}
	if probe.View != d.probe.View || d.failedRelays[from] {
		return
	}
	for group, relays := range d.groups {
		if index, rank := slices.Index(relays, from), d.replyCounts[group]; index >= rank {
			relays[index], relays[rank] = relays[rank], from
			d.replyCounts[group]++
			if len(d.hubs) < hubCount {
				d.hubs = append(d.hubs, from)
			}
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

// broadcastProposal is the first transmission of this member's proposal to peers.
func (d *disseminator) broadcastProposal(proposal Proposal, peers []protocol.ValidatorID) {
	if len(d.hubs) < hubCount || len(d.groups) <= 2*hubCount || d.isRelay(d.self) || codec.MeasureSize(&proposal)*len(d.groups) <= maxRelayedBytes {
		d.sendProposal(proposal, peers)
		return
	}
	proposal.Route = RouteToHub
	for _, relays := range d.groups {
		proposal.ForwardTo = append(proposal.ForwardTo, relays[0])
	}
	d.loop.Send(&proposal, d.hubs...)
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
	if 3*len(missing) > 2*len(members) {
		d.hubs = nil
	}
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
