package scale

import (
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// maxCachedStates covers several epochs. A validator that is further behind applies its own blocks.
const maxCachedStates = 1024

// stateCache applies each root block once for all validators, which then share the immutable result.
// The header hash identifies the parent and the body only because no simulated validator lies.
type stateCache struct {
	mutex   sync.Mutex
	results map[protocol.Hash]*cachedBlock
}

type cachedBlock struct {
	headers  []*protocol.CertifiedHeader
	getState func() (*rootchain.State, error)
}

// applyOnce is a rootchain.ApplyHook.
func (c *stateCache) applyOnce(block *protocol.RootBlock, apply func() (*rootchain.State, error)) (*rootchain.State, error) {
	hash := block.Header.Hash()
	c.mutex.Lock()
	if c.results == nil || len(c.results) >= maxCachedStates {
		c.results = map[protocol.Hash]*cachedBlock{}
	}
	if c.results[hash] == nil {
		c.results[hash] = &cachedBlock{slices.Clone(block.Body.Headers), sync.OnceValues(apply)}
	}
	cached := c.results[hash]
	copy(block.Body.Headers, cached.headers) // Validators retain blocks, so they share these equal headers too.
	c.mutex.Unlock()
	return cached.getState()
}
