package rootchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// An earlier head of a slot's new owner lacks its accounts, and would prove each of them absent.
func TestS23HeadStateExpiresWithItsAgeOrWhenItsShardGainsASlot(t *testing.T) {
	s := &State{Slots: protocol.SlotMap{SlotTable: protocol.NewSlotTable(2)}}
	s.Parameters.AccountPrice = 1
	addBlock := func(owners ...protocol.ShardID) {
		next := new(*s)
		next.Height, next.Timestamp = s.Height+1, s.Timestamp+10
		record := &ShardRecord{Head: &protocol.ShardHeader{StateRoot: protocol.Hash{byte(next.Height)}}}
		next.Shards = []*ShardRecord{record, record}
		for _, owner := range owners {
			next.Slots.Changes = append(next.Slots.Changes, protocol.SlotChange{Slots: []protocol.Slot{0}, Destination: 1, Owner: owner})
			next.Slots.Version++
		}
		recordHeads(&transition{parent: s, state: next})
		s = next
	}
	requireHeights := func(shard protocol.ShardID, first protocol.RootHeight) {
		t.Helper()
		for height := range s.Height + 2 {
			head, timestamp, found := s.FindHeadState(shard, height)
			require.Equal(t, first <= height && height <= s.Height, found, "height %d", height)
			if found {
				require.Equal(t, protocol.Hash{byte(height)}, head.StateRoot)
				require.EqualValues(t, 10*height, timestamp)
			}
		}
	}
	for range protocol.MaxPayeeProofAge + 2 {
		addBlock()
	}
	addBlock(0) // An aborted move.
	requireHeights(1, 4)
	addBlock(1)
	addBlock()
	requireHeights(0, 6)
	requireHeights(1, s.Height-1)
}
