package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/protocol"
)

// gatewayFixture is a cluster and a gateway, in processes of their own.
type gatewayFixture struct {
	t         *testing.T
	ctx       context.Context
	directory string
	address   string
	process   *exec.Cmd
	ledger    *client.Client
	reader    *client.Gateway
}

func newGatewayFixture(t *testing.T, clusterFlags ...string) *gatewayFixture {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	f := &gatewayFixture{t: t, ctx: ctx, directory: newClusterDirectory(t), address: "127.0.0.1:0"}
	arguments := []string{"cluster", "up", "--dir", f.directory, "--validators", "8", "--committees", "2", "--accounts", "100", "--epoch", "10s"}
	clitest.RunCommand(t, append(arguments, clusterFlags...)...)
	c, err := cluster.Open(f.directory)
	require.NoError(t, err)
	f.ledger = apitest.NewClient(t, client.Options{Genesis: c.Genesis})
	f.startGateway()
	f.reader, err = f.ledger.NewGateway("http://"+f.address, time.Minute)
	require.NoError(t, err)
	return f
}

// startCommand starts command, and kills it after the test if it still runs.
func startCommand(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
}

func (f *gatewayFixture) startGateway() {
	f.process = clitest.NewCommand(f.t, "gateway", "--dir", f.directory, "--listen", f.address)
	log, err := f.process.StderrPipe()
	require.NoError(f.t, err)
	startCommand(f.t, f.process)
	line, err := bufio.NewReader(log).ReadString('\n')
	require.NoError(f.t, err)
	require.Contains(f.t, line, "gateway started")
	f.address = regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(line)
}

// restartGateway returns the exit status of the stopped process.
func (f *gatewayFixture) restartGateway(signal syscall.Signal) error {
	const downtime = time.Second
	require.NoError(f.t, f.process.Process.Signal(signal))
	err := f.process.Wait()
	time.Sleep(downtime)
	f.startGateway()
	return err
}

func (f *gatewayFixture) waitUntil(description string, condition func() bool) {
	require.Eventually(f.t, condition, time.Minute, 20*time.Millisecond, description)
}

// payInRing lets each of keys pay the next until stop is closed, and returns the receipts.
func (f *gatewayFixture) payInRing(keys []*protocol.SigningKey, stop <-chan struct{}) (receipts []client.Receipt, err error) {
	const interval = time.Second / 400 // Twice the rate from which slots move.
	var unresolved sync.WaitGroup
	for index, startTime := 0, time.Now(); ; index++ {
		select {
		case <-stop:
			unresolved.Wait()
			return receipts, nil
		case <-time.After(time.Until(startTime.Add(time.Duration(index) * interval))):
		}
		payment := protocol.Payment{Payee: keys[(index+1)%len(keys)].Public(), Amount: 1}
		transfer, err := f.ledger.NewTransfer(keys[index%len(keys)], fmt.Appendf(nil, "invoice %d", index), payment)
		if err != nil {
			return nil, err
		}
		unresolved.Add(1)
		err = f.ledger.Submit(f.ctx, transfer, func(receipt client.Receipt) {
			if receipt.Done {
				receipts = append(receipts, receipt)
				unresolved.Done()
			}
		})
		if err != nil {
			return nil, err
		}
	}
}

// readFeed follows address from the genesis until isComplete accepts the cursor.
func (f *gatewayFixture) readFeed(address protocol.Address, isComplete func(protocol.FeedCursor) bool) (events []client.PaymentEvent, err error) {
	errComplete := errors.New("the feed is complete")
	err = f.reader.WatchPayments(f.ctx, address, protocol.NewGenesisCursor(2), func(page *client.PaymentPage) error {
		events = append(events, page.Events...)
		if isComplete(page.Cursor) {
			return errComplete
		}
		return nil
	})
	if errors.Is(err, errComplete) {
		return events, nil
	}
	return nil, err
}

// readHistory returns the events before cursor, oldest first.
func (f *gatewayFixture) readHistory(address protocol.Address, cursor protocol.FeedCursor) (events []client.PaymentEvent) {
	for cursor != nil {
		page, err := f.reader.GetHistory(f.ctx, address, cursor, 333)
		require.NoError(f.t, err)
		events, cursor = append(events, page.Events...), page.Cursor
	}
	slices.Reverse(events)
	return events
}

func TestFeedGapFeedEqualsHistoryAcrossReshuffleSlotMoveAndRestarts(t *testing.T) {
	f := newGatewayFixture(t)
	var keys []*protocol.SigningKey
	for index := uint64(0); len(keys) < 6; index++ {
		if key := protocol.DeriveDevelopmentKey(index); f.ledger.GetShard(key.Public()) == 0 {
			keys = append(keys, key)
		}
	}
	var watchers, load errgroup.Group
	var end atomic.Pointer[client.Heads]
	feeds := make([][]client.PaymentEvent, len(keys))
	for index, key := range keys {
		watchers.Go(func() (err error) {
			feeds[index], err = f.readFeed(key.Public(), func(cursor protocol.FeedCursor) bool {
				return end.Load() != nil && cursor.GetAccount().Coverage.CoversAll(end.Load().Headers)
			})
			return err
		})
	}
	var receipts []client.Receipt
	loadCtx, stopLoad := context.WithCancel(f.ctx)
	defer stopLoad()
	load.Go(func() (err error) {
		receipts, err = f.payInRing(keys, loadCtx.Done())
		return err
	})

	status, err := f.ledger.GetNetworkStatus(f.ctx, false)
	require.NoError(t, err)
	f.waitUntil("a reshuffle", func() bool { return uint64(f.ledger.GetCheckpoint().Epoch) > status.GetEpoch() })
	require.NoError(t, f.restartGateway(syscall.SIGTERM))
	f.waitUntil("a payment from a moved slot", func() bool {
		return slices.ContainsFunc(keys, func(key *protocol.SigningKey) bool { return f.ledger.GetShard(key.Public()) == 1 })
	})
	require.EqualError(t, f.restartGateway(syscall.SIGKILL), "signal: killed")
	stopLoad()
	require.NoError(t, load.Wait())
	cursor, err := f.ledger.GetFeedCursor(f.ctx)
	require.NoError(t, err)
	heads, err := f.ledger.GetHeads(f.ctx)
	require.NoError(t, err)
	end.Store(heads)
	require.NoError(t, watchers.Wait())
	require.EqualError(t, f.restartGateway(syscall.SIGKILL), "signal: killed")

	for index, key := range keys {
		feed, history := feeds[index], f.readHistory(key.Public(), cursor)
		requireEventsMatchReceipts(t, key.Public(), feed, receipts)
		// Only the order within a shard is defined.
		compareShards := func(a, b client.PaymentEvent) int { return int(a.Shard) - int(b.Shard) }
		slices.SortStableFunc(feed, compareShards)
		slices.SortStableFunc(history, compareShards)
		require.Equal(t, history, feed)
	}
	t.Logf("compared %d transfers", len(receipts))
}

func requireEventsMatchReceipts(t *testing.T, address protocol.Address, events []client.PaymentEvent, receipts []client.Receipt) {
	expected, actual := make(map[protocol.Hash]int), make(map[protocol.Hash]int)
	for _, receipt := range receipts {
		require.Equal(t, client.StatusSettled, receipt.Status)
		if transfer := receipt.Transfer; transfer.Payer == address || transfer.Payments[0].Payee == address {
			expected[transfer.BodyHash()]++
		}
	}
	for _, event := range events {
		actual[event.Transfer.BodyHash()]++
	}
	require.Equal(t, expected, actual)
}

func TestHistoryAndWatchPrintReferenceAsText(t *testing.T) {
	t.Parallel()
	const reference, escaped = "\x1b[2J\n\u202e\u009b\xff\"é", `\x1b[2J\n\u202e\u009b\xff\"é`
	f := newGatewayFixture(t)
	key, payee := protocol.DeriveDevelopmentKey(0), protocol.Address(protocol.DeriveDevelopmentKey(1).Public())
	payer := protocol.Address(key.Public())
	transfer, err := f.ledger.NewTransfer(key, []byte(reference), protocol.Payment{Payee: payee, Amount: 25})
	require.NoError(t, err)
	_, err = f.ledger.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
	require.NoError(t, err)
	rejection, err := f.ledger.Pay(f.ctx, key, payee, protocol.MaxAmount/2)
	require.ErrorIs(t, err, client.ErrRejected)
	addFlags := func(arguments ...string) []string {
		return append(arguments, "--genesis", getGenesisPath(f.directory), "--gateway", "http://"+f.address)
	}
	after := "--after=" + rejection.Tokens[0].String()

	output := string(clitest.RunCommand(t, addFlags("history", after, payee.String())...))
	require.Equal(t, fmt.Sprintf("  received 25 from %s  id %s  reference \"%s\"\nOpening balance: %d\n", payer, transfer.ID, escaped, protocol.DevelopmentBalance),
		output[len("2006-01-02T15:04:05Z"):])
	type page struct {
		Events []struct{ Status, Sent, Received, Payer, Reference string }
		Cursor string
	}
	newest := clitest.RunJSONCommand[page](t, addFlags("history", after, "--limit", "1", payer.String())...)
	require.Equal(t, []string{"rejected", "0"}, []string{newest.Events[0].Status, newest.Events[0].Sent})
	require.Contains(t, string(clitest.RunCommand(t, addFlags("history", "--cursor", newest.Cursor, payer.String())...)), "sent 25 to "+payee.String())
	clitest.RequireFailure(t, `invalid cursor "yesterday"`, addFlags("watch", "--cursor", "yesterday", payee.String())...)

	watch := clitest.NewCommand(t, addFlags("watch", "--cursor", "genesis", "--json", payee.String())...)
	lines, err := watch.StdoutPipe()
	require.NoError(t, err)
	startCommand(t, watch)
	var first page
	for decoder := json.NewDecoder(lines); len(first.Events) == 0; {
		require.NoError(t, errors.Join(decoder.Decode(&first), f.ctx.Err()))
	}
	require.Equal(t, []string{"25", payer.String(), escaped}, []string{first.Events[0].Received, first.Events[0].Payer, first.Events[0].Reference})
	require.NoError(t, watch.Process.Signal(syscall.SIGINT))
	require.NoError(t, watch.Wait())
}
