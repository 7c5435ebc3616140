// Command generate writes one fixture. Build it in a checkout of the release, b4ee068 for format 1, and run:
//
//	generate SALVORA_EXECUTABLE load|move DIRECTORY [CLUSTER_FLAG...]
//	tar -C DIRECTORY --sort=name --owner=0 --group=0 --exclude={log,pid,LOCK,'*.lock'} -c . | zstd -19 > NAME.tar.zst
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

const accountCount = 200

type sentTransfer struct {
	Transfer       *protocol.Transfer
	IsAcknowledged bool
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newCommand(arguments string) *exec.Cmd {
	return exec.Command(os.Args[1], strings.Fields(arguments)...)
}

// interruptCommand kills a command soon after it has created a file that matches pattern.
func interruptCommand(arguments, pattern string) {
	command := newCommand(arguments)
	must(0, command.Start())
	for len(must(filepath.Glob(pattern))) == 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond)
	must(0, command.Process.Kill())
}

func killValidators() {
	for _, path := range must(filepath.Glob("cluster/validators/*/pid")) {
		must(0, syscall.Kill(must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile(path)))))), syscall.SIGKILL))
	}
}

// writeClientFiles pays from account 0 to account 1, which the load does not use.
func writeClientFiles() {
	payee := protocol.Address(protocol.DeriveDevelopmentKey(1).Public()).String()
	must(newCommand("key development --index 0 --out payer.json").Output())
	pay := "pay --dir cluster --key payer.json "
	for _, name := range []string{"paid", "interrupted"} {
		rows := "to,amount,reference\n"
		for row := range map[string]int{"paid": 3, "interrupted": 150}[name] {
			rows += fmt.Sprintf("%s,10,%s-%d\n", payee, name, row)
		}
		must(0, os.WriteFile(name+".csv", []byte(rows), 0o644))
	}
	must(newCommand(pay + "--file paid.csv --record paid-payout").Output())
	time.Sleep(8 * time.Second)
	must(0, os.WriteFile("checkpoint.json", must(newCommand("checkpoint --dir cluster").Output()), 0o644))
	must(newCommand(pay + "--amount 7 --reference invoice-1 --proof proof.json --record paid-payment.json --to " + payee).Output())
	interruptCommand(pay+"--amount 5 --record interrupted-payment.json --to "+payee, "interrupted-payment.json")
	interruptCommand(pay+"--file interrupted.csv --record interrupted-payout", "interrupted-payout/*/*.payouts")
}

func main() {
	must(0, os.Mkdir(os.Args[3], 0o755))
	must(0, os.Chdir(os.Args[3]))
	isMove, shape, interval := os.Args[2] == "move", "--epoch 4s --fee 1 --bond 1000", 20*time.Millisecond
	if isMove {
		shape, interval = "--epoch 60s --root-size 4", 4*time.Millisecond
	}
	must(newCommand(fmt.Sprint("cluster up --dir cluster --validators 6 --committees 2 --accounts ", accountCount, " ", shape, " ", strings.Join(os.Args[4:], " "))).Output())
	stopCluster := sync.OnceFunc(killValidators)
	defer stopCluster()
	ledger := must(client.New(client.Options{Genesis: must(protocol.ReadGenesis("cluster/genesis.json"))}))
	var mutex sync.Mutex
	var sent []*sentTransfer
	go func() {
		for range time.Tick(interval) {
			payer := protocol.DeriveDevelopmentKey(2 + rand.Uint64N(accountCount-2))
			for isMove && protocol.Address(payer.Public()).Slot()%2 != 0 {
				payer = protocol.DeriveDevelopmentKey(2 + rand.Uint64N(accountCount-2))
			}
			payment := protocol.Payment{Payee: protocol.DeriveDevelopmentKey(2 + rand.Uint64N(accountCount-2)).Public(), Amount: protocol.Amount(1 + rand.IntN(100))}
			if payment.Amount == 100 {
				payment.Amount = 2 * protocol.DevelopmentBalance // It is rejected.
			}
			entry := &sentTransfer{Transfer: must(ledger.NewTransfer(payer, nil, payment))}
			mutex.Lock()
			if sent = append(sent, entry); isMove && len(sent) == 1 {
				go func() { // A proof that is requested before the commit refers to the block, not to the state.
					must(0, os.WriteFile("proof.json", must(json.Marshal(must(ledger.ProvePayment(context.Background(), entry.Transfer)))), 0o644))
				}()
			}
			mutex.Unlock()
			go func() {
				_, err := ledger.SubmitAndWait(context.Background(), entry.Transfer, client.StatusCommitted)
				mutex.Lock()
				defer mutex.Unlock()
				entry.IsAcknowledged = err == nil
			}()
		}
	}()
	if isMove {
		for !slices.ContainsFunc(must(ledger.GetHeads(context.Background())).Headers, func(head *protocol.ShardHeader) bool {
			return head.Slots.Version > 0
		}) {
			time.Sleep(20 * time.Millisecond)
		}
	} else {
		gateway := newCommand("gateway --dir cluster --listen 127.0.0.1:0")
		must(0, gateway.Start())
		defer gateway.Process.Kill()
		writeClientFiles()
		time.Sleep(time.Second + rand.N(4*time.Second))
	}
	stopCluster()
	time.Sleep(200 * time.Millisecond)
	mutex.Lock()
	for _, entry := range sent {
		entry.Transfer = new(*entry.Transfer)
		entry.Transfer.Signature = [64]byte{} // It would double the size of the fixture.
	}
	must(0, os.WriteFile("transfers.json", must(json.Marshal(sent)), 0o644))
}
