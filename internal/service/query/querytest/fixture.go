package querytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

// Fixture is a running network with a payer in shard 0 and a payee in shard 1.
type Fixture struct {
	*Network
	T            *testing.T
	light        *receipt.LightClient
	Payer, Payee *protocol.SigningKey
	Member       *Node // Of the payer's committee.
	NonMember    *Node // Of the payee's committee.
}

// NewFixture returns a Fixture after two rounds.
func NewFixture(t *testing.T, options Options) *Fixture {
	network := NewNetwork(t, options)
	network.RunRounds(2)
	return &Fixture{
		Network: network, T: t,
		light: receipt.NewLightClient(network.Chain.BLS, receipt.NewGenesisCheckpoint(network.Chain.Genesis)),
		Payer: network.GetAccount(0, 0), Payee: network.GetAccount(1, 0),
		Member: network.GetMembers(0)[0], NonMember: network.GetMembers(1)[0],
	}
}

// RunOnBothNodes runs test with a member of the payer's committee, and with a node that must route.
func RunOnBothNodes(t *testing.T, test func(t *testing.T, f *Fixture, node *Node)) {
	for shard, name := range []string{"member", "routed"} {
		t.Run(name, func(t *testing.T) {
			f := NewFixture(t, Options{})
			test(t, f, f.GetMembers(protocol.ShardID(shard))[0])
			require.Empty(t, f.World.GetHandlerErrors())
		})
	}
}

// WaitUntil runs the world until condition holds.
func (f *Fixture) WaitUntil(condition func() bool) {
	f.T.Helper()
	require.True(f.T, condition() || f.World.RunUntil(condition, 2*query.MaxTimeout), "condition did not hold in time")
}

// VerifyHeader verifies proof with a light client.
func (f *Fixture) VerifyHeader(proof *protocol.HeaderProof) {
	for _, transition := range f.Transitions {
		require.NoError(f.T, f.light.ApplyTransition(transition))
	}
	require.NoError(f.T, f.light.VerifyHeader(proof))
}

// Recorder is a stream whose reports are verified as a client would.
type Recorder struct {
	*ingress.Stream
	f        *Fixture
	subjects map[protocol.Hash]receipt.Subject
	settled  receipt.SettledPositions
	Reports  []*ingress.Report
	Events   map[protocol.Hash][]ingress.Event
}

// OpenStream opens a stream on node.
func (f *Fixture) OpenStream(node *Node, options ingress.StreamOptions) *Recorder {
	r := &Recorder{
		f: f, subjects: make(map[protocol.Hash]receipt.Subject),
		Events: make(map[protocol.Hash][]ingress.Event),
	}
	options.OnReport, options.Timeout = r.recordReport, query.MaxTimeout
	r.Stream = node.Ingress.OpenStream(options)
	return r
}

func (r *Recorder) recordReport(report *ingress.Report) {
	t := r.f.T
	r.Reports = append(r.Reports, report)
	for _, head := range report.Heads {
		r.f.VerifyHeader(head)
		r.settled.AddProof(head)
	}
	for _, event := range report.Events {
		r.Events[event.BodyHash] = append(r.Events[event.BodyHash], event)
		if event.Status == receipt.StatusSettled {
			_, isUnsettled := receipt.FindUnsettled(event.Tokens, r.settled.Get)
			require.False(t, isUnsettled, "settled event without heads that prove it")
		} else if event.Status.IsProven() {
			r.f.VerifyHeader(report.Final)
			result, err := event.Proof.Verify(report.Final, new(r.subjects[event.BodyHash]))
			require.NoError(t, err)
			require.Equal(t, result, event.Result)
		}
	}
}

// AddTransfers adds transfers to the stream.
func (r *Recorder) AddTransfers(after []protocol.Token, transfers ...*protocol.Transfer) *Recorder {
	for _, transfer := range transfers {
		r.subjects[transfer.BodyHash()] = receipt.NewSubject(transfer)
	}
	r.Add(transfers, after)
	return r
}

// SubmitTransfers adds transfers to a new stream on node.
func (f *Fixture) SubmitTransfers(node *Node, transfers ...*protocol.Transfer) *Recorder {
	return f.OpenStream(node, ingress.StreamOptions{}).AddTransfers(nil, transfers...)
}

// GetStatuses returns the statuses of the events of transfer.
func (r *Recorder) GetStatuses(transfer *protocol.Transfer) (statuses []receipt.Status) {
	for _, event := range r.Events[transfer.BodyHash()] {
		statuses = append(statuses, event.Status)
	}
	return statuses
}

// RequireStatuses waits for as many events as are expected, and returns the last.
func (r *Recorder) RequireStatuses(transfer *protocol.Transfer, expected ...receipt.Status) ingress.Event {
	r.f.T.Helper()
	hash := transfer.BodyHash()
	r.f.WaitUntil(func() bool { return len(r.Events[hash]) >= len(expected) })
	require.Equal(r.f.T, expected, r.GetStatuses(transfer), r.Events[hash][0].Reason)
	return r.Events[hash][len(expected)-1]
}

// RequireSettled waits until transfer is committed and settled.
func (r *Recorder) RequireSettled(transfer *protocol.Transfer) {
	r.f.T.Helper()
	r.RequireStatuses(transfer, receipt.StatusCommitted, receipt.StatusSettled)
}

// AwaitResult runs the world until the callback-style call start has finished.
func AwaitResult[T any](f *Fixture, start func(done func(T, error))) (result T, err error) {
	f.T.Helper()
	isDone := false
	start(func(value T, valueErr error) {
		require.False(f.T, isDone, "callback ran twice")
		result, err, isDone = value, valueErr, true
	})
	f.WaitUntil(func() bool { return isDone })
	return result, err
}

// ReadBalance returns the verified balance of key.
func (f *Fixture) ReadBalance(node *Node, key *protocol.SigningKey, after ...protocol.Token) (protocol.Amount, error) {
	f.T.Helper()
	result, err := AwaitResult(f, func(done func(*query.ProvenBalance, error)) {
		node.Service.GetBalance(query.Caller{}, key.Public(), after, 5*time.Second, done)
	})
	if err != nil {
		return 0, err
	}
	f.VerifyHeader(&result.Proof.Final)
	balance, err := result.Proof.Verify(key.Public(), after)
	require.NoError(f.T, err)
	require.Equal(f.T, balance, result.Balance)
	return balance.Amount, nil
}

// RequireBalance compares ReadBalance with expected.
func (f *Fixture) RequireBalance(node *Node, key *protocol.SigningKey, expected protocol.Amount, after ...protocol.Token) {
	f.T.Helper()
	balance, err := f.ReadBalance(node, key, after...)
	require.NoError(f.T, err)
	require.Equal(f.T, expected, balance)
}

// SetValidity returns an edit for NewTransfer.
func SetValidity(validity time.Duration) func(*protocol.Transfer) {
	return func(transfer *protocol.Transfer) {
		transfer.AnchorTime = transfer.AnchorTime.Add(validity - time.Minute)
	}
}

// RecordMessages returns the messages of type T that each kind of routed request causes.
func RecordMessages[T any](f *testing.F) (messages []*T) {
	network := NewNetwork(f, Options{})
	network.RunRounds(2)
	for _, node := range network.Nodes {
		node.EditMessage = func(message host.Message) host.Message {
			if typed, matches := any(message).(*T); matches {
				messages = append(messages, typed)
			}
			return message
		}
	}
	entry, payer := network.GetMembers(1)[0], network.GetAccount(0, 0)
	stream := entry.Ingress.OpenStream(ingress.StreamOptions{Timeout: time.Second, ReportPending: true, OnReport: func(*ingress.Report) {}})
	stream.Add([]*protocol.Transfer{network.NewTransfer(payer, payer, 1), network.NewTransfer(payer, payer, 1, SetValidity(-time.Second))}, nil)
	entry.Service.GetBalance(query.Caller{}, payer.Public(), []protocol.Token{{Position: 1}}, time.Second, func(*query.ProvenBalance, error) {})
	entry.Service.GetStateChunk(query.Caller{}, 0, 1, 0, func([]byte, error) {})
	entry.Service.GetFinalBlocks(query.Caller{}, 0, 1, func(*query.BlockPage, error) {})
	network.RunRounds(2)
	return messages
}

// FuzzHandler sends a member mutations of the recorded messages of type T, and checks that it still answers.
func FuzzHandler[T any, P interface {
	*T
	host.Message
}](f *testing.F) {
	for _, message := range RecordMessages[T](f) {
		f.Add(codec.Encode(P(message)))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		network := NewFixture(t, Options{})
		network.World.SendPacket(hosttest.Packet{From: network.NonMember.ID(), To: network.Member.ID(), Kind: P(new(T)).Kind(), Payload: payload})
		network.RunRounds(2)
		network.RequireBalance(network.Member, network.Payer, protocol.DevelopmentBalance)
	})
}
