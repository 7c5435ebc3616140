package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// pullLimiter holds the time of the latest answer to each peer that had one recently. A pull has a few
// bytes and its answer up to 500 kB, so unlimited pulls would fill a member's uplink and delay its votes.
type pullLimiter map[protocol.ValidatorID]time.Duration

// isLimited allows twice the rate at which an honest leader pulls.
func (l pullLimiter) isLimited(env *environment, peer protocol.ValidatorID) bool {
	maps.DeleteFunc(l, func(_ protocol.ValidatorID, answered time.Duration) bool {
		return env.Loop.Elapsed()-answered >= env.parameters.RootInterval/2
	})
	_, isRecent := l[peer]
	return isRecent
}

func (r *replica) handleCreditPush(from protocol.ValidatorID, push *CreditPush) error {
	if err := r.checkShard(push.Delivery.Source); err != nil {
		return err
	}
	err := errEarly
	for _, l := range r.leaders {
		if l.credits.addDelivery(from, push) {
			err = nil
			r.scheduleWork()
		}
	}
	return err
}

func (r *replica) handleCreditPull(from protocol.ValidatorID, pull *CreditPull) error {
	if err := r.checkShard(pull.Destination); err != nil || r.answers.isLimited(r.environment, from) {
		return err
	}
	final := r.pipeline.chain.GetFinalState()
	// A member learns of another shard's takeover only from the root.
	record := r.root.Shards[pull.Destination]
	if final == nil || from != record.Term.Leader && !slices.Contains(listBackups(record, record.Term.GetIndex()), from) {
		return errEarly
	}
	push := newCreditPush(final, pull.Destination, pull.Start)
	if push == nil {
		return errEarly
	}
	r.Loop.Send(push, from)
	r.answers[from] = r.Loop.Elapsed()
	return nil
}
