package scale

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

const (
	transferValidity = time.Minute
	// minEntryMbps excludes slow validators as entry nodes, as package client does by their response times.
	minEntryMbps = 50
	// retryDelay is the time after which a client resends a transfer that was refused or timed out.
	retryDelay = 250 * time.Millisecond
)

// payment is one transfer of the load.
type payment struct {
	transfer *protocol.Transfer
	sendTime time.Duration
	tokens   []protocol.Token // Set when the transfer is committed.
}

// client submits transfers to the validator on its machine, and trusts that validator's answers.
type client struct {
	loop  host.Host
	query *query.Service
	root  *rootchain.State

	unsettled                        []payment // Committed ones only.
	commitLatencies, settleLatencies []time.Duration
}

// scheduleTransfers spreads an open-loop load over random machines, and returns its transfer count.
func scheduleTransfers(machines []*machine, genesis *protocol.Genesis, options Options) int {
	machines = slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.uplink.mbps > 0 && m.uplink.mbps < minEntryMbps })
	keys, _ := ledgertest.DeriveAccounts(genesis.DevelopmentAccountCount)
	random, network := rand.New(rand.NewPCG(options.Seed, 0)), genesis.NetworkID()
	count := int(options.Duration.Seconds() * float64(options.Rate))
	for index := range count {
		c := &machines[random.IntN(len(machines))].client
		payer := keys[random.IntN(len(keys))]
		payee := keys[random.IntN(len(keys))]
		c.loop.After(time.Duration(index)*time.Second/time.Duration(options.Rate), func() {
			order := protocol.Payment{Payee: payee.Public(), Amount: 1}
			transfer := ledgertest.SignTransfer(network, payer, uint64(index)+1, c.loop.Now().Add(transferValidity), order)
			c.submitPayment(payment{transfer: transfer, sendTime: c.loop.Elapsed()})
		})
	}
	return count
}

func (c *client) submitPayment(p payment) {
	stream := c.query.OpenStream(query.StreamOptions{Timeout: drainTimeout, OnReport: func(report *query.Report) {
		for _, event := range report.Events {
			switch event.Status {
			case receipt.StatusCommitted:
				p.tokens = event.Tokens
				c.commitLatencies, c.unsettled = append(c.commitLatencies, c.loop.Elapsed()-p.sendTime), append(c.unsettled, p)
				c.observeRoot(c.root)
			case receipt.StatusBusy, receipt.StatusUnknown:
				if p.tokens == nil {
					c.loop.After(retryDelay, func() { c.submitPayment(p) })
				}
			}
		}
	}})
	stream.Add([]*protocol.Transfer{p.transfer}, nil)
}

func (c *client) observeRoot(root *rootchain.State) {
	c.root = root
	c.unsettled = slices.DeleteFunc(c.unsettled, func(p payment) bool {
		_, isUnsettled := receipt.FindUnsettled(p.tokens, root.GetHead)
		if !isUnsettled {
			c.settleLatencies = append(c.settleLatencies, c.loop.Elapsed()-p.sendTime)
		}
		return !isUnsettled
	})
}

func countSettled(machines []*machine) (count int) {
	for _, m := range machines {
		count += len(m.client.settleLatencies)
	}
	return count
}
