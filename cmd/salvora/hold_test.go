package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/blockrecord"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const holdAccountPrice = 1000

var holdRaceRound = flag.String("hold-race-round", "100ms", "root interval of the race of captures; a longer one lets the audits reach every height")

func newHoldFixture(t *testing.T, clusterFlags ...string) *gatewayFixture {
	return newGatewayFixture(t, append([]string{"--fee", "1", "--account-price", fmt.Sprint(holdAccountPrice), "--round", "100ms"}, clusterFlags...)...)
}

func getDevelopmentAddress(index uint64) protocol.Address {
	return protocol.DeriveDevelopmentKey(index).Public()
}

func TestHoldCommandsSplitAnOrderAcrossAMoveToANewGenesis(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	keyPaths, addresses := make([]string, 4), make([]string, 4)
	for index := range keyPaths {
		keyPaths[index], addresses[index] = filepath.Join(t.TempDir(), "key.json"), getDevelopmentAddress(uint64(index)).String()
		clitest.RunCommand(t, "key", "development", "--index", fmt.Sprint(index), "--out", keyPaths[index])
	}
	const payer, merchant = 0, 1
	runJSON := func(arguments ...string) map[string]any {
		return clitest.RunJSONCommand[map[string]any](t, append(arguments, "--dir", f.directory)...)
	}
	newHoldCommand := func(keyIndex int, arguments ...string) []string {
		return slices.Concat([]string{"hold"}, arguments, []string{"--dir", f.directory, "--key", keyPaths[keyIndex]})
	}
	open := newHoldCommand(payer, "open", "--to", addresses[1], "--amount", "10000", "--duration", "1h")
	order := clitest.RunJSONCommand[struct{ Hold string }](t, append(open, "--to", addresses[2], "--to", addresses[3])...).Hold
	single := strings.TrimSpace(string(clitest.RunCommand(t, open...)))
	clitest.RequireFailure(t, "insufficient funds", append(open, "--amount", "980000")...)

	clitest.RunCommand(t, newHoldCommand(merchant, "capture", single, "--amount", "400", "--max-captured", "400", "--reference", "order 7")...)
	after := newAfterFlag(t, f.directory)
	clitest.RequireFailure(t, "expected at most 0 after captures of 400", newHoldCommand(merchant, "capture", single, "--amount", "400", "--max-captured", "400", after)...)
	clitest.RequireFailure(t, "expected at most 9600", newHoldCommand(merchant, "capture", single, "--amount", "9601", after)...)
	clitest.RequireFailure(t, "the max charge is 0", newHoldCommand(merchant, "capture", single, "--amount", "1", "--max-charge", "0")...)
	clitest.RequireFailure(t, "not one of its payees", newHoldCommand(merchant, "capture", single, "--to", addresses[2], "--amount", "1")...)
	clitest.RequireFailure(t, "expected one --to for each --amount", newHoldCommand(merchant, "capture", order, "--amount", "1")...)
	clitest.RequireFailure(t, "expected the hold's capture key", newHoldCommand(payer, "void", single)...)
	clitest.RequireFailure(t, "truncated or altered", newHoldCommand(merchant, "void", single[:len(single)-4])...)
	require.Equal(t, "9600", runJSON("hold", "show", single, after)["remaining"])
	voided := clitest.RunJSONCommand[struct{ Tokens []string }](t, newHoldCommand(merchant, "void", single)...)
	after = "--after=" + strings.Join(voided.Tokens, ",")
	clitest.RequireFailure(t, "the hold is not open", newHoldCommand(merchant, "capture", single, "--amount", "1", after)...)

	const held, balance = 10000 + 3*client.DefaultReservedCaptures + holdAccountPrice, protocol.DevelopmentBalance - 400 - 4
	requireHeld := func(arguments ...string) {
		require.Subset(t, runJSON(append(arguments, "balance", addresses[payer])...), map[string]any{"balance": fmt.Sprint(balance - held), "held": fmt.Sprint(held)})
		report := runJSON(append(arguments, "audit")...)
		require.Subset(t, report, map[string]any{"held_sum": fmt.Sprint(held), "hold_count": 1.0, "balance_sum": report["supply"]})
	}
	requireHeld(after)
	c, err := cluster.Open(f.directory)
	require.NoError(t, err)
	require.Contains(t, string(postRequest(t, c, "GetBalance", map[string]any{"address": addresses[payer], "hold": order})), `"10000"`)

	// The statement fails unless the events explain the balance and the debit count.
	statement := string(clitest.RunCommand(t, "statement", "--dir", f.directory, "--gateway", "http://"+f.address, addresses[payer]))
	require.Regexp(t, fmt.Sprintf(`(?s),hold_open,.*,hold_open,.*,rejected,.*,sent,%s,0,400,1,.*,hold_void,.*,closing,,,,,,%d,`, addresses[merchant], balance), statement)
	history := string(clitest.RunCommand(t, "history", "--dir", f.directory, "--gateway", "http://"+f.address, addresses[payer]))
	require.Regexp(t, `(?s)committed void of a hold of 10000.*sent 400 from a hold.*rejected open of a hold of 980000.*Opening balance`, history)
	history = string(clitest.RunCommand(t, "history", "--dir", f.directory, "--gateway", "http://"+f.address, addresses[merchant], "--reference", "order 7"))
	require.Regexp(t, `^\S+  received 400 from .* reference "order 7"\n$`, history)

	require.NoError(t, f.process.Process.Kill())
	_ = f.process.Wait() // It reports the kill.
	clitest.RunCommand(t, "cluster", "down", "--dir", f.directory)
	runJSON("migrate", "--committees", "1")
	clitest.RunCommand(t, "cluster", "up", "--dir", f.directory)
	requireHeld()
	split := newHoldCommand(merchant, "capture", order, "--final", "--to", addresses[1], "--amount", "5100", "--to", addresses[2], "--amount", "600", "--to", addresses[3], "--amount", "300")
	after = "--after=" + strings.Join(clitest.RunJSONCommand[struct{ Tokens []string }](t, split...).Tokens, ",")
	for index, change := range []int{-400 - 4 - 6000 - 3, 400 + 5100, 600, 300} {
		require.Subset(t, runJSON("balance", addresses[index], after), map[string]any{"balance": fmt.Sprint(protocol.DevelopmentBalance + change), "held": "0"})
	}
}

// holdRace submits transfers between development accounts, and records them for the checker.
type holdRace struct {
	*gatewayFixture
	indices map[protocol.Address]uint64
	pending sync.WaitGroup

	mutex   sync.Mutex
	records []checker.Record
}

func (r *holdRace) addRecord(record checker.Record) (row int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record.Type == checker.TypeSend {
		record.Row = len(r.records)
	}
	r.records = append(r.records, record)
	return record.Row
}

// submitTransfer returns a channel that gets the first proven status.
func (r *holdRace) submitTransfer(ctx context.Context, transfer *protocol.Transfer, err error) <-chan client.Status {
	statuses := make(chan client.Status, 2)
	if !assert.NoError(r.t, err) {
		return statuses
	}
	record := checker.Record{Type: checker.TypeSend, ID: blockrecord.FormatID(transfer), From: r.indices[transfer.Payer], ValidUntilMillis: uint64(transfer.GetValidUntil())}
	if transfer.Hold != nil {
		record.Kind = transfer.GetKind().String()
	}
	for index, payment := range transfer.Payments {
		if index == 0 {
			record.To, record.Amount = r.indices[payment.Payee], uint64(payment.Amount)
		} else {
			record.MorePayments = append(record.MorePayments, checker.RecordPayment{To: r.indices[payment.Payee], Amount: uint64(payment.Amount)})
		}
	}
	row := r.addRecord(record)
	r.pending.Add(1)
	assert.NoError(r.t, r.ledger.Submit(ctx, transfer, func(receipt client.Receipt) {
		if receipt.Status >= client.StatusCommitted {
			r.addRecord(checker.Record{Type: checker.TypeStatus, TimeMicros: 1, Row: row, Status: receipt.Status.String(), Shard: int(receipt.Shard), Height: uint64(receipt.Height)})
			select {
			case statuses <- receipt.Status:
			default:
			}
		}
		if receipt.Done {
			close(statuses)
			r.pending.Done()
		}
	}))
	return statuses
}

func (r *holdRace) openHold(ctx context.Context, payer *protocol.SigningKey, options client.HoldOptions) *protocol.Hold {
	open, err := r.ledger.NewOpen(payer, options)
	if status := <-r.submitTransfer(ctx, open, err); status != client.StatusCommitted && status != client.StatusSettled {
		assert.Error(r.t, ctx.Err(), "the open is %s", status)
		return nil
	}
	return &open.Hold.Terms
}

// raceCaptures opens holds until ctx ends. For each, it sends three splits that the hold covers only twice, and then a void.
func (r *holdRace) raceCaptures(ctx context.Context, payer, merchant *protocol.SigningKey, payees []protocol.Address) {
	for round := 0; ctx.Err() == nil; round++ {
		hold := r.openHold(ctx, payer, client.HoldOptions{Amount: 250, Payees: payees, Duration: time.Hour})
		if hold == nil {
			return
		}
		raceContext, stopRace := context.WithTimeout(ctx, 3*time.Second)
		for range 3 {
			split := []protocol.Payment{{Payee: payees[0], Amount: 85}, {Payee: payees[1], Amount: 10}, {Payee: payees[2], Amount: 5}}
			capture, err := r.ledger.NewCapture(merchant, hold, client.Capture{Payments: split})
			r.submitTransfer(raceContext, capture, err)
		}
		realtime.Sleep(ctx, time.Duration(round%4)*100*time.Millisecond)
		void, err := r.ledger.NewVoid(merchant, hold)
		<-r.submitTransfer(ctx, void, err)
		stopRace()
	}
}

// raceExpiry captures single units of a hold that expires at once, until the ledger has released it.
func (r *holdRace) raceExpiry(ctx context.Context, payer, merchant *protocol.SigningKey) {
	payment := protocol.Payment{Payee: merchant.Public(), Amount: 1}
	hold := r.openHold(ctx, payer, client.HoldOptions{Amount: 100_000, Payees: []protocol.Address{payment.Payee}, Duration: time.Millisecond})
	for hold != nil && realtime.Sleep(ctx, 200*time.Millisecond) {
		capture, err := r.ledger.NewCapture(merchant, hold, client.Capture{Payments: []protocol.Payment{payment}})
		r.submitTransfer(ctx, capture, err)
		if state, err := r.ledger.GetHold(ctx, hold); !assert.NoError(r.t, err) || !state.IsOpen() {
			assert.GreaterOrEqual(r.t, state.Payer.BlockTime, hold.Expiry.Add(15*time.Second))
			return
		}
	}
}

// A slot moves only after three load windows above MinHotRate, so this test does not share its processors with others.
func TestS30RacingCapturesNeverExceedTheirHolds(t *testing.T) {
	r := &holdRace{gatewayFixture: newHoldFixture(t, "--epoch", "5s", "--round", *holdRaceRound), indices: map[protocol.Address]uint64{}}
	c, err := cluster.Open(r.directory)
	require.NoError(t, err)
	for index := range c.Genesis.DevelopmentAccountCount {
		r.indices[getDevelopmentAddress(index)] = index
	}
	r.addRecord(checker.Record{
		Type: checker.TypeStart, Version: checker.HistoryVersion, ShardCount: 2, Fee: 1, AccountPrice: holdAccountPrice, Supply: uint64(c.Genesis.Supply),
	})
	payers, merchants := r.listKeys(0, 0, 4), append(r.listKeys(1, 50, 2), r.listKeys(0, 50, 1)...)
	payees := []protocol.Address{merchants[0].Public(), merchants[1].Public(), merchants[2].Public()}
	firstEpoch := r.ledger.GetCheckpoint().Epoch

	ctx, stopLoad := context.WithCancel(r.ctx)
	defer stopLoad()
	var load, expiries sync.WaitGroup
	followers := []*blockrecord.Follower{{Client: r.ledger}, {Client: r.ledger, Shard: 1}}
	for _, follower := range followers {
		load.Go(func() { _ = follower.FetchBlocks(ctx, math.MaxInt64) }) // It ends with ctx.
	}
	for _, payer := range payers {
		load.Go(func() { r.raceCaptures(ctx, payer, merchants[0], payees) })
		expiries.Go(func() { r.raceExpiry(ctx, payer, merchants[0]) })
	}
	hasMoved := func() bool {
		return slices.ContainsFunc(payers, func(key *protocol.SigningKey) bool { return r.ledger.GetShard(key.Public()) != 0 })
	}
	load.Go(func() { // Twice the rate from which slots move.
		for ticks := time.Tick(40 * time.Millisecond); ctx.Err() == nil && !hasMoved(); <-ticks {
			for _, payer := range slices.Repeat(payers, 4) {
				payment, err := r.ledger.NewTransfer(payer, nil, protocol.Payment{Payee: payer.Public(), Amount: 1})
				r.submitTransfer(ctx, payment, err)
			}
		}
	})
	addAudit := func(ctx context.Context, heads *client.Heads) error {
		report, err := audit.RunAt(ctx, r.ledger, c.Genesis, nil, heads)
		if ctx.Err() == nil && !errors.Is(err, client.ErrPruned) && assert.NoError(t, err) {
			r.addRecord(checker.Record{
				Type: checker.TypeAudit, RootHeight: uint64(report.RootHeight), Heights: blockrecord.ConvertIntegers[uint64](report.Heights), BalanceSum: uint64(report.BalanceSum),
			})
		}
		return err
	}
	var firstHeight, lastHeight protocol.RootHeight
	load.Go(func() { // A node proves only its newest heads, so a delayed poll can miss a height.
		for ; ctx.Err() == nil; realtime.Sleep(ctx, 10*time.Millisecond) {
			if heads, err := r.ledger.PollHeads(ctx); err == nil && heads.RootHeight > lastHeight {
				firstHeight, lastHeight = cmp.Or(firstHeight, heads.RootHeight), heads.RootHeight
				load.Go(func() { _ = addAudit(ctx, heads) })
			}
		}
	})
	r.waitUntil("a slot move and two reshuffles", func() bool { return hasMoved() && r.ledger.GetCheckpoint().Epoch >= firstEpoch+2 })
	expiries.Wait()
	stopLoad()
	load.Wait()
	r.pending.Wait()

	var input checker.Input
	t.Logf("the audits ran from root height %d to %d", firstHeight, lastHeight)
	var heads *client.Heads
	for auditErr := client.ErrPruned; errors.Is(auditErr, client.ErrPruned); auditErr = addAudit(r.ctx, heads) {
		heads, err = r.ledger.GetHeads(r.ctx)
		require.NoError(t, err)
	}
	for shard, header := range heads.Headers {
		require.NoError(t, followers[shard].FetchBlocks(r.ctx, header.Height))
	}
	for _, follower := range slices.Concat(followers, followers) { // The second pass fetches the sources of the newest credits.
		require.NoError(t, follower.FetchBlocks(r.ctx, follower.Height+1))
	}
	r.addRecord(checker.Record{Type: checker.TypeEnd})
	input.Records, input.Blocks = r.records, slices.Concat(followers[0].Blocks, followers[1].Blocks)
	report, err := checker.Check(input)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	summary, _ := json.Marshal(report)
	t.Logf("%s", summary)
	require.Positive(t, report.BatchCount)
	require.Greater(t, report.HoldTransferCount, report.BatchCount)

	// Both histories fail unless they are complete.
	for _, address := range []protocol.Address{payers[0].Public(), payees[1]} {
		clitest.RunCommand(t, "statement", "--dir", r.directory, "--gateway", "http://"+r.address, address.String())
	}
}
