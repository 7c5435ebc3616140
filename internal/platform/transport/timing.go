package transport

import (
	"time"
)

// retransmissionTimeout is how long the kernel retransmits unacknowledged bytes before it aborts a
// connection. It detects a dead link without extra packets, and keeps TCP's exponential backoff
// from outlasting a partition.
const retransmissionTimeout = 4 * time.Second

// slowHandshakeFactor multiplies handshakeTimeout for accepted connections, and for a dial after one
// that timed out. A slow machine shares its CPU among all its handshakes: with one short timeout they
// can all expire together, and so can their retries.
const slowHandshakeFactor = 6

// timing holds the transport's intervals. Tests override them.
type timing struct {
	tick             time.Duration // between maintenance passes
	connectTimeout   time.Duration // for the TCP handshake
	handshakeTimeout time.Duration // for the TLS handshake; see slowHandshakeFactor
	minBackoff       time.Duration // between the starts of two dials
	maxBackoff       time.Duration
	refusalPause     time.Duration // for which a refused redial counts toward maxRefusedRedials
	maxRefusalAge    time.Duration // after which a dial no longer waits behind the redials of stopped peers
	maxMessageAge    time.Duration // in a send queue
	writeTimeout     time.Duration // for one write of about maxWriteSize bytes
	pingDelay        time.Duration // sends unanswered for this long add a ping to the next write
	pingTimeout      time.Duration // a ping unanswered for this long closes the connection
	drainTimeout     time.Duration // for the remote side to close after a local half-close
	idleTimeout      time.Duration // closes the connection of a peer that is not pinned
	keepAlive        time.Duration // idle time before a pinned connection is pinged
	natKeepAlive     time.Duration // the same for an outbound-only validator, which no peer can redial
	penalty          time.Duration // throttling for each invalid message
	penaltyThreshold time.Duration // accumulated penalty at which throttling starts
}

func newTiming() timing {
	return timing{
		tick:             time.Second,
		connectTimeout:   2 * time.Second,
		handshakeTimeout: 5 * time.Second,
		minBackoff:       50 * time.Millisecond,
		maxBackoff:       time.Second,
		refusalPause:     time.Second,
		maxRefusalAge:    10 * time.Second,
		maxMessageAge:    5 * time.Second,
		writeTimeout:     20 * time.Second,
		pingDelay:        3 * time.Second,
		pingTimeout:      5 * time.Second,
		drainTimeout:     20 * time.Second,
		idleTimeout:      120 * time.Second,
		keepAlive:        100 * time.Second,
		natKeepAlive:     5 * time.Second,
		penalty:          100 * time.Millisecond,
		penaltyThreshold: time.Second,
	}
}

// certificatePenaltyFactor applies to a forged certificate, which costs a pairing check. At the ordinary penalty, a
// fifth of the root could make each member check 800 per second.
const certificatePenaltyFactor = 600
