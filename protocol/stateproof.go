package protocol

import (
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/trie"
)

// ErrSlotNotOwned reports a proof, or a request for one, about an account of another shard.
var ErrSlotNotOwned = errors.New("shard does not own the slot")

// StateSummary is the preimage of ShardHeader.StateRoot.
type StateSummary struct {
	Tables      [TableCount]trie.Root
	StreamsRoot Hash // list tree of the credit stream states, by peer shard
	InboxRoot   Hash // list tree of the hashes of the InboxBuckets
}

// Code implements codec.Value.
func (s *StateSummary) Code(c *codec.Codec) {
	for table := range s.Tables {
		s.Tables[table].Code(c)
	}
	s.StreamsRoot.Code(c)
	s.InboxRoot.Code(c)
}

// Hash returns the state root.
func (s *StateSummary) Hash() Hash { return crypto.SumEncoding(crypto.DomainShardState, s.Code) }

// Verify checks that the summary is that of the state after the header's block.
func (s *StateSummary) Verify(header *ShardHeader) error {
	if root := s.Hash(); root != header.StateRoot {
		return fmt.Errorf("%w: state root is %s, expected %s", ErrInvalidProof, root, header.StateRoot)
	}
	return nil
}

// StateProof proves that a shard owns a slot, and that one record of that slot is present or absent.
// The caller must have verified that the header is final.
type StateProof struct {
	Summary StateSummary
	Slot    trie.Proof
	Record  trie.Proof
}

// Code implements codec.Value.
func (p *StateProof) Code(c *codec.Codec) {
	p.Summary.Code(c)
	p.Slot.CodePath(c)
	p.Record.CodePath(c)
}

// VerifyAccount returns the record of address after the header's block.
func (p *StateProof) VerifyAccount(header *ShardHeader, address Address) (account Account, exists bool, err error) {
	key := address.AccountKey()
	record, _, err := p.verifyRecord(header, key.Slot(), TableAccounts, key[:])
	if err != nil || record == "" {
		return Account{}, false, err
	}
	_, account = ParseAccountRecord(record)
	return account, true, nil
}

// VerifyOutcome returns the outcome that the replay table holds for payer's transfer after the
// header's block, or nil if it holds none, and the prune watermark of payer's slot.
//
// Absence proves that the transfer expired only if watermark < Transfer.GetValidUntil < header.Timestamp (S7).
// Up to the watermark, its outcome may have been pruned.
func (p *StateProof) VerifyOutcome(header *ShardHeader, payer Address, key TransferKey) (outcome *Outcome, watermark Timestamp, err error) {
	slot := payer.Slot()
	replayKey := NewReplayKey(slot, key)
	record, watermark, err := p.verifyRecord(header, slot, TableReplay, replayKey[:])
	if err != nil || record == "" {
		return nil, watermark, err
	}
	return new(ParseReplayRecord(key, record)), watermark, nil
}

// verifyRecord returns an empty record for a proof of absence.
func (p *StateProof) verifyRecord(header *ShardHeader, slot Slot, table Table, key []byte) (record string, watermark Timestamp, err error) {
	if err := p.Summary.Verify(header); err != nil {
		return "", 0, err
	}
	slotRecord, found, err := p.Slot.VerifyKey(TableSlots.GetLayout(), p.Summary.Tables[TableSlots], AppendSlotKey(nil, slot))
	if err != nil {
		return "", 0, fmt.Errorf("%w: slot %d: %w", ErrInvalidProof, slot, err)
	}
	if !found || ParseSlotRecord(slotRecord).Owner != header.Shard {
		return "", 0, fmt.Errorf("%w: %w: shard %d, slot %d", ErrInvalidProof, ErrSlotNotOwned, header.Shard, slot)
	}
	if record, _, err = p.Record.VerifyKey(table.GetLayout(), p.Summary.Tables[table], key); err != nil {
		return "", 0, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return record, ParseSlotRecord(slotRecord).Watermark, nil
}
