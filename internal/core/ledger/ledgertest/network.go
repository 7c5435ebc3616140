// Package ledgertest owns test fixtures for code that uses the ledger: genesis states, signed
// transfers, blocks and a fake root chain, with no validators and no consensus.
package ledgertest

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

const (
	// GenesisTime is the timestamp of the genesis that NewNetwork creates.
	GenesisTime protocol.Timestamp = 1_800_000_000_000
	// RootInterval is the time that FinalizeBlock adds to the root view.
	RootInterval = 250 * time.Millisecond
	// Validity is how long a new transfer stays valid after the root view's time.
	Validity = 30 * time.Second
	// MaxValidity is the longest validity that allows for block time to lag the local clock.
	MaxValidity = protocol.ExecutionWindow - 5*time.Second
)

// Account is a development account.
type Account struct {
	Key     *crypto.SigningKey
	Address protocol.Address
}

// Network is the final ledger state of every shard. It is deterministic.
type Network struct {
	Genesis  *protocol.Genesis
	Config   *ledger.Config
	Root     *RootView
	States   []*ledger.State // by shard
	Accounts [][]Account     // by shard; each starts with protocol.DevelopmentBalance

	transferCount uint64
}

// NewNetwork returns a network at genesis with accountsPerShard funded accounts in each shard.
func NewNetwork(shardCount, accountsPerShard int, fee protocol.Amount) *Network {
	parameters := protocol.DefaultParameters(4*shardCount, shardCount, time.Minute)
	parameters.Fee = fee
	n := &Network{
		Genesis:  &protocol.Genesis{Version: protocol.GenesisVersion, ProtocolVersion: protocol.Release{}.GetLatestVersion(), Timestamp: GenesisTime, Parameters: parameters},
		Accounts: make([][]Account, shardCount),
	}
	slots, balances := protocol.NewSlotTable(shardCount), make([][]protocol.Payment, shardCount)
	for index, missing := uint64(0), shardCount*accountsPerShard; missing > 0; index++ {
		key := protocol.DeriveDevelopmentKey(index)
		address := protocol.Address(key.Public())
		if shard := slots.GetOwner(address); len(n.Accounts[shard]) < accountsPerShard {
			n.Accounts[shard] = append(n.Accounts[shard], Account{Key: key, Address: address})
			balances[shard] = append(balances[shard], protocol.Payment{Payee: address, Amount: protocol.DevelopmentBalance})
			n.Genesis.Supply += protocol.DevelopmentBalance
			missing--
		}
	}
	for shard := range protocol.ShardID(shardCount) {
		state, err := ledger.NewGenesisState(parameters, shard, balances[shard])
		if err != nil {
			panic(err)
		}
		n.States, n.Genesis.Shards = append(n.States, state), append(n.Genesis.Shards, state.Roots())
	}
	n.BindGenesis()
	return n
}

// BindGenesis derives Config, Root and the headers of States from Genesis. A test that changes Genesis
// calls it again before the first block.
func (n *Network) BindGenesis() {
	for shard, state := range n.States {
		n.States[shard] = state.BindGenesis(n.Genesis)
	}
	n.Config, n.Root = ledger.NewConfig(n.Genesis), NewRootView(n.Genesis)
}

// NewTransfer returns a signed transfer to one payee, with an unused id.
func (n *Network) NewTransfer(payer Account, payee protocol.Address, amount protocol.Amount) *protocol.Transfer {
	return n.NewBatch(payer, protocol.Payment{Payee: payee, Amount: amount})
}

// NewBatch returns a signed transfer with the given payments and an unused id, that accepts any charge.
func (n *Network) NewBatch(payer Account, payments ...protocol.Payment) *protocol.Transfer {
	transfer := &protocol.Transfer{
		Network:    n.Config.Network,
		Payer:      payer.Address,
		AnchorTime: protocol.GetAnchorTime(n.Root.Timestamp.Add(Validity)),
		MaxCharge:  protocol.MaxAmount,
		Payments:   payments,
	}
	n.transferCount++
	binary.BigEndian.PutUint64(transfer.ID[:], n.transferCount)
	transfer.Sign(payer.Key)
	return transfer
}

// AttachWitness returns transfer with the proofs that the next block of its shard needs, if it lacks any.
func (n *Network) AttachWitness(transfer *protocol.Transfer) *protocol.Transfer {
	payerState := n.States[n.Root.Slots.GetOwner(transfer.Payer)]
	payees, isComplete := payerState.ListWitnessPayees(n.Root, transfer)
	if isComplete {
		return transfer
	}
	if _, found := n.Root.blocks[n.Root.Height]; !found {
		n.Root.AddBlock(RootInterval)
	}
	var proofs []*protocol.PayeeProof
	for _, payee := range payees {
		state := n.States[n.Root.Slots.GetOwner(payee)]
		final := &protocol.HeaderProof{Header: *state.Header(), Root: protocol.RootProof{Header: protocol.RootHeader{Height: n.Root.Height}}}
		proofs = append(proofs, state.ProvePayees(final, []protocol.Address{payee})...)
	}
	return payerState.AttachProofs(transfer, proofs)
}

// GetDeliveries returns one delivery from each shard that has final credits for destination to apply.
func (n *Network) GetDeliveries(destination protocol.ShardID) []*protocol.Delivery {
	var deliveries []*protocol.Delivery
	for source, cursor := range n.States[destination].Header().Cursors {
		if delivery, found := n.States[source].GetDelivery(destination, cursor, protocol.MaxBlockCredits); found {
			deliveries = append(deliveries, delivery)
		}
	}
	return deliveries
}

// BuildBlock returns the next block of shard, with transfers, their witnesses and GetDeliveries, and does not make it
// final. It panics if a transfer is inadmissible.
func (n *Network) BuildBlock(shard protocol.ShardID, transfers ...*protocol.Transfer) *ledger.Execution {
	draft := ledger.Draft{Deliveries: n.GetDeliveries(shard)}
	for _, transfer := range transfers {
		draft.Transfers = append(draft.Transfers, n.AttachWitness(transfer))
	}
	execution, exclusions := n.States[shard].Build(n.Root, draft)
	if len(exclusions) > 0 {
		panic(fmt.Sprintf("ledgertest: %d transfers are inadmissible: %v", len(exclusions), exclusions[0].Err))
	}
	return execution
}

// FinalizeBlock records the next block of a shard in a new root block.
func (n *Network) FinalizeBlock(execution *ledger.Execution) {
	header := execution.State.Header()
	n.States[header.Shard] = execution.State
	n.Root.AddBlock(RootInterval, header)
}

// CommitBlock is BuildBlock followed by FinalizeBlock.
func (n *Network) CommitBlock(shard protocol.ShardID, transfers ...*protocol.Transfer) *ledger.Execution {
	execution := n.BuildBlock(shard, transfers...)
	n.FinalizeBlock(execution)
	return execution
}
