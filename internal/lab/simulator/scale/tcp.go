package scale

import (
	"math"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

// The defaults of Linux. Windows count segments.
const (
	initialWindow = 10
	minWindow     = 2
	// minRetransmissionDelay is added to the round trip to give the retransmission timeout.
	minRetransmissionDelay = 200 * time.Millisecond
	// The constants C, beta and alpha of CUBIC (RFC 9438).
	cubicScale    = 0.4
	cubicDecrease = 0.7
	renoIncrease  = 3 * (1 - cubicDecrease) / (1 + cubicDecrease)
)

// tcpSender is one direction of a TCP connection, with CUBIC, slow start after idle, selective
// acknowledgments and in-order delivery. Acknowledgments are never lost, and queues never overflow.
type tcpSender struct {
	flow
	uplink    *link
	roundTrip time.Duration
	lossShare float64

	window, slowStartThreshold, windowBeforeLoss float64
	lossTime, sendTime                           time.Duration
	// windowLimitedTime is when the window last delayed a segment. An unused window does not grow.
	windowLimitedTime time.Duration
	inFlightCount     int
	undelivered       []*segment // In stream order.
	undetectedLosses  []*segment
}

type segment struct {
	size       int
	callbacks  []func()
	sendTime   time.Duration
	lossCount  int
	hasArrived bool
	// retransmit is set after a loss. Only its first call has an effect.
	retransmit func()
}

func newTCPSender(uplink *link, peer protocol.ValidatorID, roundTrip time.Duration, lossShare float64) *tcpSender {
	return &tcpSender{
		flow: flow{peer: peer}, uplink: uplink, roundTrip: roundTrip, lossShare: lossShare,
		window: initialWindow, slowStartThreshold: math.Inf(1), windowLimitedTime: -1,
	}
}

// sendMessage calls message.onDone half a round trip before the receiver can read all of message.
func (c *tcpSender) sendMessage(message transmission) {
	if timeoutCount := (c.uplink.world.Elapsed() - c.sendTime) / c.getTimeout(); timeoutCount > 0 && c.inFlightCount == 0 {
		c.slowStartThreshold = max(c.slowStartThreshold, c.window*3/4)
		c.window = max(math.Ldexp(c.window, -int(timeoutCount)), min(c.window, initialWindow))
	}
	c.addMessage(message)
	c.sendSegments()
}

func (c *tcpSender) getTimeout() time.Duration { return c.roundTrip + minRetransmissionDelay }

func (c *tcpSender) sendSegments() {
	for len(c.queue) > 0 && c.inFlightCount < int(c.window) {
		s := new(segment)
		s.size, s.callbacks = c.takeSegment()
		c.inFlightCount, c.undelivered = c.inFlightCount+1, append(c.undelivered, s)
		c.transmitSegment(s)
	}
	if c.inFlightCount >= int(c.window) {
		c.windowLimitedTime = c.uplink.world.Elapsed()
	}
}

func (c *tcpSender) transmitSegment(s *segment) {
	world := c.uplink.world
	s.sendTime, c.sendTime = world.Elapsed(), world.Elapsed()
	c.uplink.transmitMessage(c.peer, transmission{remainingSize: s.size, onDone: func() {
		if world.Random().Float64() < c.lossShare {
			c.loseSegment(s)
			return
		}
		// The acknowledgment reveals the earlier losses, after a reordering allowance of a quarter round trip.
		for _, lost := range c.undetectedLosses {
			world.After(c.roundTrip*5/4, lost.retransmit)
		}
		c.undetectedLosses, s.hasArrived = nil, true
		world.After(c.roundTrip, func() { c.acknowledgeSegment(s) })
		for len(c.undelivered) > 0 && c.undelivered[0].hasArrived {
			for _, onSent := range bounded.PopFront(&c.undelivered).callbacks {
				onSent()
			}
		}
	}})
}

func (c *tcpSender) loseSegment(s *segment) {
	isRetransmitted := false
	s.retransmit = func() {
		if isRetransmitted {
			return
		}
		isRetransmitted = true
		if s.sendTime >= c.lossTime { // The losses of one round trip reduce the window once.
			c.lossTime, c.windowBeforeLoss = c.uplink.world.Elapsed(), c.window
			c.window = max(c.window*cubicDecrease, minWindow)
			c.slowStartThreshold = c.window
		}
		c.transmitSegment(s)
	}
	c.undetectedLosses = append(c.undetectedLosses, s)
	c.uplink.world.After(c.getTimeout()<<s.lossCount, s.retransmit)
	s.lossCount++
}

func (c *tcpSender) acknowledgeSegment(s *segment) {
	c.inFlightCount--
	switch {
	case c.windowLimitedTime < s.sendTime || s.sendTime < c.lossTime:
	case c.window < c.slowStartThreshold:
		c.window++
	default:
		seconds := (c.uplink.world.Elapsed() - c.lossTime).Seconds() - math.Cbrt(c.windowBeforeLoss*(1-cubicDecrease)/cubicScale)
		target := min(c.windowBeforeLoss+cubicScale*seconds*seconds*seconds, 1.5*c.window)
		c.window += max(target-c.window, renoIncrease) / c.window
	}
	c.sendSegments()
}
