package legacy

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// claim names the source block of a staged batch.
type claim struct {
	source, term, height uint64
	outboxRoot           protocol.Hash
}

func readClaim(r *reader) claim { return claim{r.readUint(), r.readUint(), r.readUint(), r.readHash()} }

// inboxEntry is a batch that a shard has staged. Its source keeps the batch until the cursor passes
// it, so an export takes it from that outbox.
type inboxEntry struct {
	claim
	batch
}

func readInboxEntry(r *reader) inboxEntry { return inboxEntry{readClaim(r), readBatch(r)} }

func readStagedDeliveries(r *reader, shardCount int) (entries []inboxEntry) {
	for range r.readElements() {
		staged := readDelivery(r, shardCount)
		block := claim{uint64(staged.source), r.readUint(), staged.height, r.readHash()}
		for _, b := range staged.batches {
			entries = append(entries, inboxEntry{block, b})
		}
	}
	return entries
}

// resolution applies the first inbox entries of one source, and drops the last ones.
type resolution struct{ appliedCount, droppedCount int }

func readResolution(r *reader) resolution {
	const limit = 1 << 16
	return resolution{r.readIndex(limit), r.readIndex(limit)}
}

// applyInbound advances the inbound streams, and returns the batches that their cursors have passed.
func (s *state) applyInbound(body *shardBody) (applied []batch, _ error) {
	applyBatch := func(peer *stream, b batch) {
		if len(peer.inbox) > 0 && peer.inbox[0].hash == b.hash {
			peer.inbox = peer.inbox[1:]
		} else {
			peer.inbox = nil
		}
		peer.inboundDigest, applied = extendDigest(peer.inboundDigest, b), append(applied, b)
	}
	for source, resolved := range body.resolutions {
		if source >= len(s.streams) || resolved.appliedCount+resolved.droppedCount > len(s.streams[source].inbox) {
			return nil, fmt.Errorf("resolution %+v at height %d exceeds the inbox of source %d", resolved, s.header.height, source)
		}
		peer := &s.streams[source]
		peer.inbox = peer.inbox[:len(peer.inbox)-resolved.droppedCount]
		for _, entry := range peer.inbox[:resolved.appliedCount] {
			applyBatch(peer, entry.batch)
		}
	}
	for _, inbound := range body.deliveries {
		for _, b := range inbound.batches {
			applyBatch(&s.streams[inbound.source], b)
		}
	}
	for _, entry := range body.staged {
		s.streams[entry.source].inbox = append(slices.Clip(s.streams[entry.source].inbox), entry)
	}
	return applied, nil
}

func appendIntegers(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

// hashInbox returns nil for an empty inbox.
func (s *stream) hashInbox() []byte {
	if len(s.inbox) == 0 {
		return nil
	}
	var claims []byte
	digest := s.inboundDigest
	for _, entry := range s.inbox {
		digest, claims = extendDigest(digest, entry.batch), append(appendIntegers(claims, entry.source, entry.term, entry.height), entry.outboxRoot[:]...)
	}
	return new(crypto.Sum(crypto.DomainInboxEntries, digest[:], claims))[:]
}

// computeInboxRoot returns the root of the staged credits, grouped by payee, or nil in format 1.
func (s *state) computeInboxRoot() []byte {
	if s.format == Format1 {
		return nil
	}
	const meanBucketCredits = 16
	var credits [][]byte
	var payeePrefixes []int
	for source, position := range s.header.cursors[:min(len(s.streams), len(s.header.cursors))] {
		for _, entry := range s.streams[source].inbox {
			for _, credit := range entry.credits {
				credits = append(credits, appendIntegers(append(appendIntegers(nil, uint64(source), position), credit.Payee[:]...), uint64(credit.Amount)))
				payeePrefixes, position = append(payeePrefixes, int(binary.BigEndian.Uint16(credit.Payee[:]))), position+1
			}
		}
	}
	buckets := make([][][]byte, len(credits)/meanBucketCredits+1)
	for index, prefix := range payeePrefixes {
		buckets[prefix%len(buckets)] = append(buckets[prefix%len(buckets)], credits[index])
	}
	var hashes []protocol.Hash
	for _, bucket := range buckets {
		hashes = append(hashes, crypto.Sum(crypto.DomainInboxBucket, appendIntegers(nil, uint64(len(bucket))), slices.Concat(bucket...)))
	}
	return new(merkle.NewTree(hashes).Root())[:]
}
