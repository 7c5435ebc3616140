package scenario

import (
	"context"
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// settlementTrigger lets a fault interrupt a spend chain between a settlement and the spending of its credit. It has
// one channel for each payer's shard.
type settlementTrigger []chan interruptedChain

type interruptedChain struct {
	resumed chan struct{}
	spent   chan error
}

func newSettlementTrigger(shardCount int) settlementTrigger {
	trigger := make(settlementTrigger, shardCount)
	for shard := range trigger {
		trigger[shard] = make(chan interruptedChain)
	}
	return trigger
}

// reportSettlement is a bench.SettlementHook. It blocks only if a fault is waiting for it.
func (t settlementTrigger) reportSettlement(payerShard protocol.ShardID) func(error) {
	chain := interruptedChain{make(chan struct{}), make(chan error, 1)}
	select {
	case t[payerShard] <- chain:
		<-chain.resumed
		return func(err error) { chain.spent <- err }
	default:
		return nil
	}
}

// applyOnSettlement applies the fault at index when a payer of its committee next proves a transfer settled. The
// credit must then be read and spent before the next recovery.
func (t *timeline) applyOnSettlement(ctx context.Context, index int, result *FaultResult) error {
	ctx, cancel := context.WithTimeout(ctx, t.getTimeUntilRecovery(index))
	defer cancel()
	fault := &t.faults[index]
	var chain interruptedChain
	select {
	case chain = <-t.settlements[*fault.Targets.Committee]:
	case <-ctx.Done():
		return fmt.Errorf("wait for a settled transfer from committee %d: %w", *fault.Targets.Committee, ctx.Err())
	}
	err := t.applyFault(ctx, fault, result)
	close(chain.resumed)
	if err != nil {
		return err
	}
	select {
	case err = <-chain.spent:
		return err
	case <-ctx.Done():
		return fmt.Errorf("read and spend the settled credit: %w", ctx.Err())
	}
}
