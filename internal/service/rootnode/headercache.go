package rootnode

import (
	"bytes"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// maxCachedHeadersPerShard, times the shard count, bounds a headerCache.
const maxCachedHeadersPerShard = 4 * rootchain.MaxHeadersPerShard

// headerCache remembers the non-final headers whose certificate is valid, so that a header costs one
// pairing check however many submissions and proposals carry it.
//
// An entry holds on every fork. Either its term is final, or Apply has matched the header's epoch with
// the term's, and an epoch has one committee per shard.
type headerCache struct {
	bls      crypto.BLS
	verified map[protocol.BlockReference]*protocol.CertifiedHeader
	// references saves hashing the pooled headers at each check. An entry ends if a whole final block passes without its use.
	references, olderReferences map[*protocol.CertifiedHeader]protocol.BlockReference
}

func newHeaderCache(bls crypto.BLS) *headerCache {
	return &headerCache{
		bls: bls, verified: make(map[protocol.BlockReference]*protocol.CertifiedHeader),
		references: make(map[*protocol.CertifiedHeader]protocol.BlockReference),
	}
}

func (c *headerCache) getReference(certified *protocol.CertifiedHeader) protocol.BlockReference {
	reference, isKnown := c.references[certified]
	if !isKnown {
		if reference, isKnown = c.olderReferences[certified]; !isKnown {
			reference = certified.Header.Reference()
		}
		c.references[certified] = reference
	}
	return reference
}

// verifyBody checks the signed items of a body that passed parent.Apply. It removes the headers with cached certificates.
func (c *headerCache) verifyBody(parent *rootchain.State, body *protocol.RootBody) error {
	body.Headers = c.removeVerified(body.Headers)
	return parent.VerifySigners(c.bls, body)
}

// removeVerified deletes the headers whose own certificates are cached.
func (c *headerCache) removeVerified(headers []*protocol.CertifiedHeader) []*protocol.CertifiedHeader {
	return slices.DeleteFunc(headers, func(certified *protocol.CertifiedHeader) bool {
		cached := c.verified[c.getReference(certified)]
		return cached != nil && cached.Certificate.Signature == certified.Certificate.Signature &&
			bytes.Equal(cached.Certificate.Signers, certified.Certificate.Signers)
	})
}

// verifyHeader returns the header with a valid certificate: the cached one, or else its own. Signers
// can form many valid certificates for one header, and only the first costs a check.
func (c *headerCache) verifyHeader(final *rootchain.State, certified *protocol.CertifiedHeader) (*protocol.CertifiedHeader, error) {
	if verified := c.findVerified(certified); verified != nil {
		return verified, nil
	}
	return certified, c.verifyAndStore(final, &protocol.RootBody{Headers: []*protocol.CertifiedHeader{certified}})
}

// findVerified returns certified with the cached certificate, or nil. The cached claims may be compressed.
func (c *headerCache) findVerified(certified *protocol.CertifiedHeader) *protocol.CertifiedHeader {
	cached := c.verified[c.getReference(certified)]
	if cached == nil {
		return nil
	}
	return &protocol.CertifiedHeader{Header: certified.Header, Claims: certified.Claims, Certificate: cached.Certificate}
}

func (c *headerCache) verifyAndStore(state *rootchain.State, body *protocol.RootBody) error {
	if err := state.VerifySignatures(c.bls, body); err != nil {
		return err
	}
	for _, certified := range body.Headers {
		if len(c.verified) < maxCachedHeadersPerShard*len(state.Shards) {
			c.verified[c.getReference(certified)] = certified
		}
	}
	return nil
}

func (c *headerCache) observeFinal(final *rootchain.State) {
	c.olderReferences, c.references = c.references, make(map[*protocol.CertifiedHeader]protocol.BlockReference, len(c.references))
	maps.DeleteFunc(c.verified, func(block protocol.BlockReference, _ *protocol.CertifiedHeader) bool {
		record := final.Shards[block.Shard]
		return block.Height <= record.Head.Height || block.Term < record.Term.Number
	})
}
