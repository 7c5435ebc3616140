package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/gateway/gatewaytest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func newOmitter(omittedIDs ...protocol.TransferID) gatewaytest.Omitter {
	return gatewaytest.Omitter{IsOmitted: func(event *salvorav1.PaymentEvent) bool {
		return slices.ContainsFunc(omittedIDs, func(id protocol.TransferID) bool { return id.String() == event.GetTransfer().GetId() })
	}}
}

func (f *fixture) startOmittingGateway(omittedIDs ...protocol.TransferID) (url string) {
	return newOmitter(omittedIDs...).Start(f.t, f.url)
}

// payFromMerchant returns the id of a settled payment to shard 1.
func (f *fixture) payFromMerchant(amount protocol.Amount) protocol.TransferID {
	receipt, err := f.ledger.Pay(f.ctx, f.network.GetAccount(0, 1), f.network.GetAccount(1, 0).Public(), amount)
	require.NoError(f.t, err)
	return receipt.Transfer.ID
}

// executeInOneBlock returns the ids of transfers, whose payers are in shard, once they have reached status or are rejected.
func (f *fixture) executeInOneBlock(shard protocol.ShardID, status client.Status, transfers ...*protocol.Transfer) (ids []protocol.TransferID) {
	f.network.Do(func(simulation *querytest.Network) { simulation.Shards[shard].Queue = transfers })
	for _, transfer := range transfers {
		if _, err := f.ledger.SubmitAndWait(f.ctx, transfer, status); err != nil {
			require.ErrorIs(f.t, err, client.ErrRejected)
		}
		ids = append(ids, transfer.ID)
	}
	return ids
}

// TestFeedRefusesAPageThatOmitsAnEvent omits a credit and an equal debit, so that the balance is unchanged.
func TestFeedRefusesAPageThatOmitsAnEvent(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	url := f.startOmittingGateway(f.payMerchant(0), f.payFromMerchant(5-f.network.Genesis.Parameters.Fee))
	balance, err := f.ledger.GetBalance(f.ctx, f.merchant)
	require.NoError(t, err)
	require.EqualValues(t, protocol.DevelopmentBalance, balance.Amount)

	_, err = f.readFeed(url, protocol.NewGenesisCursor(shardCount))
	require.ErrorIs(t, err, protocol.ErrInvalidProof)
	require.ErrorIs(t, err, client.ErrIncomplete)
}

func TestNoSubsetOfOmittedEventsIsAccepted(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	earlier := f.payMerchant(1)
	start := f.getAccountCursor()
	merchant, local, remote := f.network.GetAccount(0, 1), f.network.GetAccount(0, 0), f.network.GetAccount(1, 0)
	newTransfer := f.network.NewTransfer
	ids := slices.Concat(
		f.executeInOneBlock(1, client.StatusSettled, newTransfer(remote, merchant, 5), newTransfer(remote, merchant, 5)), // One merged credit.
		f.executeInOneBlock(0, client.StatusSettled, newTransfer(local, merchant, 5), newTransfer(merchant, remote, 5-f.network.Genesis.Parameters.Fee),
			newTransfer(merchant, merchant, 5), newTransfer(merchant, remote, protocol.MaxAmount/2)),
	)
	feedEnd, end := f.getAccountCursor(), f.getCursor()
	f.payMerchant(1) // An equal credit after each history's start.
	var reads errgroup.Group
	reads.SetLimit(16)
	for subset := 1; subset < 1<<len(ids); subset++ {
		var omitted []protocol.TransferID
		for index, id := range ids {
			if subset>>index&1 == 1 {
				omitted = append(omitted, id)
			}
		}
		reader := f.newReader(f.startOmittingGateway(omitted...))
		reads.Go(func() error {
			err := reader.WatchPayments(f.ctx, f.merchant, start, func(*client.PaymentPage) error { return fmt.Errorf("subset %b has a page", subset) })
			assert.ErrorIs(t, err, client.ErrIncomplete)
			for _, cursor := range []protocol.FeedCursor{end, feedEnd} {
				_, err = readHistoryPages(f.ctx, reader, f.merchant, cursor, 3)
				assert.ErrorIs(t, err, client.ErrIncomplete, "subset %b", subset)
			}
			return nil
		})
	}
	require.NoError(t, reads.Wait())

	feed, err := f.readFeed(f.url, start)
	require.NoError(t, err)
	require.ElementsMatch(t, ids, feed[:len(ids)])
	for _, cursor := range []protocol.FeedCursor{end, feedEnd} {
		history, err := readHistoryPages(f.ctx, f.newReader(f.url), f.merchant, cursor, 3)
		require.NoError(t, err)
		require.ElementsMatch(t, append(ids, earlier), history)
	}
}

// readHistoryPages passes each cursor through its text, as the history command does, and requires a proved last page.
func readHistoryPages(
	ctx context.Context, reader *client.Gateway, address protocol.Address, cursor protocol.FeedCursor, limit uint32,
) (ids []protocol.TransferID, _ error) {
	for {
		page, err := reader.GetHistory(ctx, address, cursor, limit)
		if err != nil {
			return nil, err
		}
		if ids = append(ids, listIDs(page)...); page.IsBalanceChecked {
			return ids, nil
		}
		if cursor, err = protocol.ParseFeedCursor(page.Cursor.String(), shardCount); err != nil {
			return nil, err
		}
	}
}

func TestHistoryFailsOnlyIfTheBalanceShowsAnOmittedEvent(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	ids := []protocol.TransferID{f.payMerchant(1), f.payFromMerchant(3), f.payMerchant(0)}
	oldCursor := f.getCursor()
	f.payMerchant(1)
	f.payFromMerchant(100)
	for expectedCount, cursor := range map[int]protocol.FeedCursor{3: oldCursor, 5: f.getCursor()} {
		for _, id := range ids {
			_, err := readHistoryPages(f.ctx, f.newReader(f.startOmittingGateway(id)), f.merchant, cursor, 1)
			require.ErrorIs(t, err, protocol.ErrInvalidProof)
			require.ErrorContains(t, err, "has omitted an event")
		}
		history, err := readHistoryPages(f.ctx, f.newReader(f.url), f.merchant, cursor, 1)
		require.NoError(t, err)
		require.Len(t, history, expectedCount)
	}
}

func TestFeedFromTheGenesisFailsForAnOmissionBeforeItsFirstBalance(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	ids, err := f.readFeed(f.startOmittingGateway(f.payMerchant(1)), protocol.NewGenesisCursor(shardCount))
	require.Empty(t, ids)
	require.ErrorIs(t, err, protocol.ErrInvalidProof)
	require.ErrorContains(t, err, "lack credits of 5")
}

func TestFeedFailsIfTheBalanceShowsAnOmittedEvent(t *testing.T) {
	for name, changeBalance := range map[string]func(*fixture){
		"credit": func(f *fixture) { f.payMerchant(1) },
		"debit":  func(f *fixture) { f.payFromMerchant(1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, apitest.Options{})
			f.startGateway()
			url := gatewaytest.Omitter{IsOmitted: func(*salvorav1.PaymentEvent) bool { return true }}.Start(t, f.url)
			var cursors []protocol.FeedCursor
			err := f.newReader(url).WatchPayments(f.ctx, f.merchant, f.getAccountCursor(), func(page *client.PaymentPage) error {
				if cursors = append(cursors, page.Cursor); len(cursors) == 1 {
					changeBalance(f)
				}
				return nil
			})
			require.ErrorIs(t, err, protocol.ErrInvalidProof)
			ids, err := f.readFeed(f.url, cursors[len(cursors)-1])
			require.NoError(t, err)
			require.Len(t, ids, 1, "the last cursor is before the omitted event")
		})
	}
}

func TestFeedRefusesADebitWithAnAlteredAccountPrice(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), f.payFromMerchant(1))
	message, err := f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String()})
	require.NoError(t, err)
	var group protocol.TransferGroup
	require.NoError(t, codec.Decode(message.GetEvents()[0].GetTransferProof(), &group))
	group.Debits[0].AccountPrice++
	message.Events[0].TransferProof = codec.Encode(&group)
	url := f.startFaultyGateway(func(*salvorav1.WatchPaymentsRequest) (*salvorav1.WatchPaymentsResponse, error) { return message, nil })
	ids, err := f.readFeed(url, protocol.NewGenesisCursor(shardCount))
	require.Empty(t, ids)
	require.ErrorContains(t, err, "invalid proof of transfer 0")
}

func TestGatewayThatIsTheOnlyNodeCannotOmitSilently(t *testing.T) {
	for _, procedure := range []string{salvorav1connect.LedgerServiceGetBalanceProcedure, salvorav1connect.LedgerServiceGetHeadsProcedure} {
		t.Run(procedure, func(t *testing.T) {
			f := newFixture(t, apitest.Options{})
			f.startGateway()
			start := f.getAccountCursor()
			omitter := newOmitter(f.payMerchant(1))
			omitter.RefusedProcedure = procedure
			url := omitter.Start(t, f.url)
			ledger := f.newClient(client.Options{URLs: []string{url}, DisableDirect: true})
			if procedure != salvorav1connect.LedgerServiceGetBalanceProcedure { // The check of the cursor then needs no heads.
				_, err := ledger.GetBalance(f.ctx, f.merchant)
				require.NoError(t, err)
			}
			reader, err := ledger.NewGateway(url, 4*time.Second)
			require.NoError(t, err)
			err = reader.WatchPayments(f.ctx, f.merchant, start, func(page *client.PaymentPage) error {
				require.Equal(t, start.GetAccount().AccountTotals, page.Cursor.GetAccount().AccountTotals)
				return nil
			})
			require.ErrorIs(t, err, client.ErrIncomplete)
		})
	}
}

// TestUnsettledCreditDelaysNoOtherEventAndReplacesNone withholds a credit of a stalled committee, which equals a later one.
func TestUnsettledCreditDelaysNoOtherEventAndReplacesNone(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.waitForReadiness(http.StatusOK, "ready")
	before := f.getAccountCursor()
	setStalled := func(isStalled bool) {
		f.network.Do(func(simulation *querytest.Network) { simulation.Shards[1].IsWithheld = isStalled })
	}
	setStalled(true)
	unsettled := f.executeInOneBlock(1, client.StatusCommitted, f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 1), 5))[0]
	f.setShardFrozen(1, true)
	offsets, after := f.getCursor(), f.getAccountCursor()
	settled := f.executeInOneBlock(0, client.StatusCommitted, f.network.NewTransfer(f.network.GetAccount(0, 0), f.network.GetAccount(0, 1), 5))[0]

	_, err := f.readFeed(f.startOmittingGateway(settled), before)
	require.ErrorIs(t, err, client.ErrIncomplete)
	_, err = readHistoryPages(f.ctx, f.newReader(f.startOmittingGateway(settled)), f.merchant, f.getCursor(), 10)
	require.ErrorIs(t, err, client.ErrIncomplete)
	history, err := readHistoryPages(f.ctx, f.newReader(f.url), f.merchant, f.getCursor(), 10)
	require.NoError(t, err)
	require.Equal(t, []protocol.TransferID{settled, unsettled}, history)

	cursors := []protocol.FeedCursor{before, after, offsets}
	for index, cursor := range cursors {
		err := f.newReader(f.url).WatchPayments(f.ctx, f.merchant, cursor, func(page *client.PaymentPage) error {
			if cursors[index] = page.Cursor; len(page.Events) == 0 {
				return nil
			}
			require.Equal(t, []protocol.TransferID{settled}, listIDs(page))
			return errFeedComplete
		})
		require.ErrorIs(t, err, errFeedComplete)
	}
	setStalled(false)
	f.setShardFrozen(1, false)
	f.requireFeed(f.url, cursors[0], unsettled)
	f.requireFeed(f.url, cursors[1], unsettled)
	f.requireFeed(f.url, cursors[2]) // The credit is before its offsets.
}

func TestFeedIsCompleteAcrossASlotMove(t *testing.T) {
	f := newFixture(t, apitest.Options{Options: querytest.Options{MovesSlots: true}})
	f.startGateway()
	starts := make(map[protocol.Address]protocol.FeedCursor)
	for index := range 4 {
		f.merchant = f.network.GetAccount(0, index).Public()
		starts[f.merchant] = f.getAccountCursor()
	}
	var key *protocol.SigningKey
	f.network.Do(func(simulation *querytest.Network) { key = simulation.StartMove() })
	f.merchant = key.Public()
	for f.getAccountCursor().GetAccount().Coverage.Owner == 0 {
		time.Sleep(20 * time.Millisecond)
	}
	require.EqualValues(t, 1, f.getAccountCursor().GetAccount().Coverage.OwnedSince)
	paid := f.payMerchant(1)
	ids, err := f.readFeed(f.url, starts[f.merchant])
	require.NoError(t, err)
	require.Equal(t, paid, ids[len(ids)-1])
	_, err = f.readFeed(f.startOmittingGateway(ids[0]), starts[f.merchant])
	require.ErrorIs(t, err, client.ErrIncomplete)

	receipt, err := f.ledger.Pay(f.ctx, key, f.merchant, 1)
	require.NoError(t, err)
	_, err = f.readFeed(f.url, starts[f.merchant]) // ReadDebits waits only 2 s for a gateway that lags.
	require.NoError(t, err)
	count := protocol.DebitIndex(f.getAccountCursor().GetAccount().DebitCount)
	var debits []client.PaymentEvent
	require.NoError(t, f.newReader(f.url).ReadDebits(f.ctx, f.merchant, 1, count, func(page []client.PaymentEvent) error {
		debits = append(debits, page...)
		return nil
	}))
	require.Len(t, debits, int(count))
	require.Equal(t, []any{receipt.Transfer.ID, protocol.ShardID(1), protocol.ShardID(0)}, []any{debits[0].Transfer.ID, debits[0].Shard, debits[count-1].Shard})
	err = f.newReader(f.url).ReadDebits(f.ctx, f.merchant, 1, count+1, func([]client.PaymentEvent) error { return nil })
	require.ErrorIs(t, err, client.ErrIncomplete)
}

func TestIdleCursorOutlastsTheRetention(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.retention = 500 * time.Millisecond
	f.startGateway()
	cursor := f.getAccountCursor()
	f.waitUntilPruned()
	f.requireFeed(f.url, cursor)
}

func TestCursorOfAnotherAccountIsRefused(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	cursor := f.getAccountCursor()
	f.merchant = f.network.GetAccount(0, 0).Public()
	_, err := f.readFeed(f.url, cursor)
	require.ErrorIs(t, err, protocol.ErrInvalidCursor)
	_, err = f.readHistory(cursor)
	require.ErrorIs(t, err, protocol.ErrInvalidCursor)
}

func TestFeedBlamesNoMissingEventOnAGapThatItHasProvedEmpty(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.retention = 3 * time.Second
	f.startGateway()
	f.waitUntilPruned()
	transfer := f.network.NewTransfer(f.network.GetAccount(0, 0), f.network.GetAccount(0, 1), 1)
	pageCount := 0
	err := f.newReader(f.startOmittingGateway(transfer.ID)).WatchPayments(f.ctx, f.merchant, protocol.NewGenesisCursor(shardCount), func(*client.PaymentPage) (err error) {
		if pageCount++; pageCount == 3 {
			_, err = f.ledger.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
		}
		return err
	})
	require.ErrorIs(t, err, client.ErrIncomplete)
	require.NotContains(t, err.Error(), "lacks heights 1 to") // A slow reader may meet a later gap.
}
