package adversary

import (
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// StageRetiringCredits acts only while a shard retires.
const StageRetiringCredits = "stage-retiring-credits"

// These behaviors leave data with honest validators that a later epoch, key or committee invalidates or waits for.
func listBoundaryBehaviors() []behavior {
	return []behavior{
		{name: "short-certificates", install: shortenCertificates},
		{name: "abandon-fragments", install: abandonFragments},
		{name: "late-delay-reports", install: sendLateDelayReports},
		{name: StageRetiringCredits, install: stageRetiringCredits},
	}
}

// shortenCertificates submits its headers with one signer.
func shortenCertificates(i *interceptor) {
	alterSends(i, func(submission *rootnode.Submission) {
		for _, header := range submission.Items.Headers {
			if header.HasCertificate() {
				clear(header.Certificate.Signers)
				header.Certificate.Signers.Set(0)
				i.reportForgery("short certificate")
			}
		}
	})
}

// abandonFragments precedes the first whole proposal of each term with one valid fragment of a large message for the same slot.
func abandonFragments(i *interceptor) {
	const payloadSize = 1 << 20 // Its repair is due after the slot's block is final.
	var lastTerm protocol.TermNumber
	i.keepsFragments = true
	interceptSends(i, func(proposal *shard.Proposal, peers []protocol.ValidatorID) {
		header := &proposal.Block.Header
		if _, isOwn := i.findOwnTerm(header); isOwn && header.Term != lastTerm {
			commitment, parts := erasure.Encode(make([]byte, payloadSize), erasure.Shape{RequiredCount: 2, FragmentCount: 3})
			manifest := broadcast.Manifest[*shard.Proposal]{
				Slot: broadcast.Slot{Stream: uint16(header.Shard), Term: uint64(header.Term), Sequence: uint64(header.Height)}, Commitment: commitment,
			}
			manifest.Signature = i.config.Keys.Identity.Sign(i.network.ManifestMessage(codec.Append([]byte{byte(proposal.Kind())}, &manifest)))
			i.transmitMessage(&broadcast.Fragment[*shard.Proposal]{Manifest: manifest, Part: parts[0]}, peers...)
			lastTerm = header.Term
			i.reportForgery("abandoned fragment")
		}
		i.transmitMessage(proposal, peers...)
	})
}

// sendLateDelayReports withholds its reports with delays. In the last rounds of each epoch, it sends them to all that will lead
// the root but the current leader, so that they are verified in one epoch and proposed in the next.
func sendLateDelayReports(i *interceptor) {
	const leadRounds = 2
	var withheld []*protocol.VoteReport
	alterSends(i, func(submission *rootnode.Submission) {
		submission.Items.Reports = slices.DeleteFunc(submission.Items.Reports, func(report *protocol.VoteReport) bool {
			if len(report.Delays) > 0 && !slices.ContainsFunc(withheld, func(other *protocol.VoteReport) bool { return other.Block == report.Block }) {
				withheld = append(withheld, report)
			}
			return len(report.Delays) > 0
		})
	})
	i.repeatWhileActive(i.parameters.RootInterval/2, func() {
		root := i.getRoot()
		withheld = root.Filter(&protocol.RootBody{Reports: withheld}).Reports
		if len(withheld) == 0 || root.NextAssignment == nil || i.Now().Sub(root.EpochStart) < rootchain.GetEpochDuration(root)-leadRounds*i.parameters.RootInterval {
			return
		}
		leader := root.Assignment.GetRootLeader((root.GetLastView() + 1).GetRun())
		peers := slices.DeleteFunc(slices.Clone(root.NextAssignment.Root.Members), func(id protocol.ValidatorID) bool { return id == leader || i.isColluder(id) })
		i.transmitMessage(&rootnode.Submission{Items: protocol.RootBody{Reports: withheld}}, peers...)
		i.reportForgery("late delay report")
	})
}

// stageRetiringCredits stages invented credits from a retiring shard, under claims that its remaining blocks cannot refute.
func stageRetiringCredits(i *interceptor) {
	const termLead = 1000
	i.onDraft = func(parent *ledger.State, view ledger.RootView, draft *ledger.Draft) {
		root, destination := i.getRoot(), parent.Header().Shard
		source := protocol.ShardID(len(root.ListOpenShards()) - 1)
		if root.ShardPlan.Phase < rootchain.PhaseEmptying || source == destination {
			return
		}
		head := view.GetHead(source)
		start, _ := parent.GetStreamEnds(source)
		claim := protocol.CreditClaim{Source: source, Term: protocol.NewTermNumber(head.Term.GetIndex()+termLead, 0), Height: head.Height + ledger.MaxStagedBatches}
		credits := []protocol.Payment{{Payee: i.config.Keys.Identity.Public(), Amount: 1}}
		draft.Staged = append(draft.Staged, ledgertest.ForgeStagedDelivery(claim, destination, start, credits))
		i.reportForgery("credit of a retiring shard")
	}
}
