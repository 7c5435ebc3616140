package simulator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/simulator/clientapi"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

const (
	// retryInterval is the time after which a client repeats an unanswered read at a random node.
	retryInterval = 1500 * time.Millisecond
	// requestTimeout exceeds retryInterval, so that several nodes handle one request at a time.
	requestTimeout = 10 * time.Second
)

// submission is a signed transfer and its latest proven status.
type submission struct {
	receipt.Subject
	receipt.Result
	row           int
	transfer      *protocol.Transfer
	after         []protocol.Token
	payer         *account
	payees        []*account            // Of each payment.
	provingHeader *protocol.ShardHeader // Proved the outcome.
	settledHeight protocol.RootHeight   // The highest final one when the client accepted the settlement.
	lastClaim     receipt.Result        // The latest status without a proof.
}

func (s *submission) isDone() bool { return s.Status > receipt.StatusCommitted }

func (s *submission) describeStatus() error {
	return fmt.Errorf("transfer %d from shard %d is %s; the last reason without a proof was %q", s.row, s.payer.shard, s.Status, s.lastClaim.Reason)
}

// client sends transfers through the product's retry.Tracker, and each read to a random machine, attackers
// and lagging ones included. It accepts only what it verifies from genesis (S10, S11).
type client struct {
	simulation *simulation
	index      int
	history    *history
	light      *receipt.LightClient
	session    *receipt.Session
	tracker    *retry.Tracker

	writes        []*submission // Seen committed; append-only.
	openReadCount int
	// oldProofs holds the last accepted proof of each account, which attackers replay.
	oldProofs map[*account]*receipt.BalanceProof
}

func newClient(s *simulation, history *history, index int) *client {
	shardCount := s.genesis.Genesis.Parameters.ShardCount
	c := &client{
		simulation: s, history: history, index: index, session: receipt.NewSession(shardCount),
		light:     receipt.NewLightClient(cryptotest.NewFastBLS(), receipt.NewGenesisCheckpoint(s.genesis.Genesis)),
		oldProofs: map[*account]*receipt.BalanceProof{},
	}
	config := retry.Config{
		ShardCount: shardCount, RootInterval: s.genesis.Genesis.Parameters.RootInterval, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		SendTransfers: c.sendTransfers, PollHeads: c.pollHeads, OnUpdate: c.recordUpdate,
	}
	for _, id := range s.random.Perm(len(s.machines)) {
		config.Entries = append(config.Entries, retry.NodeID(id))
	}
	c.tracker = retry.NewTracker(config)
	if index == 0 { // The other clients use only entry nodes, which must route their transfers.
		c.repeatForever(clientapi.MembershipInterval, func() { clientapi.SetMembers(c.tracker, s.chain.GetLatest()) })
	}
	c.repeatForever(retry.FlushInterval, func() { c.tracker.Flush(s.world.Elapsed()) })
	return c
}

func (c *client) repeatForever(interval time.Duration, callback func()) {
	callback()
	c.simulation.world.After(interval, func() { c.repeatForever(interval, callback) })
}

// attempt is one request to one validator process.
type attempt struct {
	*process
	machine *machine
}

// deliverAnswer calls verify after the network delay. An honest node's answer must verify, unless
// epochs have passed since the node was last in contact with the root.
func (a attempt) deliverAnswer(verify func() error) {
	s := a.machine.simulation
	s.world.After(s.linkDelay, func() {
		if !a.IsRunning() {
			return
		}
		err := verify()
		if err != nil && a.machine.isHonest() && !errors.Is(err, receipt.ErrRetiredEpoch) && !errors.Is(err, receipt.ErrFutureEpoch) {
			a.machine.recordViolation(fmt.Errorf("S10: invalid answer to a client: %w", err))
		}
	})
}

// retryUntil calls send every retryInterval until isDone holds.
func (c *client) retryUntil(isDone func() bool, send func()) {
	if !isDone() {
		send()
		c.simulation.world.After(retryInterval, func() { c.retryUntil(isDone, send) })
	}
}

// sendRequest runs request on the query loop of entry, unless that machine is stopped.
func (c *client) sendRequest(entry *machine, request func(attempt)) {
	node := attempt{entry.process, entry}
	node.queryLoop.After(c.simulation.linkDelay, func() { request(node) })
}

func (c *client) submitTransfer(pending *submission) {
	pending.after = c.session.GetTokens(c.session.GetOwner(pending.Payer))
	c.sendTransfer(pending)
}

// sendTransfer follows pending to its end, even if it has had one before.
func (c *client) sendTransfer(pending *submission) {
	transfer := &retry.Transfer{Subject: pending.Subject, Signed: pending.transfer, Shard: c.session.GetOwner(pending.Payer), Owner: pending}
	c.tracker.AddTransfer(transfer, c.simulation.world.Elapsed())
}

// sendTransfers makes one call for each transfer, since each has its own tokens.
func (c *client) sendTransfers(id retry.NodeID, batch []*retry.Transfer) {
	c.sendRequest(c.simulation.machines[id], func(node attempt) {
		for index, transfer := range batch {
			clientapi.SubmitBatch(node.Validator, batch[index:index+1], transfer.Owner.(*submission).after, func(final *protocol.HeaderProof, events []retry.Event) {
				node.deliverAnswer(func() error {
					if final != nil {
						if err := c.verifyHeader(node, final); err != nil {
							return err
						}
					}
					return c.tracker.HandleReport(id, final, events, c.simulation.world.Elapsed())
				})
			})
		}
	})
}

// pollHeads gets the heads that the node has when the request arrives.
func (c *client) pollHeads(id retry.NodeID, minHeight protocol.RootHeight) {
	c.sendRequest(c.simulation.machines[id], func(node attempt) {
		heads, err := node.Query.GetHeads()
		if err != nil || heads[0].Root.Header.Height < minHeight {
			return
		}
		node.deliverAnswer(func() error {
			for _, head := range heads {
				if err := c.verifyHeader(node, head); err != nil {
					return err
				}
			}
			c.tracker.HandleHeads(id, heads, c.simulation.world.Elapsed())
			return nil
		})
	})
}

func (c *client) recordUpdate(transfer *retry.Transfer) {
	switch pending := transfer.Owner.(*submission); {
	case !transfer.Status.IsProven():
		pending.lastClaim = transfer.Result
	case transfer.Status != receipt.StatusSettled:
		c.acceptResult(pending, transfer.Result, &transfer.Final.Header)
	case pending.Status == receipt.StatusCommitted:
		pending.Status, pending.settledHeight = receipt.StatusSettled, c.simulation.chain.GetLatest().Height
		c.history.recordStatus(pending, pending.Status, pending.provingHeader)
	}
}

// acceptResult keeps a transfer's first proven result, and reads back a committed one at once.
func (c *client) acceptResult(pending *submission, result receipt.Result, provingHeader *protocol.ShardHeader) {
	c.history.recordStatus(pending, result.Status, provingHeader)
	if pending.Status.IsProven() {
		return
	}
	pending.Result, pending.provingHeader = result, provingHeader
	c.session.AddTokens(result.Tokens)
	if result.Status == receipt.StatusCommitted {
		c.writes = append(c.writes, pending)
		c.readBalance(drawElement(c.simulation.random, append([]*account{pending.payer}, pending.payees...)))
	}
}

func (c *client) readBalance(holder *account) {
	read := balanceRead{c.index, holder, c.simulation.world.Elapsed(), c.writes}
	isDone := false
	deliverProof := func(node attempt, sent *receipt.Read, proof *receipt.BalanceProof) {
		node.deliverAnswer(func() error {
			if err := c.verifyHeader(node, &proof.Final); err != nil {
				return err
			}
			_, err := proof.Verify(holder.address, sent.Tokens)
			if balance, staleErr := sent.AcceptProof(proof); staleErr == nil && !isDone {
				isDone, c.oldProofs[holder] = true, proof
				c.openReadCount--
				c.history.recordRead(read, balance)
			}
			return err
		})
	}
	request := func(node attempt) {
		sent := receipt.NewRead(c.session, holder.address)
		if old := c.oldProofs[holder]; old != nil && !node.machine.isHonest() {
			deliverProof(node, sent, old)
		}
		node.Query.GetBalance(query.Caller{}, holder.address, sent.Tokens, requestTimeout, func(balance *query.ProvenBalance, err error) {
			if err == nil {
				deliverProof(node, sent, balance.Proof)
			}
		})
	}
	c.openReadCount++
	c.retryUntil(func() bool { return isDone }, func() { c.sendRequest(drawElement(c.simulation.random, c.simulation.machines), request) })
}

// verifyHeader follows the node's epoch transitions up to the proof, and verifies the proof.
func (c *client) verifyHeader(node attempt, proof *protocol.HeaderProof) error {
	if known, needed := c.light.GetEpoch(), proof.Root.Header.Epoch; known < needed {
		for _, transition := range node.Root.GetTransitions(known, int(needed-known)) {
			if err := c.light.ApplyTransition(transition); err != nil {
				return err
			}
		}
	}
	if err := c.light.VerifyHeader(proof); err != nil {
		return err
	}
	header := &proof.Header
	c.simulation.recordViolation(c.simulation.chain.CheckFinal(header))
	return nil
}
