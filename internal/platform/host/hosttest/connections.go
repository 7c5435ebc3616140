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
	isDialable map[protocol.ValidatorID]bool
	// isCutOff holds the recipients whose latest packet had no connection or a BlockedLink.
	isCutOff map[protocol.ValidatorID]bool
}

// SetOutboundOnly makes ids refuse connections. Each then receives packets only from the other validators
// that it keeps connected, or has recently sent to.
func (w *World) SetOutboundOnly(ids []protocol.ValidatorID) { w.outboundOnly = ids }

// SetDialable exempts this node's dials of id from SetOutboundOnly, as if it had learned a new address.
func (n *Node) SetDialable(id protocol.ValidatorID, isDialable bool) { n.isDialable[id] = isDialable }

// IsConnected reports whether validator id runs or is paused, and this node's latest packet to it was not cut off.
func (n *Node) IsConnected(id protocol.ValidatorID) bool {
	peer := n.world.nodes[id]
	return peer != nil && peer.IsRunning() && !n.isCutOff[id]
}

func (w *World) recordCutOff(packet Packet, isCutOff bool) {
	if sender := w.nodes[packet.From]; sender != nil && sender.isCutOff[packet.To] != isCutOff {
		sender.isCutOff[packet.To] = isCutOff
	}
}

func (w *World) canDial(from, to protocol.ValidatorID) bool {
	return !slices.Contains(w.outboundOnly, to) || w.nodes[from] != nil && w.nodes[from].isDialable[to]
}

// openConnection reports whether the validator from has or can open a connection to the validator to.
func (w *World) openConnection(from, to protocol.ValidatorID) bool {
	canSenderDial := w.canDial(from, to)
	if canSenderDial == w.canDial(to, from) {
		return canSenderDial
	}
	sender, recipient := w.nodes[from], w.nodes[to]
	if sender == nil || recipient == nil {
		return false
	}
	if canSenderDial {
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
