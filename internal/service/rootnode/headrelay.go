package rootnode

import (
	"crypto/ed25519"
	"math/big"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// A poller cannot dial a validator that is outbound-only, or whose new address is not in the registry. It then asks
// through a relay, to which that validator has connected:
//
//	poller -relayRequest-> relay -forwardedQuery-> target -signedReport-> relay -forwardedReport-> poller
//
// The target signs the poller's nonce, so a relay can only delay or drop the report. Each message causes at most one more.

// pairSet holds pairs of a poller and a target, as a bitmap for each poller.
type pairSet map[protocol.ValidatorID]*big.Int

// swapBit sets the bit of a pair, and returns its previous value.
func (s pairSet) swapBit(poller, target protocol.ValidatorID, bit uint) (previous uint) {
	if s[poller] == nil {
		s[poller] = new(big.Int)
	}
	previous = s[poller].Bit(int(target))
	s[poller].SetBit(s[poller], int(target), bit)
	return previous
}

// relayLimiter holds relayed messages to the rate of honest pollers. The receiver's inbox charges them to the relay, so
// a flood would delay the relay's own votes (L7).
type relayLimiter struct {
	// forwarded holds the queries of this tick, and unanswered those of this stall that lack a report.
	forwarded, unanswered pairSet
	// servedPollers and servedRelays have received a signedReport in this tick.
	servedPollers, servedRelays map[protocol.ValidatorID]bool
}

func newRelayLimiter() relayLimiter {
	return relayLimiter{pairSet{}, pairSet{}, map[protocol.ValidatorID]bool{}, map[protocol.ValidatorID]bool{}}
}

func (l *relayLimiter) startTick(isStalled bool) {
	clear(l.forwarded)
	clear(l.servedPollers)
	clear(l.servedRelays)
	if !isStalled {
		clear(l.unanswered)
	}
}

// relayRequest asks the receiver to send a forwardedQuery to Target.
type relayRequest struct {
	Target protocol.ValidatorID
	Nonce  uint64
}

// Kind implements host.Message.
func (*relayRequest) Kind() host.Kind { return kindRelayRequest }

// Code implements codec.Value.
func (r *relayRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Target)
	codec.Uint(c, &r.Nonce)
}

// forwardedQuery asks for a signedReport.
type forwardedQuery struct {
	Poller protocol.ValidatorID
	Nonce  uint64
}

// Kind implements host.Message.
func (*forwardedQuery) Kind() host.Kind { return kindForwardedQuery }

// Code implements codec.Value.
func (q *forwardedQuery) Code(c *codec.Codec) {
	codec.Uint(c, &q.Poller)
	codec.Uint(c, &q.Nonce)
}

// signedReport is the sender's headReport for Poller.
type signedReport struct {
	Poller    protocol.ValidatorID
	Report    headReport
	Signature [ed25519.SignatureSize]byte // Of encodeStatement, by the identity key.
}

// Kind implements host.Message.
func (*signedReport) Kind() host.Kind { return kindSignedReport }

// Code implements codec.Value.
func (r *signedReport) Code(c *codec.Codec) {
	codec.Uint(c, &r.Poller)
	r.Report.Code(c)
	c.Fixed(r.Signature[:])
}

func (r *signedReport) encodeStatement(network protocol.NetworkID) []byte {
	return network.HeadReportMessage(r.Poller, r.Report.Nonce, r.Report.Position.Epoch, r.Report.Position.View)
}

// forwardedReport carries the signedReport of Reporter to its poller.
type forwardedReport struct {
	Reporter protocol.ValidatorID
	Signed   signedReport
}

// Kind implements host.Message.
func (*forwardedReport) Kind() host.Kind { return kindForwardedReport }

// Code implements codec.Value.
func (r *forwardedReport) Code(c *codec.Codec) {
	codec.Uint(c, &r.Reporter)
	r.Signed.Code(c)
}

// sendRelayRequests asks for each of targets through a random relay that has answered this poll itself. The candidates are
// the peers to which the target stays connected, a root member, and any validator, in case the target is in another epoch.
func (p *headPoller) sendRelayRequests(targets []protocol.ValidatorID) {
	if len(p.relays) == 0 {
		return
	}
	assignment, random := p.store.head.state.Assignment, p.loop.Random()
	isRelay := make(map[protocol.ValidatorID]bool, len(p.relays))
	var members []protocol.ValidatorID
	for _, id := range p.relays {
		if isRelay[id] = true; assignment.Root.HasMember(id) {
			members = append(members, id)
		}
	}
	for _, target := range targets {
		candidates := slices.DeleteFunc(slices.Clone(listConnectedRelays(assignment, target)), func(id protocol.ValidatorID) bool { return !isRelay[id] })
		if candidates = append(candidates, p.relays[random.IntN(len(p.relays))]); len(members) > 0 {
			candidates = append(candidates, members[random.IntN(len(members))])
		}
		if relay := candidates[random.IntN(len(candidates))]; relay != target {
			p.loop.Send(&relayRequest{target, p.nonce}, relay)
		}
	}
}

// canRelay is true only while the root is stalled, and between another member and another registered validator.
func (p *headPoller) canRelay(poller, target protocol.ValidatorID) bool {
	state := p.store.head.state
	return p.engine.IsStarted() && p.isStalled() && poller != p.self && target != p.self && target != poller &&
		state.Assignment.Root.HasMember(poller) && int(target) < len(state.Validators)
}

func (p *headPoller) handleRelayRequest(from protocol.ValidatorID, request *relayRequest) error {
	if p.canRelay(from, request.Target) && p.limiter.forwarded.swapBit(from, request.Target, 1) == 0 {
		p.limiter.unanswered.swapBit(from, request.Target, 1)
		p.loop.Send(&forwardedQuery{from, request.Nonce}, request.Target)
	}
	return nil
}

// handleForwardedQuery signs once per tick for each member, and once for each relay, because a faulty relay can name any poller.
func (p *headPoller) handleForwardedQuery(from protocol.ValidatorID, query *forwardedQuery) error {
	isNewPoller := p.store.head.state.Assignment.Root.HasMember(query.Poller) && !p.limiter.servedPollers[query.Poller]
	if p.engine.IsStarted() && (isNewPoller || !p.limiter.servedRelays[from]) {
		p.limiter.servedPollers[query.Poller], p.limiter.servedRelays[from] = true, true
		position := p.getKnownPosition()
		p.engine.SendCertificates(from)
		signature := p.application.signer.SignHeadReport(query.Poller, query.Nonce, position.Epoch, position.View)
		p.loop.Send(&signedReport{query.Poller, headReport{query.Nonce, position}, signature}, from)
		p.connectToMembers(query.Poller)
	}
	return nil
}

// handleSignedReport also passes on a later block or notarization, which the poller cannot fetch from the reporter.
func (p *headPoller) handleSignedReport(from protocol.ValidatorID, signed *signedReport) error {
	if p.canRelay(signed.Poller, from) && p.limiter.unanswered.swapBit(signed.Poller, from, 0) == 1 {
		if p.engine.GetNotarizedPosition().IsBefore(signed.Report.Position) {
			p.application.ReportLag(from)
		}
		p.loop.Send(&forwardedReport{from, *signed}, signed.Poller)
	}
	return nil
}

// handleForwardedReport drops an invalid signature without a penalty, because an honest relay does not verify it.
func (p *headPoller) handleForwardedReport(from protocol.ValidatorID, forwarded *forwardedReport) error {
	state, signed := p.store.head.state, &forwarded.Signed
	if p.isCurrent(&signed.Report) && signed.Poller == p.self && int(forwarded.Reporter) < len(state.Validators) &&
		crypto.VerifySignature(state.Validators[forwarded.Reporter].Identity, signed.encodeStatement(state.Network), signed.Signature) {
		if p.position.IsBefore(signed.Report.Position) {
			p.application.ReportLag(from)
			p.loop.Send(&headQuery{p.nonce, true}, from) // The answer includes the relay's certificates.
		}
		p.recordReport(forwarded.Reporter, &signed.Report)
	}
	return nil
}
