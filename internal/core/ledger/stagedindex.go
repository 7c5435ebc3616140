package ledger

import (
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// meanBucketCredits trades the size of an InboxProof against the hashes of each block.
const meanBucketCredits = 16

// ErrCreditUndecided excludes a transfer from a block that would otherwise reject it only for lack of a staged credit
// (S23). A settled credit may still be undecided at the block's root height.
var ErrCreditUndecided = errors.New("the transfer's result depends on credits that are not yet final")

// stagedIndex groups the staged credits of a State by payee. It is safe for concurrent use.
type stagedIndex struct {
	cursors []protocol.Position
	streams []inboundStream
	tree    *merkle.Tree // of the buckets, of which there is at least one

	bucketCount int
	computeSums sync.Once // Only an unfunded transfer or a new payee needs sums.
	sums        map[protocol.Address]protocol.Amount
}

// creditBuffers recycles the credits that newStagedIndex sorts. It carries no state from one use to the next.
var creditBuffers = sync.Pool{New: func() any { return new([]protocol.StagedCredit) }}

// newStagedIndex retains its arguments, which must not change afterwards.
func newStagedIndex(cursors []protocol.Position, streams []inboundStream) *stagedIndex {
	creditCount := 0
	for source := range streams {
		creditCount += streams[source].countStaged()
	}
	index := &stagedIndex{cursors: cursors, streams: streams, bucketCount: creditCount/meanBucketCredits + 1}
	buffer := creditBuffers.Get().(*[]protocol.StagedCredit)
	defer creditBuffers.Put(buffer)
	buckets, hashes := index.fillBuckets(buffer), make([]protocol.Hash, index.bucketCount)
	crypto.SumEncodings(crypto.DomainInboxBucket, hashes, func(c *codec.Codec, bucket int) { buckets[bucket].Code(c) })
	index.tree = merkle.NewTree(hashes)
	return index
}

// fillBuckets returns the buckets as parts of buffer, which it grows as needed.
func (i *stagedIndex) fillBuckets(buffer *[]protocol.StagedCredit) []protocol.InboxBucket {
	counts, buckets := make([]int, i.bucketCount), make([]protocol.InboxBucket, i.bucketCount)
	for source := range i.streams { // This short loop overlaps the cache misses on the entries.
		for _, entry := range i.streams[source].entries {
			for index := range entry.credits {
				counts[protocol.GetBucketIndex(&entry.credits[index].Payee, len(counts))]++
			}
		}
	}
	*buffer = slices.Grow((*buffer)[:0], i.bucketCount*meanBucketCredits)
	storage := (*buffer)[:cap(*buffer)]
	for bucket, count := range counts {
		if count > 0 {
			buckets[bucket], storage = storage[:0:count], storage[count:]
		}
	}
	for credit := range i.iterateCredits() {
		bucket := protocol.GetBucketIndex(&credit.Payee, len(buckets))
		buckets[bucket] = append(buckets[bucket], credit)
	}
	return buckets
}

func (i *stagedIndex) iterateCredits() iter.Seq[protocol.StagedCredit] {
	return func(yield func(protocol.StagedCredit) bool) {
		for source, position := range i.cursors {
			for _, entry := range i.streams[source].entries {
				for _, payment := range entry.credits {
					if !yield(protocol.StagedCredit{Source: protocol.ShardID(source), Position: position, Payment: payment}) {
						return
					}
					position++
				}
			}
		}
	}
}

// addStaged returns balance plus all staged credits of payee, and whether there is one. The sum saturates, because
// the amounts of an undecided entry may be invented.
func (i *stagedIndex) addStaged(balance protocol.Amount, payee protocol.Address) (protocol.Amount, bool) {
	i.computeSums.Do(func() {
		i.sums = make(map[protocol.Address]protocol.Amount)
		for credit := range i.iterateCredits() {
			i.sums[credit.Payee] = addSaturating(i.sums[credit.Payee], credit.Amount)
		}
	})
	sum, found := i.sums[payee]
	return addSaturating(balance, sum), found
}

func addSaturating(a, b protocol.Amount) protocol.Amount { return a + min(b, protocol.MaxAmount-a) }

// ProveStaged proves the staged credits of payee against the state summary.
func (s *State) ProveStaged(payee protocol.Address) *protocol.InboxProof {
	return s.staged.proveBuckets([]protocol.Address{payee})[0]
}

// proveBuckets returns a proof for each of payees. Those of one bucket share it, and none retains another bucket.
func (i *stagedIndex) proveBuckets(payees []protocol.Address) (proofs []*protocol.InboxProof) {
	if len(payees) == 0 {
		return nil
	}
	byBucket := make([]*protocol.InboxProof, i.bucketCount)
	for index := range payees {
		bucket := protocol.GetBucketIndex(&payees[index], i.bucketCount)
		if byBucket[bucket] == nil {
			byBucket[bucket] = &protocol.InboxProof{Path: i.tree.Prove(bucket)}
		}
		proofs = append(proofs, byBucket[bucket])
	}
	for credit := range i.iterateCredits() {
		if proof := byBucket[protocol.GetBucketIndex(&credit.Payee, i.bucketCount)]; proof != nil {
			proof.Bucket = append(proof.Bucket, credit)
		}
	}
	return proofs
}

// getStagedBalance returns what payer could spend if all its staged credits applied, and whether it has any.
func (t *transferSet) getStagedBalance(payer *account) (protocol.Amount, bool) {
	balance, _ := t.balances.getBalance(payer)
	balance, found := t.staged.addStaged(balance, payer.address)
	return t.parent.config.Parameters.GetSpendableAmount(balance - t.getHeldAmount(payer)), found
}

func (t *transferSet) hasStagedCredit(payee *account) bool {
	_, found := t.staged.addStaged(0, payee.address)
	return found && payee.owner == t.parent.header.Shard
}

// countStagedPayees returns how many of newPayees a staged credit would give an account in this shard.
func (t *transferSet) countStagedPayees(newPayees []*account) (count int) {
	for _, payee := range newPayees {
		if t.hasStagedCredit(payee) {
			count++
		}
	}
	return count
}
