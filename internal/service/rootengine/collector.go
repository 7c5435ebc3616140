package rootengine

import (
	"slices"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxSmallRootSeats is the largest root in which the leader and both successors collect every vote. That costs
	// each of them four messages per seat and view: 2,000 a second, or about a tenth of a core.
	maxSmallRootSeats = 128
	// maxEarlyViews bounds how far a buffered vote is ahead of its collector's view.
	maxEarlyViews = 2
)

func (s *epochState) isLargeRoot() bool { return s.chain.Committee.Size() > maxSmallRootSeats }

// selectCollectors returns the members that broadcast the certificate of a notarize or finalize vote. Members use the first
// that arrives.
//
// In a large root, one certificate takes a slow machine most of a round, and so does a proposal. The leader and its successors
// therefore collect nothing, and the other monitors take turns, so that none falls behind. Each certificate has one of the
// fastest monitors, and two others. Cheaters can claim that rank, and then leave the other turns to honest members.
func (s *epochState) selectCollectors(statement simplex.Statement) []protocol.ValidatorID {
	const fastestCount = 4
	leaders := s.listLeaders(statement.View.GetRun(), 1+MonitorCount)
	if !s.isLargeRoot() || len(leaders) <= MonitorCount {
		return s.listLeaders(statement.View.GetRun(), 1+successorCount)
	}
	monitors := leaders[1+successorCount:]
	slices.SortFunc(monitors, func(a, b protocol.ValidatorID) int {
		return slices.Index(s.chain.SlowestFirst, b) - slices.Index(s.chain.SlowestFirst, a)
	})
	turn := 2 * int(statement.View%protocol.RootRunLength)
	if statement.Kind == protocol.RootFinalize {
		turn++
	}
	// The others are an odd number, so each meets several partners.
	others := monitors[fastestCount:]
	return []protocol.ValidatorID{monitors[turn%fastestCount], others[2*turn%len(others)], others[(2*turn+1)%len(others)]}
}

// collector buffers the votes that overtake their proposal, and broadcasts this member's certificates.
type collector struct {
	*epochState
	earlyVotes []receivedVote
	isBuffered map[voteSlot]bool
}

type receivedVote struct {
	from protocol.ValidatorID
	vote *simplex.Vote
}

type voteSlot struct {
	from protocol.ValidatorID
	kind protocol.RootVoteKind
	view protocol.View
}

func (r receivedVote) getSlot() voteSlot {
	return voteSlot{r.from, r.vote.Statement.Kind, r.vote.Statement.View}
}

func (c *collector) isEarly(statement simplex.Statement) bool {
	view := c.chain.GetView()
	return (statement.Kind == protocol.RootNotarize || statement.Kind == protocol.RootFinalize) &&
		(statement.View > view && statement.View <= view+maxEarlyViews || statement.View == view && c.chain.GetProposal() == nil)
}

// bufferIfEarly keeps the first vote of each voteSlot.
func (c *collector) bufferIfEarly(received receivedVote) (isEarly bool) {
	if isEarly = c.isEarly(received.vote.Statement); isEarly && !c.isBuffered[received.getSlot()] {
		c.isBuffered[received.getSlot()], c.earlyVotes = true, append(c.earlyVotes, received)
	}
	return isEarly
}

func (c *collector) takeDueVotes() (due []receivedVote) {
	c.earlyVotes = slices.DeleteFunc(c.earlyVotes, func(received receivedVote) bool {
		if c.isEarly(received.vote.Statement) {
			return false
		}
		delete(c.isBuffered, received.getSlot())
		due = append(due, received)
		return true
	})
	return due
}

// publishCertificate broadcasts certificate, first to the leaders, whose next proposals wait for it. The next leader collects
// a run's last notarization only for itself: its proposal carries that.
func (c *collector) publishCertificate(certificate *simplex.Certificate) {
	leaders := c.listLeaders(certificate.View.GetRun(), 2)
	if certificate.Kind == protocol.RootNotarize && c.chain.GetLeader(certificate.View.GetRun()) != c.self && !c.isCollector(certificate.Statement) {
		return
	}
	leaders = slices.DeleteFunc(leaders, func(id protocol.ValidatorID) bool { return id == c.self })
	others := slices.DeleteFunc(slices.Clone(c.peers), func(id protocol.ValidatorID) bool { return slices.Contains(leaders, id) })
	// Each collector starts at its own share of the list, so that their broadcasts together reach a quorum sooner.
	if collectors := c.selectCollectors(certificate.Statement); c.isLargeRoot() {
		start := max(slices.Index(collectors, c.self), 0) * len(others) * 2 / 3 / len(collectors)
		others = slices.Concat(others[start:], others[:start])
	}
	c.loop.Send(&simplex.Certificates{Epoch: c.chain.Epoch, Certificates: []*simplex.Certificate{certificate}}, append(leaders, others...)...)
}

func (s *epochState) isCollector(statement simplex.Statement) bool {
	return slices.Contains(s.selectCollectors(statement), s.self)
}

// isLateVoteForBackup reports whether statement is certified, and reached this member only because it is the leader. The
// collectors may have sent the certificate to the leader alone.
func (c *collector) isLateVoteForBackup(statement simplex.Statement) bool {
	return statement.Kind == protocol.RootNotarize && statement.View > 0 && statement.View <= c.chain.CertifiedView &&
		c.chain.GetLeader(statement.View.GetRun()) == c.self && !c.isCollector(statement)
}
