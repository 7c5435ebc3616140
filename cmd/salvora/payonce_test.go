package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// exactlyOnceFixture has one payer's key in three directories, which share nothing else.
type exactlyOnceFixture struct {
	*gatewayFixture
	key         *protocol.SigningKey
	directories []string
	random      *rand.Rand
	// orders and rows hold the payee, the amount and the reference of each payment.
	orders, rows [][3]string

	killCount, deletionCount, rollbackCount atomic.Int64
}

func newExactlyOnceFixture(t *testing.T, orderCount, rowCount int) *exactlyOnceFixture {
	f := &exactlyOnceFixture{gatewayFixture: newGatewayFixture(t), key: protocol.DeriveDevelopmentKey(0), random: rand.New(rand.NewPCG(1, 2))}
	f.ctx = t.Context()
	newPayment := func(index int, reference string) [3]string {
		return [3]string{protocol.Address{2, byte(index % 50)}.String(), strconv.Itoa(1 + index%3), reference}
	}
	text := []byte("to,amount,reference\n")
	for index := range orderCount {
		f.orders = append(f.orders, newPayment(index, fmt.Sprint("order ", index)))
	}
	for index := range rowCount { // Some rows are equal, and some differ only in their amounts.
		f.rows = append(f.rows, newPayment(index, fmt.Sprint("row ", index%(rowCount/4))))
		text = append(text, strings.Join(f.rows[index][:], ",")+"\n"...)
	}
	for range 3 {
		directory := t.TempDir()
		clitest.RunCommand(t, "key", "development", "--index", "0", "--out", filepath.Join(directory, "payer.json"))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "rows.csv"), text, 0o600))
		f.directories = append(f.directories, directory)
	}
	return f
}

func (f *exactlyOnceFixture) newCommand(directory string, arguments ...string) *exec.Cmd {
	command := clitest.NewCommand(f.t, slices.Concat([]string{"pay", "--genesis", getGenesisPath(f.directory), "--key", "payer.json"}, arguments)...)
	command.Dir, command.Env = directory, append(command.Env, "HOME="+filepath.Join(directory, "home"), "XDG_CONFIG_HOME=")
	return command
}

func (f *exactlyOnceFixture) getOrderArguments(index int) []string {
	order := f.orders[index]
	return []string{"--idempotency-key", order[2], "--to", order[0], "--amount", order[1], "--reference", order[2]}
}

func (f *exactlyOnceFixture) getPayoutArguments() []string {
	return []string{"--idempotency-key", "payout", "--file", "rows.csv"}
}

// runAndKill kills the command after delay. One that exits earlier must not report a failure.
func (f *exactlyOnceFixture) runAndKill(directory string, delay time.Duration, arguments []string) error {
	command := f.newCommand(directory, arguments...)
	var output strings.Builder
	command.Stderr = &output
	if err := command.Start(); err != nil {
		return err
	}
	defer time.AfterFunc(delay, func() { _ = command.Process.Kill() }).Stop() // It may have exited.
	if err := command.Wait(); command.ProcessState.ExitCode() < 0 {
		f.killCount.Add(1)
	} else if err != nil {
		return fmt.Errorf("pay %q: %w: %s", arguments, err, &output)
	}
	return nil
}

func deleteState(directory string) error {
	return errors.Join(os.RemoveAll(filepath.Join(directory, "payer.json.journal")), os.RemoveAll(filepath.Join(directory, "home")))
}

// disturbState deletes everything but the key and the file, or saves a copy of the journal, or restores that copy.
func (f *exactlyOnceFixture) disturbState(directory string, random *rand.Rand) error {
	journal, backup := filepath.Join(directory, "payer.json.journal"), filepath.Join(directory, "backup")
	source, destination := journal, backup
	switch random.IntN(3) {
	case 0:
		f.deletionCount.Add(1)
		return deleteState(directory)
	case 1:
		source, destination = backup, journal
	}
	if _, err := os.Stat(source); err != nil {
		return nil
	} else if source == backup {
		f.rollbackCount.Add(1)
	}
	return errors.Join(os.RemoveAll(destination), os.CopyFS(destination, os.DirFS(source)))
}

// runInEachDirectory runs action concurrently, with a random source for each directory.
func (f *exactlyOnceFixture) runInEachDirectory(description string, action func(directory string, random *rand.Rand) error) {
	var group errgroup.Group
	startTime := time.Now()
	for _, directory := range f.directories {
		random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
		group.Go(func() error { return action(directory, random) })
	}
	require.NoError(f.t, group.Wait(), description)
	f.t.Logf("%s: %v; the payer has %d debits in shard %d", description, time.Since(startTime).Round(time.Millisecond), f.getDebitCount(), f.ledger.GetShard(f.key.Public()))
}

// payOrders runs each order, of which a third is first killed, and disturbs the state between batches of concurrent ones.
func (f *exactlyOnceFixture) payOrders(directory string, random *rand.Rand, flags ...string) error {
	const batchSize = 8
	for first := 0; first < len(f.orders); first += batchSize {
		var group errgroup.Group
		for index := first; index < min(first+batchSize, len(f.orders)); index++ {
			arguments, isKilled, delay := append(f.getOrderArguments(index), flags...), random.IntN(3) == 0, time.Duration(random.IntN(500))*time.Millisecond
			group.Go(func() (err error) {
				if isKilled {
					err = f.runAndKill(directory, delay, arguments)
				}
				return errors.Join(err, f.runAndKill(directory, time.Hour, arguments))
			})
		}
		if err := errors.Join(group.Wait(), f.disturbState(directory, random)); err != nil {
			return err
		}
	}
	return nil
}

// interruptPayout kills the payout in each directory, once the payer has debitCount debits.
func (f *exactlyOnceFixture) interruptPayout(debitCount protocol.DebitIndex) {
	var commands []*exec.Cmd
	for _, directory := range f.directories {
		commands = append(commands, f.newCommand(directory, append(f.getPayoutArguments(), "--gateway", "http://"+f.address)...))
		startCommand(f.t, commands[len(commands)-1])
	}
	f.waitUntil("paid rows", func() bool { return f.getDebitCount() >= debitCount })
	for _, command := range commands {
		require.NoError(f.t, command.Process.Kill())
		require.EqualError(f.t, command.Wait(), "signal: killed")
		f.killCount.Add(1)
	}
}

func (f *exactlyOnceFixture) getDebitCount() protocol.DebitIndex {
	balance, err := f.ledger.GetBalance(f.ctx, f.key.Public())
	require.NoError(f.t, err)
	return balance.DebitCount
}

// moveSlot loads the payer's shard until the payer's slot, the busiest of many, has moved.
func (f *exactlyOnceFixture) moveSlot() error {
	shard := f.ledger.GetShard(f.key.Public())
	var ring []*protocol.SigningKey
	for index := uint64(1); len(ring) < 16; index++ {
		if key := protocol.DeriveDevelopmentKey(index); len(ring)%4 == 0 {
			ring = append(ring, f.key)
		} else if f.ledger.GetShard(key.Public()) == shard {
			ring = append(ring, key)
		}
	}
	ctx, stop := context.WithTimeout(f.ctx, 2*time.Minute)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer stop()
		for ctx.Err() == nil && f.ledger.GetShard(f.key.Public()) == shard {
			time.Sleep(20 * time.Millisecond)
		}
	})
	_, err := f.payInRing(ring, ctx.Done())
	if watcher.Wait(); f.ledger.GetShard(f.key.Public()) == shard {
		return errors.Join(err, errors.New("the payer's slot has not moved"))
	}
	return err
}

// omittingGateway drops the second group of each answer, or the only one.
type omittingGateway struct {
	salvorav1connect.UnimplementedGatewayServiceHandler
	honest       salvorav1connect.GatewayServiceClient
	omittedCount atomic.Int64
}

func (g *omittingGateway) GetDebits(ctx context.Context, request *salvorav1.GetDebitsRequest) (*salvorav1.GetDebitsResponse, error) {
	response, err := g.honest.GetDebits(ctx, request)
	if count := len(response.GetGroups()); count > 0 {
		response.Groups = slices.Delete(response.Groups, min(1, count-1), min(2, count))
		g.omittedCount.Add(1)
	}
	return response, err
}

// requireUnknownWithOmittedDebits hides the validators' archive too, so that no source has every debit.
func (f *exactlyOnceFixture) requireUnknownWithOmittedDebits() {
	c, err := cluster.Open(f.directory)
	require.NoError(f.t, err)
	gateway, mux := &omittingGateway{honest: salvorav1connect.NewGatewayServiceClient(http.DefaultClient, "http://"+f.address)}, http.NewServeMux()
	mux.Handle(salvorav1connect.NewGatewayServiceHandler(gateway))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	defer server.Close()
	nodeURL := startFilteredNode(f.t, c, func(procedure string) bool { return procedure != salvorav1connect.ArchiveServiceGetSegmentProcedure })
	f.runInEachDirectory("repeat through a gateway that omits debits", func(directory string, _ *rand.Rand) error {
		arguments := [][]string{f.getPayoutArguments(), f.getOrderArguments(0), f.getOrderArguments(1)}[slices.Index(f.directories, directory)]
		command := f.newCommand(directory, append(arguments, "--url", nodeURL, "--gateway", server.URL, "--timeout", "3s")...)
		err := deleteState(directory)
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 3 || !strings.Contains(string(output), "--created-at") {
			return fmt.Errorf("pay %q: %v, expected exit status 3 and both remedies: %s", arguments, command.ProcessState, output)
		}
		return errors.Join(err, deleteState(directory))
	})
	require.Positive(f.t, gateway.omittedCount.Load())
	f.runInEachDirectory("repeat through an honest gateway alone", func(directory string, _ *rand.Rand) error {
		return f.runAndKill(directory, time.Hour, append(f.getPayoutArguments(), "--url", nodeURL, "--gateway", "http://"+f.address))
	})
}

func (f *exactlyOnceFixture) requireEditedAmountsConflict() {
	directory := f.directories[0]
	path, row := filepath.Join(directory, "rows.csv"), f.rows[len(f.rows)/2]
	edited := strings.Replace(readText(f.t, path), strings.Join(row[:], ",")+"\n", row[0]+",9,"+row[2]+"\n", 1)
	require.NoError(f.t, os.WriteFile(path, []byte(edited), 0o600))
	for _, arguments := range [][]string{append(f.getOrderArguments(0), "--amount", "9"), append(f.getPayoutArguments(), "--resume")} {
		require.NoError(f.t, deleteState(directory))
		output, err := f.newCommand(directory, arguments...).CombinedOutput()
		require.EqualError(f.t, err, "exit status 1", "output: %s", output)
		require.Contains(f.t, string(output), "conflict")
	}
}

// requirePaidOnce compares the payments with the gateway's events, and with the payees' balances.
func (f *exactlyOnceFixture) requirePaidOnce() {
	counts, balances := make(map[[3]string]int), make(map[string]protocol.Amount)
	for _, payment := range slices.Concat(f.orders, f.rows) {
		amount, err := protocol.ParseAmount(payment[1])
		require.NoError(f.t, err)
		counts[payment]++
		balances[payment[0]] += amount
	}
	err := f.reader.ReadDebits(f.ctx, f.key.Public(), 1, f.getDebitCount(), func(events []client.PaymentEvent) error {
		for _, event := range events {
			if payment := event.Transfer.Payments[0]; balances[payment.Payee.String()] > 0 && event.Status == client.StatusCommitted {
				counts[[3]string{payment.Payee.String(), payment.Amount.String(), string(event.Transfer.Reference)}]--
			}
		}
		return nil
	})
	require.NoError(f.t, err)
	for payment, count := range counts {
		require.Zero(f.t, count, "missing executions of %q", payment)
	}
	for payee, expected := range balances {
		address, err := protocol.ParseAddress(payee)
		require.NoError(f.t, err)
		balance, err := f.ledger.GetBalance(f.ctx, address)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, balance.Amount, payee)
	}
}

func TestS7OrdersAndAPayoutFromThreeDirectoriesPayExactlyOnce(t *testing.T) {
	isFullSize := os.Getenv("FULL_SIZE") != ""
	orderCount, rowCount, interruptionCount := 24, 12_000, 1
	if isFullSize {
		orderCount, rowCount, interruptionCount = 1000, 100_000, 4
	}
	f := newExactlyOnceFixture(t, orderCount, rowCount)
	interruptPayouts := func() {
		for range interruptionCount {
			f.interruptPayout(f.getDebitCount() + protocol.DebitIndex(rowCount/100))
			f.runInEachDirectory("kill the payout", f.disturbState)
		}
	}
	var move errgroup.Group
	interruptPayouts()
	move.Go(f.moveSlot)
	f.runInEachDirectory("pay the orders while the slot moves", func(directory string, random *rand.Rand) error { return f.payOrders(directory, random) })
	require.NoError(t, move.Wait())
	if isFullSize {
		interruptPayouts()
	}
	finishPayout := func(directory string, _ *rand.Rand) error {
		return f.runAndKill(directory, time.Hour, f.getPayoutArguments())
	}
	f.runInEachDirectory("finish the payout", finishPayout)
	if isFullSize {
		time.Sleep(3 * protocol.ExecutionWindow)
		f.runInEachDirectory("repeat the orders after the replay window", func(directory string, random *rand.Rand) error {
			return f.payOrders(directory, random, "--gateway", "http://"+f.address)
		})
	}
	f.runInEachDirectory("repeat the payout without state", func(directory string, _ *rand.Rand) error {
		return errors.Join(deleteState(directory), finishPayout(directory, nil))
	})
	f.requireUnknownWithOmittedDebits()
	f.requireEditedAmountsConflict()
	f.requirePaidOnce()
	t.Logf("%d kills, %d deletions, %d rollbacks", f.killCount.Load(), f.deletionCount.Load(), f.rollbackCount.Load())
}
