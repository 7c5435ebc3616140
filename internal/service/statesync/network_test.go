package statesync

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

const (
	roundDuration = ledgertest.RootInterval
	// largeAccountCount gives a snapshot of 20 account chunks.
	largeAccountCount = 40_000
)

// testNetwork scripts the root chain and the leader of shard 0, and runs a Service on each validator.
type testNetwork struct {
	t            testing.TB
	world        *hosttest.World
	ledger       *ledgertest.Network
	genesisState *ledger.State
	root         *rootchain.State
	// rootsByHead holds the first root state that recorded each head height.
	rootsByHead map[protocol.Height]*rootchain.State
	validators  []*testValidator
	tip         *ledger.State // after the newest built block
	unfinalized []*ledger.Execution
	payloadSize int
}

type testValidator struct {
	network *testNetwork
	id      protocol.ValidatorID
	fs      *storagetest.MemoryFS
	node    *hosttest.Node
	service *Service
	chain   *Chain
	// alterMessage, if set, may modify a copy of each sent message, and returns its delay or drops it.
	alterMessage  func(host.Message) (delay time.Duration, isSent bool)
	lacksGenesis  bool
	isLight       bool
	onFinal       func(*ledger.Execution)
	final         *ledger.State
	snapshotLoads []protocol.Height
}

// newTestNetwork starts validatorCount validators, of which the first memberCount hold shard 0.
func newTestNetwork(t testing.TB, seed uint64, validatorCount, memberCount, extraAccountCount int) *testNetwork {
	n := &testNetwork{t: t, world: hosttest.NewWorld(seed), ledger: newTestLedger(t, extraAccountCount)}
	n.genesisState, n.tip = n.ledger.States[0], n.ledger.States[0]
	n.root = rootchaintest.NewEmptyState()
	n.root.Assignment = &rootchain.Assignment{Shards: []*protocol.Committee{{}, {}}}
	for shard, state := range n.ledger.States {
		n.root.Shards = append(n.root.Shards, &rootchain.ShardRecord{
			Head:        state.Header(),
			HeadHash:    state.HeaderHash(),
			Term:        rootchain.Term{Number: 1, Committee: n.root.Assignment.Shards[shard]},
			Checkpoints: []*protocol.ShardHeader{state.Header()},
		})
	}
	n.rootsByHead = map[protocol.Height]*rootchain.State{0: n.root}
	for id := range protocol.ValidatorID(validatorCount) {
		n.root.Validators = append(n.root.Validators, rootchain.Validator{ValidatorInfo: protocol.ValidatorInfo{PeerAddress: "simulated"}})
		n.validators = append(n.validators, &testValidator{network: n, id: id, fs: storagetest.NewMemoryFS()})
	}
	*n.root.Assignment.Shards[0] = *newCommittee(n.validators[:memberCount])
	for _, validator := range n.validators {
		validator.startService(n.root)
	}
	for _, member := range n.validators[:memberCount] {
		member.openChain()
	}
	n.requireSynced(time.Second, n.validators[:memberCount]...)
	return n
}

func newTestLedger(t testing.TB, extraAccountCount int) *ledgertest.Network {
	network := ledgertest.NewNetwork(2, 1, 0)
	var accounts []protocol.Payment
	for index := uint64(0); len(accounts) < extraAccountCount; index++ {
		var address protocol.Address
		binary.BigEndian.PutUint64(address[:], index)
		if network.Root.Slots.GetOwner(address) == 0 {
			accounts = append(accounts, protocol.Payment{Payee: address, Amount: 1})
		}
	}
	accounts = append(accounts, protocol.Payment{Payee: network.Accounts[0][0].Address, Amount: protocol.DevelopmentBalance})
	state, err := ledger.NewGenesisState(network.Genesis.Parameters, 0, accounts)
	require.NoError(t, err)
	network.Genesis.Shards[0] = state.Roots()
	network.States = []*ledger.State{state.BindGenesis(network.Genesis), network.States[1].BindGenesis(network.Genesis)}
	network.Config, network.Root = ledger.NewConfig(network.Genesis), ledgertest.NewRootView(network.Genesis)
	return network
}

func newCommittee(members []*testValidator) *protocol.Committee {
	committee := new(protocol.Committee)
	for _, member := range members {
		committee.Members = append(committee.Members, member.id)
	}
	return committee
}

func (n *testNetwork) getRecord() *rootchain.ShardRecord { return n.root.Shards[0] }

// publishRoot gives every running validator a copy of the root state that edit has changed.
func (n *testNetwork) publishRoot(edit func(*rootchain.State, *rootchain.ShardRecord)) {
	root, record := *n.root, *n.getRecord()
	root.Shards = []*rootchain.ShardRecord{&record, root.Shards[1]}
	edit(&root, &record)
	if n.root = &root; n.rootsByHead[record.Head.Height] == nil {
		n.rootsByHead[record.Head.Height] = &root
	}
	for _, validator := range n.validators {
		if validator.node.IsRunning() {
			validator.service.ObserveRoot(&root)
		}
	}
}

// startTerm ends the term by force, which abandons its non-final blocks.
func (n *testNetwork) startTerm() {
	n.tip, n.unfinalized = n.ledger.States[0], nil
	n.publishRoot(func(root *rootchain.State, record *rootchain.ShardRecord) {
		committee := root.Assignment.Shards[0]
		record.Term = rootchain.Term{Number: record.Term.Number + 1, Epoch: root.Epoch, Leader: committee.Members[0], Committee: committee}
	})
}

func (n *testNetwork) startEpoch(members ...*testValidator) {
	n.publishRoot(func(root *rootchain.State, _ *rootchain.ShardRecord) {
		root.Epoch++
		root.Assignment = &rootchain.Assignment{Epoch: root.Epoch, Shards: []*protocol.Committee{newCommittee(members), {}}}
	})
	n.startTerm()
}

func (n *testNetwork) announceNextCommittee(members ...*testValidator) {
	n.publishRoot(func(root *rootchain.State, _ *rootchain.ShardRecord) {
		root.NextAssignment = &rootchain.Assignment{Shards: []*protocol.Committee{newCommittee(members), {}}}
	})
}

// payoutView has the same payouts at every position.
type payoutView struct {
	ledger.RootView
	payouts []protocol.Payment
}

func (v payoutView) GetPayouts(protocol.ShardID, protocol.Position) []protocol.Payment {
	return v.payouts
}

// buildBlock extends the tip with a block that pays the other shard.
func (n *testNetwork) buildBlock() *ledger.Execution {
	term := n.getRecord().Term
	payment := protocol.Payment{Payee: n.ledger.Accounts[1][0].Address, Amount: 1}
	draft := ledger.Draft{Epoch: term.Epoch, Term: term.Number}
	paymentSize, batchOverhead := len(codec.Encode(&payment)), 120
	// Payouts fill as much of payloadSize as they can, because they leave no replay entries.
	payouts := slices.Repeat([]protocol.Payment{{Payee: n.ledger.Accounts[0][0].Address}}, min(n.payloadSize/paymentSize, protocol.MaxBlockPayouts))
	for size := max(n.payloadSize-len(payouts)*paymentSize, 1); size > 0; {
		count := min(max((size-batchOverhead)/paymentSize, 1), protocol.MaxPayees)
		draft.Transfers = append(draft.Transfers, n.ledger.NewBatch(n.ledger.Accounts[0][0], slices.Repeat([]protocol.Payment{payment}, count)...))
		size -= batchOverhead + count*paymentSize
	}
	execution, exclusions := n.tip.Build(payoutView{n.ledger.Root, payouts}, draft)
	require.Empty(n.t, exclusions)
	n.tip, n.unfinalized = execution.State, append(n.unfinalized, execution)
	return execution
}

// stageBlock builds a block and stages it on each running member that is at the head.
func (n *testNetwork) stageBlock() *ledger.Execution {
	execution := n.buildBlock()
	for _, id := range n.getRecord().Term.Committee.Members {
		if member := n.validators[id]; member.node.IsRunning() && member.isSynced() {
			isStaged := member.chain.Stage(execution)
			require.Equal(n.t, member.node.IsRunning(), isStaged)
		}
	}
	return execution
}

func (n *testNetwork) finalizeBlocks() {
	n.publishRoot(func(_ *rootchain.State, record *rootchain.ShardRecord) {
		for _, execution := range n.unfinalized {
			header := execution.State.Header()
			if protocol.IsCheckpoint(record.Head, header) {
				record.Checkpoints = append(slices.Clone(record.Checkpoints[max(len(record.Checkpoints)-2, 0):]), header)
			}
			record.Head, record.HeadHash = header, execution.State.HeaderHash()
			n.ledger.FinalizeBlock(execution)
		}
		n.unfinalized = nil
	})
}

// runRounds finalizes one block in each of roundCount rounds.
func (n *testNetwork) runRounds(roundCount int) {
	for range roundCount {
		n.stageBlock()
		n.finalizeBlocks()
		n.world.RunFor(roundDuration)
	}
}

func (n *testNetwork) runEpochs(epochCount, roundsPerEpoch int, members ...*testValidator) {
	for range epochCount {
		n.startEpoch(members...)
		n.runRounds(roundsPerEpoch)
	}
}

func (n *testNetwork) requireSynced(timeout time.Duration, validators ...*testValidator) {
	n.t.Helper()
	for _, validator := range validators {
		isSynced := n.world.RunUntil(validator.isSynced, timeout)
		require.NoError(n.t, validator.node.Err())
		require.True(n.t, isSynced, "validator %d is below height %d after %v", validator.id, n.getRecord().Head.Height, timeout)
	}
}

func (v *testValidator) isSynced() bool {
	return v.final != nil && v.final.HeaderHash() == v.network.getRecord().HeadHash
}

// startService starts a new incarnation on the validator's disk, with root as its recovered root state.
func (v *testValidator) startService(root *rootchain.State) {
	n := v.network
	v.node, v.chain, v.final, v.snapshotLoads = n.world.StartNode(v.id), nil, nil, nil
	var err error
	v.service, err = NewService(alteringHost{v.node.NewLoop(), v}, v.fs, v.id, n.ledger.Config, func(protocol.ShardID) (*ledger.State, error) {
		if v.lacksGenesis {
			return nil, errors.New("no genesis state")
		}
		return n.genesisState, nil
	})
	require.NoError(n.t, err)
	v.service.OnLight = func(_ protocol.ShardID, isLight bool) { v.isLight = isLight }
	v.service.ObserveRoot(root)
}

// openChain opens shard 0, and checks that each report is final (S4) and in order.
func (v *testValidator) openChain() {
	t := v.network.t
	v.final = nil
	v.chain = v.service.Open(0, func(execution *ledger.Execution) {
		header, finalHeaders := execution.State.Header(), v.network.ledger.Root.Headers[0]
		require.True(t, v.node.IsRunning(), "report after Host.Fail")
		require.LessOrEqual(t, header.Height, v.service.root.Shards[0].Head.Height)
		require.Equal(t, finalHeaders[header.Height].Hash(), execution.State.HeaderHash())
		require.Equal(t, header.StateRoot, execution.State.Roots().StateRoot)
		if execution.Block == nil {
			require.True(t, v.final == nil || v.final.Header().Height < header.Height)
			require.Contains(t, v.fs.ListFiles(), v.chain.store.getSnapshotName(header.Height), "report before the write")
			v.snapshotLoads = append(v.snapshotLoads, header.Height)
		} else {
			require.Equal(t, v.final.HeaderHash(), header.Parent)
		}
		v.final = execution.State
		if v.onFinal != nil {
			v.onFinal(execution)
		}
	})
}

func (v *testValidator) cutPower() {
	v.node.Crash()
	v.fs.Crash(v.network.world.Random())
}

func (v *testValidator) restartChain() {
	v.cutPower()
	v.startService(v.network.root)
	v.openChain()
}

func (v *testValidator) listFiles(suffix string) []string {
	return slices.DeleteFunc(v.fs.ListFiles(), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func (v *testValidator) countSent(kinds ...host.Kind) int {
	return v.network.world.GetTraffic(v.id, kinds...).SentMessages
}

type alteringHost struct {
	host.Host
	validator *testValidator
}

func (h alteringHost) Send(message host.Message, peers ...protocol.ValidatorID) {
	if h.validator.alterMessage == nil {
		h.Host.Send(message, peers...)
		return
	}
	if message.Kind() == KindBlockResponse { // Its headers alias the sender's index.
		encoding := codec.Encode(message)
		message = new(BlockResponse)
		require.NoError(h.validator.network.t, codec.Decode(encoding, message))
	}
	if chunk, isChunk := message.(*ChunkResponse); isChunk { // Its data aliases the sender's buffer.
		message = codec.Clone(chunk)
	}
	if delay, isSent := h.validator.alterMessage(message); isSent {
		h.After(delay, func() { h.Host.Send(message, peers...) })
	}
}
