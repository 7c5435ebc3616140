package restart

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const collectorConnectionGroup = "head collectors"

// headTracker is what the roles of the head poll share.
type headTracker struct {
	loop   host.Host
	signer *voting.Signer
	chain  Chain
	engine Engine
	config *Config
	marker *epochMarker

	isStarted  bool
	collectors []protocol.ValidatorID // Of the head's epoch.
	startTime  time.Duration          // Of Guard.Start, or of the latest clock gap.
	headTime   time.Duration          // When the head last changed.
	// queryEnd is AnswerTimeout after a collector's latest query, and alertEnd is DialTimeout after the latest HeadAlert.
	queryEnd, alertEnd time.Duration
}

func newHeadTracker(config *Config, evidence *evidence) *headTracker {
	t := &headTracker{loop: config.Loop, signer: config.Signer, chain: config.Chain, engine: config.Engine, config: config, marker: &evidence.marker}
	host.Handle(t.loop, func(from protocol.ValidatorID, _ *HeadAlert) error {
		if t.getRegisteredAddress(t.signer.ID()) == "" && slices.Contains(t.chain.ListRelays(), from) {
			t.alertEnd = t.loop.Elapsed() + DialTimeout
		}
		return nil
	})
	return t
}

func (t *headTracker) getRound() time.Duration { return t.chain.GetHead().Parameters.RootInterval }

// getRetryInterval returns the interval of requests, queries and batches. A validator that has just started votes later than that
// anyway, and each batch costs a collector one message to and from every validator.
func (t *headTracker) getRetryInterval() time.Duration {
	if t.isFirstStart() {
		return t.getRound()
	}
	return max(DialTimeout/2, t.getRound())
}

func (t *headTracker) listSeated() (seated []protocol.ValidatorID) {
	for _, committee := range t.chain.GetHead().Assignment.Shards {
		seated = append(seated, committee.Members...)
	}
	return seated
}

// isFirstStart trusts no file, because a snapshot can be from before the first block.
func (t *headTracker) isFirstStart() bool {
	return t.config.IsNewNetwork && t.getKnownPosition() == simplex.Position{}
}

// IsStalled reports whether the head is unchanged for a RootTimeout.
func (t *headTracker) IsStalled() bool {
	return t.loop.Elapsed()-t.headTime > t.chain.GetHead().Parameters.RootTimeout
}

// IsHalted is false before Start, and while this validator follows a running chain.
func (t *headTracker) IsHalted() bool {
	return t.isStarted && (!t.engine.IsCaughtUp() || t.IsStalled())
}

func (t *headTracker) getKnownPosition() simplex.Position {
	return t.engine.GetNotarizedPosition().Max(t.chain.GetProvedPosition()).Max(t.marker.Final)
}

// LacksBlocks reports whether this validator knows of a block that it does not hold.
func (t *headTracker) LacksBlocks() bool {
	return t.engine.GetNotarizedPosition() != t.getKnownPosition()
}

func (t *headTracker) listAllCollectors() []protocol.ValidatorID {
	if spare := getSpareCollector(t.chain.GetOpening(), t.loop.Now()); !slices.Contains(t.collectors, spare) {
		return append(slices.Clone(t.collectors), spare)
	}
	return t.collectors
}

func (t *headTracker) isCollector(id protocol.ValidatorID) bool {
	return slices.Contains(t.listAllCollectors(), id)
}

// getRegisteredAddress returns "" for a validator that is outbound-only or not registered.
func (t *headTracker) getRegisteredAddress(id protocol.ValidatorID) string {
	if registry := t.chain.GetHead().Validators; int(id) < len(registry) {
		return registry[id].PeerAddress
	}
	return ""
}

// updateConnections dials the collectors of a stalled root if they cannot dial this validator. A registered address
// may be unreachable too, so after a long stall every validator does.
func (t *headTracker) updateConnections() {
	registered, now := t.getRegisteredAddress(t.signer.ID()), t.loop.Elapsed()
	isDialable := registered != "" && (t.config.PeerAddress == "" || t.config.PeerAddress == registered)
	var collectors []protocol.ValidatorID
	if t.IsStalled() && (!isDialable || now-t.headTime > AnswerTimeout) || now < t.alertEnd {
		collectors = t.listAllCollectors()
	}
	t.loop.KeepConnected(collectorConnectionGroup, collectors)
}

// observeLease uses the only message that an outbound-only validator sends regularly.
func (t *headTracker) observeLease(peer protocol.ValidatorID) {
	if t.loop.Elapsed() < t.queryEnd && t.getRegisteredAddress(peer) == "" {
		t.loop.Send(&HeadAlert{}, peer)
	}
	if t.IsHalted() {
		t.chain.ReportPeer(peer)
	}
}
