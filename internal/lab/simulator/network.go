package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/internal/service/broadcast/broadcasttest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// endpoint is a machine's address in the hosttest.World. It equals the validator's ID, except for the
// second machine of a twin.
type endpoint = protocol.ValidatorID

// linkRule degrades the packets that it matches.
type linkRule struct {
	matches func(hosttest.Packet) bool
	link    hosttest.Link
}

// network combines the active link rules.
type network struct {
	baseDelay time.Duration
	rules     []*linkRule
}

// addRule applies link to the matching packets, on top of the other rules, until remove is called.
func (n *network) addRule(link hosttest.Link, matches func(hosttest.Packet) bool) (remove func()) {
	rule := &linkRule{matches, link}
	n.rules = append(n.rules, rule)
	return func() { n.rules = slices.DeleteFunc(n.rules, func(other *linkRule) bool { return other == rule }) }
}

func (n *network) getLink(packet hosttest.Packet) hosttest.Link {
	link := hosttest.Link{Delay: n.baseDelay, Jitter: n.baseDelay}
	for _, rule := range n.rules {
		if rule.matches(packet) {
			link.Delay += rule.link.Delay
			link.Jitter += rule.link.Jitter
			link.LossPercent = max(link.LossPercent, rule.link.LossPercent)
			link.DuplicatePercent = max(link.DuplicatePercent, rule.link.DuplicatePercent)
		}
	}
	return link
}

// routedHost lets two machines run as one validator: both receive its messages, and peers cannot
// tell their messages apart.
type routedHost struct {
	host.Host
	machine        *machine
	shardProposals broadcasttest.Observer[shard.Proposal, *shard.Proposal]
	rootProposals  broadcasttest.Observer[simplex.Proposal, *simplex.Proposal]
}

// Send implements host.Host. A message to the sender's own validator does not reach its twin.
func (h *routedHost) Send(message host.Message, peers ...protocol.ValidatorID) {
	if kind := message.Kind(); (kind == restart.KindLeaseRenewal || kind == restart.KindLeaseQuery) && slices.Contains(h.machine.simulation.twins, h.machine.id) {
		return // A twin that detected the other would exit, and end the attack.
	}
	if proposal := observeProposal(&h.shardProposals, message); proposal != nil {
		if h.machine.simulation.model.ObserveProposal(proposal.Block); h.machine.isHonest() {
			h.machine.recordViolation(h.machine.signer.ObserveProposal(&proposal.Block.Header))
		}
	}
	if proposal := observeProposal(&h.rootProposals, message); proposal != nil {
		err := h.machine.simulation.chain.CheckProposal(proposal.Block, cryptotest.NewFastBLS())
		if h.machine.isHonest() {
			h.machine.recordViolation(h.machine.signer.ObserveRootProposal(&proposal.Block.Header, h.machine.disk, err))
		}
	}
	var recipients []endpoint
	for _, other := range h.machine.simulation.machines {
		isOwnTwin := other.id == h.machine.id && other != h.machine
		if !isOwnTwin && isAddressed(h.machine, other, peers) {
			recipients = append(recipients, other.endpoint)
		}
	}
	h.Host.Send(message, recipients...)
}

// observeProposal also decodes the single fragment that a committee without relays gets, which names no further recipient.
func observeProposal[T any, P interface {
	*T
	host.Message
}](observer *broadcasttest.Observer[T, P], message host.Message) P {
	if fragment, isFragment := message.(*broadcast.Fragment[P]); isFragment && fragment.Manifest.Commitment.RequiredCount == 1 {
		received := new(broadcast.Fragment[P])
		if codec.Decode(codec.Encode(fragment), received) != nil { // An adversary has mutated it.
			return nil
		}
		message, received.ForwardTo = received, []protocol.ValidatorID{0}
	}
	return observer.ObserveSend(message)
}

// Register implements host.Host. A handler error makes a real host throttle the sender, so it must
// never report an honest one.
func (h *routedHost) Register(kind host.Kind, handler host.Handler) {
	h.Host.Register(kind, func(from endpoint, payload []byte) error {
		sender := h.machine.simulation.machines[from]
		senderID, isAdmitted := admitMessage(sender, h.machine, kind)
		if !isAdmitted || hasOutlivedKeys(sender, h.machine, payload) {
			return nil
		}
		err := handler(senderID, payload)
		// A head poll's signature is checked against a root state that may precede a signer's new keys.
		isExempt := h.machine.simulation.keyChangeCount > 0 && (kind == restart.KindHeadVote || kind == restart.KindHeadResult)
		if err != nil && sender.isHonest() && h.machine.isHonest() && !isExempt {
			h.machine.recordViolation(fmt.Errorf("refused message kind %#x from honest validator %d: %w", kind, sender.id, err))
		}
		return err
	})
}
