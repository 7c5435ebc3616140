package retry

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	round       = 250 * time.Millisecond
	memberCount = 24
	// normalLatency bounds the time to a proof without faults: a flush, a block interval and finality.
	normalLatency = FlushInterval + 4*round
)

// fixture is a Tracker and a model of one committee, whose members are the nodes from 1. Node 0 is the entry node.
type fixture struct {
	// Of the next load.
	payeeShard protocol.ShardID
	holdAction *protocol.HoldAction
	*Tracker
	*hosttest.World
	t *testing.T

	blockLimit    int
	finalityDelay time.Duration
	maxProofDelay time.Duration // Differs by node.
	certifyMillis uint32
	validUntil    protocol.Timestamp // Of the transfers of addLoad. With 0, their backlog is about to expire.
	// validity, if set, replaces validUntil by that time after the submission, and makes the headers carry the time.
	validity      time.Duration
	isQueueHidden bool // From the load reports.
	// getBusyReason is the committee's admission rule, and intercept lets a node answer a batch in its own way.
	getBusyReason func(*Transfer) salvorav1.BusyReason
	intercept     func(NodeID, []*Transfer) bool

	term     protocol.TermNumber
	height   protocol.RootHeight
	queue    []*Transfer
	load     protocol.ShardLoad // Of the latest final block.
	watchers map[*Transfer][]NodeID
	isFinal  map[*Transfer]bool

	sentCounts            map[NodeID]int
	addedCount, sentCount int
	maxLatencies          map[string]time.Duration // By Transfer.Owner.
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{
		World: hosttest.NewWorld(1), t: t, blockLimit: 2000, finalityDelay: 3 * round, watchers: map[*Transfer][]NodeID{}, isFinal: map[*Transfer]bool{},
		sentCounts: map[NodeID]int{}, maxLatencies: map[string]time.Duration{},
	}
	f.Tracker = NewTracker(Config{
		ShardCount: 1, RootInterval: round, Entries: []NodeID{0}, Random: rand.New(rand.NewPCG(1, 1)),
		PollHeads: func(NodeID, protocol.RootHeight) {},
		SendTransfers: func(node NodeID, batch []*Transfer) {
			f.sentCounts[node], f.sentCount = f.sentCounts[node]+len(batch), f.sentCount+len(batch)
			f.After(0, func() { f.receiveBatch(node, batch) })
		},
		OnUpdate: func(transfer *Transfer) {
			if label := transfer.Owner.(string); transfer.IsDone {
				f.maxLatencies[label] = max(f.maxLatencies[label], f.Elapsed()-transfer.startTime)
			}
		},
	})
	f.SetMembers(0, newMembers(0))
	f.repeatCallback(FlushInterval, func() { f.Flush(f.Elapsed()) })
	f.repeatCallback(round, f.buildBlock)
	return f
}

// newMembers returns the committee, in which every second member is fast.
func newMembers(leader NodeID) []Member {
	members := make([]Member, memberCount)
	for index := range members {
		node := NodeID(1 + index)
		members[index] = Member{Node: node, Capacity: uint64(1 + index%2*100), IsLeader: node == leader}
	}
	return members
}

func (f *fixture) repeatCallback(interval time.Duration, callback func()) {
	f.After(interval, func() {
		callback()
		f.repeatCallback(interval, callback)
	})
}

// addLoad schedules the transfers of the payer named label.
func (f *fixture) addLoad(label string, rate int, start, duration time.Duration) {
	for offset := time.Duration(0); offset < duration; offset += time.Second / time.Duration(rate) {
		f.addedCount++
		transfer := &Transfer{Signed: &protocol.Transfer{Payments: make([]protocol.Payment, 1), Hold: f.holdAction}, PayeeShard: f.payeeShard, Owner: label}
		copy(transfer.Payer[:], label)
		if transfer.ValidUntil = f.validUntil; f.validity > 0 {
			transfer.ValidUntil = protocol.Timestamp(0).Add(start + offset + f.validity)
		}
		binary.BigEndian.PutUint64(transfer.BodyHash[:], uint64(f.addedCount))
		f.After(start+offset, func() { f.AddTransfer(transfer, f.Elapsed()) })
	}
}

func (f *fixture) runUntilDone() {
	require.True(f.t, f.RunUntil(func() bool { return int(f.lastSequence) == f.addedCount && f.CountOpen() == 0 }, 2*time.Minute))
	require.Empty(f.t, f.undecided)
	for _, n := range f.nodes.byID {
		require.Zero(f.t, n.inFlightCount)
	}
}

func (f *fixture) sendClaim(node NodeID, transfer *Transfer, status receipt.Status, reason salvorav1.BusyReason) {
	event := Event{BodyHash: transfer.BodyHash, Result: receipt.Result{Status: status}, BusyReason: reason, RetryAfter: round}
	require.NoError(f.t, f.HandleReport(node, nil, []Event{event}, f.Elapsed()))
}

func (f *fixture) sendProof(node NodeID, transfer *Transfer) {
	final := new(protocol.HeaderProof)
	final.Root.Header.Height, final.Header.Term, final.Header.Load = f.height, f.term, f.load
	if f.validity > 0 {
		final.Header.Height, final.Header.Timestamp = protocol.Height(f.height), protocol.Timestamp(0).Add(f.Elapsed()-f.finalityDelay)
	}
	final.Root.Header.Timestamp = final.Header.Timestamp.Add(f.finalityDelay)
	proof := &receipt.TransferProof{Outcome: protocol.Outcome{BodyHash: transfer.BodyHash, Result: protocol.ResultCommitted}}
	require.NoError(f.t, f.HandleReport(node, final, []Event{{BodyHash: transfer.BodyHash, Proof: proof, IsPathVerified: true}}, f.Elapsed()))
}

func (f *fixture) receiveBatch(node NodeID, batch []*Transfer) {
	if f.intercept == nil || !f.intercept(node, batch) {
		f.admitBatch(node, batch)
	}
}

func (f *fixture) admitBatch(node NodeID, batch []*Transfer) {
	for _, transfer := range batch {
		switch {
		case f.isFinal[transfer]:
			f.sendProof(node, transfer)
		case f.watchers[transfer] == nil && f.getBusyReason != nil && f.getBusyReason(transfer) != 0:
			f.sendClaim(node, transfer, receipt.StatusBusy, f.getBusyReason(transfer))
		default:
			if f.watchers[transfer] == nil {
				f.queue = append(f.queue, transfer)
			}
			f.watchers[transfer] = append(f.watchers[transfer], node)
			f.sendClaim(node, transfer, receipt.StatusPending, 0)
		}
	}
}

func (f *fixture) buildBlock() {
	block := f.queue[:min(len(f.queue), f.blockLimit)]
	f.queue = f.queue[len(block):]
	queueAge := time.Duration(len(f.queue)) * round / time.Duration(max(f.blockLimit, 1))
	load := protocol.ShardLoad{QueuedPayments: uint32(len(f.queue)), QueueAgeMillis: uint32(queueAge.Milliseconds()), CertifyMillis: f.certifyMillis}
	if f.isQueueHidden {
		load = protocol.ShardLoad{CertifyMillis: f.certifyMillis}
	}
	f.After(f.finalityDelay, func() {
		f.height, f.load = f.height+1, load
		for _, transfer := range block {
			f.isFinal[transfer] = true
			for _, node := range f.watchers[transfer] {
				if f.maxProofDelay == 0 {
					f.sendProof(node, transfer)
				} else {
					f.After(f.maxProofDelay*time.Duration(node)/memberCount, func() { f.sendProof(node, transfer) })
				}
			}
		}
	})
}
