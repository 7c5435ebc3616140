package rootnode

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// OfflineChain is the union of what some stopped validators hold of the root chain.
type OfflineChain struct {
	// Last is the state after the notarized block of the highest view.
	Last *rootchain.State
	// FinalRoots shows whether the directories hold more than the chain of Last.
	FinalRoots export.FinalRoots

	genesis        *rootchain.State
	committees     []*protocol.Committee       // Verified, by epoch.
	transitions    []*protocol.EpochTransition // That name committees[1:].
	keys           *keyHistory                 // Of transitions.
	blocks         map[protocol.Hash]*protocol.RootBlock
	proofs         map[protocol.Hash]*protocol.RootProof // By block hash.
	states         map[protocol.Hash]*rootchain.State    // By block hash.
	directoryIndex int                                   // Of the one that is being read.

	highestEpoch       protocol.Epoch
	highestCertificate *simplex.Certificate // Unverified.
}

// ReadChain returns the chain in the data directories of a stopped network, verified from genesis. It writes nothing.
// With an error, the result is nil or has only FinalRoots.
//
// A final block is announced before it is stored, so only the vote logs are sure to hold every acknowledged
// one. A notarized block extends all final blocks of earlier views (S5).
func ReadChain(genesis *rootchain.State, directories []storage.FS) (_ *OfflineChain, err error) {
	c := &OfflineChain{
		Last: genesis, genesis: genesis, keys: newKeyHistory(genesis), committees: []*protocol.Committee{genesis.Assignment.Root},
		blocks: map[protocol.Hash]*protocol.RootBlock{}, states: map[protocol.Hash]*rootchain.State{genesis.BlockHash: genesis},
		proofs: map[protocol.Hash]*protocol.RootProof{},
	}
	var readErr error // Any other failure matters only if no copy replaces its file.
	for index, directory := range directories {
		c.directoryIndex = index
		readErr = cmp.Or(readErr, storage.ScanLog(directory, transitionDirectory, c.addTransition), c.addCheckpoints(directory))
		tailErr := errors.Join(storage.ScanLog(directory, blockDirectory, c.addFinalBlock), simplex.ScanVoteLog(directory, c.addBlock, c.addCertificate))
		if tailErr != nil { // A scan skips a torn record, so this one was written whole.
			return nil, fmt.Errorf("%w; %w", tailErr, export.ErrUnreadableTail)
		}
	}
	if c.highestCertificate == nil {
		return c, readErr
	}
	if c.Last, err = c.replayChain(); err != nil {
		return c, errors.Join(err, readErr)
	}
	return c, nil
}

// FindHeader returns the header of a state of c, or nil for the genesis state.
func (c *OfflineChain) FindHeader(state *rootchain.State) *protocol.RootHeader {
	if block := c.blocks[state.BlockHash]; block != nil {
		return &block.Header
	}
	return nil
}

// FindUpdate returns nil where FindHeader does. If no directory has the block's proof, Proof has only the header.
func (c *OfflineChain) FindUpdate(state *rootchain.State) *rootchain.Update {
	block := c.blocks[state.BlockHash]
	if block == nil {
		return nil
	}
	return &rootchain.Update{State: state, Block: block, Proof: cmp.Or(c.proofs[state.BlockHash], &protocol.RootProof{Header: block.Header})}
}

// FindState returns the newest state that the files yield and that isMatch accepts, or nil. getHash returns the
// block at a height of the chain to search; the files may also hold another chain.
func (c *OfflineChain) FindState(getHash func(protocol.RootHeight) (protocol.Hash, error), isMatch func(*rootchain.State) bool) (found *rootchain.State, err error) {
	findHash := func(height protocol.RootHeight) protocol.Hash {
		hash, _ := getHash(height) // No block has the zero hash.
		return hash
	}
	var replayedHeight protocol.RootHeight
	for _, state := range slices.SortedFunc(maps.Values(c.states), func(a, b *rootchain.State) int { return cmp.Compare(a.Height, b.Height) }) {
		if state.Height > 0 && (state.Height <= replayedHeight || findHash(state.Height) != state.BlockHash) {
			continue
		}
		for {
			if replayedHeight = state.Height; isMatch(state) {
				found = state
			}
			block := c.blocks[findHash(state.Height+1)]
			if block == nil {
				break
			}
			if state, err = state.Apply(block); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

// ReadTransitions returns the encoded epoch transitions in the data directories of a stopped network, verified from genesis.
func ReadTransitions(genesis *rootchain.State, directories []storage.FS) (encodings [][]byte) {
	c := &OfflineChain{genesis: genesis, keys: newKeyHistory(genesis), committees: []*protocol.Committee{genesis.Assignment.Root}}
	for _, directory := range directories {
		_ = storage.ScanLog(directory, transitionDirectory, c.addTransition) // Each validator has a copy.
	}
	for _, transition := range c.transitions {
		encodings = append(encodings, codec.Encode(transition))
	}
	return encodings
}

func (c *OfflineChain) addCertificate(epoch protocol.Epoch, certificate *simplex.Certificate) {
	if c.highestCertificate == nil || cmp.Or(cmp.Compare(epoch, c.highestEpoch), cmp.Compare(certificate.View, c.highestCertificate.View)) > 0 {
		c.highestEpoch, c.highestCertificate = epoch, certificate
	}
}

func (c *OfflineChain) addProof(proof *protocol.RootProof) {
	last := proof.Header
	if count := len(proof.Descendants); count > 0 {
		last = proof.Descendants[count-1]
	}
	statement := simplex.Statement{Kind: protocol.RootFinalize, View: last.View, Hash: last.Hash()}
	c.addCertificate(last.Epoch, &simplex.Certificate{Statement: statement, Votes: proof.Certificate})
}

func (c *OfflineChain) addBlock(block *protocol.RootBlock) {
	if block.Header.Kind == protocol.RootFiller || block.Body.Hash() == block.Header.BodyHash {
		c.blocks[block.Header.Hash()] = block
	}
}

func (c *OfflineChain) addFinalBlock(_ uint64, data []byte) error {
	block, err := decodeBlockRecord(data)
	if err != nil {
		return err
	}
	c.addProvedBlock(block)
	return nil
}

func (c *OfflineChain) addProvedBlock(block *FinalBlock) {
	c.addBlock(block.getBlock())
	c.addProof(block.Proof)
	c.proofs[block.Proof.Header.Hash()] = block.Proof
	c.FinalRoots.AddBlock(c.directoryIndex, block.Proof.Header.GetReference())
}

func (c *OfflineChain) addTransition(epoch uint64, data []byte) error {
	if epoch != uint64(len(c.committees)-1) {
		return nil
	}
	transition, err := decodeTransition(data, c.keys)
	if err == nil {
		err = transition.Verify(crypto.NewBLS(), c.genesis.Network, c.committees[epoch])
	}
	if err == nil {
		c.committees, c.transitions = append(c.committees, &transition.Next), append(c.transitions, transition)
		c.keys.addKeys(protocol.Epoch(epoch), c.keys.listNewKeys(transition))
		c.addProof(&transition.Proof)
	}
	return err
}

func (c *OfflineChain) addCheckpoints(directory storage.FS) error {
	stored := &store{fs: directory, head: finalState{state: c.genesis}}
	_, err := stored.loadCheckpoint()
	states := slices.Concat(stored.previous, []finalState{stored.opening, stored.head})
	err = cmp.Or(err, stored.readStates(stallFile, func(opening finalState) { states = append(states, opening) }))
	for _, opening := range states {
		if opening.block != nil {
			c.states[opening.state.BlockHash] = opening.state
			c.addProvedBlock(opening.block)
		}
	}
	return err
}

func (c *OfflineChain) replayChain() (state *rootchain.State, err error) {
	if int(c.highestEpoch) >= len(c.committees) {
		return nil, fmt.Errorf("no data directory proves the root committee of epoch %d", c.highestEpoch)
	}
	committee, statement := c.committees[c.highestEpoch], c.highestCertificate.Statement
	message := statement.GetMessage(c.genesis.Network, c.highestEpoch)
	// Falling back to a lower certificate could drop acknowledged transfers.
	if err := committee.VerifyCertificate(crypto.NewBLS(), message, &c.highestCertificate.Votes, protocol.RootQuorum(committee.Size())); err != nil {
		return nil, fmt.Errorf("epoch %d, view %d: %w", c.highestEpoch, statement.View, err)
	}
	var descendants []*protocol.RootBlock
	hash := statement.Hash
	for ; c.states[hash] == nil; hash = c.blocks[hash].Header.Parent {
		if block := c.blocks[hash]; block == nil {
			return nil, fmt.Errorf("no data directory holds root block %s", hash)
		} else if block.Header.Kind != protocol.RootFiller {
			descendants = append(descendants, block)
		}
	}
	state = c.states[hash]
	for _, block := range slices.Backward(descendants) {
		if state, err = state.Apply(block); err != nil {
			return nil, err
		}
	}
	return state, nil
}
