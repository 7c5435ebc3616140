package rootnode

import (
	"crypto/ed25519"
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
// The target signs the poller's nonce, so a relay can only delay or drop the report. Each message causes one more.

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

// canRelay is true only while the root is stalled, and between two other registered validators.
func (p *headPoller) canRelay(from, to protocol.ValidatorID) bool {
	return p.engine.IsStarted() && p.isStalled() && to != p.self && to != from && int(to) < len(p.store.head.state.Validators)
}

func (p *headPoller) handleRelayRequest(from protocol.ValidatorID, request *relayRequest) error {
	if p.canRelay(from, request.Target) {
		p.loop.Send(&forwardedQuery{from, request.Nonce}, request.Target)
	}
	return nil
}

func (p *headPoller) handleForwardedQuery(from protocol.ValidatorID, query *forwardedQuery) error {
	if p.engine.IsStarted() {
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
	if p.canRelay(from, signed.Poller) {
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
