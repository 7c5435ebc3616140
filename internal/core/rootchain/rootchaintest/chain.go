package rootchaintest

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// Chain is a root chain whose blocks are final at once.
type Chain struct {
	*Network
	State   *rootchain.State
	Updates []*rootchain.Update // Indexed by root height.
	// SyncedHeight is copied to each new Update. It starts at 1.
	SyncedHeight protocol.RootHeight

	view protocol.View
}

// NewChain returns the chain of network at genesis.
func NewChain(network *Network) *Chain {
	state := network.NewGenesisState()
	return &Chain{Network: network, State: state, Updates: []*rootchain.Update{{State: state}}, SyncedHeight: 1}
}

// Commit calls CommitAt with a time that is one RootInterval after the last block.
func (c *Chain) Commit(candidates *protocol.RootBody) *rootchain.Update {
	return c.CommitAt(c.State.Timestamp.Add(c.State.Parameters.RootInterval), candidates)
}

// CommitAt finalizes a block with those of candidates that apply.
func (c *Chain) CommitAt(now protocol.Timestamp, candidates *protocol.RootBody) *rootchain.Update {
	block, state := c.State.Build(c.view+1, c.view, now, candidates)
	header := block.Header
	message := header.GetStatement(protocol.RootFinalize).GetMessage(state.Network, header.Epoch)
	proof := &protocol.RootProof{Header: header, Certificate: c.Sign(c.State.Assignment.Root, message)}
	update := &rootchain.Update{State: state, Block: block, Proof: proof, SyncedHeight: c.SyncedHeight}
	c.State, c.Updates, c.view = state, append(c.Updates, update), header.View
	if header.Kind == protocol.RootClosing {
		c.view = 0
	}
	return update
}

// CommitHeaders finalizes a block with all of headers, each signed by its whole committee.
func (c *Chain) CommitHeaders(headers ...*protocol.ShardHeader) *rootchain.Update {
	var body protocol.RootBody
	for _, header := range headers {
		body.Headers = append(body.Headers, c.Certify(header))
	}
	parent := c.State
	update := c.Commit(&body)
	if len(update.Block.Body.Headers) < len(headers) {
		_, err := parent.Apply(&protocol.RootBlock{Header: update.Block.Header, Body: body})
		panicOnError(err)
	}
	return update
}

// Advance finalizes empty blocks for at least duration, and returns their updates.
func (c *Chain) Advance(duration time.Duration) []*rootchain.Update {
	start := len(c.Updates)
	for end := c.State.Timestamp.Add(duration); c.State.Timestamp < end; {
		c.Commit(&protocol.RootBody{})
	}
	return c.Updates[start:]
}

// ReplaceBeaconKey stands in for a key generation, so the later seeds differ from those of a chain without it.
func (c *Chain) ReplaceBeaconKey() {
	c.beaconKeyIndex++
	c.State.Beacon.GroupKey = c.VotingKeys[c.beaconKeyIndex].Public()
}

// CloseEpoch finalizes the seed and then empty blocks until the epoch closes, and returns their updates.
func (c *Chain) CloseEpoch() []*rootchain.Update {
	start, next := len(c.Updates), c.State.Epoch+1
	for body := (&protocol.RootBody{Seed: c.SignSeed(next)}); c.State.Epoch < next; {
		c.Commit(body)
	}
	return c.Updates[start:]
}

// NewHeader returns the header of an empty block that extends parent at the current root height. It
// belongs to the successor term if parent is a closing block that is not yet final.
func (c *Chain) NewHeader(parent *protocol.ShardHeader) *protocol.ShardHeader {
	record := c.State.Shards[parent.Shard]
	term, isOpen := record.FindTerm(parent.Term)
	if !isOpen {
		term = &record.Term
	} else if parent.Closing {
		term = record.GetActiveTerm(term.GetIndex())
	}
	return &protocol.ShardHeader{
		Network: parent.Network, Shard: parent.Shard, Epoch: term.Epoch, Term: term.Number,
		Height: parent.Height + 1, Parent: parent.Hash(), RootHeight: c.State.Height, RootID: c.State.GetRootID(), Timestamp: c.State.Timestamp,
		StateRoot: parent.StateRoot, OutboxRoot: parent.OutboxRoot, Fees: parent.Fees,
		Treasury: parent.Treasury.AddBlock(nil, 0, c.State.GetPayouts(parent.Shard, parent.Treasury.PayoutCursor)),
		Sent:     slices.Clone(parent.Sent), Cursors: slices.Clone(parent.Cursors),
		Slots: protocol.SlotReport{Version: c.State.Slots.Version, InactiveCount: c.State.Slots.InactiveCount},
		Rules: c.State.GetRuleSet(), NextRules: c.State.GetScheduledRules(), Incarnation: c.State.GetIncarnation(),
	}
}

// Certify returns header with the votes of signers, or else of its whole committee.
func (c *Chain) Certify(header *protocol.ShardHeader, signers ...protocol.ValidatorID) *protocol.CertifiedHeader {
	term, isKnown := c.State.Shards[header.Shard].FindTerm(header.Term)
	if !isKnown {
		panic(fmt.Sprintf("term %d of shard %d is not published", header.Term, header.Shard))
	}
	message := c.State.Network.ShardVoteMessage(header.Reference())
	return &protocol.CertifiedHeader{Header: *header, Certificate: c.Sign(term.Committee, message, signers...)}
}

// NewTakeoverHeader is NewHeader for the first block of the first successor, on the head of shard.
func (c *Chain) NewTakeoverHeader(shard protocol.ShardID) *protocol.ShardHeader {
	header, term := c.NewHeader(c.State.GetHead(shard)), &c.State.Shards[shard].Successors[0]
	header.Term, header.Epoch = term.Number, term.Epoch
	return header
}

// TakeOver ends the current term of shard as a timeout quorum does: it finalizes NewTakeoverHeader.
func (c *Chain) TakeOver(shard protocol.ShardID) *rootchain.Update {
	return c.CommitHeaders(c.NewTakeoverHeader(shard))
}

// SignReport returns the votes of signers, or else of all members, for sample. delays may be nil.
func (c *Chain) SignReport(sample *rootchain.Sample, delays []uint16, signers ...protocol.ValidatorID) *protocol.VoteReport {
	network := c.State.Network
	votes := c.Sign(sample.Committee, network.ShardVoteMessage(sample.Block), signers...)
	report := &protocol.VoteReport{Block: sample.Block, Votes: votes, Delays: delays}
	if len(delays) > 0 {
		report.LeaderSignature = c.BLS.Sign(c.VotingKeys[sample.Leader], network.DelayReportMessage(sample.Block, delays))
	}
	return report
}

// SignReady returns the readiness of signers, or else of all members, in the next committee of shard.
func (c *Chain) SignReady(shard protocol.ShardID, signers ...protocol.ValidatorID) *protocol.ReadyCertificate {
	next := c.State.NextAssignment
	certificate := c.Sign(next.Shards[shard], c.State.Network.ReadyMessage(next.Epoch, shard), signers...)
	return &protocol.ReadyCertificate{Epoch: next.Epoch, Shard: shard, Certificate: certificate}
}
