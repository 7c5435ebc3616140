// Package compute is the entry to the work whose CPU time grows with the payment load: signature
// verification, block building and block execution. A simulated host implements Engine, so that it
// can charge that time and share one result among all simulated validators.
package compute

import (
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Engine returns the same results as Direct, except that ComputeHints may return hints.
type Engine interface {
	VerifyTransfers(transfers []*protocol.Transfer) (invalidIndices []int)
	VerifyHinted(transfers []*protocol.Transfer, hints protocol.SignatureHints) (invalidIndices []int)
	VerifyBlock(block *protocol.CheckedBlock) (invalidIndices []int)
	BuildBlock(parent *ledger.State, view ledger.RootView, draft ledger.Draft) (*ledger.Execution, []ledger.Exclusion)
	ComputeHints(transfers []*protocol.Transfer, getBodyHash func(index int) *protocol.Hash) protocol.SignatureHints
	ExecuteBlock(parent *ledger.State, block *protocol.CheckedBlock) (*ledger.Execution, error)
}

// GetEngine returns loop if it is an Engine, and otherwise Direct.
func GetEngine(loop host.Host) Engine {
	if engine, isEngine := loop.(Engine); isEngine {
		return engine
	}
	return Direct{}
}

// Direct is the Engine that keeps no results.
type Direct struct{}

// VerifyTransfers calls protocol.VerifySignatures.
func (Direct) VerifyTransfers(transfers []*protocol.Transfer) []int {
	return protocol.VerifySignatures(transfers)
}

// VerifyHinted is VerifyTransfers with the hints of the first transfers.
func (Direct) VerifyHinted(transfers []*protocol.Transfer, hints protocol.SignatureHints) []int {
	return protocol.SignatureBatch{Transfers: transfers, BodyHashes: protocol.ComputeBodyHashes(transfers), Hints: hints}.Verify()
}

// VerifyBlock calls block.VerifySignatures.
func (Direct) VerifyBlock(block *protocol.CheckedBlock) []int { return block.VerifySignatures() }

// BuildBlock calls parent.Build.
func (Direct) BuildBlock(parent *ledger.State, view ledger.RootView, draft ledger.Draft) (*ledger.Execution, []ledger.Exclusion) {
	return parent.Build(view, draft)
}

// ComputeHints returns nil. Whether there are hints depends on the processor, and a simulation must not.
func (Direct) ComputeHints([]*protocol.Transfer, func(int) *protocol.Hash) protocol.SignatureHints {
	return nil
}

// ExecuteBlock calls parent.ExecuteChecked.
func (Direct) ExecuteBlock(parent *ledger.State, block *protocol.CheckedBlock) (*ledger.Execution, error) {
	return parent.ExecuteChecked(block)
}
