package shard_test

import (
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/internal/service/validator"
	"github.com/salvora/salvora/internal/service/validator/validatortest"
	"github.com/salvora/salvora/protocol"
)

const (
	validatorCount = 24
	accountCount   = 64
	longEpoch      = time.Minute
)

// network runs whole validators in two committees, and submits transfers directly to their leaders.
type network struct {
	*genesis.Network
	t     *testing.T
	world *hosttest.World
	nodes []*hosttest.Node
	disks []*storagetest.MemoryFS
	cores [validatorCount]*validator.Validator
	// isDisconnected is what all peers know of a validator's connections.
	isDisconnected [validatorCount]bool

	root           *rootchain.State // The newest at any validator, like final.
	final          []*ledger.State
	transferCount  uint64
	stages         map[shard.Stage][]time.Duration
	reportedStates []weak.Pointer[ledger.State] // The final states of all validators.
}

func startNetwork(t *testing.T, epochDuration time.Duration, adjustments ...func(*protocol.Parameters)) *network {
	t.Helper()
	return startSeededNetwork(t, 1, epochDuration, adjustments...)
}

func startSeededNetwork(t *testing.T, seed uint64, epochDuration time.Duration, adjustments ...func(*protocol.Parameters)) *network {
	t.Helper()
	parameters := protocol.DefaultParameters(validatorCount, 2, epochDuration)
	parameters.BeaconSize = 5
	for _, adjustParameters := range adjustments {
		adjustParameters(&parameters)
	}
	development, err := genesis.NewDevelopment(genesis.Options{
		Seed: 1, ValidatorCount: validatorCount, AccountCount: accountCount, Timestamp: hosttest.StartTime,
		Parameters: parameters,
	})
	require.NoError(t, err)
	return startDevelopmentNetwork(t, seed, development)
}

func startDevelopmentNetwork(t *testing.T, seed uint64, development *genesis.Network) *network {
	t.Helper()
	n := &network{
		Network: development, t: t, world: hosttest.NewWorld(seed), nodes: make([]*hosttest.Node, validatorCount),
		root: schedule.NewGenesisState(development.Genesis), final: append([]*ledger.State(nil), development.States...),
		stages: map[shard.Stage][]time.Duration{},
	}
	for id := range protocol.ValidatorID(validatorCount) {
		n.disks = append(n.disks, storagetest.NewMemoryFS())
		n.startValidator(id)
	}
	n.runUntil(func() bool { return n.root.GetHead(0).Height > 1 && n.root.GetHead(1).Height > 1 }, 10*time.Second)
	return n
}

func (n *network) startValidator(id protocol.ValidatorID) {
	node := n.world.StartNode(id)
	n.nodes[id] = node
	n.disks[id].Crash(nil)
	config := validatortest.NewConfig(n.Network, id, n.disks[id])
	config.RootLoop, config.ShardLoop, config.QueryLoop = node.NewLoop(), node.NewLoop(), node.NewLoop()
	config.HasConnection = func(peer protocol.ValidatorID) bool { return !n.isDisconnected[peer] }
	config.OnUpdate = func(update *rootchain.Update) {
		if update.State.Height > n.root.Height {
			n.root = update.State
		}
	}
	config.OnFinal = func(execution *ledger.Execution) {
		n.reportedStates = append(n.reportedStates, weak.Make(execution.State))
		if header := execution.State.Header(); header.Height > n.final[header.Shard].Header().Height {
			n.final[header.Shard] = execution.State
		}
	}
	config.OnStage = func(stage shard.Stage, duration time.Duration) { n.stages[stage] = append(n.stages[stage], duration) }
	var err error
	n.cores[id], err = validator.New(config)
	require.NoError(n.t, err)
}

func (n *network) runUntil(condition func() bool, timeout time.Duration) {
	n.t.Helper()
	require.True(n.t, n.world.RunUntil(condition, timeout), "condition is false after %v", timeout)
}

// getTerm returns the current term of shard 0.
func (n *network) getTerm() rootchain.Term { return n.root.Shards[0].Term }

func (n *network) getFollower() protocol.ValidatorID {
	term := n.getTerm()
	if term.Committee.Members[0] == term.Leader {
		return term.Committee.Members[1]
	}
	return term.Committee.Members[0]
}

func (n *network) findAccount(shard protocol.ShardID) *protocol.SigningKey {
	return ledgertest.FindAccount(n.root.Slots.SlotTable, shard, 0)
}

// newTransfer returns a payment of 1 from shard 0 to shard 1.
func (n *network) newTransfer() *protocol.Transfer {
	n.transferCount++
	payment := protocol.Payment{Payee: n.findAccount(1).Public(), Amount: 1}
	return ledgertest.SignTransfer(n.root.Network, n.findAccount(0), n.transferCount, n.world.Now().Add(ledgertest.MaxValidity), payment)
}

// forwardTransfer sends transfers to the newest leader of shard 0.
func (n *network) forwardTransfer(transfers ...*protocol.Transfer) {
	n.forwardFrom(n.getFollower(), transfers...)
}

func (n *network) forwardFrom(origin protocol.ValidatorID, transfers ...*protocol.Transfer) {
	term := n.root.Shards[0].GetNewestTerm()
	n.world.SendMessage(origin, term.Leader, &ingress.Forward{Origin: origin, Term: term.Number, Transfers: transfers})
}

// isSettled reports whether shard 1 has applied one credit for each transfer created so far.
func (n *network) isSettled() bool {
	return uint64(n.final[1].Header().Cursors[0]) == n.transferCount
}

// filterMessages drops the messages of type T for which isDropped is true.
func filterMessages[T any, P interface {
	*T
	host.Message
}](n *network, isDropped func(hosttest.Packet, P) bool) {
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if message := P(new(T)); packet.Kind == message.Kind() {
			require.NoError(n.t, codec.Decode(packet.Payload, message))
			if isDropped(packet, message) {
				return hosttest.BlockedLink()
			}
		}
		return hosttest.DefaultLink()
	})
}

// shareTransfer makes every follower in shard forward transfer and judge its leader by it.
func (n *network) shareTransfer(sender protocol.ValidatorID, shard protocol.ShardID, transfer *protocol.Transfer) {
	submit := &ingress.Submit{RequestOptions: ingress.RequestOptions{Shard: shard}, Timeout: 4 * time.Second, Transfers: []*protocol.Transfer{transfer}}
	term := n.root.Shards[shard].Term
	for _, member := range term.Committee.Members {
		if member != term.Leader {
			n.world.SendMessage(sender, member, submit)
		}
	}
}

// listFailedLeaders returns the members of both shards with a term that has ended without a closing block.
func (n *network) listFailedLeaders() (ids []protocol.ValidatorID) {
	for _, committee := range n.root.Assignment.Shards {
		for seat, counts := range n.root.CountTerms(committee) {
			if counts.FailedTerms > 0 {
				ids = append(ids, committee.Members[seat])
			}
		}
	}
	return ids
}
