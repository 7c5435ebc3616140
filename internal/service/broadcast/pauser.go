package broadcast

import (
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// maxQueueDelay exceeds what a lost packet or a repair adds to a message.
const maxQueueDelay = 500 * time.Millisecond

// pauser keeps a stream that this validator cannot use from filling its downlink, which root votes need.
type pauser[M host.Message] struct {
	loop      host.Host
	baselines map[uint16]baseline // By stream.
	nextTimes map[protocol.ValidatorID]time.Duration
	wasLate   bool
}

// baseline is the least difference between arrival time and Manifest.SendTime, since the origin last changed.
type baseline struct {
	origin protocol.ValidatorID
	term   uint64
	offset time.Duration
}

func newPauser[M host.Message](loop host.Host) *pauser[M] {
	return &pauser[M]{loop: loop, baselines: make(map[uint16]baseline), nextTimes: make(map[protocol.ValidatorID]time.Duration)}
}

// measureDelay returns how much longer a fragment that arrives now took than the fastest one.
func (p *pauser[M]) measureDelay(e *reception[M]) time.Duration {
	sample := baseline{e.Origin, e.Slot.Term, p.loop.Elapsed() - e.SendTime}
	least, isKnown := p.baselines[e.Slot.Stream]
	if isKnown && least.origin == sample.origin && least.term == sample.term && least.offset < sample.offset {
		return sample.offset - least.offset
	}
	p.baselines[e.Slot.Stream] = sample
	return 0
}

// recordCompletion sends a Pause after two late messages in a row.
func (p *pauser[M]) recordCompletion(e *reception[M]) {
	isLate := p.measureDelay(e) > maxQueueDelay
	if isLate && p.wasLate {
		p.sendPause(e.Origin)
	}
	p.wasLate = isLate
}

func (p *pauser[M]) isDue(origin protocol.ValidatorID) bool {
	return p.loop.Elapsed() >= p.nextTimes[origin]
}

func (p *pauser[M]) sendPause(origin protocol.ValidatorID) {
	if p.isDue(origin) {
		p.nextTimes[origin] = p.loop.Elapsed() + pauseDuration/2
		p.loop.Send(&Pause[M]{}, origin)
	}
}
