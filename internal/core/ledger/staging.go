package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// MaxStagedBatches bounds the inbox entries of one source, and how far a claim may lie above that source's head.
// It covers a full pipeline of a source whose root state is newer than the destination's.
const MaxStagedBatches = 2 * protocol.MaxPipelineDepth

// inboundStream is a destination's end of a credit stream.
type inboundStream struct {
	digest protocol.Hash // after the last applied batch
	// entries continue the stream from its cursor. States share the elements and the array, so neither is modified.
	entries []*inboxEntry
	// unappliedCount is how far the credits that the current term has staged exceed those that it has applied. No hash covers
	// it, so it starts at 0 in a snapshot, and only limits proposals.
	unappliedCount int
}

// inboxEntry is a staged batch. It can be neither read nor spent until the root chain records the header that its
// claim, or a later entry's, names (S19).
type inboxEntry struct {
	claim   protocol.CreditClaim
	credits []protocol.Payment

	parentDigest, digest protocol.Hash // of the stream before and after credits
}

// Code implements codec.Value. It omits the digests, which follow from the stream.
func (e *inboxEntry) Code(c *codec.Codec) {
	e.claim.Code(c)
	codeBatch(c, &e.credits)
}

// getStagedDigest returns the digest after the last entry.
func (s *inboundStream) getStagedDigest() protocol.Hash {
	if len(s.entries) == 0 {
		return s.digest
	}
	return s.entries[len(s.entries)-1].digest
}

// getBaseDigest returns the digest that the entries continue. It differs from s.digest if the chain has restarted since
// the first of them was staged. No header can confirm such entries, so they stay until a resolution or a delivery drops them.
func (s *inboundStream) getBaseDigest() protocol.Hash {
	if len(s.entries) == 0 {
		return s.digest
	}
	return s.entries[0].parentDigest
}

func (s *inboundStream) countStaged() (count int) {
	for _, entry := range s.entries {
		count += len(entry.credits)
	}
	return count
}

func (s *inboundStream) countApplied(credits []protocol.Payment) {
	s.unappliedCount = max(s.unappliedCount-len(credits), 0)
}

func (s *inboundStream) appendEntry(claim protocol.CreditClaim, credits []protocol.Payment) {
	parentDigest := s.getStagedDigest()
	s.entries = append(slices.Clip(s.entries), &inboxEntry{claim, credits, parentDigest, extendDigest(parentDigest, hashBatch(credits))})
}

// hashEntries needs at least one entry. The last digest covers the credits of all.
func (s *inboundStream) hashEntries() protocol.Hash {
	return crypto.SumEncoding(crypto.DomainInboxEntries, func(c *codec.Codec) {
		s.entries[len(s.entries)-1].digest.Code(c)
		for _, entry := range s.entries {
			entry.claim.Code(c)
		}
	})
}

// getStagedEnd returns the position after the last staged credit of source.
func (in *inbox) getStagedEnd(source protocol.ShardID) protocol.Position {
	return in.cursors[source] + protocol.Position(in.streams[source].countStaged())
}

// stageDelivery appends the batches of staged to the entries of its source. Nothing shows that the claimed header
// exists, but if it is ever recorded, the entries are exactly what it has sent (S18). Each source has an equal
// quota, so a faulty one displaces no other, and one block can apply a full inbox. Dropped credits pay no fee, but
// every member downloads and archives them, so from version 5 a term may stage only two quotas more than it applies.
func (in *inbox) stageDelivery(view RootView, staged *protocol.StagedDelivery) error {
	if err := in.checkLimits(&staged.Delivery); err != nil {
		return err
	}
	source, claim := staged.Source, staged.GetClaim()
	next := in.streams[source]
	batchCount, creditCount := len(next.entries)+len(staged.Batches), int(staged.End()-in.cursors[source])
	quota := protocol.MaxBlockCredits / (len(in.streams) - 1)
	next.unappliedCount += int(staged.End() - staged.Start)
	switch {
	case staged.Start != in.getStagedEnd(source):
		return fmt.Errorf("start is %d, but the staged credits of source %d end at %d", staged.Start, source, in.getStagedEnd(source))
	case slices.ContainsFunc(staged.Batches, func(credits []protocol.Payment) bool { return len(credits) == 0 }):
		return errors.New("a batch is empty") // Its entry would end at a settled position without being confirmed.
	case len(staged.LaterBatches) > 0:
		return errors.New("a claim cannot cover later batches that the inbox lacks")
	case batchCount > MaxStagedBatches || creditCount > quota:
		return fmt.Errorf("%d batches with %d credits exceed the inbox quota of source %d", batchCount, creditCount, source)
	case view != nil && view.GetRuleSet().Version >= protocol.Version5 && next.unappliedCount > 2*quota:
		return fmt.Errorf("the term has staged %d credits of source %d more than it has applied, expected at most %d", next.unappliedCount, source, 2*quota)
	case view != nil && (!view.CanRecord(claim) || claim.Height > view.GetHead(source).Height+MaxStagedBatches):
		return fmt.Errorf("term %d and height %d are outside the pipeline of shard %d at root height %d", claim.Term, claim.Height, source, view.GetHeight())
	}
	for _, credits := range staged.Batches {
		next.appendEntry(claim, credits)
	}
	if view != nil {
		if err := in.verifyProof(&staged.Delivery, next.getStagedDigest(), staged.OutboxRoot); err != nil {
			return err
		}
	}
	in.streams[source] = next
	in.countDelivery(&staged.Delivery)
	return nil
}

// computeResolutions returns what view decides about the entries of each source, or nil if it decides nothing.
// An entry may name an equivocated twin of the recorded block and still hold its batch, so a later entry's claim
// can confirm it, and it is dropped only together with all later ones (S19).
func (in *inbox) computeResolutions(view RootView) (resolutions []protocol.InboxResolution) {
	for source, inbound := range in.streams {
		var resolution protocol.InboxResolution
		position, keptCount := in.cursors[source], 0
		for index, entry := range inbound.entries {
			position += protocol.Position(len(entry.credits))
			// The settled position outlasts the root chain's memory of the header (S21).
			if position <= view.GetSettledPosition(in.shard, entry.claim.Source) || view.HasRecorded(entry.claim) {
				resolution.AppliedCount, keptCount = index+1, index+1
			} else if view.CanRecord(entry.claim) {
				keptCount = index + 1
			}
		}
		resolution.DroppedCount = len(inbound.entries) - keptCount
		if resolution == (protocol.InboxResolution{}) {
			continue
		}
		if resolutions == nil {
			resolutions = make([]protocol.InboxResolution, len(in.streams))
		}
		resolutions[source] = resolution
	}
	return resolutions
}

func (in *inbox) applyResolutions(resolutions []protocol.InboxResolution) error {
	if len(resolutions) > len(in.streams) {
		return fmt.Errorf("%d resolutions exceed the shard count of %d", len(resolutions), len(in.streams))
	}
	for source, resolution := range resolutions {
		if count := len(in.streams[source].entries); resolution.AppliedCount > count-resolution.DroppedCount {
			return fmt.Errorf("resolution %+v exceeds the %d entries of source %d", resolution, count, source)
		}
	}
	for source, resolution := range resolutions {
		inbound := &in.streams[source]
		for _, entry := range inbound.entries[:resolution.AppliedCount] {
			in.cursors[source] += protocol.Position(len(entry.credits))
			in.creditCount += len(entry.credits)
			inbound.countApplied(entry.credits)
			inbound.digest, in.applied = entry.digest, append(in.applied, entry.credits)
		}
		// A copy releases the removed entries.
		inbound.entries = slices.Concat(inbound.entries[resolution.AppliedCount : len(inbound.entries)-resolution.DroppedCount])
	}
	return nil
}

// GetResolvedCursors returns the cursors that the block after s reaches at view without any delivery, and whether
// that block has staged credits to apply or drop.
func (s *State) GetResolvedCursors(view RootView) (cursors []protocol.Position, hasResolutions bool) {
	in := newInbox(s)
	resolutions := in.computeResolutions(view)
	_ = in.applyResolutions(resolutions) // They are in range.
	return in.cursors, resolutions != nil
}

// StreamEnd is the point of a credit stream that its next batch continues.
type StreamEnd struct {
	Position protocol.Position
	Digest   protocol.Hash
}

// GetStreamEnds returns the end of the credits from peer, staged ones included, and the end of those to peer.
func (s *State) GetStreamEnds(peer protocol.ShardID) (inbound, outbound StreamEnd) {
	ends := &s.streams[peer]
	return StreamEnd{s.header.Cursors[peer] + protocol.Position(ends.inbound.countStaged()), ends.inbound.getStagedDigest()},
		StreamEnd{s.header.Sent[peer], ends.outboundDigest}
}

// AppendBatch returns the end of the stream after credits.
func (e StreamEnd) AppendBatch(credits []protocol.Payment) StreamEnd {
	return StreamEnd{e.Position + protocol.Position(len(credits)), extendDigest(e.Digest, hashBatch(credits))}
}
