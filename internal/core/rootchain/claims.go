package rootchain

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// inboxRecord is what the root knows about one shard's staged credits. The root alone decides which of them count
// (S19), and remembers that until the shard has applied them, however long it stalls (S21). So it may forget an
// undecided claim, which only delays a settlement.
type inboxRecord struct {
	// confirmed is, by source, the Sent of the newest recorded header that a recorded claim names. It is nil until
	// the first one, shared, and never modified.
	confirmed []protocol.Position
	undecided []protocol.CreditClaim // Oldest first.
}

// Code implements codec.Value.
func (r *inboxRecord) Code(c *codec.Codec) {
	codec.UintList(c, &r.confirmed, protocol.MaxShards)
	codec.List(c, &r.undecided, protocol.MaxShards*protocol.MaxPipelineDepth)
}

// outboxRecord is the part of a final header that proves credits.
type outboxRecord struct {
	term protocol.TermNumber
	root protocol.Hash
	sent []protocol.Position
}

func newOutboxRecord(header *protocol.ShardHeader) outboxRecord {
	return outboxRecord{header.Term, header.OutboxRoot, header.Sent}
}

// Code implements codec.Value.
func (r *outboxRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.term)
	r.root.Code(c)
	codec.UintList(c, &r.sent, protocol.MaxShards)
}

// findOutbox returns nil unless height is one of the last RetainedOutboxRoots final heights of shard.
func findOutbox(s *State, shard protocol.ShardID, height protocol.Height) *outboxRecord {
	if int(shard) >= len(s.Shards) || height > s.GetHead(shard).Height {
		return nil
	}
	return s.Shards[shard].outboxes.find(uint64(s.GetHead(shard).Height - height))
}

// FindOutboxRoot returns the outbox root of shard at height, if it is one of the last RetainedOutboxRoots
// final heights.
func (s *State) FindOutboxRoot(shard protocol.ShardID, height protocol.Height) (protocol.Hash, bool) {
	if outbox := findOutbox(s, shard, height); outbox != nil {
		return outbox.root, true
	}
	return protocol.Hash{}, false
}

// HasRecorded reports whether claim names one of the last RetainedOutboxRoots final headers of its source.
func (s *State) HasRecorded(claim protocol.CreditClaim) bool {
	outbox := findOutbox(s, claim.Source, claim.Height)
	return outbox != nil && outbox.term == claim.Term && outbox.root == claim.OutboxRoot
}

// CanRecord reports whether a later root block can record the header that claim names. If neither this nor
// HasRecorded holds, no later root block confirms claim.
func (s *State) CanRecord(claim protocol.CreditClaim) bool {
	return int(claim.Source) < len(s.Shards) && canBecomeFinal(s.Shards[claim.Source], claim.Term, claim.Height)
}

// GetSettledPosition returns how many credits of source the head of destination has applied, or holds with a
// confirmed claim.
func (s *State) GetSettledPosition(destination, source protocol.ShardID) protocol.Position {
	record := s.Shards[destination]
	if record.inbox.confirmed == nil {
		return record.Head.Cursors[source]
	}
	return max(record.Head.Cursors[source], record.inbox.confirmed[source])
}

func getHeadStatus(s *State, shard protocol.ShardID) (status protocol.HeadStatus) {
	record := s.Shards[shard]
	for source, position := range record.inbox.confirmed {
		if cursor := record.Head.Cursors[source]; position > cursor {
			if status.Confirmed == nil {
				status.Confirmed = make([]protocol.Position, len(s.Shards))
			}
			status.Confirmed[source] = position - cursor
		}
	}
	// A slot moves only while its owner's head exports it, and each later head does so until it applies the change.
	if report := &record.Head.Slots; len(report.Exports) > 0 {
		for _, change := range s.Slots.GetChanges(report.Version) {
			if change.Owner != shard {
				status.MovedSlots = append(status.MovedSlots, change.Slots...)
			}
		}
	}
	return status
}

// compressClaims replaces the elements of headers that have claims. s has recorded all of headers.
func compressClaims(s *State, headers []*protocol.CertifiedHeader) {
	for index, certified := range headers {
		if len(certified.Claims.Listed) == 0 {
			continue
		}
		var claims protocol.CreditClaims
		for _, claim := range certified.Claims.Listed {
			if s.HasRecorded(claim) {
				gap := int(claim.Source) - len(claims.Recorded)
				claims.Recorded = append(append(claims.Recorded, make([]byte, gap)...), byte(s.GetHead(claim.Source).Height-claim.Height+1))
			} else {
				claims.Listed = append(claims.Listed, claim)
			}
		}
		headers[index] = new(*certified)
		headers[index].Claims = claims
	}
}

// appendClaims appends the claims of certified to claims. s has recorded all headers of the root block.
func appendClaims(s *State, claims []protocol.CreditClaim, certified *protocol.CertifiedHeader) ([]protocol.CreditClaim, error) {
	start := len(claims)
	for index, number := range certified.Claims.Recorded {
		if number == 0 {
			continue
		}
		source := protocol.ShardID(index)
		record, err := findRecord(s, source)
		if err != nil {
			return nil, err
		}
		height := record.Head.Height + 1 - protocol.Height(number)
		outbox := findOutbox(s, source, height)
		if outbox == nil {
			return nil, fmt.Errorf("claim names height %d of shard %d, which is not retained", height, source)
		}
		claims = append(claims, protocol.CreditClaim{Source: source, Term: outbox.term, Height: height, OutboxRoot: outbox.root})
	}
	claims = append(claims, certified.Claims.Listed...)
	protocol.SortClaims(claims[start:])
	if hash, header := protocol.HashClaims(claims[start:]), &certified.Header; hash != header.ClaimsHash {
		return nil, fmt.Errorf("claims of shard %d height %d have hash %s, expected %s", header.Shard, header.Height, hash, header.ClaimsHash)
	}
	return claims, nil
}

// applyClaims decides the claims of a root block's headers, which t has applied, and the earlier undecided ones.
func applyClaims(t *transition, headers []*protocol.CertifiedHeader) (err error) {
	var claims []protocol.CreditClaim
	for index, record := range t.state.Shards {
		destination := protocol.ShardID(index)
		claims = append(claims[:0], record.inbox.undecided...)
		for _, certified := range headers {
			if certified.Header.Shard != destination {
				continue
			}
			if claims, err = appendClaims(t.state, claims, certified); err != nil {
				return err
			}
		}
		if len(claims) > 0 {
			t.editRecord(destination).inbox = decideClaims(t.state, destination, claims)
		}
	}
	return nil
}

func decideClaims(s *State, destination protocol.ShardID, claims []protocol.CreditClaim) inboxRecord {
	inbox := inboxRecord{confirmed: make([]protocol.Position, len(s.Shards))}
	copy(inbox.confirmed, s.Shards[destination].inbox.confirmed)
	for _, claim := range claims {
		if s.HasRecorded(claim) {
			inbox.confirmed[claim.Source] = max(inbox.confirmed[claim.Source], findOutbox(s, claim.Source, claim.Height).sent[destination])
		} else if s.CanRecord(claim) {
			inbox.undecided = append(inbox.undecided, claim)
		}
	}
	inbox.undecided = inbox.undecided[max(len(inbox.undecided)-len(s.Shards)*protocol.MaxPipelineDepth, 0):]
	return inbox
}
