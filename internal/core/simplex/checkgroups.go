package simplex

import (
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/protocol"
)

// Part selects every Count-th signed item of a block's body, starting with the one at Index.
type Part struct{ Index, Count int }

// checkGroups decides who checks the signatures in a block's body, which cost more than all else. Each notarization has an
// honest signer that checked each of them (S3).
//
// A large root is divided into uniform groups. Each checks one Part, and a notarization needs a protocol.CheckQuorum of each.
// A smaller root is one group, whose slowest members check nothing. They are as many as a quorum may lack, so each
// notarization has as many signers that check as a fork needs.
type checkGroups struct {
	count int
	// draws holds the group of each seat. It is empty if count is 1.
	draws    [][]int
	selfSeat int
	isExempt bool
}

func newCheckGroups(epoch *EpochConfig, self protocol.ValidatorID) *checkGroups {
	committee := epoch.Committee
	g := &checkGroups{count: protocol.CountCheckGroups(committee.Size())}
	if g.count == 1 {
		rank := slices.Index(epoch.SlowestFirst, self)
		g.isExempt = rank >= 0 && rank < committee.Size()-epoch.GetQuorum()
		return g
	}
	g.selfSeat, _ = committee.FindSeat(self)
	for draw := range uint64(protocol.CheckGroupDrawCount) {
		groups := make([]int, committee.Size())
		for index, member := range assignment.ShuffleMembers(epoch.GroupSeed.Derive(draw), committee.Members) {
			seat, _ := committee.FindSeat(member)
			groups[seat] = index % g.count
		}
		g.draws = append(g.draws, groups)
	}
	return g
}

func (g *checkGroups) getDraw(view protocol.View) []int {
	return g.draws[view.GetRun()%protocol.CheckGroupDrawCount]
}

// findPart returns what this member checks in the block of view, if anything.
func (g *checkGroups) findPart(view protocol.View) (part Part, isFound bool) {
	if g.count == 1 {
		return Part{Count: 1}, !g.isExempt
	}
	return Part{g.getDraw(view)[g.selfSeat], g.count}, true
}

// isCovered reports whether signers include enough of each group for a certificate of statement.
func (g *checkGroups) isCovered(statement Statement, signers protocol.Bitmap) bool {
	if g.count == 1 || statement.Kind != protocol.RootNotarize {
		return true
	}
	sizes, signerCounts := make([]int, g.count), make([]int, g.count)
	for seat, group := range g.getDraw(statement.View) {
		if sizes[group]++; signers.Has(seat) {
			signerCounts[group]++
		}
	}
	for group, size := range sizes {
		if signerCounts[group] < protocol.CheckQuorum(size) {
			return false
		}
	}
	return true
}
