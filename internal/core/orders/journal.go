package orders

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	unlinkedVersion, recordVersion = 1, 2
	// MaxRecordEntries bounds each list of a Record.
	MaxRecordEntries = 512
	maxReferenceSize = 128
)

// Record is a unit of a payer's journal. It holds no proofs: the payer has verified its entries, and authenticates them.
type Record struct {
	Network protocol.NetworkID
	// RootBlock is the text of a protocol.RootReference at which every entry is final.
	RootBlock  string
	Boundaries []Boundary
	Debits     []*Debit
	// Ancestors holds the RootBlock of other records that the writer has verified to be in the chain of this one.
	Ancestors []string
	// IsUnlinked marks a record of version 1, which has no Ancestors.
	IsUnlinked bool
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Codec) {
	version := uint8(recordVersion)
	if r.IsUnlinked {
		version = unlinkedVersion
	}
	codec.Enum(c, &version, recordVersion)
	r.IsUnlinked = version <= unlinkedVersion
	r.Network.Code(c)
	c.Text(&r.RootBlock, maxReferenceSize)
	codec.List(c, &r.Boundaries, MaxRecordEntries)
	if codec.PointerList(c, &r.Debits, MaxRecordEntries); !r.IsUnlinked {
		codec.ListFunc(c, &r.Ancestors, MaxRecordEntries, func(c *codec.Codec, text *string) { c.Text(text, maxReferenceSize) })
	}
}

// ListTips returns the root blocks of records that none of them names as an ancestor. A chain that has those has all
// records. The newest root block alone would not show that: its writer may have read the journal before another one
// appended a record of a lost chain. The unlinked records count as one chain.
func ListTips(records []*Record) (tips []protocol.RootReference) {
	isCovered := make(map[string]bool)
	for _, record := range records {
		for _, ancestor := range record.Ancestors {
			isCovered[ancestor] = isCovered[ancestor] || ancestor != record.RootBlock
		}
	}
	var newestUnlinked protocol.RootReference
	addTip := func(text string, root protocol.RootReference) {
		if !isCovered[text] && !root.IsZero() {
			isCovered[text], tips = true, append(tips, root)
		}
	}
	for _, record := range records {
		root, _ := protocol.ParseRootReference(record.RootBlock) // The caller uses no record with an invalid one.
		if !record.IsUnlinked {
			addTip(record.RootBlock, root)
		} else if root.Timestamp > newestUnlinked.Timestamp {
			newestUnlinked = root
		}
	}
	addTip(newestUnlinked.String(), newestUnlinked)
	return tips
}

// RecordKey authenticates the records of one payer.
type RecordKey []byte

// NewRecordKey derives the RecordKey of the payer with key.
func NewRecordKey(key *protocol.SigningKey) RecordKey {
	seed := key.Seed()
	return RecordKey(seed[:]).computeMAC([]byte("salvora order journal"))
}

// SealRecord returns the encoding of record, followed by its MAC.
func (k RecordKey) SealRecord(record *Record) []byte {
	encoding := codec.Encode(record)
	return append(encoding, k.computeMAC(encoding)...)
}

// OpenRecord returns nil unless SealRecord of this key has returned data.
func (k RecordKey) OpenRecord(data []byte) *Record {
	size, record := len(data)-sha256.Size, new(Record)
	if size < 0 || !hmac.Equal(data[size:], k.computeMAC(data[:size])) || codec.Decode(data[:size], record) != nil {
		return nil
	}
	return record
}

func (k RecordKey) computeMAC(message []byte) []byte {
	mac := hmac.New(sha256.New, k)
	mac.Write(message)
	return mac.Sum(nil)
}
