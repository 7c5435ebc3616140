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
	account, exists, _, err = p.VerifyAccountAndSlot(header, address)
	return account, exists, err
}

// VerifyAccountAndSlot is VerifyAccount, and also returns the record of the account's slot.
func (p *StateProof) VerifyAccountAndSlot(header *ShardHeader, address Address) (account Account, exists bool, slot SlotRecord, err error) {
	key := address.AccountKey()
	record, slot, err := p.verifyRecord(header, key.Slot(), TableAccounts, key[:])
	if err != nil || record == "" {
		return Account{}, false, slot, err
	}
	_, account = ParseAccountRecord(record)
	return account, true, slot, nil
}

// VerifyOutcome returns the outcome that the replay table holds for payer's transfer after the
// header's block, or nil if it holds none, and the prune watermark of payer's slot.
//
// Absence proves that the transfer expired only if watermark < Transfer.GetValidUntil < header.Timestamp (S7).
// Up to the watermark, its outcome may have been pruned.
func (p *StateProof) VerifyOutcome(header *ShardHeader, payer Address, key TransferKey) (outcome *Outcome, watermark Timestamp, err error) {
	slot := payer.Slot()
	replayKey := NewReplayKey(slot, key)
	record, slotRecord, err := p.verifyRecord(header, slot, TableReplay, replayKey[:])
	if err != nil || record == "" {
		return nil, slotRecord.Watermark, err
	}
	return new(ParseReplayRecord(key, record)), slotRecord.Watermark, nil
}

// verifyRecord returns an empty record for a proof of absence.
func (p *StateProof) verifyRecord(header *ShardHeader, slot Slot, table Table, key []byte) (record string, _ SlotRecord, err error) {
	if err := p.Summary.Verify(header); err != nil {
		return "", SlotRecord{}, err
	}
	slotRecord, found, err := p.Slot.VerifyKey(TableSlots.GetLayout(), p.Summary.Tables[TableSlots], AppendSlotKey(nil, slot))
	if err != nil {
		return "", SlotRecord{}, fmt.Errorf("%w: slot %d: %w", ErrInvalidProof, slot, err)
	}
	if !found || ParseSlotRecord(slotRecord).Owner != header.Shard {
		return "", SlotRecord{}, fmt.Errorf("%w: %w: shard %d, slot %d", ErrInvalidProof, ErrSlotNotOwned, header.Shard, slot)
	}
	if record, _, err = p.Record.VerifyKey(table.GetLayout(), p.Summary.Tables[table], key); err != nil {
		return "", SlotRecord{}, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return record, ParseSlotRecord(slotRecord), nil
}
