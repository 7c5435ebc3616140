package shard

import (
	"sync/atomic"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// KindHeartbeat has the root's priority, so that a heartbeat waits for no shard block.
const KindHeartbeat = host.KindBaseRoot + 0x14

// Heartbeat tells a member that the leader of Term is live.
type Heartbeat struct {
	Shard protocol.ShardID
	Term  protocol.TermIndex
}

// Kind implements host.Message.
func (*Heartbeat) Kind() host.Kind { return KindHeartbeat }

// Code implements codec.Value.
func (h *Heartbeat) Code(c *codec.Codec) {
	codec.Uint(c, &h.Shard)
	codec.Uint(c, &h.Term)
}

// heartbeatSender sends the heartbeats of one term from HeartbeatLoop, where they wait for no block execution.
// The shard loop sets its flags.
type heartbeatSender struct{ isStopped, hasNewCertificate atomic.Bool }

func startHeartbeats(env *environment, shard protocol.ShardID, term *rootchain.Term) *heartbeatSender {
	s, loop, hasSent := new(heartbeatSender), env.HeartbeatLoop, false
	var sendHeartbeat func()
	sendHeartbeat = func() {
		if s.isStopped.Load() {
			return
		}
		// A certificate shows that proposals reach the members, so they replace every second heartbeat.
		if hasSent = !s.hasNewCertificate.Swap(false) || !hasSent; hasSent {
			loop.Send(&Heartbeat{shard, term.GetIndex()}, term.Committee.Members...)
		}
		loop.After(env.getTickInterval(), sendHeartbeat)
	}
	loop.Post(sendHeartbeat)
	return s
}
