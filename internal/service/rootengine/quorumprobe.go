package rootengine

import (
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// probeTimeoutCount is the number of RootTimeouts after which a quorumProbe without a result has failed.
const probeTimeoutCount = 3

// quorumProbe requests a poll for a nonce of its own, to learn whether restarted validators can get a result.
type quorumProbe struct {
	nonce               protocol.Hash // Zero while no probe is open.
	startTime, sendTime time.Duration
}

// ProbeQuorum reports whether polls lack a quorum although views advance, as when faulty members vote but sign no poll (S6).
// The probe lasts while the caller repeats the call.
func (e *Engine) ProbeQuorum() (isLacking bool) {
	i, probe, now := e.instance, &e.probe, e.loop.Elapsed()
	if probe.nonce == (protocol.Hash{}) || now-probe.sendTime > 2*e.parameters.RootTimeout {
		probe.nonce, probe.startTime = host.DrawNonce(e.loop), now
	}
	if now-probe.sendTime >= e.getRetryInterval() {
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
