// Command rules loads the cluster in the working directory with what only format 3 executes: reused ids, dated ids,
// deferred account prices, and a completed slot move. It writes the outcomes to standard output. Build it at eb550a5.
package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

type sentTransfer struct {
	Transfer *protocol.Transfer
	Status   string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func drawKey(shard protocol.Slot, firstIndex, count uint64) *protocol.SigningKey {
	for {
		if key := protocol.DeriveDevelopmentKey(firstIndex + rand.Uint64N(count)); protocol.Address(key.Public()).Slot()%2 == shard {
			return key
		}
	}
}

func main() {
	ledger := must(client.New(client.Options{Genesis: must(protocol.ReadGenesis("cluster/genesis.json"))}))
	var mutex sync.Mutex
	var group sync.WaitGroup
	var sent []sentTransfer
	newTransfer := func(payer, payee *protocol.SigningKey, amount protocol.Amount) *protocol.Transfer {
		return must(ledger.NewTransfer(payer, nil, protocol.Payment{Payee: payee.Public(), Amount: amount}))
	}
	recordOutcome := func(transfer *protocol.Transfer) {
		receipt, _ := ledger.SubmitAndWait(context.Background(), transfer, client.StatusCommitted)
		mutex.Lock()
		defer mutex.Unlock()
		sent = append(sent, sentTransfer{transfer, receipt.Status.String()})
	}
	for index := range 4 { // Even indices keep their dated ids.
		group.Go(func() {
			payer, payee := drawKey(0, 0, 200), drawKey(1, 0, 200)
			first := newTransfer(payer, payee, 7)
			if index%2 == 1 {
				first.ID, first.ValidUntil = protocol.TransferID{byte(index)}, protocol.NewTimestamp(time.Now().Add(5*time.Second))
			}
			first.Sign(payer)
			recordOutcome(first)
			time.Sleep(10 * time.Second)
			second := newTransfer(payer, payee, 8)
			if second.ID, second.ValidUntil = first.ID, first.ValidUntil+1; index%2 == 1 {
				second.ValidUntil = first.ValidUntil.Add(122 * time.Second)
			}
			second.Sign(payer)
			recordOutcome(second)
		})
	}
	isMoving := func(head *protocol.ShardHeader) bool { return head.Slots.Version == 0 }
	for slices.ContainsFunc(must(ledger.GetHeads(context.Background())).Headers, isMoving) {
		for range 20 {
			go ledger.Submit(context.Background(), newTransfer(drawKey(0, 0, 200), drawKey(0, 0, 200), 1), func(client.Receipt) {})
			time.Sleep(4 * time.Millisecond)
		}
	}
	for range 10 { // A small payment races with the credit that creates its payee.
		payee := drawKey(0, 1000, 1<<30)
		group.Go(func() { recordOutcome(newTransfer(drawKey(1, 0, 200), payee, 60)) })
		time.Sleep(rand.N(400 * time.Millisecond))
		group.Go(func() { recordOutcome(newTransfer(drawKey(0, 0, 200), payee, 1)) })
	}
	group.Wait()
	must(0, json.NewEncoder(os.Stdout).Encode(sent))
}
