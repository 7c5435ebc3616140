// Package invariant owns the safety checks that the simulator applies to each root block, final shard
// state and signature of every validator. It restates the rules instead of calling the product's
// implementation of them, so that one bug cannot break both a rule and its check.
package invariant

import (
	"fmt"
	"maps"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// RootChain is the one chain of final root blocks, and of the shard headers in them, that all
// validators must report.
type RootChain struct {
	states      []*rootchain.State        // By root height.
	blocks      []*protocol.RootBlock     // From height 1.
	assignments []*rootchain.Assignment   // By epoch, from the time when its seed is final.
	headers     [][]*protocol.ShardHeader // By shard, then height.
	// proposed holds the states after the valid proposals that are not below the final height, by block hash.
	proposed map[protocol.Hash]*rootchain.State
}

// NewRootChain returns the chain that holds only genesis.
func NewRootChain(genesis *protocol.Genesis) *RootChain {
	state := schedule.NewGenesisState(genesis)
	c := &RootChain{states: []*rootchain.State{state}, assignments: []*rootchain.Assignment{state.Assignment}}
	c.proposed = map[protocol.Hash]*rootchain.State{state.BlockHash: state}
	for _, record := range state.Shards {
		c.headers = append(c.headers, []*protocol.ShardHeader{record.Head})
	}
	return c
}

// ListBlocks returns the final blocks in order.
func (c *RootChain) ListBlocks() []*protocol.RootBlock { return c.blocks }

// GetLatest returns the state after the highest block that is final on any validator.
func (c *RootChain) GetLatest() *rootchain.State { return c.states[len(c.states)-1] }

// GetState returns the state after the final block at height.
func (c *RootChain) GetState(height protocol.RootHeight) *rootchain.State { return c.states[height] }

// ObserveUpdate checks one validator's final root state, and extends the chain if it is the first at its height.
func (c *RootChain) ObserveUpdate(update *rootchain.Update) error {
	state := update.State
	for _, assignment := range []*rootchain.Assignment{state.Assignment, state.NextAssignment} {
		if err := c.observeAssignment(assignment); err != nil {
			return err
		}
	}
	if state.Height > c.GetLatest().Height {
		c.blocks = append(c.blocks, update.Block)
		return c.appendBlock(update)
	}
	if expected := c.states[state.Height].BlockHash; state.BlockHash != expected {
		return fmt.Errorf("P1: root blocks %s and %s are both final at height %d", state.BlockHash, expected, state.Height)
	}
	return nil
}

// CheckProposal checks block without the caches of a validator. It accepts a filler, and a block whose parent is unknown or obsolete.
func (c *RootChain) CheckProposal(block *protocol.RootBlock, bls crypto.BLS) error {
	parent := c.proposed[block.Header.Parent]
	if parent == nil || block.Header.Kind == protocol.RootFiller {
		return nil
	}
	state, err := parent.Apply(block)
	if err != nil {
		return err
	}
	if err := parent.VerifySignatures(bls, state.SelectSignedItems(block.Body)); err != nil {
		return err
	}
	c.proposed[state.BlockHash] = state
	return nil
}

// FindHeader returns the final header of shard at height if it has the given hash, or else nil.
func (c *RootChain) FindHeader(shard protocol.ShardID, height protocol.Height, hash protocol.Hash) *protocol.ShardHeader {
	if headers := c.headers[shard]; height < protocol.Height(len(headers)) && headers[height].Hash() == hash {
		return headers[height]
	}
	return nil
}

// CheckFinal returns an error unless a final root block contains header.
func (c *RootChain) CheckFinal(header *protocol.ShardHeader) error {
	if hash := header.Hash(); c.FindHeader(header.Shard, header.Height, hash) == nil {
		return fmt.Errorf("S4: block %s at height %d of shard %d is not final", hash, header.Height, header.Shard)
	}
	return nil
}

func (c *RootChain) observeAssignment(assignment *rootchain.Assignment) error {
	switch {
	case assignment == nil:
	case int(assignment.Epoch) == len(c.assignments):
		c.assignments = append(c.assignments, assignment)
	case assignment.Hash() != c.assignments[assignment.Epoch].Hash():
		return fmt.Errorf("P5: epoch %d has assignment hashes %s and %s",
			assignment.Epoch, assignment.Hash(), c.assignments[assignment.Epoch].Hash())
	}
	return nil
}

func (c *RootChain) appendBlock(update *rootchain.Update) error {
	parent, header := c.GetLatest(), &update.Block.Header
	switch signerCount, seatCount := update.Proof.Certificate.Signers.Count(), parent.Assignment.Root.Size(); {
	case header.Height != parent.Height+1 || header.Parent != parent.BlockHash:
		return fmt.Errorf("P1: the root block at height %d does not extend the final block at height %d", header.Height, parent.Height)
	case header.Timestamp <= parent.Timestamp:
		return fmt.Errorf("S5: root timestamp %d at height %d does not exceed %d", header.Timestamp, header.Height, parent.Timestamp)
	case 3*signerCount <= 2*seatCount:
		return fmt.Errorf("S5: root height %d is final with %d of %d votes", header.Height, signerCount, seatCount)
	}
	headers := update.State.ListRecordedHeaders(&update.Block.Body)
	for index, certified := range headers {
		if err := c.appendHeader(&certified.Header, countVoters(headers[index:])); err != nil {
			return err
		}
	}
	c.states, c.proposed[update.State.BlockHash] = append(c.states, update.State), update.State
	maps.DeleteFunc(c.proposed, func(_ protocol.Hash, state *rootchain.State) bool { return state.Height < header.Height })
	return nil
}

// countVoters returns the signer count of headers[0] or, if it has no certificate, of its child in the same term.
func countVoters(headers []*protocol.CertifiedHeader) int {
	first := headers[0]
	if !first.HasCertificate() && len(headers) > 1 && headers[1].Header.Parent == first.Header.Hash() && headers[1].Header.Term == first.Header.Term {
		return countVoters(headers[1:])
	}
	return first.Certificate.Signers.Count()
}

func (c *RootChain) appendHeader(header *protocol.ShardHeader, signerCount int) error {
	headers := c.headers[header.Shard]
	if parent := headers[len(headers)-1]; header.Height != parent.Height+1 || header.Parent != parent.Hash() {
		return fmt.Errorf("S3: height %d of shard %d does not extend the head at height %d", header.Height, header.Shard, parent.Height)
	}
	seatCount := c.assignments[header.Epoch].Shards[header.Shard].Size()
	if 2*signerCount <= seatCount || signerCount < seatCount*55/100 {
		return fmt.Errorf("S2: height %d of shard %d is final with %d of %d votes", header.Height, header.Shard, signerCount, seatCount)
	}
	for source, cursor := range header.Cursors {
		if sent := c.headers[source][len(c.headers[source])-1].Sent[header.Shard]; cursor > sent {
			return fmt.Errorf("S9: cursor %d of shard %d is final before the debits of shard %d, which end at %d", cursor, header.Shard, source, sent)
		}
	}
	c.headers[header.Shard] = append(headers, header)
	return nil
}
