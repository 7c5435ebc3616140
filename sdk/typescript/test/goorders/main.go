// Command goorders is orderworker.js with the Go client.
package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// job is the JSON file that the argument names.
type job struct {
	URLs, GatewayURLs []string
	PayerIndex        uint64
	JournalPath       string
	Concurrency       int
	Orders            []struct {
		Name   string
		Payee  protocol.Address
		Amount protocol.Amount
	}
}

// fileJournal has one hexadecimal line for each record.
type fileJournal string

func (j fileJournal) ReadRecords() (records [][]byte, err error) {
	text, err := os.ReadFile(string(j))
	for line := range bytes.FieldsSeq(text) {
		record, _ := hex.AppendDecode(nil, line) // The payer ignores a torn record.
		records = append(records, record)
	}
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return records, err
}

func (j fileJournal) AppendRecord(record []byte) error {
	file, err := os.OpenFile(string(j), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\n%x", record)
	return errors.Join(err, file.Close())
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	var j job
	if err := json.Unmarshal(requireValue(os.ReadFile(os.Args[1])), &j); err != nil {
		log.Fatal(err)
	}
	c := requireValue(client.New(client.Options{Genesis: requireValue(protocol.ReadGenesis("net/genesis.json")), URLs: j.URLs, DisableDirect: true}))
	options := client.PayerOptions{Journal: fileJournal(j.JournalPath)}
	for _, url := range j.GatewayURLs {
		options.Gateways = append(options.Gateways, requireValue(c.NewGateway(url, 10*time.Second)))
	}
	payer := c.NewPayer(protocol.DeriveDevelopmentKey(j.PayerIndex), options)
	var calls errgroup.Group
	calls.SetLimit(j.Concurrency)
	for _, order := range j.Orders {
		calls.Go(func() error {
			payments := []protocol.Payment{{Payee: order.Payee, Amount: order.Amount}}
			result, err := payer.PayOrder(context.Background(), client.Order{Name: order.Name, Payments: payments}, client.StatusSettled)
			status := result.Status.String()
			if _, isUnchecked := errors.AsType[*client.UncheckedOrderError](err); isUnchecked {
				status = "unchecked"
			} else if !result.Status.IsProven() {
				return err
			}
			_, err = fmt.Printf("%s\n", requireValue(json.Marshal(map[string]any{"name": order.Name, "status": status, "debitIndex": result.DebitIndex})))
			return err
		})
	}
	if err := errors.Join(calls.Wait(), payer.Close()); err != nil {
		log.Fatal(err)
	}
}
