package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

const initialBalance = protocol.DevelopmentBalance

func TestEventsShareHeaderProofs(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		stream := f.OpenStream(node, ingress.StreamOptions{})
		var transfers []*protocol.Transfer
		for range 64 { // They fit the initial window of one member.
			transfers = append(transfers, f.NewTransfer(f.Payer, f.Payee, 1))
			stream.AddTransfers(nil, transfers[len(transfers)-1])
		}
		for _, transfer := range transfers {
			stream.RequireSettled(transfer)
		}
		require.Len(t, stream.Reports, 2)
		require.Nil(t, stream.Reports[0].Events[0].Proof.State)
		require.Len(t, stream.Reports[1].Heads, 1)
		f.RequireBalance(node, f.Payee, initialBalance+64)
	})
}

func TestBatchSettlesAfterItsLastDestination(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{ValidatorCount: 12, ShardCount: 3})
	f.Shards[2].IsFrozen = true
	transfer := f.NewTransfer(f.Payer, f.Payee, 1, func(transfer *protocol.Transfer) {
		transfer.Payments = append(transfer.Payments, protocol.Payment{Payee: f.GetAccount(2, 0).Public(), Amount: 2})
	})
	stream := f.SubmitTransfers(f.Member, transfer)
	f.RunRounds(8)
	stream.RequireStatuses(transfer, receipt.StatusCommitted)
	f.Shards[2].IsFrozen = false
	stream.RequireSettled(transfer)
}

func TestUnsuccessfulTransferNamesTheCause(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		forged := f.NewTransfer(f.Payer, f.Payee, 1)
		forged.Payments[0].Amount = 2
		cases := []struct {
			transfer *protocol.Transfer
			status   receipt.Status
			reason   string
		}{
			{forged, receipt.StatusInvalid, "invalid payer signature"},
			{f.NewTransfer(f.Payer, f.Payee, 0), receipt.StatusInvalid, "amount is zero"},
			{f.NewTransfer(f.Payer, f.Payee, 1, func(transfer *protocol.Transfer) { transfer.Network[0]++ }), receipt.StatusInvalid, "wrong network"},
			{f.NewTransfer(f.GetAccount(0, 100), f.Payee, 1), receipt.StatusRefused, "payer account does not exist"},
			{f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(time.Hour)), receipt.StatusRefused, "anchor_time is after block time"},
			{f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(-time.Second)), receipt.StatusExpired, "the transfer was valid until"},
			{f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(-time.Millisecond)), receipt.StatusExpired, "the transfer was valid until"},
			{f.NewTransfer(f.Payer, f.Payee, initialBalance+1), receipt.StatusRejected, "insufficient funds"},
		}
		valid := f.NewTransfer(f.Payer, f.GetAccount(0, 1), 5)
		batch := []*protocol.Transfer{valid}
		for _, test := range cases {
			batch = append(batch, test.transfer)
		}
		stream := f.SubmitTransfers(node, batch...)
		for _, test := range cases {
			require.Contains(t, stream.RequireStatuses(test.transfer, test.status).Reason, test.reason)
		}
		stream.RequireSettled(valid)
		f.RequireBalance(node, f.Payer, initialBalance-5)
	})
}

func TestS7DuplicateKeepsFirstOutcomeAndOtherBodyConflicts(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		first := f.NewTransfer(f.Payer, f.Payee, 1)
		second := f.NewTransfer(f.Payer, f.Payee, 2, func(transfer *protocol.Transfer) { transfer.ID = first.ID })
		watching := f.OpenStream(node, ingress.StreamOptions{WatchOnly: true}).AddTransfers(nil, second)
		stream := f.SubmitTransfers(node, first, first, second)
		require.Contains(t, stream.RequireStatuses(second, receipt.StatusRefused).Reason, "a different transfer with this payer and id")
		stream.RequireSettled(first)
		watching.RequireStatuses(second, receipt.StatusConflict)

		repeated := f.SubmitTransfers(node, first, second)
		repeated.RequireSettled(first)
		repeated.RequireStatuses(second, receipt.StatusConflict)
		f.RequireBalance(node, f.Payer, initialBalance-1)
	})
}

func TestS4NothingIsReportedBeforeTheRootBlock(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	transfer := f.NewTransfer(f.Payer, f.Payee, 7)
	stream := f.SubmitTransfers(f.Member, transfer)
	f.Member.IsRootFrozen = true
	f.RunRounds(1)
	execution := f.Shards[0].Executions[f.Chain.State.GetHead(0).Height]
	require.Len(t, execution.Outcomes, 1)

	f.Member.Service.ObserveFinal(execution)
	f.RequireBalance(f.Member, f.Payer, initialBalance)
	f.RunRounds(1)
	require.Empty(t, stream.Reports)

	f.Member.Service.ObserveRoot(f.Chain.Updates[3])
	stream.RequireStatuses(transfer, receipt.StatusCommitted)
	f.RequireBalance(f.Member, f.Payer, initialBalance-7)
}

func TestS11SubmitAfterTokenSpendsTheCredit(t *testing.T) {
	querytest.RunOnBothNodes(t, func(_ *testing.T, f *querytest.Fixture, node *querytest.Node) {
		newAccount := f.GetAccount(1, 100)
		f.Shards[1].IsFrozen = true
		credit := f.NewTransfer(f.Payer, newAccount, 9)
		tokens := f.SubmitTransfers(node, credit).RequireStatuses(credit, receipt.StatusCommitted).Tokens
		early, deferred := f.NewTransfer(newAccount, f.Payer, 9), f.NewTransfer(newAccount, f.Payer, 9)
		stream := f.SubmitTransfers(node, early).AddTransfers(tokens, deferred)
		stream.RequireStatuses(early, receipt.StatusRefused)
		f.Shards[1].IsFrozen = false
		stream.RequireSettled(deferred)

		expiring := f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(time.Second))
		stream.AddTransfers([]protocol.Token{{Source: 1, Position: 1000}}, expiring).RequireStatuses(expiring, receipt.StatusExpired)
	})
}

func TestUnknownReportedAsFailed(t *testing.T) {
	t.Run("commit after every timeout", func(t *testing.T) {
		querytest.RunOnBothNodes(t, func(_ *testing.T, f *querytest.Fixture, node *querytest.Node) {
			f.Shards[0].IsFrozen = true
			transfer := f.NewTransfer(f.Payer, f.Payee, 1)
			f.SubmitTransfers(node, transfer).RequireStatuses(transfer, receipt.StatusUnknown)
			f.Shards[0].IsFrozen = false
			f.OpenStream(node, ingress.StreamOptions{WatchOnly: true}).AddTransfers(nil, transfer).RequireSettled(transfer)
		})
	})
	t.Run("lagging node after the execution window", func(t *testing.T) {
		f := querytest.NewFixture(t, querytest.Options{})
		f.Member.IsShardFrozen = true
		transfer := f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(100*time.Millisecond))
		f.SubmitTransfers(f.GetMembers(0)[1], transfer).RequireSettled(transfer)
		require.Greater(t, f.Chain.State.Timestamp, transfer.GetValidUntil())
		f.SubmitTransfers(f.Member, transfer).RequireSettled(transfer)
	})
	t.Run("node that skips the block", func(t *testing.T) {
		f := querytest.NewFixture(t, querytest.Options{})
		transfer := f.NewTransfer(f.Payer, f.Payee, 1)
		stream := f.SubmitTransfers(f.Member, transfer)
		f.Member.IsRootFrozen = true
		f.RunRounds(3)
		f.Member.IsRootFrozen, f.Member.IsShardFirst = false, true
		stream.RequireSettled(transfer)
	})
	t.Run("pruned outcome", func(t *testing.T) {
		f := querytest.NewFixture(t, querytest.Options{})
		transfer := f.NewTransfer(f.Payer, f.Payee, 1, querytest.SetValidity(time.Second))
		f.SubmitTransfers(f.Member, transfer).RequireSettled(transfer)
		f.RunRounds(6 * ledger.ReplayGraceBlocks)
		f.SubmitTransfers(f.NonMember, transfer).RequireStatuses(transfer, receipt.StatusPruned)

		reused := f.NewTransfer(f.Payer, f.Payee, 2, func(other *protocol.Transfer) { other.ID = transfer.ID })
		f.SubmitTransfers(f.Member, reused).RequireSettled(reused)
		f.SubmitTransfers(f.Member, transfer).RequireStatuses(transfer, receipt.StatusPruned)
	})
}

func TestBusyCarriesRetryHint(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		transfer := f.NewTransfer(f.Payer, f.Payee, 1)
		f.Shards[0].Refusal = ingress.BusyOverloaded
		require.Positive(t, f.SubmitTransfers(node, transfer).RequireStatuses(transfer, receipt.StatusBusy).RetryAfter)

		f.Shards[0].Refusal, f.Shards[1].IsFrozen = ingress.NotBusy, true
		f.RunRounds(30)
		require.Equal(t, ingress.BusyDestination, f.SubmitTransfers(node, transfer).RequireStatuses(transfer, receipt.StatusBusy).BusyReason)
	})
}

func TestStalledShardLeavesCapacityForOthers(t *testing.T) {
	longtest.SkipIfShort(t)
	f := querytest.NewFixture(t, querytest.Options{})
	f.Shards[0].IsFrozen = true
	addPayees := func(transfer *protocol.Transfer) {
		transfer.Payments = slices.Repeat(transfer.Payments, protocol.MaxPayees)
	}
	stream := f.OpenStream(f.NonMember, ingress.StreamOptions{})
	for len(stream.Reports) == 0 {
		stream.AddTransfers(nil, f.NewTransfer(f.Payer, f.Payer, 1, addPayees))
		f.World.RunFor(time.Microsecond)
	}
	require.Equal(t, ingress.BusyNodeFull, stream.Reports[0].Events[0].BusyReason)
	transfer := f.NewTransfer(f.Payee, f.GetAccount(1, 1), 1)
	f.SubmitTransfers(f.NonMember, transfer).RequireSettled(transfer)

	f.World.RunFor(query.MaxTimeout + time.Second)
	for _, node := range f.Nodes {
		require.Zero(t, node.Ingress.CountEntries())
	}
}

func TestWaitingRequestsSurviveMoveToAnotherCommittee(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{ValidatorCount: 32, ShardCount: 4})
	f.IsReshuffling = true
	isMover := func(node *querytest.Node) bool {
		next, _ := f.Chain.State.NextAssignment.FindShard(node.ID())
		return next != 0
	}
	f.WaitUntil(func() bool {
		return f.Chain.State.NextAssignment != nil && slices.ContainsFunc(f.GetMembers(0), isMover)
	})
	index, height := slices.IndexFunc(f.GetMembers(0), isMover), f.Chain.State.GetHead(0).Height+30
	mover, transfer := f.GetMembers(0)[index], f.NewTransfer(f.Payer, f.Payee, 1)
	after := []protocol.Token{receipt.NewHeightToken(0, 0, height)}
	stream := f.OpenStream(mover, ingress.StreamOptions{}).AddTransfers(after, transfer)
	f.IsReshuffling = false

	balance, err := querytest.AwaitResult(f, func(done func(*query.ProvenBalance, error)) {
		mover.Service.GetBalance(query.Caller{}, f.Payer.Public(), after, query.MaxTimeout, done)
	})
	require.NoError(t, err)
	require.Equal(t, height, balance.Height)
	require.False(t, slices.Contains(f.GetMembers(0), mover))
	stream.RequireSettled(transfer)
}

func TestEveryTransferSettlesOnceUnderLossAndReshuffles(t *testing.T) {
	longtest.SkipIfShort(t)
	runScenario := func(seed uint64) (traceHash uint64) {
		f := querytest.NewFixture(t, querytest.Options{Seed: seed, ValidatorCount: 16, ShardCount: 4})
		f.IsReshuffling = true
		f.World.SetLinkHook(func(hosttest.Packet) hosttest.Link {
			return hosttest.Link{Delay: 10 * time.Millisecond, Jitter: 100 * time.Millisecond, LossPercent: 10, DuplicatePercent: 10}
		})
		random := f.World.Random()
		var streams []*querytest.Recorder
		for _, node := range f.Nodes {
			node.RootDelay, node.IsShardFirst = time.Duration(random.IntN(400))*time.Millisecond, random.IntN(2) == 0
			streams = append(streams, f.OpenStream(node, ingress.StreamOptions{}))
		}
		transfers := make([]*protocol.Transfer, 200)
		for index := range transfers {
			transfers[index] = f.NewTransfer(protocol.DeriveDevelopmentKey(random.Uint64N(64)), protocol.DeriveDevelopmentKey(64), 1)
			streams[index%len(streams)].AddTransfers(nil, transfers[index])
			f.World.RunFor(70 * time.Millisecond)
		}
		for index, transfer := range transfers {
			streams[index%len(streams)].RequireSettled(transfer)
		}
		require.GreaterOrEqual(t, len(f.Transitions), 3)
		f.World.SetLinkHook(nil)
		f.IsReshuffling = false
		f.World.RunFor(query.MaxTimeout + time.Second)
		for _, node := range f.Nodes {
			require.Zero(t, node.Ingress.CountEntries())
		}
		f.RequireBalance(f.Member, protocol.DeriveDevelopmentKey(64), protocol.Amount(len(transfers)))
		require.Empty(t, f.World.GetHandlerErrors())
		return f.World.GetTraceHash()
	}
	for seed := range uint64(8) {
		require.Equal(t, runScenario(seed), runScenario(seed), "seed %d gives two traces", seed)
	}
}

func TestS10RouterDropsForgedOutcomes(t *testing.T) {
	for name, forge := range map[string]func(*ingress.Notification){
		"result":         func(n *ingress.Notification) { n.Events[0].Proof.Outcome.Result = protocol.ResultInsufficientFunds },
		"header":         func(n *ingress.Notification) { n.Final.Header.Timestamp++ },
		"missing header": func(n *ingress.Notification) { n.Final = nil },
		"future root":    func(n *ingress.Notification) { n.Final.Root.Header.Height += 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			f := querytest.NewFixture(t, querytest.Options{})
			forgeryCount := 0
			for _, member := range f.GetMembers(0) {
				member.EditMessage = func(message host.Message) host.Message {
					if notification, matches := message.(*ingress.Notification); matches && forgeryCount == 0 {
						forgeryCount++
						notification.Final = new(*notification.Final)
						forge(notification)
					}
					return message
				}
			}
			transfer := f.NewTransfer(f.Payer, f.Payee, 1)
			stream := f.SubmitTransfers(f.NonMember, transfer)
			stream.RequireSettled(transfer)
			require.NotNil(t, stream.Reports[0].Events[0].Proof.State, "the proof is not that of the second member")
		})
	}
}

func TestS10RouterDropsFalseClaimOfInvalidSignature(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	claimCount := 0
	for _, member := range f.GetMembers(0) {
		member.EditMessage = func(message host.Message) host.Message {
			if notification, matches := message.(*ingress.Notification); matches && claimCount == 0 {
				claimCount++
				event := &notification.Events[0]
				notification.Final, event.Proof, event.Result = nil, nil, receipt.Result{Status: receipt.StatusInvalid}
			}
			return message
		}
	}
	transfer := f.NewTransfer(f.Payer, f.Payee, 1)
	f.SubmitTransfers(f.NonMember, transfer).RequireSettled(transfer)
	require.Equal(t, 1, claimCount)
	require.Empty(t, f.World.GetHandlerErrors())
}

func TestS7BodyThatOutlivesTheOtherOutcomeIsOnlyRefused(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		first := f.NewTransfer(f.Payer, f.Payee, 1)
		second := f.NewTransfer(f.Payer, f.Payee, 2, func(transfer *protocol.Transfer) {
			transfer.ID, transfer.AnchorTime = first.ID, first.AnchorTime.Add(ledger.ReplayGraceTime)
		})
		watching := f.OpenStream(node, ingress.StreamOptions{WatchOnly: true}).AddTransfers(nil, second)
		f.SubmitTransfers(node, first).RequireSettled(first)
		watching.RequireStatuses(second, receipt.StatusRefused)
		require.Contains(t, f.SubmitTransfers(node, second).RequireStatuses(second, receipt.StatusRefused).Reason, "already have an outcome")
	})
}
