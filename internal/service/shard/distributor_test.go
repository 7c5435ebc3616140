package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func TestOnlyAFastLeaderSendsSmallBlocksDirectly(t *testing.T) {
	const memberCount, memberCapacity = 25, 900
	for name, test := range map[string]struct {
		capacity        reputation.Capacity
		payloadSize     uint32
		previousLatency time.Duration
		expectsDirect   bool
	}{
		"fast leader":         {2 * memberCapacity, 100_000, 0, true},
		"ordinary leader":     {memberCapacity + 1, 100_000, 0, false},
		"large block":         {2 * memberCapacity, 200_000, 0, false},
		"after a slow upload": {2 * memberCapacity, 100_000, time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			world, parameters, receiverCount := hosttest.NewWorld(1), protocol.DefaultParameters(memberCount, 1, time.Minute), 0
			parameters.MinCodedBlockSize = 0
			root := &rootchain.State{Assignment: new(rootchain.Assignment), Validators: make([]rootchain.Validator, memberCount)}
			root.Validators[0].Capacity = test.capacity
			committee := &protocol.Committee{Members: []protocol.ValidatorID{0}}
			for id := protocol.ValidatorID(1); id < memberCount; id++ {
				committee.Members, root.Validators[id].Capacity = append(committee.Members, id), memberCapacity
				host.Handle(world.StartNode(id).NewLoop(), func(protocol.ValidatorID, *Proposal) error {
					receiverCount++
					return nil
				})
			}
			env := &environment{Config: Config{Loop: world.StartNode(0).NewLoop()}, parameters: &parameters, root: root}
			d := newDistributor(env, &rootchain.Term{Committee: committee})
			block := &protocol.ShardBlock{Header: protocol.ShardHeader{PayloadSize: test.payloadSize}}
			votes := &tally{committee: committee}
			world.RunFor(test.previousLatency)
			d.adaptDirectLimit(&transmission{proposal: &Proposal{Block: block, IsDirect: true}, tally: votes})

			sent := d.sendProposal(&Proposal{Block: block}, votes)
			world.RunFor(time.Second)
			require.Equal(t, test.expectsDirect, sent.proposal.IsDirect)
			require.Equal(t, test.expectsDirect, receiverCount == memberCount-1)
		})
	}
}
