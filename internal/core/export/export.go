// Package export owns the description of a stopped ledger that depends on no format of blocks or states: the
// rules that settle everything in flight, the file that holds the result, and the genesis that continues it.
package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

// ErrUnreadableTail reports a root block log or vote log that cannot be read or decoded. No other copy shows that it ends no later.
var ErrUnreadableTail = errors.New("that file may hold the last root blocks; repair it, or move its data directory away if the others include over a third of the root committee")

// Manifest is everything but the accounts and the outcomes.
type Manifest struct {
	Timestamp               protocol.Timestamp // Of the last root block.
	Epoch                   *protocol.Epoch    // Of the block that would follow it. Nil in a file that commit b671b9f wrote.
	View                    protocol.View      // Of the last root block, if it is of Epoch and of format 3 or later, and otherwise 0.
	Shape                   genesis.Shape
	IsDevelopment           bool
	DevelopmentAccountCount uint64
	Supply, RewardPool      protocol.Amount
	Validators              []protocol.ValidatorInfo // Each has one bond in the treasury.
	Membership              protocol.CarriedMembership
	Predecessors            []protocol.Predecessor // The last one is the exported network.

	// A file of version 1 lacks the other fields.
	StartTime protocol.Timestamp // Of the exported network's genesis.
	ShardEnds []ShardEnd
	// UnknownBlockCount is the number of blocks with pruned outcomes that the export has accepted to be missing from its archive.
	UnknownBlockCount uint64
	// ProtocolVersion is protocol.Genesis.ProtocolVersion of the successor.
	ProtocolVersion protocol.Version `json:",omitzero"`
	// HaltDuration is the time of the recent halts, which does not count towards the age of history.
	HaltDuration time.Duration `json:",omitzero"`
	// UndoneRootHeight is the last root height that a rollback has undone, or 0. No file holds it.
	UndoneRootHeight protocol.RootHeight `json:"-"`
}

// UnknownHeight is the ShardEnd.Height of a file of version 1. It exceeds every height.
const UnknownHeight = 1 << 48

// ShardEnd describes a shard's last block.
type ShardEnd struct {
	Height    protocol.Height
	Watermark protocol.Timestamp // The highest one of its slots.
	Timestamp protocol.Timestamp `json:",omitzero"` // 0 if unknown.
}

// GetSource returns the exported network.
func (m *Manifest) GetSource() *protocol.Predecessor { return &m.Predecessors[len(m.Predecessors)-1] }

// Ledger is a stopped network in which every credit and payout has reached its account.
type Ledger struct {
	Manifest
	Accounts [][]byte // By slot, the records of protocol.TableAccounts.
	Holds    [][]byte // By slot, the records of protocol.TableHolds. Nil if no hold is open.
	Outcomes [][]byte // By predecessor, the contents of its outcomes file.
	// Archives locates the predecessors' archived blocks, which are too large for memory and for the export file.
	Archives map[protocol.NetworkID]Archive
}

// Archive names unverified copies of one predecessor's archive.
type Archive struct {
	Directories  []string
	Transitions  [][]byte
	AncestryHead []byte
	// BuildMissingSegments is that of the Source, or nil.
	BuildMissingSegments SegmentBuilder
}

// SegmentBuilder returns unverified segments of the final blocks that archived lacks.
type SegmentBuilder func(ctx context.Context, archived []BlockRange) ([]*protocol.Segment, error)

// AddArchive adds directories to the archive of network, and keeps the longer list of transitions.
func (l *Ledger) AddArchive(network protocol.NetworkID, transitions [][]byte, directories ...string) {
	if l.Archives == nil {
		l.Archives = make(map[protocol.NetworkID]Archive)
	}
	archive := l.Archives[network]
	if archive.Directories = append(archive.Directories, directories...); len(transitions) > len(archive.Transitions) {
		archive.Transitions = transitions
	}
	l.Archives[network] = archive
}

// Slot is what one shard holds of a slot. During a move, a shard that is not the owner may hold a copy.
type Slot struct {
	Owner     protocol.ShardID
	Watermark protocol.Timestamp
	Accounts  []byte
	Holds     []byte
	Outcomes  []OutcomeRecord
}

// Shard is the verified state after a shard's last block.
type Shard struct {
	Height      protocol.Height
	Timestamp   protocol.Timestamp // 0 before format 4, whose shards never retire.
	SlotVersion uint64
	Slots       [protocol.SlotCount]Slot
	Credits     []protocol.Payment // Those of its outboxes that their destinations have not applied.
}

// Source is a stopped network at one root height.
type Source struct {
	Manifest        // Without Validators and Membership, and without the outcome fields of the last predecessor.
	Registry        []Validator
	Payouts         []protocol.Payment // Queued ones, and refunds of the unclaimed deposits.
	Shards          []*Shard
	EarlierOutcomes [][]byte
	AncestryHead    []byte // The encoded ancestry.Head of the last root block, since format 4.
	// BuildMissingSegments reads the validators' block logs. It is nil before format 4.
	BuildMissingSegments SegmentBuilder
}

// Build settles source, which it consumes, and checks that the result holds exactly the supply.
func Build(source *Source) (*Ledger, error) {
	l := &Ledger{Manifest: source.Manifest, Accounts: make([][]byte, protocol.SlotCount)}
	credits := append(l.settleRegistry(source.Registry), source.Payouts...)
	authority := source.Shards[0]
	for _, shard := range source.Shards {
		l.ShardEnds = append(l.ShardEnds, ShardEnd{Height: shard.Height, Timestamp: shard.Timestamp})
		if credits = append(credits, shard.Credits...); shard.SlotVersion > authority.SlotVersion {
			authority = shard
		}
	}
	var outcomes []OutcomeRecord
	predecessor := l.GetSource()
	l.Archives = map[protocol.NetworkID]Archive{predecessor.Network: {AncestryHead: source.AncestryHead, BuildMissingSegments: source.BuildMissingSegments}}
	for slot := range l.Accounts {
		owned := &source.Shards[authority.Slots[slot].Owner].Slots[slot]
		l.Accounts[slot], outcomes = owned.Accounts, append(outcomes, owned.Outcomes...)
		if len(owned.Holds) > 0 {
			if l.Holds == nil {
				l.Holds = make([][]byte, protocol.SlotCount)
			}
			l.Holds[slot] = owned.Holds
		}
		end := &l.ShardEnds[authority.Slots[slot].Owner]
		end.Watermark = max(end.Watermark, owned.Watermark)
		predecessor.Watermark = max(predecessor.Watermark, owned.Watermark)
	}
	for slot := range protocol.Slot(protocol.SlotCount) {
		if watermark := source.Shards[authority.Slots[slot].Owner].Slots[slot].Watermark; watermark < predecessor.Watermark {
			outcomes = append(outcomes, NewWatermarkRecord(slot, watermark))
		}
	}
	l.applyCredits(credits)
	data := EncodeOutcomes(outcomes)
	l.Outcomes, predecessor.OutcomesHash = append(slices.Clip(source.EarlierOutcomes), data), HashOutcomes(data)
	return l, l.checkSupply()
}

func getRecordSize() int { return protocol.TableAccounts.GetLayout().RecordSize }

func (l *Ledger) applyCredits(credits []protocol.Payment) {
	sums := make(map[protocol.AccountKey]protocol.Amount)
	for _, credit := range credits {
		sums[credit.Payee.AccountKey()] += credit.Amount
	}
	for _, records := range l.Accounts {
		for record := range slices.Chunk(records, getRecordSize()) {
			if key, account := protocol.ParseAccountRecord(record); sums[key] > 0 {
				account.Balance += sums[key]
				protocol.AppendAccountRecord(record[:0], key, account)
				delete(sums, key)
			}
		}
	}
	for _, credit := range credits { // The others create their accounts.
		if key := credit.Payee.AccountKey(); sums[key] > 0 {
			l.Accounts[key.Slot()] = protocol.AppendAccountRecord(l.Accounts[key.Slot()], key, protocol.Account{Balance: sums[key]})
			delete(sums, key)
		}
	}
}

// checkSupply leaves overflows to genesis.Build.
func (l *Ledger) checkSupply() error {
	successor := protocol.Genesis{Parameters: protocol.Parameters{Bond: l.Shape.Bond}, Validators: l.Validators, Membership: l.Membership, RewardPool: l.RewardPool}
	sum := successor.ComputeTreasury(nil)
	for _, records := range l.Accounts {
		for record := range slices.Chunk(records, getRecordSize()) {
			_, account := protocol.ParseAccountRecord(record)
			sum += account.Balance
		}
	}
	if sum != l.Supply {
		return fmt.Errorf("accounts, bonds and fees sum to %d, expected the supply of %d", sum, l.Supply)
	}
	return nil
}

// CountAccounts returns the number of accounts.
func (l *Ledger) CountAccounts() (count int) {
	for _, records := range l.Accounts {
		count += len(records) / getRecordSize()
	}
	return count
}
