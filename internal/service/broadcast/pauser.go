package broadcast

import (
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxQueueDelay exceeds what a lost packet or a repair adds to a message.
	maxQueueDelay = 500 * time.Millisecond
	// lagPauseDuration applies to a validator that is catching up, which renews it.
	lagPauseDuration = 2 * time.Second
	// congestionPauseDuration applies to a link that is too slow. Each new attempt fills that link for about 2 s.
	congestionPauseDuration = 15 * time.Second
)

// pauser keeps a stream that this validator cannot use from filling its downlink, which root votes need.
type pauser[M host.Message] struct {
	loop                    host.Host
	baselines               map[uint16]baseline // By stream.
	nextTimes               map[protocol.ValidatorID]time.Duration
	lastDelay, lastSendTime time.Duration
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

// recordCompletion sends a Pause if a late message is followed by a later one. After a stall of the process or
// of the network, the delays shrink instead.
func (p *pauser[M]) recordCompletion(e *reception[M]) {
	delay := p.measureDelay(e)
	if p.lastDelay > maxQueueDelay && delay > p.lastDelay && e.SendTime > p.lastSendTime {
		p.loop.Send(&Pause[M]{LateSendTime: e.SendTime}, e.Origin)
	}
	p.lastDelay, p.lastSendTime = delay, e.SendTime
}

func (p *pauser[M]) isDue(origin protocol.ValidatorID) bool {
	return p.loop.Elapsed() >= p.nextTimes[origin]
}

func (p *pauser[M]) sendPause(origin protocol.ValidatorID) {
	if p.isDue(origin) {
		p.nextTimes[origin] = p.loop.Elapsed() + lagPauseDuration/2
		p.loop.Send(&Pause[M]{}, origin)
	}
}

// sendResume ends the effect of sendPause, if that can still last.
func (p *pauser[M]) sendResume(origin protocol.ValidatorID) {
	if nextTime, hasPaused := p.nextTimes[origin]; hasPaused && p.loop.Elapsed() < nextTime+lagPauseDuration/2 {
		p.loop.Send(&Resume[M]{}, origin)
	}
	delete(p.nextTimes, origin)
}
