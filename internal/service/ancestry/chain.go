package ancestry

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	headFileName   = Directory + "/head"
	maxCachedPages = 1024
)

// ErrUnknownChain reports that no file shows whether a root block is in the chain of a stopped network.
var ErrUnknownChain = errors.New("the root block cannot be checked against the chain that the genesis continues")

// Head links the hash of a root block to its pages.
type Head struct {
	Header    protocol.RootHeader
	Ancestors merkle.Accumulator
}

// Code implements codec.Value.
func (h *Head) Code(c *codec.Codec) {
	h.Header.Code(c)
	h.Ancestors.Code(c)
}

// Chain gives the block hashes of a stopped root chain, from the union of unverified copies of Directory. It is safe
// for concurrent use.
type Chain struct {
	lastHeight protocol.RootHeight
	lastHash   protocol.Hash
	head       *Head // Nil if no copy is valid.
	stores     []*store

	mutex sync.Mutex
	pages map[merkle.PageID][]protocol.Hash // Verified.
}

// OpenChain returns the chain that ends with lastHash at lastHeight. Each of parents may have a Directory.
// encodedHead may be nil if Chain.WriteCopy has written one of them.
func OpenChain(lastHeight protocol.RootHeight, lastHash protocol.Hash, encodedHead []byte, parents []string) *Chain {
	c := &Chain{lastHeight: lastHeight, lastHash: lastHash, pages: make(map[merkle.PageID][]protocol.Hash)}
	c.addHead(encodedHead)
	for _, parent := range parents {
		directory := storage.NewReadOnlyDirectory(parent)
		c.stores = append(c.stores, newStore(directory, protocol.AncestryHorizon))
		if data, err := storage.ReadFile(directory, headFileName); err == nil {
			c.addHead(data)
		}
	}
	return c
}

func (c *Chain) addHead(data []byte) {
	head := new(Head)
	if c.head == nil && codec.Decode(data, head) == nil && head.Header.Hash() == c.lastHash && head.Ancestors.Root() == head.Header.AncestorsRoot {
		c.head = head
	}
}

// GetHash returns the hash of the block at height. The error is protocol.ErrForked for a height after the last block,
// and otherwise ErrUnknownChain.
func (c *Chain) GetHash(height protocol.RootHeight) (protocol.Hash, error) {
	switch {
	case height > c.lastHeight:
		return protocol.Hash{}, fmt.Errorf("%w: root height %d is after the move, which continues its network only up to root height %d", protocol.ErrForked, height, c.lastHeight)
	case height == c.lastHeight:
		return c.lastHash, nil
	case c.head == nil:
		return protocol.Hash{}, newMissingFileError(headFileName)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	page, err := c.readPage(merkle.PageID{Index: int(height / merkle.PageSize)})
	if err != nil {
		return protocol.Hash{}, err
	}
	return page[height%merkle.PageSize], nil
}

// CheckRootBlock returns nil if the chain contains root, and otherwise protocol.ErrForked or ErrUnknownChain.
func (c *Chain) CheckRootBlock(root protocol.RootReference) error {
	hash, err := c.GetHash(root.Height)
	if err == nil && protocol.NewRootID(hash) != root.ID {
		err = fmt.Errorf("%w: the chain that the genesis continues has another block at root height %d", protocol.ErrForked, root.Height)
	}
	return err
}

func newMissingFileError(name string) error {
	return fmt.Errorf("%w: %s is missing or damaged; put the archives/ that the move has published beside the genesis file", ErrUnknownChain, name)
}

// readPage verifies also the closed pages of c.head, because the header commits only to the open ones.
func (c *Chain) readPage(id merkle.PageID) ([]protocol.Hash, error) {
	page, _ := c.head.Ancestors.FindPage(id)
	if id.Index == c.head.Ancestors.CountClosedPages(id.Tier) {
		return page, nil
	}
	if cached := c.pages[id]; cached != nil {
		return cached, nil
	}
	parentID, offset := id.GetParent()
	parent, err := c.readPage(parentID)
	if err != nil {
		return nil, err
	}
	for index := 0; len(page) != merkle.PageSize || merkle.ComputeTop(page) != parent[offset]; index++ {
		if index == len(c.stores) {
			return nil, newMissingFileError(getSegmentName(parentID))
		}
		page, _ = c.stores[index].readStoredPage(id) // Another copy follows.
	}
	if len(c.pages) == maxCachedPages {
		clear(c.pages)
	}
	c.pages[id] = page
	return page, nil
}

// WriteCopy durably stores the head and the verified pages in the Directory of parent. A missing page becomes zeros.
func (c *Chain) WriteCopy(parent string) error {
	if c.head == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for tier := range c.head.Ancestors.CountTiers() {
		closedCount := c.head.Ancestors.CountClosedPages(tier)
		for first := 0; first < closedCount; first += merkle.PageSize {
			if err := c.writeSegment(parent, merkle.PageID{Tier: tier, Index: first}, min(closedCount-first, merkle.PageSize)); err != nil {
				return err
			}
		}
	}
	return storage.WriteFile(storage.NewUnlockedDirectory(parent), headFileName, codec.Encode(c.head))
}

// writeSegment writes nothing if all pageCount pages from first are missing.
func (c *Chain) writeSegment(parent string, first merkle.PageID, pageCount int) error {
	var data []byte
	for offset := range pageCount {
		if page, err := c.readPage(merkle.PageID{Tier: first.Tier, Index: first.Index + offset}); err == nil {
			data = append(data, make([]byte, offset*pageBytes-len(data))...)
			for _, hash := range page {
				data = append(data, hash[:]...)
			}
		}
	}
	if len(data) == 0 {
		return nil
	}
	segment, _ := first.GetParent()
	return storage.WritePlainFile(filepath.Join(parent, getSegmentName(segment)), data)
}
