package orders

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	recordVersion = 1
	// MaxRecordEntries bounds the debits of a Record, and its boundaries.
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
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Codec) {
	c.Version("order journal record", recordVersion)
	r.Network.Code(c)
	c.Text(&r.RootBlock, maxReferenceSize)
	codec.List(c, &r.Boundaries, MaxRecordEntries)
	codec.PointerList(c, &r.Debits, MaxRecordEntries)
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
