package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// memoryJournal implements client.Journal.
type memoryJournal struct {
	mutex   sync.Mutex
	records [][]byte
}

func (j *memoryJournal) ReadRecords() ([][]byte, error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return slices.Clone(j.records), nil
}

func (j *memoryJournal) AppendRecord(record []byte) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.records = append(j.records, record)
	return nil
}

// orderNetwork is a network whose archive can be switched off. Its payer starts in shard 0.
type orderNetwork struct {
	*apitest.Network
	t            *testing.T
	payer, payee *protocol.SigningKey

	isArchivePruned     atomic.Bool
	areHeadsUnavailable atomic.Bool
	segmentCount        atomic.Int64
	balanceCount        atomic.Int64
	balanceDelay        atomic.Int64 // In nanoseconds.
}

func newOrderNetwork(t *testing.T, options apitest.Options) *orderNetwork {
	t.Parallel()
	n := &orderNetwork{t: t}
	options.WrapHandler = func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch request.URL.Path {
			case salvorav1connect.LedgerServiceGetBalanceProcedure:
				n.balanceCount.Add(1)
				time.Sleep(time.Duration(n.balanceDelay.Load()))
			case salvorav1connect.LedgerServiceGetHeadsProcedure:
				if n.areHeadsUnavailable.Load() {
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
			case salvorav1connect.ArchiveServiceGetSegmentProcedure:
				if n.segmentCount.Add(1); n.isArchivePruned.Load() {
					_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeNotFound, errors.New("pruned")))
					return
				}
			}
			next.ServeHTTP(writer, request)
		})
	}
	n.Network = apitest.NewNetwork(t, options)
	n.payer, n.payee = n.GetAccount(0, 0), n.GetAccount(1, 0)
	return n
}

func (n *orderNetwork) newClient() *client.Client {
	return apitest.NewClient(n.t, client.Options{Genesis: n.Genesis})
}

// newPayer returns a Payer with a new client, as in another process. journal may be nil.
func (n *orderNetwork) newPayer(journal client.Journal) *client.Payer {
	payer := n.newClient().NewPayer(n.payer, client.PayerOptions{Journal: journal})
	n.t.Cleanup(func() { require.NoError(n.t, payer.Close()) })
	return payer
}

func (n *orderNetwork) newOrder(name string, amount protocol.Amount) client.Order {
	return client.Order{Name: name, Payments: []protocol.Payment{{Payee: n.payee.Public(), Amount: amount}}}
}

func (n *orderNetwork) payOrder(payer *client.Payer, order client.Order, expected error) client.OrderResult {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	result, err := payer.PayOrder(ctx, order, client.StatusSettled)
	require.ErrorIs(n.t, err, expected)
	return result
}

func (n *orderNetwork) requireDebitCount(expected protocol.DebitIndex) {
	n.t.Helper()
	balance, err := n.newClient().GetBalance(n.t.Context(), n.payer.Public())
	require.NoError(n.t, err)
	require.Equal(n.t, expected, balance.DebitCount)
}

// executeOrder runs a round with a transfer of the order with name, which is valid for one more second.
func executeOrder(t *testing.T, simulation *querytest.Network, shard protocol.ShardID, payer *protocol.SigningKey, name string, amount protocol.Amount) {
	transfer := simulation.NewTransfer(payer, simulation.GetAccount(1, 0), amount, func(transfer *protocol.Transfer) {
		transfer.ID, transfer.AnchorTime = client.ComputeOrderID(name), protocol.GetAnchorTime(simulation.Chain.State.Timestamp.Add(time.Second))
	})
	require.NoError(t, simulation.Shards[shard].QueueTransfer(transfer))
	simulation.RunRounds(2)
}

// newPrunedOrderNetwork has executed the orders "paid" and "rejected", and has pruned their replay records.
func newPrunedOrderNetwork(t *testing.T) *orderNetwork {
	return newOrderNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound}, Age: prunedAge + 5*time.Second,
		RunPast: func(simulation *querytest.Network) {
			executeOrder(t, simulation, 0, simulation.GetAccount(0, 0), "paid", 5)
			executeOrder(t, simulation, 0, simulation.GetAccount(0, 0), "rejected", 2*initialBalance)
		},
	})
}

func TestOrderIsNotPaidAgainAfterItsReplayRecordIsPruned(t *testing.T) {
	n := newPrunedOrderNetwork(t)
	n.Do(func(simulation *querytest.Network) {
		_, found := simulation.Shards[0].GetState().GetOutcome(n.payer.Public(), protocol.ComputeTransferKey(n.payer.Public(), client.ComputeOrderID("paid")))
		require.False(t, found)
	})
	repeated := n.payOrder(n.newPayer(nil), n.newOrder("paid", 5), nil)
	require.True(t, repeated.IsRepeat)
	require.EqualValues(t, 1, repeated.DebitIndex)
	_, err := n.newClient().ProvePayment(t.Context(), repeated.Transfer)
	require.NoError(t, err)

	referenced := n.newOrder("paid", 5)
	referenced.Reference = []byte("other")
	n.payOrder(n.newPayer(nil), referenced, client.ErrConflict)
	n.payOrder(n.newPayer(nil), n.newOrder("paid", 6), client.ErrConflict)
	n.payOrder(n.newPayer(nil), n.newOrder("rejected", 2*initialBalance), client.ErrRejected)
	n.payOrder(n.newPayer(nil), n.newOrder("rejected", 5), client.ErrConflict)
	n.requireDebitCount(2)

	unpaid, err := n.newPayer(nil).FindOrder(t.Context(), n.newOrder("unpaid", 5))
	require.NoError(t, err)
	require.Equal(t, client.StatusUnknown, unpaid.Status)
	require.False(t, n.payOrder(n.newPayer(nil), n.newOrder("unpaid", 5), nil).IsRepeat)
	debits, err := n.newPayer(nil).ListDebits(t.Context(), time.Time{})
	require.NoError(t, err)
	require.Len(t, debits, 3)
	require.Equal(t, client.ComputeOrderID("unpaid"), debits[2].Transfer.ID)
}

func TestOrderWithoutItsDebitsStopsUnlessItsCreationTimeExcludesThem(t *testing.T) {
	n := newPrunedOrderNetwork(t)
	order := n.newOrder("new", 5)
	order.CreatedAt = time.Now().Add(-time.Minute)
	journal := new(memoryJournal)
	scanning := n.newPayer(journal)
	result, err := scanning.FindOrder(t.Context(), order)
	require.NoError(t, errors.Join(err, scanning.Close()))
	require.Equal(t, client.StatusUnknown, result.Status)

	n.isArchivePruned.Store(true)
	_, err = n.newPayer(journal).PayOrder(t.Context(), n.newOrder("paid", 5), client.StatusSettled)
	unchecked, isUnchecked := errors.AsType[*client.UncheckedOrderError](err)
	require.True(t, isUnchecked, err)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.EqualValues(t, []protocol.DebitIndex{1, 2}, []protocol.DebitIndex{unchecked.FirstMissing, unchecked.LastMissing})
	require.Regexp(t, "gateway.*creation time", err.Error())
	n.payOrder(n.newPayer(nil), order, client.ErrOutcomeUnknown)
	n.requireDebitCount(2)

	segmentCount := n.segmentCount.Load()
	n.payOrder(n.newPayer(journal), order, nil) // The journal shows that both debits are older.
	recent, random, future := n.newOrder("recent", 5), n.newOrder("random", 5), n.newOrder("future", 5)
	recent.CreatedAt, random.IsNew, future.CreatedAt = time.Now(), true, time.Now().Add(time.Minute)
	n.payOrder(n.newPayer(nil), recent, nil)
	n.payOrder(n.newPayer(nil), random, nil)
	n.payOrder(n.newPayer(nil), future, client.ErrInvalidOrder)
	n.payOrder(n.newPayer(nil), n.newOrder("", 5), client.ErrInvalidOrder)
	require.Equal(t, segmentCount, n.segmentCount.Load())

	recent.CreatedAt = recent.CreatedAt.Add(-time.Second) // The anchor differs, and the ledger's outcome identifies the order.
	require.True(t, n.payOrder(n.newPayer(nil), recent, nil).IsRepeat)
	recent.Payments[0].Amount++
	n.isArchivePruned.Store(false)
	n.payOrder(n.newPayer(nil), recent, client.ErrConflict)
	n.requireDebitCount(5)
}

// failingJournal fails its first read.
type failingJournal struct {
	memoryJournal
	readCount atomic.Int64
}

func (j *failingJournal) ReadRecords() ([][]byte, error) {
	if j.readCount.Add(1) == 1 {
		return nil, fs.ErrClosed
	}
	return j.memoryJournal.ReadRecords()
}

func TestJournalIsReadAgainAfterAFailure(t *testing.T) {
	n, journal := newPrunedOrderNetwork(t), new(failingJournal)
	payer := n.newClient().NewPayer(n.payer, client.PayerOptions{Journal: journal})
	for index := 0; journal.readCount.Load() < 2; index++ {
		require.Less(t, index, 100)
		n.payOrder(payer, n.newOrder(fmt.Sprint(index), 1), nil)
	}
	require.ErrorIs(t, payer.Close(), fs.ErrClosed)
}

func TestDamagedJournalCostsOnlyADownload(t *testing.T) {
	n := newPrunedOrderNetwork(t)
	complete := new(memoryJournal)
	for _, name := range []string{"first", "second"} {
		payer := n.newPayer(complete)
		n.payOrder(payer, n.newOrder(name, 5), nil)
		require.NoError(t, payer.Close())
	}
	last := len(complete.records) - 1
	flipped := slices.Clone(complete.records[last])
	flipped[len(flipped)/2] ^= 1
	foreign := new(memoryJournal)
	other := n.newClient().NewPayer(n.GetAccount(0, 1), client.PayerOptions{Journal: foreign})
	n.payOrder(other, n.newOrder("second", 6), nil)
	require.NoError(t, other.Close())

	for name, records := range map[string][][]byte{
		"rolled back": complete.records[:last], "without its start": complete.records[last:], "foreign": foreign.records,
		"corrupt": append(slices.Clone(complete.records[:last]), flipped, complete.records[last][:40], nil),
	} {
		payer, segmentCount := n.newPayer(&memoryJournal{records: slices.Clone(records)}), n.segmentCount.Load()
		for _, order := range []string{"paid", "first", "second"} {
			require.True(t, n.payOrder(payer, n.newOrder(order, 5), nil).IsRepeat, name)
		}
		_, err := payer.ListDebits(t.Context(), time.Time{})
		require.NoError(t, err)
		require.Greater(t, n.segmentCount.Load(), segmentCount, name)
	}
	n.isArchivePruned.Store(true)
	payer := n.newPayer(complete)
	require.True(t, n.payOrder(payer, n.newOrder("paid", 5), nil).IsRepeat)
	require.False(t, n.payOrder(payer, n.newOrder("third", 5), nil).IsRepeat)
	n.requireDebitCount(5)
}

func TestArchiveScanFollowsASlotMove(t *testing.T) {
	var moved *protocol.SigningKey
	var createdAt time.Time
	n := newOrderNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound, MovesSlots: true}, Age: prunedAge + 40*time.Second,
		RunPast: func(simulation *querytest.Network) {
			createdAt = simulation.Chain.State.Timestamp.Time()
			for index := range 4 {
				executeOrder(t, simulation, 0, simulation.GetAccount(0, index), "before", 5)
			}
			moved = simulation.StartMove()
			simulation.RunRounds(20)
			executeOrder(t, simulation, 1, moved, "after", 5)
		},
	})
	n.payer = moved
	balance, err := n.newClient().GetBalance(t.Context(), moved.Public())
	require.NoError(t, err)
	require.EqualValues(t, 1, balance.Shard)
	for _, name := range []string{"before", "after"} {
		order := n.newOrder(name, 5)
		order.CreatedAt = createdAt
		require.True(t, n.payOrder(n.newPayer(nil), order, nil).IsRepeat)
	}
	n.payOrder(n.newPayer(nil), n.newOrder("unpaid", 5), nil)
	n.requireDebitCount(balance.DebitCount + 1)
}

func TestConcurrentPayersConvergeWithSharedReads(t *testing.T) {
	const orderCount = 300
	n := newOrderNetwork(t, apitest.Options{Age: time.Second})
	var calls errgroup.Group
	var indexes [3][orderCount]protocol.DebitIndex
	for process := range indexes {
		payer := n.newPayer(nil)
		for index := range orderCount {
			calls.Go(func() error {
				result, err := payer.PayOrder(t.Context(), n.newOrder(fmt.Sprint(index), 5), client.StatusSettled)
				indexes[process][index] = result.DebitIndex
				return err
			})
		}
		time.Sleep(60 * time.Millisecond) // The next process gets another anchor.
	}
	require.NoError(t, calls.Wait())
	require.Equal(t, indexes[0], indexes[1])
	require.Equal(t, indexes[0], indexes[2])
	require.Less(t, n.balanceCount.Load(), int64(orderCount/2))
	n.requireDebitCount(orderCount)
}

func TestExpiredOrderIsCheckedAndSignedAgain(t *testing.T) {
	n := newPrunedOrderNetwork(t)
	n.Do(func(simulation *querytest.Network) { simulation.Shards[0].Refusal = ingress.BusyOverloaded })
	order := n.newOrder("delayed", 5)
	order.CreatedAt = time.Now().Add(-8 * time.Second) // The first anchor is 30 s earlier.
	firstExpiry := protocol.NewTimestamp(order.CreatedAt.Add(protocol.ExecutionWindow - orders.CreationMargin))
	time.AfterFunc(time.Until(firstExpiry.Time())+time.Second, func() {
		n.Do(func(simulation *querytest.Network) { simulation.Shards[0].Refusal = 0 })
	})
	result := n.payOrder(n.newPayer(nil), order, nil)
	require.Greater(t, result.Transfer.GetValidUntil(), firstExpiry)
	require.False(t, result.IsRepeat)
	n.requireDebitCount(3)
}

func TestOrderIsNotSignedWithAnOldProof(t *testing.T) {
	n := newOrderNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound}, Age: orders.MaxProofAge + 2*time.Second,
		RunPast: func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = true },
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	result, err := n.newPayer(nil).PayOrder(ctx, n.newOrder("stalled", 5), client.StatusCommitted)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Nil(t, result.Transfer)
}

func TestOrderAllowsAnAccountPriceOnlyForANewPayee(t *testing.T) {
	n := newOrderNetwork(t, apitest.Options{Options: querytest.Options{Fee: 1, AccountPrice: 1000}})
	payer, absent := n.newPayer(nil), protocol.NewSigningKey([32]byte{7})
	order := n.newOrder("small", 5)
	order.Payments = append(order.Payments, protocol.Payment{Payee: absent.Public(), Amount: 5})
	result, err := payer.PayOrder(t.Context(), order, client.StatusSettled)
	require.Equal(t, &client.ChargeError{Required: 1002, Limit: 2}, err)
	require.Nil(t, result.Transfer)
	_, err = n.newClient().Pay(t.Context(), n.payer, absent.Public(), 5)
	require.Equal(t, &client.ChargeError{Required: 1001, Limit: 1}, err)
	_, err = n.newClient().NewTransferWithCharge(n.payer, 1, nil, order.Payments...)
	require.Equal(t, &client.ChargeError{Required: 2, Limit: 1}, err)

	order.MaxCharge = 5000
	require.EqualValues(t, 1002, n.payOrder(payer, order, nil).Transfer.MaxCharge)
	order.MaxCharge = 0
	require.True(t, n.payOrder(n.newPayer(nil), order, nil).IsRepeat)
	order.Name, order.MaxCharge = "again", 5000
	require.EqualValues(t, 2, n.payOrder(payer, order, nil).Transfer.MaxCharge)
	balance, err := n.newClient().GetBalance(t.Context(), n.payer.Public())
	require.NoError(t, err)
	require.EqualValues(t, initialBalance-20-1004, balance.Amount)

	n.payer = absent // It has 10, which is below the account price.
	n.payOrder(n.newPayer(nil), n.newOrder("unfunded", 1), client.ErrFeeNotCovered)
}

func TestOrderNeedsOneAccountProofOnASlowLink(t *testing.T) {
	n := newOrderNetwork(t, apitest.Options{Options: querytest.Options{Round: time.Second}}) // A read then times out after 6 s.
	n.balanceDelay.Store(int64(1100 * time.Millisecond))                                     // Longer than a proof is reused.
	n.payOrder(n.newPayer(nil), n.newOrder("order", 1), nil)
	require.EqualValues(t, 1, n.balanceCount.Load())
}

func TestS11ReadReflectsACommitThatAnotherClientHasSent(t *testing.T) {
	n := newOrderNetwork(t, apitest.Options{Age: time.Second})
	n.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsWithheld = true })
	order := n.newOrder("unsettled", 5)
	paid, err := n.newPayer(nil).PayOrder(t.Context(), order, client.StatusCommitted)
	require.NoError(t, err)
	proof, err := n.newClient().ProvePayment(t.Context(), paid.Transfer)
	require.NoError(t, err)

	var reads []func(context.Context) (client.Balance, error)
	addRead := func(c *client.Client, after ...protocol.Token) {
		reads = append(reads, func(ctx context.Context) (client.Balance, error) {
			return c.GetBalance(ctx, n.payee.Public(), after...)
		})
	}
	for _, learnCommit := range []func(*client.Payer) ([]protocol.Token, error){
		func(payer *client.Payer) ([]protocol.Token, error) {
			found, err := payer.FindOrder(t.Context(), order)
			return found.Tokens, err
		},
		func(payer *client.Payer) ([]protocol.Token, error) {
			debits, err := payer.ListDebits(t.Context(), time.Time{})
			require.NoError(t, err)
			return payer.ReadTokens(t.Context(), debits[0].Transfer.Payments...)
		},
		func(payer *client.Payer) ([]protocol.Token, error) {
			for timeout := time.Second; ; timeout *= 2 { // The timeout must end the wait for the settlement.
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				repeated, err := payer.PayOrder(ctx, order, client.StatusSettled)
				if cancel(); !errors.Is(err, client.ErrOutcomeUnknown) {
					require.ErrorIs(t, err, client.ErrNotSettled)
					return repeated.Tokens, nil
				}
			}
		},
	} {
		c := n.newClient()
		payer := c.NewPayer(n.payer, client.PayerOptions{})
		tokens, err := learnCommit(payer)
		require.NoError(t, errors.Join(err, payer.Close()))
		addRead(c)
		addRead(n.newClient(), tokens...)
	}
	checking := n.newClient()
	_, err = checking.CheckPayment(t.Context(), proof)
	require.NoError(t, err)
	addRead(checking)

	for index, readBalance := range reads {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		_, err := readBalance(ctx)
		cancel()
		assert.Error(t, err, "read %d has not waited for the credit", index)
	}
	n.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsWithheld = false })
	for _, readBalance := range reads {
		balance, err := readBalance(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, initialBalance+5, balance.Amount)
	}
}

func TestRepeatedOrderIsNotCommittedWithoutTokens(t *testing.T) {
	n := newOrderNetwork(t, apitest.Options{Age: time.Second})
	payer, order := n.newPayer(nil), n.newOrder("order", 5)
	n.payOrder(payer, order, nil)
	n.areHeadsUnavailable.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	found, err := payer.FindOrder(ctx, order)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Equal(t, client.StatusUnknown, found.Status)
}

func TestCanceledOrderIsNotSigned(t *testing.T) {
	n := newOrderNetwork(t, apitest.Options{})
	order := n.newOrder("first", 5)
	order.CanceledBy = client.ComputeOrderID("cancellation")
	n.payOrder(n.newPayer(nil), order, nil)
	outdated := n.newPayer(nil)
	_, err := outdated.ListDebits(t.Context(), time.Time{})
	require.NoError(t, err)
	cancellation := n.payOrder(n.newPayer(nil), n.newOrder("cancellation", 1), nil)
	require.True(t, n.payOrder(n.newPayer(nil), order, nil).IsRepeat)
	order.Name = "second"
	require.Nil(t, n.payOrder(n.newPayer(nil), order, client.ErrOrderCanceled).Transfer)
	require.LessOrEqual(t, n.payOrder(outdated, order, nil).Transfer.AnchorTime, cancellation.Timestamp)
}

func TestOrderIsRefusedOnlyByAProofFromAfterItsStart(t *testing.T) {
	n := newOrderNetwork(t, apitest.Options{Options: querytest.Options{Fee: 1}})
	ledger, order := n.newClient(), n.newOrder("free", 5)
	order.HasMaxCharge = true
	for key, expected := range map[*protocol.SigningKey]string{n.payer: "the max charge is 0", protocol.NewSigningKey([32]byte{7}): client.ErrFeeNotCovered.Error()} {
		payer, startTime := ledger.NewPayer(key, client.PayerOptions{}), time.Now()
		_, err := payer.PayOrder(t.Context(), order, client.StatusCommitted)
		require.ErrorContains(t, errors.Join(err, payer.Close()), expected)
		require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
		require.Greater(t, ledger.GetRootBlock().Timestamp, protocol.NewTimestamp(startTime.Add(simplex.MaxTimestampLead)))
	}
}

func TestEqualBytesOfAnEarlierCallAreARepeat(t *testing.T) {
	n := newPrunedOrderNetwork(t)
	order := n.newOrder("same", 5)
	order.CreatedAt = time.Now() // A payer that knows no debit takes the anchor from it.
	first := n.payOrder(n.newPayer(nil), order, nil)
	second := n.payOrder(n.newPayer(nil), order, nil)
	require.Equal(t, []bool{false, true}, []bool{first.IsRepeat, second.IsRepeat})
}
