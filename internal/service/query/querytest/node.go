package querytest

import (
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

// minPageBlocks is small, so that short chains exercise paging. A page has half of a longer backlog: otherwise a reader whose
// round trip exceeds that many rounds would never reach the head.
const minPageBlocks = 4

// Node is one validator. A test may change its faults at any time.
type Node struct {
	*hosttest.Node
	Loop    host.Host
	Service *query.Service
	Ingress *ingress.Service
	Archive *archive.Service
	FS      *storagetest.MemoryFS // Of Archive.

	Ancestry   *ancestry.Service
	AncestryFS *storagetest.MemoryFS

	RootDelay     time.Duration // Of each root block.
	IsRootFrozen  bool          // The node gets no root block; afterwards it jumps to the newest.
	IsShardFrozen bool          // The node gets no shard block; afterwards it loads the newest state.
	IsUnsynced    bool          // Root blocks arrive with SyncedHeight 0.
	IsAbstaining  bool          // Root blocks arrive with IsAbstaining.
	IsSlow        bool          // Root blocks arrive with IsSlow.
	IsShardFirst  bool          // Shard blocks overtake their root block.
	// EditMessage may replace each message that the service sends, or drop it by returning nil.
	EditMessage func(host.Message) host.Message

	network *Network
	heights map[protocol.ShardID]protocol.Height // Of the open shards.
}

// editingHost applies Node.EditMessage.
type editingHost struct {
	host.Host
	node *Node
}

func (h editingHost) Send(message host.Message, peers ...protocol.ValidatorID) {
	if h.node.EditMessage != nil {
		message = h.node.EditMessage(message)
	}
	if message != nil {
		h.Host.Send(message, peers...)
	}
}

func newNode(network *Network, id protocol.ValidatorID) *Node {
	n := &Node{Node: network.World.StartNode(id), network: network, heights: make(map[protocol.ShardID]protocol.Height)}
	root := network.Chain.State
	n.SetClockOffset(root.Timestamp.Sub(hosttest.StartTime))
	n.Loop = n.NewLoop()
	n.Service = query.New(query.Config{
		FindState: n.findState,
		Loop:      editingHost{n.Loop, n}, Self: id, Network: root.Network, Parameters: root.Parameters, ReadFinalBlocks: n.readFinalBlocks,
	})
	n.Ingress = ingress.New(ingress.Config{
		Loop: forgeryCache{Host: editingHost{n.Loop, n}, isKnown: map[forgery]bool{}}, Self: id, Network: root.Network, Parameters: root.Parameters, View: n.Service,
		OnLateService: func(protocol.Timeout) {},
	})
	n.FS = storagetest.NewMemoryFS()
	n.Archive, _ = archive.New(archive.Config{ // It cannot fail on an empty FS.
		Loop: editingHost{n.Loop, n}, FS: n.FS, Self: id, Parameters: root.Parameters,
		RetainBlocks: func(protocol.ShardID, func(protocol.Height) bool, uint64) {},
		ReadAncestors: func(_ *protocol.ShardHeader, _, _ int, done func(*protocol.ShardHeader, []*protocol.ShardBlock)) {
			done(nil, nil)
		},
		VerifyRootProof: func(*protocol.RootProof) error { return nil }, // Clients under test must reject forged proofs themselves.
	})
	n.AncestryFS = storagetest.NewMemoryFS()
	n.Ancestry = ancestry.New(ancestry.Config{Loop: editingHost{n.Loop, n}, FS: n.AncestryFS, Self: id, Horizon: protocol.AncestryHorizon})
	host.Handle(n.Loop, n.handleForward)
	n.observeRoot(network.Chain.Updates[0])
	return n
}

func (n *Node) observeRoot(update *rootchain.Update) {
	if n.IsRootFrozen {
		return
	}
	if n.IsAbstaining || n.IsSlow {
		update = &rootchain.Update{State: update.State, Block: update.Block, Proof: update.Proof, SyncedHeight: update.SyncedHeight, IsAbstaining: n.IsAbstaining, IsSlow: n.IsSlow}
	}
	if n.IsUnsynced {
		update = &rootchain.Update{State: update.State, Block: update.Block, Proof: update.Proof}
	}
	if n.IsShardFirst {
		n.observeShards(update.State)
	}
	n.Ancestry.ObserveRoot(update.State)
	n.Service.ObserveRoot(update)
	n.Archive.ObserveRoot(update)
	n.observeShards(update.State)
}

func (n *Node) observeShards(root *rootchain.State) {
	for _, record := range root.Shards {
		shard, head := record.Head.Shard, record.Head.Height
		height, isOpen := n.heights[shard]
		execution := n.network.Shards[shard].Executions[head]
		switch {
		case !root.IsSeated(n.ID(), shard):
			delete(n.heights, shard)
			if isOpen {
				n.Service.ObserveClose(shard)
			}
			continue
		case n.IsShardFrozen || isOpen && height == head:
			continue
		case !isOpen || height+1 < head:
			execution = &ledger.Execution{State: execution.State}
		}
		n.heights[shard] = head
		n.Service.ObserveFinal(execution)
		n.Archive.ObserveFinal(execution.State.Header(), execution.Block)
	}
}

func (n *Node) handleForward(_ protocol.ValidatorID, message *ingress.Forward) error {
	shard, record := n.network.Shards[message.Shard], n.network.Chain.State.Shards[message.Shard]
	if record.Term.Leader != n.ID() && record.Successors[0].Leader != n.ID() {
		return nil
	}
	reply := &ingress.Acknowledgement{Shard: message.Shard, IDs: []uint64{message.ID}}
	for _, transfer := range message.Transfers {
		if shard.Refusal == ingress.NotBusy {
			shard.Queue = append(shard.Queue, transfer)
		} else {
			reply.Refusals = append(reply.Refusals, ingress.Refusal{Key: transfer.Key(), Reason: shard.Refusal})
		}
	}
	n.Loop.Send(reply, message.Origin)
	return nil
}

func (n *Node) readFinalBlocks(shard protocol.ShardID, from protocol.Height, _ int, done func([]*protocol.ShardBlock)) {
	var blocks []*protocol.ShardBlock
	head := n.heights[shard]
	maxBlocks := max(minPageBlocks, int(head-min(head, from))/2)
	for height := from; height > 0 && height <= head && len(blocks) < maxBlocks; height++ {
		blocks = append(blocks, n.network.Shards[shard].Executions[height].Block)
	}
	done(blocks)
}

// findState also finds the block after the node's final state, as if the node had voted for it.
func (n *Node) findState(shard protocol.ShardID, hash protocol.Hash, done func(*ledger.State)) {
	if height, isOpen := n.heights[shard]; isOpen {
		executions := n.network.Shards[shard].Executions[height:]
		for _, execution := range executions[:min(len(executions), 2)] {
			if execution.State.HeaderHash() == hash {
				done(execution.State)
				return
			}
		}
	}
	done(nil)
}
