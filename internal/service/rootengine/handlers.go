package rootengine

import (
	"errors"
	"slices"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/viewtrace"
	"github.com/salvora/salvora/protocol"
)

// acceptsMessage filters a message by membership, and counts it as a heartbeat of its sender.
func (i *instance) acceptsMessage(from protocol.ValidatorID, kind host.Kind) bool {
	if !i.chain.Committee.HasMember(from) {
		return kind == simplex.KindQuery && i.isVoting()
	}
	if !i.isVoting() {
		return kind == simplex.KindPoll && i.chain.IsMember ||
			(kind == simplex.KindPollResult || kind == simplex.KindCertificates) && !i.recovery.hasHorizon()
	}
	i.heartbeats.messageTimes[from] = i.loop.Elapsed()
	return true
}

func (i *instance) importCertificates(certificates []*simplex.Certificate) error {
	for _, certificate := range certificates {
		switch certificate.Kind {
		case protocol.RootNotarize:
			i.recordStep(certificate.View, viewtrace.NotarizationIn)
		case protocol.RootFinalize:
			i.recordStep(certificate.View, viewtrace.FinalizationIn)
		}
	}
	hasNew, err := i.chain.ImportCertificates(certificates)
	if hasNew {
		i.omissions.recordArrival(i.chain.GetHighestView())
		i.checkHighestSigners()
		i.postAdvance()
	}
	return err
}

func (i *instance) handleProposal(from protocol.ValidatorID, proposal *simplex.Proposal) error {
	view := proposal.Block.Header.View
	i.recordStep(view, viewtrace.Received)
	if err := i.importCertificates(proposal.Certificates); err != nil {
		return err
	}
	if vote := i.votes.notarizeVote; vote != nil && vote.Statement.View == view && from == i.chain.GetLeader(view.GetRun()) {
		i.loop.Send(vote, from) // The leader repeats its proposal because it lacks the vote.
	}
	if view > 0 && from == i.chain.GetLeader(view.GetRun()) {
		i.omissions.recordArrival(view)
	}
	i.postAdvance()
	return i.chain.ImportProposal(proposal)
}

// handleVote collects a vote, and broadcasts the certificate that it completes.
func (i *instance) handleVote(from protocol.ValidatorID, vote *simplex.Vote) error {
	view, arrivalTime := vote.Statement.View, i.trace.GetTime()
	if vote.Statement.Kind == protocol.RootNotarize {
		i.recordStep(view, viewtrace.FirstVote)
	}
	if i.collector.bufferIfEarly(receivedVote{from, vote}) {
		return nil
	}
	if i.collector.isLateVoteForBackup(vote.Statement) {
		i.sendHighestCertificates(from)
	}
	voteCount, certificate, err := i.tally.AddVote(from, vote)
	switch {
	case certificate != nil:
		i.collector.publishCertificate(certificate)
		switch certificate.Kind {
		case protocol.RootNotarize:
			i.trace.RecordAt(i.chain.Epoch, view, viewtrace.LastVote, arrivalTime)
			i.recordStep(view, viewtrace.Certified)
		case protocol.RootFinalize:
			i.recordStep(view, viewtrace.FinalCertified)
		}
	case vote.Statement.Kind != protocol.RootNullify || voteCount != protocol.CountRootStallSeats(i.chain.Committee.Size()):
		return err
	default:
		// The remaining members are too few to finalize any later view of this run.
		i.updateView()
		i.pacemaker.resignRun()
		i.pacemaker.expireView("a third has timed out")
	}
	i.advance()
	return nil
}

// postDueVotes handles the buffered votes whose proposal has arrived, after the current step.
func (i *instance) postDueVotes() {
	if due := i.collector.takeDueVotes(); len(due) > 0 {
		i.loop.Post(func() {
			for _, received := range due {
				if !i.isStopped() {
					_ = i.handleVote(received.from, received.vote) // A buffered vote's sender is not throttled.
				}
			}
		})
	}
}

func (i *instance) handleCertificates(_ protocol.ValidatorID, message *simplex.Certificates) error {
	return i.importCertificates(message.Certificates)
}

func (i *instance) handleStatus(from protocol.ValidatorID, status *simplex.Status) error {
	if err := i.importCertificates(status.Certificates); err != nil {
		return err
	}
	if simplex.SummarizeCertificates(status.Certificates) != i.chain.Progress {
		i.sendHighestCertificates(from)
	}
	for _, vote := range status.Votes {
		if err := i.handleVote(from, vote); err != nil {
			return err
		}
	}
	return nil
}

func (i *instance) handleResignation(from protocol.ValidatorID, resignation *simplex.Resignation) error {
	i.postAdvance()
	return i.pacemaker.recordResignation(from, resignation.View)
}

func (i *instance) handleOmission(from protocol.ValidatorID, report *simplex.Omission) error {
	i.omissions.addReport(from, report)
	i.postAdvance()
	return nil
}

// handleBlockResponse asks the same peer for the block's parent, if that is missing too.
func (i *instance) handleBlockResponse(from protocol.ValidatorID, response *simplex.BlockResponse) error {
	if err := i.importCertificates(response.Certificates); err != nil {
		return err
	}
	if err := i.chain.ImportBlock(response.Block); err != nil {
		return err
	}
	i.fetcher.lastSender = from
	i.advance()
	if parent := (simplex.Request{Epoch: i.chain.Epoch, Hash: response.Block.Header.Parent}); slices.Contains(i.chain.ListMissing(), parent) {
		i.loop.Send(&parent, from)
	}
	return nil
}

// handlePoll answers two polls of a collector per tick. While views advance, it answers only recent and upcoming leaders.
func (i *instance) handlePoll(from protocol.ValidatorID, request *simplex.Poll) error {
	if err := i.importCertificates(request.Certificates); err != nil || !i.fetcher.consumeQuota(from, maxResponsesPerTick/2) {
		return err
	}
	if request.Subject.View < i.chain.CertifiedView {
		i.sendHighestCertificates(from)
	} else if i.pacemaker.isBlocked() || slices.Contains(i.listLeaders(max(i.getRun()-1, 1), successorCount+2), from) {
		i.recovery.answerPoll(from, request.Subject)
	}
	return nil
}

func (i *instance) handlePollResult(_ protocol.ValidatorID, result *simplex.PollResult) error {
	i.postAdvance()
	return errors.Join(i.probe.importResult(i.chain, result), i.recovery.importResult(result))
}
