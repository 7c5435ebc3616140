package scale

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/protocol"
)

// generationSize covers several seconds of the shard blocks of 40 committees. A validator that is
// further behind executes its own blocks.
const generationSize = 1024

// memo computes the value of each key once, and retains the last two generations of keys.
type memo[T any] struct {
	mutex             sync.Mutex
	current, previous map[protocol.Hash]func() (T, error)
}

func (m *memo[T]) computeOnce(key protocol.Hash, computeValue func() (T, error)) (T, error) {
	m.mutex.Lock()
	getValue := m.current[key]
	if getValue == nil {
		if getValue = m.previous[key]; getValue == nil {
			getValue = sync.OnceValues(computeValue)
		}
		if m.current == nil || len(m.current) >= generationSize {
			m.previous, m.current = m.current, map[protocol.Hash]func() (T, error){}
		}
		m.current[key] = getValue
	}
	m.mutex.Unlock()
	return getValue()
}

// stateCache applies each block once for all validators, which then share the immutable result.
type stateCache struct {
	hasAttackers bool
	rootBlocks   memo[appliedRootBlock]
	executions   memo[*ledger.Execution]
	forgeries    memo[[]int]
}

type appliedRootBlock struct {
	headers []*protocol.CertifiedHeader
	state   *rootchain.State
}

// applyOnce is a rootchain.ApplyHook.
func (c *stateCache) applyOnce(block *protocol.RootBlock, apply func() (*rootchain.State, error)) (*rootchain.State, error) {
	key := block.Header.Hash()
	if c.hasAttackers { // The body may not match the header.
		key = sha256.Sum256(codec.Encode(block))
	}
	applied, err := c.rootBlocks.computeOnce(key, func() (appliedRootBlock, error) {
		state, err := apply()
		return appliedRootBlock{slices.Clone(block.Body.Headers), state}, err
	})
	if err != nil {
		return nil, err
	}
	copy(block.Body.Headers, applied.headers) // Validators retain blocks, so they share these equal headers too.
	return applied.state, nil
}

func (c *stateCache) executeOnce(parent *ledger.State, block *protocol.CheckedBlock) (*ledger.Execution, error) {
	executeBlock := func() (*ledger.Execution, error) { return compute.Direct{}.ExecuteBlock(parent, block) }
	if parent.HeaderHash() != block.Header.Parent {
		return executeBlock()
	}
	return c.executions.computeOnce(block.Header.Hash(), executeBlock)
}

func (c *stateCache) verifyOnce(block *protocol.CheckedBlock) []int {
	invalidIndices, _ := c.forgeries.computeOnce(block.Header.Hash(), func() ([]int, error) { return compute.Direct{}.VerifyBlock(block), nil })
	return invalidIndices
}
