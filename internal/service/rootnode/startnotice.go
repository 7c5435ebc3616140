package rootnode

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// startAnnouncer has the start of this process recorded, once it has a root seat. Until then, any conflict may be one
// between the live chain and a chain that a revert has lost, whatever the clocks show (S13).
type startAnnouncer struct {
	loop         host.Host
	self         protocol.ValidatorID
	submitAction func(rootchain.Action) error
	nonce        protocol.Hash // Zero until the first notice.
	// isRecorded is also set in a new network, which has no earlier chain.
	isRecorded bool
}

// observeStart takes each final state after the catch-up, and this validator's pending operations.
func (a *startAnnouncer) observeStart(final *rootchain.State, pending []*protocol.Operation) {
	if a.isRecorded || !final.HasRootSeat(a.self) {
		return
	}
	if a.nonce == (protocol.Hash{}) {
		a.nonce = host.DrawNonce(a.loop)
	}
	if a.isRecorded = final.HasStart(a.self, a.nonce); !a.isRecorded && !slices.ContainsFunc(pending, rootchain.IsStartNotice) {
		// A refusal means that this validator is banned, or that other keys have replaced those of this process.
		_ = a.submitAction(&rootchain.StartNotice{Incarnation: final.GetIncarnation(), Nonce: a.nonce})
	}
}

// MayNotarize implements rootengine.Application.
func (a *startAnnouncer) MayNotarize(block *protocol.RootBlock) bool {
	return a.isRecorded || !slices.ContainsFunc(block.Body.Operations, rootchain.IsConflictProof)
}

// mayProposeConflicts is false after a nullification. So if too many members refuse a proof, each run still records their notices.
func (a *startAnnouncer) mayProposeConflicts(view, parentView protocol.View) bool {
	return a.isRecorded && view == parentView+1
}
