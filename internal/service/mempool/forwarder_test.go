package mempool_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/protocol"
)

const (
	forwarderID  = 2
	deliveryTime = 50 * time.Millisecond
)

// forwarderFixture is a Forwarder and two peers. Peer 0 leads shard 0 in term 1.
type forwarderFixture struct {
	*mempool.Forwarder
	world    *hosttest.World
	node     *hosttest.Node
	peers    [2]host.Host
	received [2][]int // the transfer count of each message
	refusals []mempool.Refusal
}

func newForwarderFixture(t *testing.T) *forwarderFixture {
	f := &forwarderFixture{world: hosttest.NewWorld(1)}
	for id := range f.peers {
		f.peers[id] = f.world.StartNode(protocol.ValidatorID(id)).NewLoop()
		host.Handle(f.peers[id], func(_ protocol.ValidatorID, message *mempool.Forward) error {
			f.received[id] = append(f.received[id], len(message.Transfers))
			return nil
		})
	}
	f.node = f.world.StartNode(forwarderID)
	f.Forwarder = mempool.NewForwarder(f.node.NewLoop(), func(refusal mempool.Refusal) { f.refusals = append(f.refusals, refusal) },
		func(protocol.ShardID, *protocol.Transfer) {})
	f.SetLeader(0, 1, 0)
	t.Cleanup(func() { require.Empty(t, f.world.GetHandlerErrors()) })
	return f
}

func (f *forwarderFixture) addTransfers(t *testing.T, shard protocol.ShardID, count int) {
	for id := range count {
		require.NoError(t, f.Add(shard, newTransfer(1, id, 1)))
	}
	f.world.RunFor(deliveryTime)
}

func TestForwarderCoalescesUpToMessageLimit(t *testing.T) {
	f := newForwarderFixture(t)
	f.addTransfers(t, 0, mempool.MaxForwardTransfers+5)
	f.addTransfers(t, 0, 3)
	require.ElementsMatch(t, []int{mempool.MaxForwardTransfers, 5}, f.received[0])
}

func TestLostAtTheBoundaryNewTermGetsUnresolvedTransfers(t *testing.T) {
	f := newForwarderFixture(t)
	f.addTransfers(t, 1, 3)
	f.Remove(newTransfer(1, 0, 1).Key())
	for _, term := range []protocol.TermNumber{0, 0, 5, 4} {
		f.SetLeader(1, term, 1)
	}
	f.world.RunFor(deliveryTime)
	require.Equal(t, [2][]int{nil, {2, 2}}, f.received)
}

func TestForwarderResendsUntilExpiry(t *testing.T) {
	f := newForwarderFixture(t)
	f.addTransfers(t, 0, 1)
	f.world.RunFor(2 * validity)
	require.Len(t, f.received[0], 5)
	require.Zero(t, f.Len())
}

func TestClockJumpDoesNotKeepTransfersForever(t *testing.T) {
	f := newForwarderFixture(t)
	f.node.SetClockOffset(-5 * time.Hour)
	f.addTransfers(t, 0, 1)
	f.world.RunFor(3 * protocol.MaxValidity)
	require.Zero(t, f.Len())
}

func TestForwarderDropsTransferOnlyOnLeadersRefusal(t *testing.T) {
	for name, test := range map[string]struct {
		sender       int
		reason       mempool.Reason
		refusalCount int
	}{
		"busy":         {0, mempool.ReasonBusy, 1},
		"other sender": {1, mempool.ReasonBusy, 0},
		"duplicate":    {0, mempool.ReasonDuplicate, 0},
		"not leader":   {0, mempool.ReasonNotLeader, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForwarderFixture(t)
			f.addTransfers(t, 0, 1)
			refusal := mempool.Refusal{Key: newTransfer(1, 0, 1).Key(), Reason: test.reason}
			f.peers[test.sender].Send(&mempool.Refuse{Refusals: []mempool.Refusal{{}, refusal, refusal}}, forwarderID)
			f.world.RunFor(deliveryTime)
			require.Len(t, f.refusals, test.refusalCount)
			require.Equal(t, 1-test.refusalCount, f.Len())
		})
	}
}

func TestStalledShardLeavesForwarderCapacityForOthers(t *testing.T) {
	f, accepted := newForwarderFixture(t), 0
	for payer := range byte(20) {
		count := addUntilBusy(t, 2+payer, func(transfer *protocol.Transfer) error { return f.Add(1, transfer) })
		require.LessOrEqual(t, count, mempool.MaxForwarderPayments/4)
		accepted += count
	}
	require.LessOrEqual(t, accepted, mempool.MaxForwarderPayments/2)
	f.addTransfers(t, 0, 1000)
	require.Equal(t, []int{1000}, f.received[0])
}
