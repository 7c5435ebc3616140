package adversary

import (
	"slices"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

// slowRootPercent is the share of the members' least timeout that delayRootLeadership uses up in each of two steps.
const slowRootPercent = 40

// isolateRootSuccessors leads the root, but sends the next leaders neither its blocks nor its certificates.
func isolateRootSuccessors(i *interceptor) {
	transmit := func(message host.Message, view protocol.View, peers []protocol.ValidatorID) {
		peers = slices.Clone(peers)
		for offset := range uint64(upcomingRootRuns) {
			successor := i.getRoot().Assignment.GetRootLeader(view.GetRun() + 1 + offset)
			peers = slices.DeleteFunc(peers, func(id protocol.ValidatorID) bool { return id == successor && !i.isColluder(id) })
		}
		i.transmitMessage(message, peers...)
	}
	interceptSends(i, func(proposal *simplex.Proposal, peers []protocol.ValidatorID) {
		transmit(proposal, proposal.Block.Header.View, peers)
	})
	interceptSends(i, func(message *simplex.Certificates, peers []protocol.ValidatorID) {
		if len(message.Certificates) == 0 {
			i.transmitMessage(message, peers...)
		} else {
			transmit(message, message.Certificates[0].View, peers)
		}
	})
}

// delayRootLeadership sends each root block and certificate late, but early enough to keep its run.
func delayRootLeadership(i *interceptor) {
	delay := i.parameters.RootTimeout / 2 * slowRootPercent / 100
	interceptSends(i, func(proposal *simplex.Proposal, peers []protocol.ValidatorID) {
		proposal, peers = codec.Clone(proposal), slices.Clone(peers)
		i.After(delay, func() { i.transmitMessage(proposal, peers...) })
	})
	interceptSends(i, func(message *simplex.Certificates, peers []protocol.ValidatorID) {
		if len(message.Certificates) == 0 {
			i.transmitMessage(message, peers...)
			return
		}
		message, peers = codec.Clone(message), slices.Clone(peers)
		i.After(delay, func() { i.transmitMessage(message, peers...) })
	})
}

// reportFalseOmissions accuses each honest root leader of omitting a header from its first block.
func reportFalseOmissions(i *interceptor) {
	interceptSends(i, func(vote *simplex.Vote, collectors []protocol.ValidatorID) {
		i.transmitMessage(vote, collectors...)
		view, assignment := vote.Statement.View, i.getRoot().Assignment
		if vote.Statement.Kind != protocol.RootNotarize || view%protocol.RootRunLength != 1 || i.isColluder(assignment.GetRootLeader(view.GetRun())) {
			return
		}
		for offset := range uint64(rootengine.MonitorCount) {
			if assignment.GetRootLeader(view.GetRun()+1+offset) == i.config.ID {
				i.transmitMessage(&simplex.Omission{Epoch: vote.Epoch, View: view}, assignment.Root.Members...)
			}
		}
	})
}
