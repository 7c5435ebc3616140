package adversary

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/internal/service/broadcast/broadcasttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

const (
	// MaxBehaviorDuration bounds the duration of a timed behavior, and with it the messages that the behavior holds.
	MaxBehaviorDuration = time.Minute
	// takeoverPollInterval is the precision with which hideCertificates releases its headers.
	takeoverPollInterval = 10 * time.Millisecond
)

// getTimedInstallers returns the behaviors that are written NAME=DURATION. They act on kinds of message and read none of the
// protocol's limits, so a search over their durations applies to any rules.
func getTimedInstallers() map[string]func(*interceptor, time.Duration) {
	newestVote := new(atomic.Pointer[protocol.BlockReference])
	return map[string]func(*interceptor, time.Duration){
		"delay-forwards":          func(i *interceptor, delay time.Duration) { delayReceives[ingress.Forward](i, delay, nil) },
		"delay-blocks":            delayOwnBroadcasts[shard.Proposal],
		"delay-certificates":      delayCertificates,
		"delay-credits":           func(i *interceptor, delay time.Duration) { delaySends[shard.CreditPush](i, delay, nil) },
		"delay-staging":           func(i *interceptor, delay time.Duration) { delayReceives[shard.CreditPush](i, delay, nil) },
		"delay-votes":             delayVotes,
		"delay-relays":            delayRelays,
		"delay-root-blocks":       delayOwnBroadcasts[simplex.Proposal],
		"delay-root-certificates": delayRootCertificates,
		"delay-root-headers":      func(i *interceptor, delay time.Duration) { delayReceives[rootnode.Submission](i, delay, nil) },
		"censor-members":          censorMembers,
		"hide-certificates":       func(i *interceptor, start time.Duration) { hideCertificates(i, start, newestVote) },
		"stop-blocks":             stopShardBlocks,
		"stop-root-blocks":        stopRootBlocks,
		"silent-at-start":         func(i *interceptor, duration time.Duration) { i.silenceEnd = i.Elapsed() + duration },
	}
}

// ParseTimedBehavior splits NAME=DURATION.
func ParseTimedBehavior(text string) (name string, duration time.Duration, err error) {
	name, value, _ := strings.Cut(text, "=")
	if getTimedInstallers()[name] == nil {
		return "", 0, fmt.Errorf("behavior %q takes no duration", name)
	}
	if duration, err = time.ParseDuration(value); err != nil || duration < 0 || duration > MaxBehaviorDuration {
		return "", 0, fmt.Errorf("behavior %q has the duration %q, expected %s=DURATION with 0s to %v", name, value, name, MaxBehaviorDuration)
	}
	return name, duration, nil
}

func isTimedBehavior(text string) bool {
	name, _, _ := strings.Cut(text, "=")
	return getTimedInstallers()[name] != nil
}

// listTimedBehaviors returns the timed behaviors among texts. They are next to the network, so they also apply to
// the messages of all other behaviors.
func listTimedBehaviors(texts []string) (behaviors []behavior) {
	for _, text := range texts {
		if name, duration, err := ParseTimedBehavior(text); err == nil {
			install := getTimedInstallers()[name]
			behaviors = append(behaviors, behavior{name: text, install: func(i *interceptor) {
				i.keepsFragments = true
				install(i, duration)
			}})
		}
	}
	return behaviors
}

// delaySends delays each message of type T for which isDelayed is nil or true.
func delaySends[T any, P messagePointer[T]](i *interceptor, delay time.Duration, isDelayed func(P) bool) {
	interceptSends(i, func(message P, peers []protocol.ValidatorID) {
		if isDelayed != nil && !isDelayed(message) {
			i.transmitMessage(message, peers...)
			return
		}
		message, peers = codec.Clone[T, P](message), slices.Clone(peers)
		i.After(delay, func() { i.transmitMessage(message, peers...) })
	})
}

// delayReceives delays each inbound message of type T for which isDelayed is nil or true.
func delayReceives[T any, P messagePointer[T]](i *interceptor, delay time.Duration, isDelayed func(P) bool) {
	i.receiveHooks[P(nil).Kind()] = func(from protocol.ValidatorID, payload []byte, handler host.Handler) error {
		if message := P(new(T)); isDelayed != nil && (codec.Decode(payload, message) != nil || !isDelayed(message)) {
			return handler(from, payload)
		}
		payload = slices.Clone(payload)
		i.After(delay, func() { _ = handler(from, payload) }) // An error would only penalize the sender locally.
		return nil
	}
}

func isFromOrigin[P host.Message](fragment *broadcast.Fragment[P]) bool {
	return len(fragment.ForwardTo) > 0
}

func delayOwnBroadcasts[T any, P messagePointer[T]](i *interceptor, delay time.Duration) {
	delaySends[T, P](i, delay, nil)
	delaySends[broadcast.Reminder[P]](i, delay, nil)
	delaySends(i, delay, isFromOrigin[P])
}

func delayCertificates(i *interceptor, delay time.Duration) {
	delaySends(i, delay, func(submission *rootnode.Submission) bool { return len(submission.Items.Headers) > 0 })
}

func delayVotes(i *interceptor, delay time.Duration) {
	delaySends[shard.Vote](i, delay, nil)
	delaySends[simplex.Vote](i, delay, nil)
}

// delayRelays delays the blocks, transfers and outcomes that it passes on for other validators.
func delayRelays(i *interceptor, delay time.Duration) {
	delaySends(i, delay, func(fragment *broadcast.Fragment[*shard.Proposal]) bool { return !isFromOrigin(fragment) })
	delaySends(i, delay, func(fragment *broadcast.Fragment[*simplex.Proposal]) bool { return !isFromOrigin(fragment) })
	delaySends[rootnode.BlockShare](i, delay, nil)
	delaySends[rootnode.BlockProof](i, delay, nil)
	delaySends[ingress.Notification](i, delay, nil)
	delayReceives[ingress.Relay](i, delay, nil)
}

// delayRootCertificates sends its heartbeats, which hold no certificate, on time.
func delayRootCertificates(i *interceptor, delay time.Duration) {
	delaySends(i, delay, func(message *simplex.Certificates) bool { return len(message.Certificates) > 0 })
}

// censorMembers delays the forwards of as many honest members as cannot end the term without a colluder's vote.
func censorMembers(i *interceptor, delay time.Duration) {
	delayReceives(i, delay, func(forward *ingress.Forward) bool {
		term, isOpen := i.findTerm(forward.Shard, forward.Term)
		if !isOpen {
			return false
		}
		_, honest := i.splitPeers(term.Committee.Members)
		index := slices.Index(honest, forward.Origin)
		return index >= 0 && index < term.Committee.Size()-protocol.ShardQuorum(term.Committee.Size())
	})
}

// turnClock measures the time since the first message of a term or root run.
type turnClock struct {
	turn       [2]uint64 // The shard and term, or the epoch and run.
	startTime  time.Duration
	hasStarted bool
}

func (c *turnClock) observeTurn(turn [2]uint64, now time.Duration) {
	if !c.hasStarted || turn != c.turn {
		*c = turnClock{turn, now, true}
	}
}

func stopShardBlocks(i *interceptor, start time.Duration) {
	stopBroadcasts(i, start, func(proposal *shard.Proposal) [2]uint64 {
		return [2]uint64{uint64(proposal.Block.Header.Shard), uint64(proposal.Block.Header.Term)}
	})
}

func stopRootBlocks(i *interceptor, start time.Duration) {
	stopBroadcasts(i, start, func(proposal *simplex.Proposal) [2]uint64 {
		return [2]uint64{uint64(proposal.Block.Header.Epoch), proposal.Block.Header.View.GetRun()}
	})
}

// stopBroadcasts sends the proposals of each turn until start has elapsed. Heartbeats continue.
func stopBroadcasts[T any, P messagePointer[T]](i *interceptor, start time.Duration, getTurn func(P) [2]uint64) {
	var clock turnClock
	var observer broadcasttest.Observer[T, P]
	isSending := func() bool { return !clock.hasStarted || i.Elapsed()-clock.startTime < start }
	filterSends(i, func(proposal P) bool {
		clock.observeTurn(getTurn(proposal), i.Elapsed())
		return isSending()
	})
	filterSends(i, func(fragment *broadcast.Fragment[P]) bool {
		if proposal := observer.ObserveSend(fragment); proposal != nil {
			clock.observeTurn(getTurn(proposal), i.Elapsed())
		}
		return !isFromOrigin(fragment) || isSending()
	})
	filterSends(i, func(*broadcast.Reminder[P]) bool { return isSending() })
}

// hideCertificates holds the certified headers of each term from start on. It submits them when it first votes in a later
// term, so that they compete with the successor's blocks. newestVote is shared between the validator's loops.
func hideCertificates(i *interceptor, start time.Duration, newestVote *atomic.Pointer[protocol.BlockReference]) {
	filterSends(i, func(vote *shard.Vote) bool {
		block := vote.Block
		newestVote.Store(&block)
		return true
	})
	var clock turnClock
	var hidden []*protocol.CertifiedHeader
	var releaseAtTakeover func()
	releaseAtTakeover = func() {
		first := &hidden[0].Header
		if vote := newestVote.Load(); vote == nil || vote.Shard == first.Shard && vote.Term <= first.Term {
			i.After(takeoverPollInterval, releaseAtTakeover)
			return
		}
		for _, header := range hidden {
			i.transmitMessage(&rootnode.Submission{Items: protocol.RootBody{Headers: []*protocol.CertifiedHeader{header}}}, i.listRootLeaders()...)
		}
		hidden = nil
	}
	alterSends(i, func(submission *rootnode.Submission) {
		submission.Items.Headers = slices.DeleteFunc(submission.Items.Headers, func(certified *protocol.CertifiedHeader) bool {
			header := &certified.Header
			clock.observeTurn([2]uint64{uint64(header.Shard), uint64(header.Term)}, i.Elapsed())
			if i.Elapsed()-clock.startTime < start {
				return false
			}
			if len(hidden) == 0 {
				i.After(takeoverPollInterval, releaseAtTakeover)
			}
			if len(hidden) == 0 || header.Height > hidden[len(hidden)-1].Header.Height {
				hidden = append(hidden, certified)
			}
			return true
		})
	})
}
