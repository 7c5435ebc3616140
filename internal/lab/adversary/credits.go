package adversary

import (
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// falseCreditPeriod is the distance between the blocks with invented credits, so that true ones precede and follow them.
const falseCreditPeriod = 3

// draftHook runs before a leader builds the block after parent, and may modify draft.
type draftHook func(parent *ledger.State, view ledger.RootView, draft *ledger.Draft)

// viewHook returns the root state on which a leader builds the block after parent, instead of newest.
type viewHook func(parent *protocol.ShardHeader, newest *rootchain.State) *rootchain.State

// wrapHook returns a false view for the block after parent, and may modify draft.
type wrapHook func(parent *ledger.State, view ledger.RootView, draft *ledger.Draft) ledger.RootView

// draftingHost is the compute.Engine of a faulty validator's loop.
type draftingHost struct {
	host.Host
	compute.Direct
	interceptors []*interceptor
}

// BuildBlock implements compute.Engine.
func (h draftingHost) BuildBlock(parent *ledger.State, view ledger.RootView, draft ledger.Draft) (*ledger.Execution, []ledger.Exclusion) {
	for _, i := range h.interceptors {
		if i.onDraft != nil && i.isActive() {
			i.onDraft(parent, view, &draft)
		}
		if root, isState := view.(*rootchain.State); isState && i.selectView != nil && i.isActive() {
			view = i.selectView(parent.Header(), root)
		}
		if i.wrapView != nil && i.isActive() {
			view = i.wrapView(parent, view, &draft)
		}
	}
	return parent.Build(view, draft)
}

// buildOnStaleRoot makes a leader keep its parent's root height for as long as members tolerate it. Its blocks then
// treat credits that clients have proved settled as undecided, and charge the account price by the first proof of
// absence that the leader has seen, for as long as it is valid.
func buildOnStaleRoot(i *interceptor) {
	const maxLag = 3 // In root blocks.
	var stale *rootchain.State
	absences := make(map[protocol.Address]*protocol.PayeeProof)
	i.onDraft = func(parent *ledger.State, view ledger.RootView, draft *ledger.Draft) {
		for index, transfer := range draft.Transfers {
			for _, proof := range transfer.Witness.GetProofs() {
				if old := absences[proof.Payee]; old != nil && parent.CheckAdmission(view, transfer.WithWitness(old)) == nil {
					draft.Transfers[index] = transfer.WithWitness(old)
				} else if old == nil && !proof.Exists {
					absences[proof.Payee] = proof
				}
			}
		}
	}
	i.selectView = func(parent *protocol.ShardHeader, newest *rootchain.State) *rootchain.State {
		if stale == nil || stale.Height < parent.RootHeight || stale.Height+maxLag < newest.Height ||
			stale.Shards[parent.Shard].GetNewestTerm().Number != newest.Shards[parent.Shard].GetNewestTerm().Number ||
			!shardvote.IsWithinPipeline(stale, parent.Shard, parent.Height+1) {
			stale = newest
		}
		return stale
	}
}

// pushFalseCredits makes a source leader push batches that their destination can stage, but whose claims the root
// never confirms. In turn, it invents an amount, names a twin of its block, or names a later attempt.
func pushFalseCredits(i *interceptor) {
	var parent *ledger.State
	pushCount := 0
	i.onDraft = func(state *ledger.State, _ ledger.RootView, _ *ledger.Draft) { parent = state }
	alterSends(i, func(push *shard.CreditPush) {
		delivery := push.Delivery
		if parent == nil || delivery.Height != parent.Header().Height+1 {
			return
		}
		switch pushCount++; pushCount % 3 {
		case 1:
			delivery.Batches[0][0].Amount = protocol.MaxAmount
		case 2:
			push.Term = protocol.NewTermNumber(push.Term.GetIndex(), protocol.MaxAttempt)
			return
		}
		_, start := parent.GetStreamEnds(push.Destination)
		forged := ledgertest.ForgeStagedDelivery(protocol.CreditClaim{}, push.Destination, start, delivery.Batches...)
		delivery.Path, push.OutboxRoot = forged.Path, forged.OutboxRoot
	})
}

// stageFalseCredits makes a destination leader stage credits that no source has sent, under claims that stay
// undecided for as long as possible. They pay the leader, and the payer and a payee of a transfer in its block.
func stageFalseCredits(i *interceptor) {
	i.onDraft = func(parent *ledger.State, view ledger.RootView, draft *ledger.Draft) {
		header := parent.Header()
		if header.Height%falseCreditPeriod != 0 {
			return
		}
		credits := []protocol.Payment{{Payee: i.config.Keys.Identity.Public(), Amount: protocol.MaxAmount}}
		if len(draft.Transfers) > 0 {
			credits = append(credits, protocol.Payment{Payee: draft.Transfers[0].Payer, Amount: protocol.MaxAmount})
			credits = append(credits, draft.Transfers[0].Payments[:min(len(draft.Transfers[0].Payments), 1)]...) // An open or a void has none.
		}
		var forged []*protocol.StagedDelivery
		for source := range protocol.ShardID(len(header.Cursors)) {
			head := view.GetHead(source)
			start, _ := parent.GetStreamEnds(source)
			claim := protocol.CreditClaim{Source: source, Term: head.Term + 1, Height: head.Height + ledger.MaxStagedBatches}
			forged = append(forged, ledgertest.ForgeStagedDelivery(claim, header.Shard, start, credits))
		}
		draft.Staged = append(forged, draft.Staged...)
	}
}
