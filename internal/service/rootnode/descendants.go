package rootnode

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// descendantBuffer lets the proofs of consecutive final blocks share one array of headers. If n blocks become final
// at once, their proofs list n²/2 headers, and returnGuard holds all of those proofs.
type descendantBuffer struct {
	// headers follow the latest block. Other goroutines read them through earlier proofs, so they are append-only.
	headers []protocol.RootHeader
}

// internDescendants returns a block that is equal to block, which it does not modify.
func (b *descendantBuffer) internDescendants(block *FinalBlock) *FinalBlock {
	if len(b.headers) > 1 {
		b.headers = b.headers[1:]
	} else {
		b.headers = nil
	}
	descendants := block.Proof.Descendants
	if len(descendants) == 0 {
		return block
	}
	sharedCount := min(len(b.headers), len(descendants))
	if !slices.Equal(b.headers[:sharedCount], descendants[:sharedCount]) { // After a checkpoint or a closing block.
		b.headers, sharedCount = nil, 0
	}
	b.headers = append(b.headers, descendants[sharedCount:]...)
	proof := *block.Proof
	proof.Descendants = slices.Clip(b.headers[:len(descendants)])
	return &FinalBlock{Proof: &proof, Body: block.Body}
}
