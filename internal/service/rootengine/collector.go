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

// selectCollectors returns the recipients of a notarize or finalize vote. Each primary broadcasts its certificate,
// and members use the first. A backup does so once the primaries have failed.
//
// In a large root, proposing takes most of a leader's CPU, and so does one certificate in each view. The most distant monitors
// therefore take turns as primaries, and have worked off any backlog before they must collect nullify votes or lead. One pair
// notarizes a whole run. Pairs alternate for finalizations, because the next one covers a missing one.
//
// The two fastest of the nearer monitors each collect one kind of vote too. Cheaters can claim that rank, and gain nothing by it.
func (s *epochState) selectCollectors(statement simplex.Statement) (primaries, backups []protocol.ValidatorID) {
	const distantCount = 6
	view := statement.View
	leaders := s.listLeaders(view.GetRun(), 1+MonitorCount)
	if !s.isLargeRoot() || len(leaders) <= MonitorCount {
		return s.listLeaders(view.GetRun(), 1+successorCount), nil
	}
	fastest, distant := leaders[1+successorCount:len(leaders)-distantCount], leaders[len(leaders)-distantCount:]
	slices.SortFunc(fastest, func(a, b protocol.ValidatorID) int {
		return slices.Index(s.chain.SlowestFirst, b) - slices.Index(s.chain.SlowestFirst, a)
	})
	switch {
	case statement.Kind == protocol.RootFinalize:
		return []protocol.ValidatorID{fastest[1], distant[view%2], distant[3+view%2]}, nil
	case view == simplex.GetRunEnd(view): // The next leader waits for this notarization.
		return []protocol.ValidatorID{fastest[0], distant[2], distant[5]}, leaders[:2]
	default:
		return []protocol.ValidatorID{fastest[0], distant[2], distant[5]}, leaders[:1]
	}
}

// collector buffers the votes that overtake their proposal, and broadcasts this member's certificates.
type collector struct {
	*epochState
	earlyVotes []receivedVote
	isBuffered map[voteSlot]bool
	// announcedView is the latest view for which a primary has sent this member a notarization.
	announcedView protocol.View
	// takeoverRun is the latest run in which this backup has replaced the primaries.
	takeoverRun uint64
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

// observeCertificates takes a message whose certificates need not be verified: a primary can silence its backups anyway.
func (c *collector) observeCertificates(from protocol.ValidatorID, certificates []*simplex.Certificate) {
	if len(certificates) != 1 || certificates[0].Kind != protocol.RootNotarize {
		return
	}
	if statement := certificates[0].Statement; statement.View > c.announcedView && c.chain.HasCertificate(statement.View) {
		if primaries, _ := c.selectCollectors(statement); slices.Contains(primaries, from) {
			c.announcedView = statement.View
		}
	}
}

// publishCertificate broadcasts certificate. A backup does so only if no primary has sent it within half a round, or
// if over a round passes without a later certificate: the primaries may have sent it to the backup alone. For the rest of
// that run, the backup does not wait.
func (c *collector) publishCertificate(certificate *simplex.Certificate) {
	message, view := &simplex.Certificates{Epoch: c.chain.Epoch, Certificates: []*simplex.Certificate{certificate}}, certificate.View
	if _, backups := c.selectCollectors(certificate.Statement); certificate.Kind != protocol.RootNotarize ||
		!slices.Contains(backups, c.self) || c.takeoverRun == view.GetRun() {
		c.loop.Send(message, c.peers...)
		return
	}
	takeOver := func() {
		c.takeoverRun = view.GetRun()
		c.loop.Send(message, c.peers...)
	}
	c.startTimer(c.parameters.RootInterval/2, func() {
		if c.announcedView < view {
			takeOver()
			return
		}
		c.startTimer(c.parameters.RootInterval*3/4, func() {
			if c.chain.FinalizedView < view && c.chain.HasCertificate(view) && !c.chain.HasCertificate(view+1) {
				takeOver()
			}
		})
	})
}
