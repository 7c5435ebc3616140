package query_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// fixture is a running network with a payer in shard 0 and a payee in shard 1.
type fixture struct {
	*querytest.Network
	t            *testing.T
	light        *receipt.LightClient
	payer, payee *protocol.SigningKey
	member       *querytest.Node // Of the payer's committee.
	nonMember    *querytest.Node // Of the payee's committee.
}

func newFixture(t *testing.T, options querytest.Options) *fixture {
	network := querytest.NewNetwork(t, options)
	network.RunRounds(2)
	return &fixture{
		Network: network, t: t,
		light: receipt.NewLightClient(network.Chain.BLS, receipt.NewGenesisCheckpoint(network.Chain.Genesis)),
		payer: network.GetAccount(0, 0), payee: network.GetAccount(1, 0),
		member: network.GetMembers(0)[0], nonMember: network.GetMembers(1)[0],
	}
}

// runOnBothNodes runs test with a member of the payer's committee, and with a node that must route.
func runOnBothNodes(t *testing.T, test func(t *testing.T, f *fixture, node *querytest.Node)) {
	for shard, name := range []string{"member", "routed"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, querytest.Options{})
			test(t, f, f.GetMembers(protocol.ShardID(shard))[0])
			require.Empty(t, f.World.GetHandlerErrors())
		})
	}
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	require.True(f.t, condition() || f.World.RunUntil(condition, 2*query.MaxTimeout), "condition did not hold in time")
}

func (f *fixture) verifyHeader(proof *protocol.HeaderProof) {
	for _, transition := range f.Transitions {
		require.NoError(f.t, f.light.ApplyTransition(transition))
	}
	require.NoError(f.t, f.light.VerifyHeader(proof))
}

// recorder is a stream whose reports are verified as a client would.
type recorder struct {
	*query.Stream
	f        *fixture
	subjects map[protocol.Hash]receipt.Subject
	settled  receipt.SettledPositions
	reports  []*query.Report
	events   map[protocol.Hash][]query.Event
}

func (f *fixture) openStream(node *querytest.Node, options query.StreamOptions) *recorder {
	r := &recorder{
		f: f, subjects: make(map[protocol.Hash]receipt.Subject),
		events: make(map[protocol.Hash][]query.Event),
	}
	options.OnReport, options.Timeout = r.recordReport, query.MaxTimeout
	r.Stream = node.Service.OpenStream(options)
	return r
}

func (r *recorder) recordReport(report *query.Report) {
	t := r.f.t
	r.reports = append(r.reports, report)
	for _, head := range report.Heads {
		r.f.verifyHeader(head)
		r.settled.AddProof(head)
	}
	for _, event := range report.Events {
		r.events[event.BodyHash] = append(r.events[event.BodyHash], event)
		if event.Status == receipt.StatusSettled {
			_, isUnsettled := receipt.FindUnsettled(event.Tokens, r.settled.Get)
			require.False(t, isUnsettled, "settled event without heads that prove it")
		} else if event.Status.IsProven() {
			r.f.verifyHeader(report.Final)
			result, err := event.Proof.Verify(report.Final, new(r.subjects[event.BodyHash]))
			require.NoError(t, err)
			require.Equal(t, result, event.Result)
		}
	}
}

func (r *recorder) addTransfers(after []protocol.Token, transfers ...*protocol.Transfer) *recorder {
	for _, transfer := range transfers {
		r.subjects[transfer.BodyHash()] = receipt.NewSubject(transfer)
	}
	r.Add(transfers, after)
	return r
}

func (f *fixture) submitTransfers(node *querytest.Node, transfers ...*protocol.Transfer) *recorder {
	return f.openStream(node, query.StreamOptions{}).addTransfers(nil, transfers...)
}

func (r *recorder) getStatuses(transfer *protocol.Transfer) (statuses []receipt.Status) {
	for _, event := range r.events[transfer.BodyHash()] {
		statuses = append(statuses, event.Status)
	}
	return statuses
}

// requireStatuses waits for as many events as are expected, and returns the last.
func (r *recorder) requireStatuses(transfer *protocol.Transfer, expected ...receipt.Status) query.Event {
	r.f.t.Helper()
	hash := transfer.BodyHash()
	r.f.waitUntil(func() bool { return len(r.events[hash]) >= len(expected) })
	require.Equal(r.f.t, expected, r.getStatuses(transfer), r.events[hash][0].Reason)
	return r.events[hash][len(expected)-1]
}

func (r *recorder) requireSettled(transfer *protocol.Transfer) {
	r.f.t.Helper()
	r.requireStatuses(transfer, receipt.StatusCommitted, receipt.StatusSettled)
}

// awaitResult runs the world until the callback-style call start has finished.
func awaitResult[T any](f *fixture, start func(done func(T, error))) (result T, err error) {
	f.t.Helper()
	isDone := false
	start(func(value T, valueErr error) {
		require.False(f.t, isDone, "callback ran twice")
		result, err, isDone = value, valueErr, true
	})
	f.waitUntil(func() bool { return isDone })
	return result, err
}

func (f *fixture) readBalance(node *querytest.Node, key *protocol.SigningKey, after ...protocol.Token) (protocol.Amount, error) {
	f.t.Helper()
	result, err := awaitResult(f, func(done func(*query.ProvenBalance, error)) {
		node.Service.GetBalance(key.Public(), after, 5*time.Second, done)
	})
	if err != nil {
		return 0, err
	}
	f.verifyHeader(&result.Proof.Final)
	balance, err := result.Proof.Verify(key.Public(), after)
	require.NoError(f.t, err)
	require.Equal(f.t, balance, result.Balance)
	return balance.Amount, nil
}

func (f *fixture) requireBalance(node *querytest.Node, key *protocol.SigningKey, expected protocol.Amount, after ...protocol.Token) {
	f.t.Helper()
	balance, err := f.readBalance(node, key, after...)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, balance)
}

func setValidity(validity time.Duration) func(*protocol.Transfer) {
	return func(transfer *protocol.Transfer) {
		transfer.ValidUntil = transfer.ValidUntil.Add(validity - time.Minute)
	}
}
