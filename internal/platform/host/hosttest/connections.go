package hosttest

import (
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// idleTimeout is the time for which a connection stays open after the dialer's last message.
const idleTimeout = 15 * time.Second

// connections holds the connections that one node has opened.
type connections struct {
	groups map[string][]protocol.ValidatorID
	// closeTimes is indexed by incarnation, because a restart closes a node's connections.
	closeTimes map[*Node]time.Duration
}

// SetOutboundOnly makes ids refuse connections. Each then receives packets only from the other validators
// that it keeps connected, or has recently sent to.
func (w *World) SetOutboundOnly(ids []protocol.ValidatorID) { w.outboundOnly = ids }

// openConnection reports whether the validator from has or can open a connection to the validator to.
func (w *World) openConnection(from, to protocol.ValidatorID) bool {
	isFromOutboundOnly, isToOutboundOnly := slices.Contains(w.outboundOnly, from), slices.Contains(w.outboundOnly, to)
	if isFromOutboundOnly == isToOutboundOnly {
		return !isToOutboundOnly
	}
	sender, recipient := w.nodes[from], w.nodes[to]
	if sender == nil || recipient == nil {
		return false
	}
	if isFromOutboundOnly {
		sender.closeTimes[recipient] = w.elapsed + idleTimeout
		return true
	}
	for _, group := range recipient.groups {
		if slices.Contains(group, from) {
			return true
		}
	}
	return w.elapsed < recipient.closeTimes[sender]
}

// KeepConnected matters only on an outbound-only validator: connections take no simulated time.
func (l *loop) KeepConnected(group string, peers []protocol.ValidatorID) {
	l.node.groups[group] = slices.Clone(peers)
}
