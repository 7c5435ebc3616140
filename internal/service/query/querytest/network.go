// Package querytest owns a simulated network of query services for tests. A script takes the role of
// consensus: each round, it executes one block of each shard and finalizes them in one root block.
package querytest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/protocol"
)

// Options configures a Network. Each zero field has a default.
type Options struct {
	Seed              uint64
	Bond              protocol.Amount
	Fee, AccountPrice protocol.Amount
	ValidatorCount    int                // Default 8.
	ShardCount        int                // Default 2.
	RootSize          int                // Default: all validators.
	AccountCount      uint64             // Default 64.
	Round             time.Duration      // Default 250 ms. An epoch has at least 16 rounds.
	StartTime         protocol.Timestamp // Default hosttest.StartTime.
	HasRealBLS        bool               // The default is cryptotest.NewFastBLS.
	MovesSlots        bool               // Lets StartMove cause one slot move in each epoch.
	IsOutboundOnly    func(protocol.ValidatorID) bool
	GetAPIURL         func(protocol.ValidatorID) string
}

// Network is the simulation. It is not thread-safe.
type Network struct {
	World       *hosttest.World
	Chain       *rootchaintest.Chain
	Nodes       []*Node
	Shards      []*Shard
	Transitions []*protocol.EpochTransition // By epoch.
	// IsReshuffling lets epochs end. While it is false, the script withholds the seed.
	IsReshuffling bool
	// IsHalted keeps the rounds from producing blocks.
	IsHalted bool
	// SkipUntil is the elapsed time before which a round produces no block.
	SkipUntil time.Duration

	transferCount uint64
}

// Shard is the script's chain of one shard.
type Shard struct {
	Executions []*ledger.Execution        // Final, by height.
	Queue      []*protocol.Transfer       // Shared by the shard's leaders.
	Staged     []*protocol.StagedDelivery // For the shard's next block.
	IsFrozen   bool                       // The shard produces no block.
	IsWithheld bool                       // No other shard gets its credits.
	Load       protocol.ShardLoad         // The leader's report in each block.
	Refusal    ingress.BusyReason         // If set, leaders refuse every transfer with it.
}

// GetState returns the newest final state.
func (s *Shard) GetState() *ledger.State { return s.Executions[len(s.Executions)-1].State }

// NewNetwork returns a Network at genesis. Rounds happen while the caller runs World.
func NewNetwork(t testing.TB, options Options) *Network {
	t.Helper()
	validatorCount, round := cmp.Or(options.ValidatorCount, 8), cmp.Or(options.Round, 250*time.Millisecond)
	parameters := protocol.DefaultParameters(validatorCount, cmp.Or(options.ShardCount, 2), 16*round)
	parameters.RootInterval, parameters.BlockInterval, parameters.IdleBlockInterval = round, round, round
	parameters.RootTimeout, parameters.LeaderTimeout = 4*round, 8*round
	parameters.MaxEpochMoves, parameters.Bond = 0, options.Bond
	parameters.RootSize = cmp.Or(options.RootSize, parameters.RootSize)
	parameters.Fee, parameters.AccountPrice = options.Fee, options.AccountPrice
	if options.MovesSlots {
		parameters.MaxEpochMoves, parameters.MinHotRate, parameters.LoadWindow = 1, 0, 8*round
		parameters.TermDuration = time.Minute // A change of leader would postpone the freeze.
	}
	development, err := genesis.NewDevelopment(genesis.Options{
		Seed: options.Seed, ValidatorCount: validatorCount, AccountCount: cmp.Or(options.AccountCount, 64),
		Parameters: parameters, Timestamp: cmp.Or(options.StartTime, hosttest.StartTime),
		GetAddresses: func(id protocol.ValidatorID) (peerAddress, apiURL string) {
			if options.GetAPIURL != nil {
				apiURL = options.GetAPIURL(id)
			}
			if options.IsOutboundOnly != nil && options.IsOutboundOnly(id) {
				return "", apiURL
			}
			return genesis.FormatSimulatedAddress(id), apiURL
		},
	})
	require.NoError(t, err)

	signers := &rootchaintest.Network{Genesis: development.Genesis, BLS: cryptotest.NewFastBLS()}
	if options.HasRealBLS {
		signers.BLS, signers.KeySums = crypto.NewBLS(), make(map[string]*crypto.BLSSecretKey)
	}
	for _, secrets := range development.Keys {
		signers.VotingKeys = append(signers.VotingKeys, secrets.Voting)
	}
	n := &Network{World: hosttest.NewWorld(options.Seed), Chain: rootchaintest.NewChain(signers)}
	for _, state := range development.States {
		n.Shards = append(n.Shards, &Shard{Executions: []*ledger.Execution{{State: state}}})
	}
	for id := range protocol.ValidatorID(validatorCount) {
		n.Nodes = append(n.Nodes, newNode(n, id))
	}
	n.World.After(round, n.runRound)
	return n
}

func (n *Network) runRound() {
	root := n.Chain.State
	defer n.World.After(root.Parameters.RootInterval, n.runRound)
	if n.IsHalted || n.World.Elapsed() < n.SkipUntil {
		return
	}
	var body protocol.RootBody
	for id, shard := range n.Shards {
		if !shard.IsFrozen {
			execution := n.buildBlock(protocol.ShardID(id))
			shard.Executions = append(shard.Executions, execution)
			body.Headers = append(body.Headers, execution.Block.Certify(&n.Chain.Certify(&execution.Block.Header).Certificate))
		}
		if root.NextAssignment != nil {
			body.Ready = append(body.Ready, n.Chain.SignReady(protocol.ShardID(id)))
		}
	}
	if n.IsReshuffling && root.NextAssignment == nil {
		body.Seed = n.Chain.SignSeed(root.Epoch + 1)
	}
	update := n.Chain.CommitAt(n.Chain.Genesis.Timestamp.Add(n.World.Elapsed()), &body)
	if len(update.Block.Body.Headers) != len(body.Headers) {
		panic("querytest: the root refused a scripted header")
	}
	if update.Block.Header.Kind == protocol.RootClosing {
		n.Transitions = append(n.Transitions, &protocol.EpochTransition{Proof: *update.Proof, Next: *update.State.Assignment.Root})
	}
	for _, node := range n.Nodes {
		n.World.After(node.RootDelay, func() { node.Loop.Post(func() { node.observeRoot(update) }) })
	}
}

// QueueTransfer adds transfer to the shard's next block, unless it is malformed.
func (s *Shard) QueueTransfer(transfer *protocol.Transfer) error {
	err := transfer.Validate(s.GetState().Header().Network)
	if err == nil {
		s.Queue = append(s.Queue, transfer)
	}
	return err
}

func (n *Network) buildBlock(id protocol.ShardID) *ledger.Execution {
	root, shard := n.Chain.State, n.Shards[id]
	record := root.Shards[id]
	draft := ledger.Draft{Epoch: record.Term.Epoch, Term: record.Term.Number, Closing: record.IsHandoverDue, Load: shard.Load}
	draft.Transfers, draft.Staged, shard.Queue, shard.Staged = shard.Queue, shard.Staged, nil, nil
	for source, cursor := range record.Head.Cursors {
		head := root.Shards[source].Head
		if cursor < head.Sent[id] && !n.Shards[source].IsWithheld {
			delivery, _ := n.Shards[source].Executions[head.Height].State.GetDelivery(id, cursor, protocol.MaxBlockCredits/len(n.Shards))
			draft.Deliveries = append(draft.Deliveries, delivery)
		}
	}
	if move := root.Slots.FindMove(id); move != nil {
		slotCopy, _ := n.Shards[move.Source].Executions[root.GetHead(move.Source).Height].State.CopySlots(move.Slots)
		draft.SlotRecords, _ = slotCopy.Verify(move, nil)
	}
	execution, exclusions := shard.GetState().Build(root, draft)
	for _, exclusion := range exclusions {
		if errors.Is(exclusion.Err, ledger.ErrSlotFrozen) {
			shard.Queue = append(shard.Queue, exclusion.Transfer)
		}
	}
	return execution
}

// RunRounds runs the world for count rounds.
func (n *Network) RunRounds(count int) {
	n.World.RunFor(time.Duration(count) * n.Chain.State.Parameters.RootInterval)
}

// StartMove loads shard 0 until a root block freezes the slots of a move, and returns an account in one.
// The load changes no balance.
func (n *Network) StartMove() *protocol.SigningKey {
	const payerCount = 4
	for {
		for index := range payerCount {
			if payer := n.GetAccount(0, index); n.Chain.State.Slots.IsFrozen(protocol.Address(payer.Public()).Slot()) {
				return payer
			}
		}
		for index := range payerCount {
			payer := n.GetAccount(0, index)
			n.Shards[0].Queue = append(n.Shards[0].Queue, n.NewTransfer(payer, payer, 1))
		}
		n.RunRounds(1)
	}
}

// GetMembers returns the nodes of shard's committee in the current epoch.
func (n *Network) GetMembers(shard protocol.ShardID) (nodes []*Node) {
	for _, id := range n.Chain.State.Assignment.Shards[shard].Members {
		nodes = append(nodes, n.Nodes[id])
	}
	return nodes
}

// GetAccount returns the key of the development account at index among those of shard.
func (n *Network) GetAccount(shard protocol.ShardID, index int) *protocol.SigningKey {
	return ledgertest.FindAccount(n.Chain.State.Slots.SlotTable, shard, index)
}

// NewTransfer returns a signed transfer with a new id, valid for a minute. edits run before it is signed.
func (n *Network) NewTransfer(payer, payee *protocol.SigningKey, amount protocol.Amount, edits ...func(*protocol.Transfer)) *protocol.Transfer {
	transfer := &protocol.Transfer{
		Network: n.Chain.State.Network, Payer: payer.Public(), AnchorTime: n.Chain.State.Timestamp, MaxCharge: protocol.MaxAmount,
		Payments: []protocol.Payment{{Payee: payee.Public(), Amount: amount}},
	}
	n.transferCount++
	binary.BigEndian.PutUint64(transfer.ID[:], n.transferCount)
	for _, edit := range edits {
		edit(transfer)
	}
	transfer.Sign(payer)
	return transfer
}
