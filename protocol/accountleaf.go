package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/trie"
)

const (
	// maxLeafSize exceeds the encoding of a full leaf with the longest path.
	maxLeafSize = 2 << 10
	// leafHeaderSize bounds the other bytes of an encoded AccountLeaf.
	leafHeaderSize = 4
)

// AccountLeaf replaces the PayeeProof of an existing account, if the payer's shard remembers the run of TableAccounts
// that has it. Accounts are never deleted, so it needs no root block. No block contains it: a transfer carries it to the
// leader, and a proposal to the voters. It is immutable.
type AccountLeaf struct {
	// PaymentIndex selects the transfer's first payment to the payee.
	PaymentIndex uint8
	encoding     []byte // Of a leafContents.
}

// leafContents codes the integers of each record in their shortest form, and the first bytes of its key as a difference.
type leafContents trie.LeafProof

// leafBuffers recycles the buffers of AccountLeaf.ComputeRunHash. It carries no state from one use to the next.
var leafBuffers = sync.Pool{New: func() any { return new(leafContents) }}

// Code implements codec.Value. It decodes into the capacity that l has.
func (l *leafContents) Code(c *codec.Codec) {
	layout := TableAccounts.GetLayout()
	codec.Uint(c, &l.Path.Index)
	codec.Uint(c, &l.Path.Count)
	codec.ListInto(c, &l.Path.Siblings, l.Path.Siblings[:cap(l.Path.Siblings)], maxLeafSize/crypto.HashSize, func(c *codec.Codec, hash *Hash) { hash.Code(c) })
	recordCount := len(l.Records) / layout.RecordSize
	if codec.Enum(c, &recordCount, layout.LeafCapacity); c.IsDecoding() {
		l.Records = l.Records[:0]
	}
	var prefix uint32 // The first bytes of the previous key.
	for index := 0; index < recordCount && c.IsValid(); index++ {
		var key AccountKey
		var account Account
		if !c.IsDecoding() {
			key, account = ParseAccountRecord(l.Records[index*layout.RecordSize:])
		}
		difference, countAndFlag := binary.BigEndian.Uint32(key[:])-prefix, uint64(account.DebitCount)<<1
		if account.HasHolds {
			countAndFlag++
		}
		codec.Uint(c, &difference)
		c.Fixed(key[4:])
		codec.Uint(c, &account.Balance)
		codec.Uint(c, &countAndFlag)
		if prefix += difference; c.IsDecoding() {
			binary.BigEndian.PutUint32(key[:], prefix)
			account.DebitCount, account.HasHolds = DebitIndex(countAndFlag>>1), countAndFlag&1 == 1
			l.Records = AppendAccountRecord(l.Records, key, account)
		}
	}
}

// FindLeaf returns the leaf that has the payee's record, and the hash of its run. Only VerifyPaths and VerifyHead show
// that an accounts table has that run.
func (p *PayeeProof) FindLeaf() (leaf trie.LeafProof, runHash Hash, found bool) {
	if p.Inbox != nil {
		return leaf, runHash, false
	}
	if leaf, found = p.Record.FindLeaf(TableAccounts.GetLayout()); !found {
		return leaf, runHash, false
	}
	runHash, err := leaf.ComputeRunHash()
	return leaf, runHash, err == nil
}

// NewAccountLeaf takes a result of PayeeProof.FindLeaf.
func NewAccountLeaf(paymentIndex int, leaf trie.LeafProof) AccountLeaf {
	return AccountLeaf{PaymentIndex: uint8(paymentIndex), encoding: codec.Encode((*leafContents)(&leaf))}
}

// Code implements codec.Value.
func (l *AccountLeaf) Code(c *codec.Codec) {
	codec.Uint(c, &l.PaymentIndex)
	c.Bytes(&l.encoding, maxLeafSize)
}

// ComputeRunHash returns the hash of a run that has a record with key, or an error if l has none.
func (l *AccountLeaf) ComputeRunHash(key AccountKey) (Hash, error) {
	contents := leafBuffers.Get().(*leafContents)
	defer leafBuffers.Put(contents)
	if err := codec.DecodeShared(l.encoding, contents); err != nil {
		return Hash{}, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	for record := range slices.Chunk(contents.Records, TableAccounts.GetLayout().RecordSize) {
		if AccountKey(record) == key {
			return (*trie.LeafProof)(contents).ComputeRunHash()
		}
	}
	return Hash{}, fmt.Errorf("%w: the leaf has no record with the key %x", ErrInvalidProof, key[:])
}

// AllowsLeaves reports whether transfers need and may have an AccountLeaf under r.
func (r RuleSet) AllowsLeaves() bool { return r.Version >= Version5 && r.AccountPrice > 0 }
