package rootnode

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// decisiveSampleCount is the number of consecutive samples that change importMeter.isSlow.
const decisiveSampleCount = 3

// importMeter measures whether this machine is too slow to check a certificate for every block, let alone to vote on it
// (journal/decisions/light-validator-budget.md). A validator whose committed capacity is not weak never is: its overload is
// temporary, and the root's quorum counts on it.
type importMeter struct {
	loop     host.Host
	self     protocol.ValidatorID
	onChange func()

	isSlow bool
	// contraryCount is the number of consecutive samples that contradict isSlow.
	contraryCount int
}

// measureImport follows the import of the blocks after startHeight, which began at startTime. A machine is slow if a
// certificate and up to batchRounds blocks take half a round.
func (m *importMeter) measureImport(head finalState, startTime time.Duration, startHeight protocol.RootHeight) {
	if state := head.state; state.Height > startHeight {
		m.measureWork(head, startTime, state.Parameters.RootInterval/2*time.Duration(max(state.Height-startHeight, batchRounds))/batchRounds)
	}
}

// measureConsensus follows a block that this member has finalized itself. A member is slow if its loop is a round behind.
func (m *importMeter) measureConsensus(head finalState) {
	m.measureWork(head, m.loop.Elapsed(), head.state.Parameters.RootInterval)
}

// hasSigned is false for a block that closes an epoch, whose state has the next root committee.
func (m *importMeter) hasSigned(head finalState) bool {
	seat, isMember := head.state.Assignment.Root.FindSeat(m.self)
	return isMember && head.block != nil && head.block.Proof.Header.Epoch == head.state.Epoch && head.block.Proof.Certificate.Signers.Has(seat)
}

// measureWork takes its sample in the loop's next pass, which starts once the processor has finished this one. A member
// whose vote the quorum has used keeps voting, however the block has reached it.
func (m *importMeter) measureWork(final finalState, startTime, maxDuration time.Duration) {
	head := final.state
	isWeak := int(m.self) < len(head.Validators) && head.HasWeakCapacity(m.self)
	switch {
	case !isWeak && (int(m.self) >= len(head.Validators) || head.Validators[m.self].Capacity > 0):
		m.setSlow(false, "its capacity is not weak")
		return
	case m.hasSigned(final):
		m.contraryCount = 0
		return
	case m.isSlow && isWeak: // The hysteresis covers the work that a slow machine has dropped.
		maxDuration /= 4
	case m.isSlow:
		maxDuration /= 2
	}
	addSample := func() {
		duration := m.loop.Elapsed() - startTime
		if m.contraryCount++; duration > maxDuration == m.isSlow {
			m.contraryCount = 0
		} else if m.contraryCount == decisiveSampleCount {
			m.setSlow(!m.isSlow, fmt.Sprintf("the latest import took %v, and the limit is %v", duration.Round(time.Millisecond), maxDuration))
		}
	}
	m.loop.Post(func() { m.loop.Post(addSample) })
}

func (m *importMeter) setSlow(isSlow bool, cause string) {
	if m.contraryCount = 0; m.isSlow == isSlow {
		return
	}
	if m.isSlow = isSlow; isSlow {
		m.loop.Logger().Warn("following the root chain in batches and without voting, because this machine is too slow", "cause", cause)
	} else {
		m.loop.Logger().Info("following the root chain block by block again", "cause", cause)
	}
	m.onChange()
}
