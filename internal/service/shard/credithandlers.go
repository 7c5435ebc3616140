package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

// newPullLimiter returns a limiter without a burst. A pull has a few bytes and its answer up to 500 kB, so unlimited pulls
// would fill a member's uplink and delay its votes.
func newPullLimiter() bounded.CostLimiter[protocol.ValidatorID] {
	return bounded.CostLimiter[protocol.ValidatorID]{BurstCost: time.Nanosecond}
}

// getPullCost allows twice the rate at which an honest leader pulls.
func (env *environment) getPullCost() time.Duration { return env.parameters.RootInterval / 2 }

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
	if err := r.checkShard(pull.Destination); err != nil || r.answers.IsExceeded(from, r.Loop.Elapsed()) {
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
	r.answers.AddCost(from, r.getPullCost(), r.Loop.Elapsed())
	return nil
}
