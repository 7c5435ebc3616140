package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/service/gateway/gatewaytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

var isFullOmissionTest = flag.Bool("full-omissions", false,
	"move the slot back too, omit subsets of 7 events instead of 4, and also read through TypeScript; needs npm ci and about 10 minutes")

// slotCooldown exceeds the 64 load windows for which a slot stays after a move.
const slotCooldown = 270 * time.Second

// findKey returns an unfunded key in the slot of address.
func findKey(address protocol.Address) *protocol.SigningKey {
	for index := uint64(1 << 32); ; index++ {
		if key := protocol.DeriveDevelopmentKey(index); protocol.Address(key.Public()).Slot() == address.Slot() {
			return key
		}
	}
}

func (f *gatewayFixture) getOwner(key *protocol.SigningKey) protocol.ShardID {
	balance, err := f.ledger.GetBalance(f.ctx, key.Public())
	require.NoError(f.t, err)
	return balance.Shard
}

// listKeys returns count funded keys in shard, from the development key at firstIndex on.
func (f *gatewayFixture) listKeys(shard protocol.ShardID, firstIndex uint64, count int) (keys []*protocol.SigningKey) {
	for index := firstIndex; len(keys) < count; index++ {
		if key := protocol.DeriveDevelopmentKey(index); f.getOwner(key) == shard {
			keys = append(keys, key)
		}
	}
	return keys
}

// moveSlot loads keys, which are in one shard, until the slot of one has moved, and returns its index.
func (f *gatewayFixture) moveSlot(keys []*protocol.SigningKey) (index int) {
	shard := f.getOwner(keys[0])
	var load errgroup.Group
	ctx, stopLoad := context.WithCancel(f.ctx)
	defer stopLoad()
	load.Go(func() error {
		_, err := f.payInRing(keys, ctx.Done())
		return err
	})
	f.waitUntil("a slot move", func() bool {
		index = slices.IndexFunc(keys, func(key *protocol.SigningKey) bool { return f.ledger.GetShard(key.Public()) != shard })
		return index >= 0
	})
	stopLoad()
	require.NoError(f.t, load.Wait())
	return index
}

// sendPayments sends count equal transfers at once, so that one block usually merges their credits, and returns their ids.
func (f *gatewayFixture) sendPayments(payer, payee *protocol.SigningKey, amount protocol.Amount, count int) []string {
	var payments errgroup.Group
	ids := make([]string, count)
	for index := range ids {
		payments.Go(func() error {
			receipt, err := f.ledger.Pay(f.ctx, payer, payee.Public(), amount)
			if receipt.Status == client.StatusRejected || err == nil {
				ids[index], err = receipt.Transfer.ID.String(), nil
			}
			return err
		})
	}
	require.NoError(f.t, payments.Wait())
	return ids
}

// readFirstLine returns the first line of the output of command, or else its error output.
func readFirstLine(command *exec.Cmd) (string, error) {
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.StdoutPipe()
	if err != nil {
		return "", err
	}
	if err := command.Start(); err != nil {
		return "", err
	}
	line, err := bufio.NewReader(output).ReadString('\n')
	if err == nil {
		_ = command.Process.Kill()
	}
	if waitErr := command.Wait(); err != nil {
		return "", fmt.Errorf("%w: %s", waitErr, &errorOutput)
	}
	return line, nil
}

func TestNoOmissionIsAcceptedAcrossSlotMoves(t *testing.T) {
	const fee, amount, round = 1, 5, 100 * time.Millisecond
	f := newGatewayFixture(t, "--fee", fmt.Sprint(fee), "--round", round.String())
	if *isFullOmissionTest {
		f.ctx = t.Context()
	}
	checkpoint, err := json.Marshal(f.ledger.GetCheckpoint())
	require.NoError(t, err)
	customers := []*protocol.SigningKey{f.listKeys(0, 80, 1)[0], f.listKeys(1, 80, 1)[0]}
	loadKeys := f.listKeys(0, 0, 4)
	merchants, cursors, eventIDs := make([]*protocol.SigningKey, len(loadKeys)), make([]string, len(loadKeys)), make([][]string, len(loadKeys))
	for index, key := range loadKeys {
		merchants[index] = findKey(key.Public())
		f.sendPayments(customers[0], merchants[index], 100, 1)
		cursor, err := f.ledger.GetAccountCursor(f.ctx, merchants[index].Public())
		require.NoError(t, err)
		cursors[index], eventIDs[index] = cursor.String(), f.sendPayments(customers[1], merchants[index], amount, 2)
	}
	moved := f.moveSlot(loadKeys)
	merchant, start := merchants[moved], cursors[moved]
	ids := slices.Concat(eventIDs[moved], f.sendPayments(customers[0], merchant, amount, 1), f.sendPayments(merchant, customers[0], amount-fee, 1))
	if *isFullOmissionTest {
		time.Sleep(slotCooldown)
		// The planner prefers the slot with the highest load, unless that is over half of the shard's.
		for firstIndex := uint64(10); firstIndex < 70 && f.getOwner(merchant) == 1; firstIndex += 12 {
			f.moveSlot(append(f.listKeys(1, firstIndex, 4), loadKeys[moved], loadKeys[moved]))
		}
		require.Zero(t, f.getOwner(merchant))
		ids = slices.Concat(ids, f.sendPayments(customers[1], merchant, amount, 1), f.sendPayments(merchant, merchant, amount, 1), f.sendPayments(merchant, merchant, 1000, 1))
	}

	address := protocol.Address(merchant.Public()).String()
	// After this read, the gateway answers no older one.
	clitest.RunCommand(t, "balance", address, "--genesis", getGenesisPath(f.directory), "--url", "http://"+f.address, newAfterFlag(t, f.directory))
	newCommands := func(url string) map[string]*exec.Cmd {
		flags := []string{address, "--genesis", getGenesisPath(f.directory), "--gateway", url, "--url", url} // The gateway is the only node.
		commands := map[string]*exec.Cmd{
			"watch":     clitest.NewCommand(t, append([]string{"watch", "--json", "--cursor", start}, flags...)...),
			"history":   clitest.NewCommand(t, append([]string{"history"}, flags...)...),
			"statement": clitest.NewCommand(t, append([]string{"statement", "--cursor", start}, flags...)...),
		}
		if *isFullOmissionTest {
			commands["TypeScript"] = exec.Command("node", "../../sdk/typescript/test/printpage.js", url, string(checkpoint), address, start)
		}
		return commands
	}
	runCommand := func(name string, command *exec.Cmd) (string, error) {
		if name == "watch" {
			return readFirstLine(command)
		}
		output, err := command.CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%w: %s", err, output)
		}
		return string(output), err
	}
	var reads errgroup.Group
	reads.SetLimit(6)
	for subset := range 1 << len(ids) {
		url := gatewaytest.Omitter{IsOmitted: func(event *salvorav1.PaymentEvent) bool {
			index := slices.Index(ids, event.GetTransfer().GetId())
			return index >= 0 && subset>>index&1 == 1
		}}.Start(t, "http://"+f.address)
		for name, command := range newCommands(url) {
			reads.Go(func() error {
				output, err := runCommand(name, command)
				if subset > 0 {
					assert.ErrorContains(t, err, "the events lack", "%s with subset %b: %s", name, subset, output)
				} else if assert.NoError(t, err, name) {
					assert.False(t, slices.ContainsFunc(ids, func(id string) bool { return !strings.Contains(output, id) }), "%s: %s", name, output)
				}
				return nil
			})
		}
	}
	require.NoError(t, reads.Wait())
}

func TestStatementsOfConsecutivePeriodsHoldEachEventOnce(t *testing.T) {
	t.Parallel()
	f := newGatewayFixture(t, "--fee", "1", "--committee-size", "4") // An inactive shard must not delay a statement.
	customer, shop := f.listKeys(1, 0, 1)[0], f.listKeys(0, 0, 1)[0]
	customerAddress, shopAddress := protocol.Address(customer.Public()), protocol.Address(shop.Public())
	pay := func(payer *protocol.SigningKey, reference string, payments ...protocol.Payment) {
		transfer, err := f.ledger.NewTransfer(payer, []byte(reference), payments...)
		require.NoError(t, err)
		_, err = f.ledger.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
		require.NoError(t, err)
	}
	path := filepath.Join(t.TempDir(), "statement.csv")
	flags := []string{"statement", shopAddress.String(), "--genesis", getGenesisPath(f.directory), "--gateway", "http://" + f.address, "--out", path}
	type summary struct{ To, Cursor string }
	readStatement := func(arguments ...string) (result summary, rows []string) {
		waitForLaggingValidators(t, f.directory)
		result = clitest.RunJSONCommand[summary](t, slices.Concat(flags, arguments)...)
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		table, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
		require.NoError(t, err)
		for _, row := range table[1:] {
			rows = append(rows, strings.Join(slices.Concat(row[1:2], row[3:9]), " "))
		}
		return result, rows
	}

	pay(customer, "=1+1;", protocol.Payment{Payee: shopAddress, Amount: 25})
	first, firstRows := readStatement()
	require.Equal(t, []string{"opening     1000000 ", `received 25 0 0 0 1000025 "=1+1\x3b"`, "closing     1000025 "}, firstRows)
	pay(shop, "", protocol.Payment{Payee: customerAddress, Amount: 3}, protocol.Payment{Payee: shopAddress, Amount: 4})
	secondRows := []string{"opening     1000025 ", `sent 0 3 2 0 1000020 ""`, `sent 4 4 0 0 1000020 ""`, "closing     1000020 "}
	past, rows := readStatement("--to", first.To)
	require.Equal(t, firstRows, rows)
	for _, arguments := range [][]string{{"--cursor", first.Cursor}, {"--cursor", past.Cursor}, {"--from", first.To}} {
		_, rows = readStatement(arguments...)
		require.Equal(t, secondRows, rows, arguments)
	}

	clitest.RequireFailure(t, "the cursor proves nothing before", append(flags, "--cursor", first.Cursor, "--from", "2020-01-01")...)
	clitest.RequireFailure(t, "the period lasts until 2200-01-02", append(flags, "--to", "2200-01-01")...)
	clitest.RequireFailure(t, "expected a date such as", append(flags, "--from", "01/02/2027")...)
	clitest.RequireFailure(t, "is not an earlier output", append(flags, "--out", filepath.Join(f.directory, "validators", "0", "config.toml"))...)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(data), ",closing,", "a failure keeps the earlier statement")
}
