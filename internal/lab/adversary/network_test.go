package adversary_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/lab/simulator/invariant"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/internal/service/validator"
	"github.com/salvora/salvora/internal/service/validator/validatortest"
	"github.com/salvora/salvora/protocol"
)

const (
	accountCount    = 32
	paymentInterval = 200 * time.Millisecond
)

// options describes a network. Zero values select 2 colluders among 12 validators in 2 committees.
type options struct {
	behaviors      []string
	seed           uint64
	validatorCount int
	shardCount     int           // 2 by default.
	linkDelay      time.Duration // Of all links, if positive.
	colluderCount  int
	accountCount   int
	rootSize       int
	epochDuration  time.Duration
	startEpoch     protocol.Epoch

	maxCreditBacklog protocol.Position
}

// network runs whole validators, and checks each final block of the honest ones against a model of the
// ledger. The colluders start in the committee of shard 0, and include the leader of its second term
// and an early root leader.
type network struct {
	*genesis.Network
	t            *testing.T
	world        *hosttest.World
	validators   []*validator.Validator
	colluders    []protocol.ValidatorID
	honest       []protocol.ValidatorID
	adversaries  map[protocol.ValidatorID]*adversary.Adversary
	accounts     []*crypto.SigningKey
	chain        *invariant.RootChain
	model        *invariant.Ledger
	handledKinds map[host.Kind]bool
	processes    []*hosttest.Node
	observers    []func(hosttest.Packet)

	timedOut        protocol.TermIndex // The latest term of shard 0 with a Takeover.
	isBeaconBlocked bool
	transferCount   int
	latencies       []time.Duration // Of the settled transfers.
}

func startNetwork(t *testing.T, o options) *network {
	t.Helper()
	longtest.SkipIfShort(t)
	validatorCount, accountCount := cmp.Or(o.validatorCount, 12), uint64(cmp.Or(o.accountCount, accountCount))
	parameters := protocol.DefaultParameters(validatorCount, cmp.Or(o.shardCount, 2), cmp.Or(o.epochDuration, 9*time.Second))
	parameters.RootSize = cmp.Or(o.rootSize, parameters.RootSize)
	parameters.MaxCreditBacklog = cmp.Or(o.maxCreditBacklog, parameters.MaxCreditBacklog)
	parameters.BeaconSize = 9 // Key generation always uses real pairings.
	development, err := genesis.NewDevelopment(genesis.Options{
		Seed: o.seed, ValidatorCount: validatorCount, AccountCount: accountCount, Timestamp: hosttest.StartTime, Parameters: parameters,
	})
	require.NoError(t, err)
	n := &network{Network: development, t: t, world: hosttest.NewWorld(o.seed), chain: invariant.NewRootChain(development.Genesis)}
	var addresses []protocol.Address
	n.accounts, addresses = ledgertest.DeriveAccounts(accountCount)
	n.model = invariant.NewLedger(n.chain, n.Genesis, addresses, n.States)
	n.adversaries = make(map[protocol.ValidatorID]*adversary.Adversary)
	n.handledKinds = map[host.Kind]bool{}
	n.colluders = selectColluders(n.getRoot(), cmp.Or(o.colluderCount, 2))
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		for _, observe := range n.observers {
			observe(packet)
		}
		if n.isFromFirstLeader(packet) {
			return hosttest.BlockedLink()
		}
		if n.isBeaconBlocked && packet.Kind == host.KindBaseBeacon {
			return hosttest.BlockedLink()
		}
		if o.linkDelay > 0 {
			return hosttest.Link{Delay: o.linkDelay}
		}
		if n.isColluder(packet.From) || n.isColluder(packet.To) {
			return hosttest.Link{Delay: time.Millisecond} // Their votes are the first in every certificate.
		}
		return hosttest.DefaultLink()
	})
	observeMessages(n, func(_ hosttest.Packet, takeover *shard.Takeover) {
		if takeover.Shard == 0 {
			n.timedOut = max(n.timedOut, takeover.Term)
		}
	})
	for id := range protocol.ValidatorID(validatorCount) {
		n.startValidator(id, o)
	}
	return n
}

// startWithEarlyRootLeader uses the first seed from o.seed on at which a colluder leads the root's second run with blocks.
func startWithEarlyRootLeader(t *testing.T, o options) *network {
	for ; ; o.seed++ {
		if n := startNetwork(t, o); n.isColluder(n.getRoot().Assignment.GetRootLeader(4)) {
			return n
		}
	}
}

// isFromFirstLeader selects the messages whose loss ends the first term of shard 0.
func (n *network) isFromFirstLeader(packet hosttest.Packet) bool {
	term := n.getRoot().Shards[0].Term
	return term.GetIndex() == 1 && packet.From == term.Leader && (packet.Kind == shard.KindHeartbeat || packet.Kind == shard.KindProposal)
}

// selectColluders includes the leader of the second term of shard 0.
func selectColluders(state *rootchain.State, count int) []protocol.ValidatorID {
	first, leader := state.Shards[0].Term, state.Shards[0].Successors[0].Leader
	others := slices.DeleteFunc(slices.Clone(first.Committee.Members), func(id protocol.ValidatorID) bool { return id == first.Leader || id == leader })
	// The first two runs of the root have no blocks, and the third has few headers.
	schedule := slices.Concat(state.Assignment.RootLeaders[3:], others)
	earliest := slices.Index(others, schedule[slices.IndexFunc(schedule, func(id protocol.ValidatorID) bool { return slices.Contains(others, id) })])
	others[0], others[earliest] = others[earliest], others[0]
	return append(others[:count-1], leader)
}

func (n *network) startValidator(id protocol.ValidatorID, o options) {
	node := n.world.StartNode(id)
	n.processes = append(n.processes, node)
	config := validatortest.NewConfig(n.Network, id, storagetest.NewMemoryFS())
	config.OnUpdate = func(update *rootchain.Update) { require.NoError(n.t, n.chain.ObserveUpdate(update)) }
	var newLoop func() host.Host
	if n.isColluder(id) {
		faulty, err := adversary.New(adversary.Config{
			Behaviors: o.behaviors, StartEpoch: o.startEpoch, Colluders: n.colluders, Genesis: n.Genesis, ID: id, Keys: config.Keys, BLS: config.BLS,
		})
		require.NoError(n.t, err)
		n.adversaries[id] = faulty
		newLoop, config.OnUpdate = func() host.Host { return faulty.WrapHost(node.NewLoop()) }, faulty.ObserveRoot
	} else {
		n.honest = append(n.honest, id)
		newLoop = func() host.Host { return kindRecorder{node.NewLoop(), n.handledKinds} }
		config.OnFinal = func(execution *ledger.Execution) { require.NoError(n.t, n.model.ObserveFinal(execution)) }
	}
	config.RootLoop, config.ShardLoop, config.QueryLoop = newLoop(), newLoop(), newLoop()
	config.Machine.IsPeerConnected = node.IsConnected
	cores, err := validator.New(config)
	require.NoError(n.t, err)
	n.validators = append(n.validators, cores)
}

func (n *network) isColluder(id protocol.ValidatorID) bool { return slices.Contains(n.colluders, id) }

func (n *network) getRoot() *rootchain.State { return n.chain.GetLatest() }

// getTerm returns the current term of shard 0, without its attempt.
func (n *network) getTerm() rootchain.Term {
	term := n.getRoot().Shards[0].GetActiveTerm(n.timedOut)
	return *term.NewAttempt(term.OpenHeight)
}

// awaitSecondTerm returns the term of the last colluder.
func (n *network) awaitSecondTerm() rootchain.Term {
	n.runUntil(func() bool { return n.timedOut > 0 }, 2*startupDuration)
	return n.getTerm()
}

func (n *network) runUntil(condition func() bool, timeout time.Duration) {
	n.t.Helper()
	require.True(n.t, n.world.RunUntil(condition, timeout), "condition is false after %v", timeout)
}

func (n *network) newTransfer(payer *crypto.SigningKey) *protocol.Transfer {
	payment := protocol.Payment{Payee: n.accounts[n.world.Random().IntN(accountCount)].Public(), Amount: 1}
	validUntil := n.world.Now().Add(ledgertest.MaxValidity)
	transfer := ledgertest.SignTransfer(n.getRoot().Network, payer, n.world.Random().Uint64(), validUntil, payment)
	n.model.ObserveTransfer(transfer)
	return transfer
}

// submitPayment sends one transfer to a random honest validator, and again after each refusal.
func (n *network) submitPayment(payer *crypto.SigningKey) {
	transfer, startTime := n.newTransfer(payer), n.world.Elapsed()
	n.transferCount++
	var sendTransfer func()
	sendTransfer = func() {
		service := n.validators[n.honest[n.world.Random().IntN(len(n.honest))]].Ingress
		service.OpenStream(ingress.StreamOptions{Timeout: query.MaxTimeout, OnReport: func(report *ingress.Report) {
			switch status := report.Events[0].Status; {
			case status == receipt.StatusSettled:
				n.latencies = append(n.latencies, n.world.Elapsed()-startTime)
			case status.IsProven():
				require.Equal(n.t, receipt.StatusCommitted, status)
			default:
				n.world.After(time.Second, sendTransfer)
			}
		}}).Add([]*protocol.Transfer{transfer}, nil)
	}
	sendTransfer()
}

// runPayments pays from every account in turn for duration, and waits until all payments have settled.
// It returns the largest latency.
func (n *network) runPayments(duration time.Duration) time.Duration {
	n.t.Helper()
	for index := range int(duration / paymentInterval) {
		n.world.RunFor(paymentInterval)
		n.submitPayment(n.accounts[index%accountCount])
	}
	n.runUntil(n.isSettled, time.Minute)
	rootHeight := n.getRoot().Height
	n.runUntil(func() bool { return n.model.HasExecuted(rootHeight) }, 20*time.Second)
	for _, refused := range n.world.GetHandlerErrors() {
		require.True(n.t, n.isColluder(refused.From) || n.isColluder(refused.To), refused.Error())
	}
	for _, id := range n.honest {
		require.NoError(n.t, n.processes[id].Err())
		require.Zero(n.t, n.getRoot().Validators[id].Penalty, "validator %d", id)
	}
	return slices.Max(n.latencies)
}

func (n *network) isSettled() bool { return len(n.latencies) == n.transferCount }

// observeMessages calls observe for each well-formed message of type T between two validators.
func observeMessages[T any, P interface {
	*T
	host.Message
}](n *network, observe func(hosttest.Packet, P)) {
	n.observers = append(n.observers, func(packet hosttest.Packet) {
		if packet.Kind != P(nil).Kind() {
			return
		}
		if message := P(new(T)); codec.Decode(packet.Payload, message) == nil {
			observe(packet, message)
		}
	})
}
