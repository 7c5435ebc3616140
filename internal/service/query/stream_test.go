package query_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

const initialBalance = protocol.DevelopmentBalance

func TestEventsShareHeaderProofs(t *testing.T) {
	runOnBothNodes(t, func(t *testing.T, f *fixture, node *querytest.Node) {
		stream := f.openStream(node, query.StreamOptions{})
		var transfers []*protocol.Transfer
		for range 100 {
			transfers = append(transfers, f.NewTransfer(f.payer, f.payee, 1))
			stream.addTransfers(nil, transfers[len(transfers)-1])
		}
		for _, transfer := range transfers {
			stream.requireSettled(transfer)
		}
		require.Len(t, stream.reports, 2)
		require.Nil(t, stream.reports[0].Events[0].Proof.State)
		require.Len(t, stream.reports[1].Heads, 1)
		f.requireBalance(node, f.payee, initialBalance+100)
	})
}

func TestBatchSettlesAfterItsLastDestination(t *testing.T) {
	f := newFixture(t, querytest.Options{ValidatorCount: 12, ShardCount: 3})
	f.Shards[2].IsFrozen = true
	transfer := f.NewTransfer(f.payer, f.payee, 1, func(transfer *protocol.Transfer) {
		transfer.Payments = append(transfer.Payments, protocol.Payment{Payee: f.GetAccount(2, 0).Public(), Amount: 2})
	})
	stream := f.submitTransfers(f.member, transfer)
	f.RunRounds(8)
	stream.requireStatuses(transfer, receipt.StatusCommitted)
	f.Shards[2].IsFrozen = false
	stream.requireSettled(transfer)
}

func TestUnsuccessfulTransferNamesTheCause(t *testing.T) {
	runOnBothNodes(t, func(t *testing.T, f *fixture, node *querytest.Node) {
		forged := f.NewTransfer(f.payer, f.payee, 1)
		forged.Payments[0].Amount = 2
		cases := []struct {
			transfer *protocol.Transfer
			status   receipt.Status
			reason   string
		}{
			{forged, receipt.StatusInvalid, "invalid payer signature"},
			{f.NewTransfer(f.payer, f.payee, 0), receipt.StatusInvalid, "amount is zero"},
			{f.NewTransfer(f.payer, f.payee, 1, func(transfer *protocol.Transfer) { transfer.Network[0]++ }), receipt.StatusInvalid, "wrong network"},
			{f.NewTransfer(f.GetAccount(0, 100), f.payee, 1), receipt.StatusRefused, "payer account does not exist"},
			{f.NewTransfer(f.payer, f.payee, 1, setValidity(time.Hour)), receipt.StatusRefused, "valid_until is too far ahead"},
			{f.NewTransfer(f.payer, f.payee, 1, setValidity(-time.Second)), receipt.StatusExpired, "is after valid_until"},
			{f.NewTransfer(f.payer, f.payee, 1, setValidity(-time.Millisecond)), receipt.StatusExpired, "is after valid_until"},
			{f.NewTransfer(f.payer, f.payee, initialBalance+1), receipt.StatusRejected, "insufficient funds"},
		}
		valid := f.NewTransfer(f.payer, f.GetAccount(0, 1), 5)
		batch := []*protocol.Transfer{valid}
		for _, test := range cases {
			batch = append(batch, test.transfer)
		}
		stream := f.submitTransfers(node, batch...)
		for _, test := range cases {
			require.Contains(t, stream.requireStatuses(test.transfer, test.status).Reason, test.reason)
		}
		stream.requireSettled(valid)
		f.requireBalance(node, f.payer, initialBalance-5)
	})
}

func TestS7DuplicateKeepsFirstOutcomeAndOtherBodyConflicts(t *testing.T) {
	runOnBothNodes(t, func(t *testing.T, f *fixture, node *querytest.Node) {
		first := f.NewTransfer(f.payer, f.payee, 1)
		second := f.NewTransfer(f.payer, f.payee, 2, func(transfer *protocol.Transfer) { transfer.ID = first.ID })
		watching := f.openStream(node, query.StreamOptions{WatchOnly: true}).addTransfers(nil, second)
		stream := f.submitTransfers(node, first, first, second)
		require.Contains(t, stream.requireStatuses(second, receipt.StatusRefused).Reason, "a different transfer with this payer and id")
		stream.requireSettled(first)
		watching.requireStatuses(second, receipt.StatusConflict)

		repeated := f.submitTransfers(node, first, second)
		repeated.requireSettled(first)
		repeated.requireStatuses(second, receipt.StatusConflict)
		f.requireBalance(node, f.payer, initialBalance-1)
	})
}

func TestS4NothingIsReportedBeforeTheRootBlock(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	transfer := f.NewTransfer(f.payer, f.payee, 7)
	stream := f.submitTransfers(f.member, transfer)
	f.member.IsRootFrozen = true
	f.RunRounds(1)
	execution := f.Shards[0].Executions[f.Chain.State.GetHead(0).Height]
	require.Len(t, execution.Outcomes, 1)

	f.member.Service.ObserveFinal(execution)
	f.requireBalance(f.member, f.payer, initialBalance)
	f.RunRounds(1)
	require.Empty(t, stream.reports)

	f.member.Service.ObserveRoot(f.Chain.Updates[3])
	stream.requireStatuses(transfer, receipt.StatusCommitted)
	f.requireBalance(f.member, f.payer, initialBalance-7)
}

func TestS11SubmitAfterTokenSpendsTheCredit(t *testing.T) {
	runOnBothNodes(t, func(_ *testing.T, f *fixture, node *querytest.Node) {
		newAccount := f.GetAccount(1, 100)
		credit := f.NewTransfer(f.payer, newAccount, 9)
		tokens := f.submitTransfers(node, credit).requireStatuses(credit, receipt.StatusCommitted).Tokens
		early, deferred := f.NewTransfer(newAccount, f.payer, 9), f.NewTransfer(newAccount, f.payer, 9)
		stream := f.submitTransfers(node, early).addTransfers(tokens, deferred)
		stream.requireStatuses(early, receipt.StatusRefused)
		stream.requireSettled(deferred)

		expiring := f.NewTransfer(f.payer, f.payee, 1, setValidity(time.Second))
		stream.addTransfers([]protocol.Token{{Source: 1, Position: 1000}}, expiring).requireStatuses(expiring, receipt.StatusExpired)
	})
}

func TestUnknownReportedAsFailed(t *testing.T) {
	t.Run("commit after every timeout", func(t *testing.T) {
		runOnBothNodes(t, func(_ *testing.T, f *fixture, node *querytest.Node) {
			f.Shards[0].IsFrozen = true
			transfer := f.NewTransfer(f.payer, f.payee, 1)
			f.submitTransfers(node, transfer).requireStatuses(transfer, receipt.StatusUnknown)
			f.Shards[0].IsFrozen = false
			f.openStream(node, query.StreamOptions{WatchOnly: true}).addTransfers(nil, transfer).requireSettled(transfer)
		})
	})
	t.Run("lagging node after valid_until", func(t *testing.T) {
		f := newFixture(t, querytest.Options{})
		f.member.IsShardFrozen = true
		transfer := f.NewTransfer(f.payer, f.payee, 1, setValidity(100*time.Millisecond))
		f.submitTransfers(f.GetMembers(0)[1], transfer).requireSettled(transfer)
		require.Greater(t, f.Chain.State.Timestamp, transfer.ValidUntil)
		f.submitTransfers(f.member, transfer).requireSettled(transfer)
	})
	t.Run("node that skips the block", func(t *testing.T) {
		f := newFixture(t, querytest.Options{})
		transfer := f.NewTransfer(f.payer, f.payee, 1)
		stream := f.submitTransfers(f.member, transfer)
		f.member.IsRootFrozen = true
		f.RunRounds(3)
		f.member.IsRootFrozen, f.member.IsShardFirst = false, true
		stream.requireSettled(transfer)
	})
	t.Run("leader that claims expiry", func(t *testing.T) {
		f := newFixture(t, querytest.Options{})
		f.Shards[0].Refusal = ledger.ErrExpired
		transfer := f.NewTransfer(f.payer, f.payee, 1)
		stream := f.submitTransfers(f.member, transfer)
		f.RunRounds(4)
		require.NoError(t, f.Shards[0].QueueTransfer(transfer))
		stream.requireSettled(transfer)
	})
	t.Run("pruned outcome", func(t *testing.T) {
		f := newFixture(t, querytest.Options{})
		transfer := f.NewTransfer(f.payer, f.payee, 1, setValidity(time.Second))
		f.submitTransfers(f.member, transfer).requireSettled(transfer)
		f.RunRounds(4 * ledger.ReplayGraceBlocks)
		f.submitTransfers(f.nonMember, transfer).requireStatuses(transfer, receipt.StatusPruned)

		reused := f.NewTransfer(f.payer, f.payee, 2, func(other *protocol.Transfer) { other.ID = transfer.ID })
		f.submitTransfers(f.member, reused).requireSettled(reused)
		f.submitTransfers(f.member, transfer).requireStatuses(transfer, receipt.StatusPruned)
	})
}

func TestBusyCarriesRetryHint(t *testing.T) {
	runOnBothNodes(t, func(t *testing.T, f *fixture, node *querytest.Node) {
		transfer := f.NewTransfer(f.payer, f.payee, 1)
		f.Shards[0].Refusal = mempool.ErrBusy
		require.Positive(t, f.submitTransfers(node, transfer).requireStatuses(transfer, receipt.StatusBusy).RetryAfter)

		f.Shards[0].Refusal, f.Shards[1].IsFrozen = nil, true
		f.RunRounds(30)
		require.Contains(t, f.submitTransfers(node, transfer).requireStatuses(transfer, receipt.StatusBusy).Reason, "shard 1 is stalled")
	})
}

func TestStalledShardLeavesCapacityForOthers(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.Shards[0].IsFrozen = true
	addPayees := func(transfer *protocol.Transfer) {
		transfer.Payments = slices.Repeat(transfer.Payments, protocol.MaxPayees)
	}
	for _, reason := range []string{"the stream has reached its limit", "shard 0 has"} {
		stream := f.openStream(f.nonMember, query.StreamOptions{})
		for len(stream.reports) == 0 {
			stream.addTransfers(nil, f.NewTransfer(f.payer, f.payer, 1, addPayees))
		}
		require.Equal(t, receipt.StatusBusy, stream.reports[0].Events[0].Status)
		require.Contains(t, stream.reports[0].Events[0].Reason, reason)
	}
	transfer := f.NewTransfer(f.payee, f.GetAccount(1, 1), 1)
	f.submitTransfers(f.nonMember, transfer).requireSettled(transfer)

	f.World.RunFor(query.MaxTimeout + time.Second)
	for _, node := range f.Nodes {
		require.Zero(t, node.Service.CountEntries())
	}
}

func TestWaitingRequestsSurviveMoveToAnotherCommittee(t *testing.T) {
	f := newFixture(t, querytest.Options{ValidatorCount: 32, ShardCount: 4})
	f.IsReshuffling = true
	isMover := func(node *querytest.Node) bool {
		next, _ := f.Chain.State.NextAssignment.FindShard(node.ID())
		return next != 0
	}
	f.waitUntil(func() bool {
		return f.Chain.State.NextAssignment != nil && slices.ContainsFunc(f.GetMembers(0), isMover)
	})
	index, height := slices.IndexFunc(f.GetMembers(0), isMover), f.Chain.State.GetHead(0).Height+30
	mover, transfer := f.GetMembers(0)[index], f.NewTransfer(f.payer, f.payee, 1)
	after := []protocol.Token{receipt.NewHeightToken(0, 0, height)}
	stream := f.openStream(mover, query.StreamOptions{}).addTransfers(after, transfer)
	f.IsReshuffling = false

	balance, err := awaitResult(f, func(done func(*query.ProvenBalance, error)) {
		mover.Service.GetBalance(f.payer.Public(), after, query.MaxTimeout, done)
	})
	require.NoError(t, err)
	require.Equal(t, height, balance.Height)
	require.False(t, slices.Contains(f.GetMembers(0), mover))
	stream.requireSettled(transfer)
}

func TestEveryTransferSettlesOnceUnderLossAndReshuffles(t *testing.T) {
	runScenario := func(seed uint64) (traceHash uint64) {
		f := newFixture(t, querytest.Options{Seed: seed, ValidatorCount: 16, ShardCount: 4})
		f.IsReshuffling = true
		f.World.SetLinkHook(func(hosttest.Packet) hosttest.Link {
			return hosttest.Link{Delay: 10 * time.Millisecond, Jitter: 100 * time.Millisecond, LossPercent: 10, DuplicatePercent: 10}
		})
		random := f.World.Random()
		var streams []*recorder
		for _, node := range f.Nodes {
			node.RootDelay, node.IsShardFirst = time.Duration(random.IntN(400))*time.Millisecond, random.IntN(2) == 0
			streams = append(streams, f.openStream(node, query.StreamOptions{}))
		}
		transfers := make([]*protocol.Transfer, 200)
		for index := range transfers {
			transfers[index] = f.NewTransfer(protocol.DeriveDevelopmentKey(random.Uint64N(64)), protocol.DeriveDevelopmentKey(64), 1)
			streams[index%len(streams)].addTransfers(nil, transfers[index])
			f.World.RunFor(70 * time.Millisecond)
		}
		for index, transfer := range transfers {
			streams[index%len(streams)].requireSettled(transfer)
		}
		require.GreaterOrEqual(t, len(f.Transitions), 3)
		f.World.SetLinkHook(nil)
		f.IsReshuffling = false
		f.World.RunFor(query.MaxTimeout + time.Second)
		for _, node := range f.Nodes {
			require.Zero(t, node.Service.CountEntries())
		}
		f.requireBalance(f.member, protocol.DeriveDevelopmentKey(64), protocol.Amount(len(transfers)))
		require.Empty(t, f.World.GetHandlerErrors())
		return f.World.GetTraceHash()
	}
	for seed := range uint64(8) {
		require.Equal(t, runScenario(seed), runScenario(seed), "seed %d gives two traces", seed)
	}
}

func TestS10RouterDropsForgedOutcomes(t *testing.T) {
	for name, forge := range map[string]func(*query.Notification){
		"result":         func(n *query.Notification) { n.Events[0].Proof.Outcome.Result = protocol.ResultInsufficientFunds },
		"header":         func(n *query.Notification) { n.Final.Header.Timestamp++ },
		"missing header": func(n *query.Notification) { n.Final = nil },
		"future root":    func(n *query.Notification) { n.Final.Root.Header.Height += 1000 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, querytest.Options{})
			forgeryCount := 0
			for _, member := range f.GetMembers(0) {
				member.EditMessage = func(message host.Message) host.Message {
					if notification, matches := message.(*query.Notification); matches && forgeryCount == 0 {
						forgeryCount++
						notification.Final = new(*notification.Final)
						forge(notification)
					}
					return message
				}
			}
			transfer := f.NewTransfer(f.payer, f.payee, 1)
			stream := f.submitTransfers(f.nonMember, transfer)
			stream.requireSettled(transfer)
			require.NotNil(t, stream.reports[0].Events[0].Proof.State, "the proof is not that of the second member")
		})
	}
}

func TestS7BodyThatOutlivesTheOtherOutcomeIsOnlyRefused(t *testing.T) {
	runOnBothNodes(t, func(t *testing.T, f *fixture, node *querytest.Node) {
		first := f.NewTransfer(f.payer, f.payee, 1)
		second := f.NewTransfer(f.payer, f.payee, 2, func(transfer *protocol.Transfer) {
			transfer.ID, transfer.ValidUntil = first.ID, first.ValidUntil.Add(time.Minute)
		})
		watching := f.openStream(node, query.StreamOptions{WatchOnly: true}).addTransfers(nil, second)
		f.submitTransfers(node, first).requireSettled(first)
		watching.requireStatuses(second, receipt.StatusRefused)
		require.Contains(t, f.submitTransfers(node, second).requireStatuses(second, receipt.StatusRefused).Reason, "already have an outcome")
	})
}
