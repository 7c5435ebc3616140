package rootengine

import (
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Ages of a quorumProbe, in RootTimeouts.
const (
	// probeDelayCount leaves the collectors' polls to the validator that has caused the probe.
	probeDelayCount   = 1
	probeTimeoutCount = probeDelayCount + 3
)

// quorumProbe requests a poll for a nonce of its own, to learn whether restarted validators can get a result.
type quorumProbe struct {
	nonce                         protocol.Hash // Zero while no probe is open.
	startTime, callTime, sendTime time.Duration
}

// ProbeQuorum reports whether polls lack a quorum although views advance, as when faulty members vote but sign no poll (S6).
// The probe lasts while the caller repeats the call.
func (e *Engine) ProbeQuorum() (isLacking bool) {
	i, probe, now := e.instance, &e.probe, e.loop.Elapsed()
	if probe.nonce == (protocol.Hash{}) || now-probe.callTime > 2*e.parameters.RootTimeout {
		probe.nonce, probe.startTime = host.DrawNonce(e.loop), now
	}
	if probe.callTime = now; now-probe.startTime >= probeDelayCount*e.parameters.RootTimeout && now-probe.sendTime >= e.getRetryInterval() {
		probe.sendTime = now
		e.loop.Send(&simplex.Query{Epoch: i.chain.Epoch, Nonce: probe.nonce}, i.listLeaders(i.getRun(), successorCount+1)...)
	}
	return now-probe.startTime >= probeTimeoutCount*e.parameters.RootTimeout
}

func (p *quorumProbe) importResult(chain *simplex.Chain, result *simplex.PollResult) error {
	if p.nonce == (protocol.Hash{}) {
		return nil
	}
	isValid, err := chain.VerifyPoll(result, p.nonce)
	if isValid {
		p.nonce = protocol.Hash{}
	}
	return err
}
