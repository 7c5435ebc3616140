package rootchain

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

// retainedCheckpoints lets a member serve its shard with one snapshot write between two moves.
const retainedCheckpoints = 3

// ShardRecord is what the root knows about one shard.
type ShardRecord struct {
	Head         *protocol.ShardHeader
	HeadHash     protocol.Hash
	ProgressTime protocol.Timestamp // Of the root block that recorded Head.
	// IsClosed is set while Head is inactive and no block can follow it. Term then names only the committee that archives its blocks.
	IsClosed bool
	// Term is that of Head, or the next one after a closing block or a forced end. The committee may be further.
	Term Term
	// Successors are the next SuccessorCount terms, in order.
	Successors []Term
	// IsHandoverDue tells the leader of Term to propose a closing block.
	IsHandoverDue bool
	FailedTerms   int                     // Consecutive terms that the root has ended without a block.
	Checkpoints   []*protocol.ShardHeader // Newest last.
	Samples       []Sample                // Those that still accept reports, oldest first.
	// Ready holds the seats of the next epoch's committee that stay or have reported that they are ready.
	Ready protocol.Bitmap
	// Absent holds the members whose votes the latest closed sample lacks.
	Absent []protocol.ValidatorID
	// unready holds the members that took their seats without reporting readiness, and have voted in no sample since.
	// Absent lacks them until a sample of their committee closes, which can take longer than a short epoch.
	unready []protocol.ValidatorID

	progressed, termStarted instant
	progressHeight          protocol.RootHeight // Of the later of those two.
	completedTerm           protocol.TermIndex  // The latest with a closing block.

	outboxes outboxHistory
	inbox    inboxRecord
	evidence reputation.ShardTally
	funds    shardFunds
	traffic  traffic
	backlog  creditBacklog
	capacity quorumCapacity
	lag      time.Duration
}

func newShardRecord(genesis *protocol.ShardHeader, committee *protocol.Committee) *ShardRecord {
	record := &ShardRecord{
		Head:         genesis,
		IsClosed:     genesis.IsInactive(),
		HeadHash:     genesis.Hash(),
		ProgressTime: genesis.Timestamp,
		Term:         Term{Committee: committee},
		Checkpoints:  []*protocol.ShardHeader{genesis},
	}
	record.outboxes.add(newOutboxRecord(genesis))
	return record
}

func findRecord(s *State, shard protocol.ShardID) (*ShardRecord, error) {
	if int(shard) >= len(s.Shards) {
		return nil, fmt.Errorf("shard %d is not one of the %d shards", shard, len(s.Shards))
	}
	return s.Shards[shard], nil
}

// applyHeader makes certified the head of its shard (S3).
func applyHeader(t *transition, certified *protocol.CertifiedHeader) error {
	s, signers := t.state, certified.Certificate.Signers
	if err := checkHeader(t, certified); err != nil {
		return fmt.Errorf("shard %d height %d: %w", certified.Header.Shard, certified.Header.Height, err)
	}
	header, record := &certified.Header, t.editRecord(certified.Header.Shard)
	parent := record.Head
	followHeader(s, record, header.Term)
	record.Head, record.HeadHash, s.Recorded = header, header.Hash(), append(s.Recorded, header)
	record.ProgressTime, record.progressed, record.progressHeight, record.FailedTerms = s.Timestamp, s.now, s.Height, 0
	record.outboxes.add(newOutboxRecord(header))
	recordTreasuryFlow(s, record, parent)
	record.traffic.addHeader(header)
	recordUnfrozenCredits(s, header)
	if protocol.IsCheckpoint(parent, header) {
		record.Checkpoints = appendBounded(record.Checkpoints, header, retainedCheckpoints)
	}
	if s.Parameters.IsSample(parent, header) {
		openSample(s, record, signers)
	}
	if header.Closing {
		completeTerm(s, record)
	}
	if header.IsInactive() {
		closeShard(s, record)
	}
	return nil
}

func checkHeader(t *transition, certified *protocol.CertifiedHeader) error {
	header := &certified.Header
	record, err := findRecord(t.state, header.Shard)
	if err != nil {
		return err
	}
	head := record.Head
	term, isOpen := record.FindTerm(header.Term)
	switch {
	case header.Network != t.state.Network:
		return fmt.Errorf("%w: %s, expected %s", protocol.ErrWrongNetwork, header.Network, t.state.Network)
	case !isOpen || header.Epoch != term.Epoch:
		return fmt.Errorf("term number %d of epoch %d is neither published nor at least %d", header.Term, header.Epoch, record.Term.Number)
	case header.Height != head.Height+1 || header.Parent != record.HeadHash:
		return fmt.Errorf("parent %s does not extend head %s at height %d", header.Parent, record.HeadHash, head.Height)
	case header.Height > t.parent.GetHead(header.Shard).Height+MaxHeadersPerShard:
		return fmt.Errorf("more than %d headers of one shard in a root block", MaxHeadersPerShard)
	case header.Closing && !record.MustClose(term.GetIndex()):
		return errors.New("closing block before the handover of its term is due")
	case header.PayloadSize > protocol.MaxPayloadSize:
		return fmt.Errorf("payload size %d exceeds %d", header.PayloadSize, protocol.MaxPayloadSize)
	case header.TransferCount > protocol.MaxBlockPayments:
		return fmt.Errorf("transfer count %d exceeds %d", header.TransferCount, protocol.MaxBlockPayments)
	case header.Fees < head.Fees && !canCollectFees(&header.Rules, header.Fees-head.Fees):
		return fmt.Errorf("cumulative fees decrease from %d to %d", head.Fees, header.Fees)
	}
	return errors.Join(
		checkHeaderSigners(t.state, head, term.Committee, certified),
		checkRootPosition(t.parent, head, term, header),
		checkStreams(t.parent, head, header),
		checkSlotVersion(t.parent, head, header),
		checkHeaderRules(t.parent, header),
		checkTreasuryFlow(record, header),
	)
}

// canCollectFees reports whether one block can collect amount. Rewards return fees to accounts, so the cumulative
// fees wrap around at 2^64, and only this tells a wrap from a decrease.
func canCollectFees(rules *protocol.RuleSet, amount protocol.Amount) bool {
	perPayment := amount / protocol.MaxBlockPayments
	return perPayment-min(perPayment, rules.Fee) <= rules.AccountPrice
}

// rootPosition is the height and timestamp of a root block.
type rootPosition struct {
	height    protocol.RootHeight
	timestamp protocol.Timestamp
}

// isAtOrBefore requires that both fields agree, because root timestamps strictly increase (S5).
func (p rootPosition) isAtOrBefore(other rootPosition) bool {
	order := cmp.Compare(p.height, other.height)
	return order <= 0 && order == cmp.Compare(p.timestamp, other.timestamp)
}

// checkRootPosition checks the root block against which header was executed (S1).
func checkRootPosition(parent *State, head *protocol.ShardHeader, term *Term, header *protocol.ShardHeader) error {
	position := rootPosition{header.RootHeight, header.Timestamp}
	lower := rootPosition{max(head.RootHeight, term.OpenHeight), max(head.Timestamp, term.OpenTime)}
	upper := rootPosition{parent.Height, parent.Timestamp}
	if !lower.isAtOrBefore(position) || !position.isAtOrBefore(upper) {
		return fmt.Errorf("root height and timestamp %v are outside the range from %v to %v", position, lower, upper)
	}
	// A lost chain's certificates stay valid, and its blocks can apply credits whose debits this chain lacks.
	if id, isFound := findRootID(parent, header.RootHeight); !isFound || header.RootID != id {
		return fmt.Errorf("root block %s at height %d is not a recent block of this chain", header.RootID, header.RootHeight)
	}
	if header.RootHeight < term.GetStartHeight() {
		return fmt.Errorf("root height %d precedes the start of its attempt at %d", header.RootHeight, term.GetStartHeight())
	}
	return nil
}

// checkStreams keeps each cursor at or below its source's final Sent (S9), so no backlog is negative.
func checkStreams(parent *State, head, header *protocol.ShardHeader) error {
	if shardCount := len(parent.Shards); len(header.Sent) != shardCount || len(header.Cursors) != shardCount {
		return fmt.Errorf("%d sent counts and %d cursors, expected %d of each", len(header.Sent), len(header.Cursors), shardCount)
	}
	if header.Sent[header.Shard] != 0 || header.Cursors[header.Shard] != 0 {
		return errors.New("sent count or cursor for the shard itself is not 0")
	}
	var sentBudget, creditBudget protocol.Position = protocol.MaxBlockPayments, protocol.MaxBlockCredits
	for other, record := range parent.Shards {
		sent, oldSent := header.Sent[other], head.Sent[other]
		if limit := oldSent + sentBudget; sent < oldSent || sent > limit {
			return fmt.Errorf("sent count %d for shard %d is outside the range [%d, %d]", sent, other, oldSent, limit)
		}
		cursor, oldCursor := header.Cursors[other], head.Cursors[other]
		if limit := min(oldCursor+creditBudget, record.Head.Sent[header.Shard]); cursor < oldCursor || cursor > limit {
			return fmt.Errorf("cursor %d for shard %d is outside the range [%d, %d]", cursor, other, oldCursor, limit)
		}
		sentBudget -= sent - oldSent
		creditBudget -= cursor - oldCursor
	}
	return nil
}
