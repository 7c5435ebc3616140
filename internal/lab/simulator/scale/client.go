package scale

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/parallel"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

const (
	signingBatchSize = 512
	// minEntryMbps excludes slow validators as entry nodes, as package client does by their response times.
	minEntryMbps = 50
	// retryDelay is the time after which a client resends a transfer that was refused.
	retryDelay = 250 * time.Millisecond
	// silenceTimeout is the time after which a client leaves a dead or silent entry node.
	silenceTimeout = 500 * time.Millisecond
	sendInterval   = 20 * time.Millisecond
)

// payment is one open transfer of the load.
type payment struct {
	row                 int
	entry               *machine
	sendTime, retryTime time.Duration
}

// generator sends an open-loop load between the steps of the network. It has no network delay, and
// trusts the answers of entry nodes.
type generator struct {
	network   *network
	random    *rand.Rand
	startTime time.Duration
	schedule  bench.Schedule
	transfers []*protocol.Transfer // By row.
	outcomes  []bench.Outcome      // By row.
	sentCount int
	open      []*payment
	byHash    map[protocol.Hash]*payment
	busyCount int
}

func newGenerator(ctx context.Context, n *network, genesis *protocol.Genesis, schedule bench.Schedule) (*generator, error) {
	g := &generator{
		network: n, random: rand.New(rand.NewPCG(n.options.Seed, 0)), startTime: n.elapsed, schedule: schedule, byHash: map[protocol.Hash]*payment{},
		transfers: make([]*protocol.Transfer, len(schedule)), outcomes: make([]bench.Outcome, len(schedule)),
	}
	addresses := make([]protocol.Address, genesis.DevelopmentAccountCount)
	if err := protocol.DeriveDevelopmentAddresses(ctx, len(addresses), func(index int, address protocol.Address) { addresses[index] = address }); err != nil {
		return nil, err
	}
	networkID, slots := genesis.NetworkID(), n.getNewestRoot().State.Slots
	return g, parallel.RunBatches(ctx, len(schedule), signingBatchSize, func(start, end int) {
		var payers []uint64
		for row := start; row < end; row++ {
			entry := schedule[row]
			payer, payee := addresses[entry.Payer], addresses[entry.Payee]
			g.transfers[row] = &protocol.Transfer{
				Network: networkID, Payer: payer, ValidUntil: hosttest.StartTime.Add(g.startTime + entry.Offset + client.DefaultValidity),
				Payments: []protocol.Payment{{Payee: payee, Amount: entry.Amount}},
			}
			binary.BigEndian.PutUint64(g.transfers[row].ID[:], uint64(row))
			g.outcomes[row] = bench.Outcome{PayerShard: slots.GetOwner(payer), PayeeShard: slots.GetOwner(payee)}
			payers = append(payers, uint64(entry.Payer))
		}
		protocol.SignDevelopmentTransfers(g.transfers[start:end], payers)
	})
}

func (g *generator) isDone() bool { return g.sentCount == len(g.schedule) && len(g.byHash) == 0 }

func (g *generator) runStep() {
	n := g.network
	for _, m := range n.machines {
		for _, report := range m.reports {
			for index := range report.Events {
				g.applyEvent(&report.Events[index])
			}
		}
		m.reports = nil
	}
	if n.elapsed%sendInterval != 0 {
		return
	}
	for ; g.sentCount < len(g.schedule) && g.startTime+g.schedule[g.sentCount].Offset <= n.elapsed; g.sentCount++ {
		p := &payment{row: g.sentCount, retryTime: n.elapsed}
		g.open, g.byHash[g.transfers[p.row].BodyHash()] = append(g.open, p), p
	}
	root := n.getNewestRoot().State
	batches := make([][]*payment, len(root.Shards))
	g.open = slices.DeleteFunc(g.open, func(p *payment) bool {
		outcome := &g.outcomes[p.row]
		if outcome.Status > receipt.StatusCommitted {
			return true
		}
		if p.retryTime > 0 && p.retryTime <= n.elapsed || !p.entry.isReachable() && n.elapsed >= p.sendTime+silenceTimeout {
			batches[outcome.PayerShard] = append(batches[outcome.PayerShard], p)
		}
		return false
	})
	for shard, payments := range batches {
		for batch := range slices.Chunk(payments, query.MaxBatchTransfers) {
			g.sendBatch(root.Shards[shard].Term.Committee.Members, batch)
		}
	}
}

func (g *generator) sendBatch(members []protocol.ValidatorID, batch []*payment) {
	var entry *machine
	for _, index := range g.random.Perm(len(members)) {
		if entry = g.network.machines[members[index]]; entry.isReachable() && !entry.isAttacker && (entry.uplink.mbps == 0 || entry.uplink.mbps >= minEntryMbps) {
			break
		}
	}
	transfers := make([]*protocol.Transfer, len(batch))
	for index, p := range batch {
		transfers[index], p.entry, p.sendTime, p.retryTime = g.transfers[p.row], entry, g.network.elapsed, 0
	}
	entry.submitTransfers(transfers)
}

func (g *generator) applyEvent(event *query.Event) {
	p, now := g.byHash[event.BodyHash], g.network.elapsed
	if p == nil {
		return
	}
	outcome, latency := &g.outcomes[p.row], now-g.startTime-g.schedule[p.row].Offset
	switch {
	case event.Status == receipt.StatusBusy || event.Status == receipt.StatusUnknown:
		p.retryTime = now + retryDelay
		g.busyCount++
	case event.Status.IsProven():
		if !outcome.Status.IsProven() {
			outcome.CommitLatency = latency
		}
		if outcome.Status, outcome.EndLatency = event.Status, latency; event.Status != receipt.StatusCommitted {
			delete(g.byHash, event.BodyHash)
		}
	}
}
