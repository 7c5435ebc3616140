package simplex

import (
	"time"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

// MaxTimestampLead is how far a block may be ahead of the local clock and get a vote (S5).
const MaxTimestampLead = 2 * time.Second

// Voter holds the voting rules of one epoch (S5). It signs a statement only after the statement is durable.
// Each method returns nil if the rules forbid the signature, or the log has failed.
type Voter struct {
	chain  *Chain
	signer *voting.Signer
	log    *VoteLog

	// signedViews holds, by kind, the highest view with a logged statement.
	signedViews [protocol.RootFinalize + 1]protocol.View
	// unsyncedFinalizes and syncedFinalizes are the logged finalize votes that have no signature yet.
	unsyncedFinalizes, syncedFinalizes []Statement

	// horizon is the highest view that a vote missing from the log could cover (S6).
	horizon protocol.View
	// isResumed permits nullify votes up to the horizon. They are sufficient to get past it.
	isResumed bool
}

// PermitsVote reports whether a signature of the given kind in view is consistent with all earlier ones.
func (v *Voter) PermitsVote(kind protocol.RootVoteKind, view protocol.View) bool {
	// The log may have pruned this epoch's votes once it holds a later epoch.
	if v.chain.Epoch < v.log.recoveredEpoch || v.getPermission() == SignNothing {
		return false
	}
	if v.IsAbstaining(view) && (kind != protocol.RootNullify || !v.isResumed) {
		return false
	}
	switch kind {
	case protocol.RootNullify:
		return view > v.signedViews[protocol.RootFinalize]
	case protocol.RootFinalize:
		return view > v.signedViews[kind] && !v.hasNullified(view)
	default:
		return view > v.signedViews[kind]
	}
}

// hasNullified reports whether a nullify vote may cover view. A nullify vote covers its own view
// and the rest of that run.
func (v *Voter) hasNullified(view protocol.View) bool {
	return view <= GetRunEnd(v.signedViews[protocol.RootNullify])
}

// IsAbstaining reports whether a vote that is missing from the log could cover view (S6).
func (v *Voter) IsAbstaining(view protocol.View) bool { return view <= v.horizon }

// Propose signs a new block for the current view, on the highest notarized block. If the member has
// proposed in that view, the block is for the next view of its run and extends that proposal.
func (v *Voter) Propose() *Proposal {
	chain := v.chain
	view := chain.GetView()
	parent := chain.findParent(chain.NotarizedView)
	justification, _ := chain.GetJustification(view, chain.NotarizedView)
	// A pipelined block repeats its parent's justification. A member that still lacked that would find the block too early, and drop it.
	if own := chain.findAcceptedProposal(); own != nil {
		view, parent = view+1, own
	}
	if parent == nil || chain.GetLeader(view.GetRun()) != v.signer.ID() || !v.PermitsVote(protocol.RootPropose, view) {
		return nil
	}
	node := chain.blocks.buildBlock(parent, view)
	if !v.logStatement(node.getStatement(protocol.RootPropose)) || !v.syncLog() {
		return nil
	}
	chain.addProposal(node)
	return &Proposal{Block: node.RootBlock, Signature: v.signer.SignRootProposal(&node.Header), Certificates: justification}
}

// Notarize votes for the current view's proposal once it is justified, valid, and at most MaxTimestampLead ahead of now.
// A block that is older than earliest gets no vote, because a lost vote could conflict with that one (see protocol.Origin).
func (v *Voter) Notarize(earliest, now protocol.Timestamp) *Vote {
	chain, view := v.chain, v.chain.GetView()
	node := chain.proposals[view]
	if node == nil || node.isRejected || !v.PermitsVote(protocol.RootNotarize, view) {
		return nil
	}
	parent := chain.findParent(node.Header.ParentView)
	isStale := node.Header.Timestamp < earliest && node.Header.Kind != protocol.RootFiller // Its parent and view determine a filler.
	if parent == nil || isStale || node.Header.Timestamp > now.Add(MaxTimestampLead) || !chain.checkProposal(parent, node) ||
		!chain.config.Application.MayNotarize(node.RootBlock) {
		return nil
	}
	chain.blocks.add(node)
	v.log.appendRecord(chain.Epoch, view, &logRecord{Block: node.RootBlock})
	return v.castVote(node.getStatement(protocol.RootNotarize))
}

// Nullify votes to end the current view and the rest of its run.
func (v *Voter) Nullify() *Vote {
	return v.castVote(Statement{Kind: protocol.RootNullify, View: v.chain.GetView()})
}

// LogFinalize logs a finalize vote for the highest notarized block, if the rules permit one. Unless mustSync
// is set, the vote shares the fsync of the member's next statement.
func (v *Voter) LogFinalize(mustSync bool) {
	statement := Statement{Kind: protocol.RootFinalize, View: v.chain.NotarizedView, Hash: v.chain.GetNotarizedHash()}
	if statement.View == v.chain.FinalizedView || !v.logStatement(statement) {
		return
	}
	v.unsyncedFinalizes = append(v.unsyncedFinalizes, statement)
	if mustSync {
		v.syncLog()
	}
}

// TakeFinalizeVotes signs the logged finalize votes that have become durable, and that no finalization covers.
func (v *Voter) TakeFinalizeVotes() (votes []*Vote) {
	for _, statement := range v.syncedFinalizes {
		if statement.View > v.chain.FinalizedView {
			votes = append(votes, v.signStatement(statement))
		}
	}
	v.syncedFinalizes = nil
	return votes
}

func (v *Voter) castVote(statement Statement) *Vote {
	if !v.logStatement(statement) || !v.syncLog() {
		return nil
	}
	return v.signStatement(statement)
}

// logStatement appends statement to the log, unless the rules forbid it.
func (v *Voter) logStatement(statement Statement) bool {
	if !v.PermitsVote(statement.Kind, statement.View) {
		return false
	}
	v.log.appendRecord(v.chain.Epoch, statement.View, &logRecord{Vote: &statement})
	v.recordVote(statement)
	return true
}

func (v *Voter) recordVote(statement Statement) {
	v.signedViews[statement.Kind] = max(v.signedViews[statement.Kind], statement.View)
}

func (v *Voter) syncLog() bool {
	if !v.log.Sync() {
		return false
	}
	v.syncedFinalizes, v.unsyncedFinalizes = append(v.syncedFinalizes, v.unsyncedFinalizes...), nil
	return true
}

func (v *Voter) signStatement(statement Statement) *Vote {
	epoch := v.chain.Epoch
	return &Vote{Epoch: epoch, Statement: statement, Signature: v.signer.SignRootVote(epoch, statement)}
}
