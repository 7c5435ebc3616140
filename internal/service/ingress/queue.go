package ingress

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

const (
	// delayTargetRounds is the wait, in RootIntervals, that a Queue allows for a payer's first transfer, and the time
	// for which it keeps a transfer that no block can hold.
	delayTargetRounds = 4
	// backlogFactor is the work, in delay targets, that a Queue admits behind those first transfers. It delays only its
	// own payers, and must outlast the time to a proof, after which a client sends more (L6).
	backlogFactor = 8
	// maxQueuedPayments bounds a Queue after each Flush. The estimate of its capacity cannot, because that grows
	// throughout a stall, and is too high for a committee that has just become slow.
	maxQueuedPayments = 2 * protocol.MaxBlockPayments
	// maxVerifiedPayments leaves a part of that to unverified transfers. Only they can be refused for a later payer.
	maxVerifiedPayments = maxQueuedPayments * 3 / 4
	// minShareDivisor gives the part of a block that a payer may always take, so that many payers together fill it.
	minShareDivisor = 8
	// Each sender may always have minUnverifiedShare payments waiting, and minHeldShare held ones.
	minUnverifiedShare, minHeldShare = protocol.MaxPayees, 16
)

// QueueConfig holds the dependencies of a Queue.
type QueueConfig struct {
	Loop       host.Host
	Shard      protocol.ShardID
	Controller *proposer.Controller
	GetRoot    func() *rootchain.State
	// GetState returns the newest executed state, or nil while the leader catches up.
	GetState func() *ledger.State
}

// Queue holds a shard leader's transfers for one term. It serves payers in turn, and each payer in arrival order.
// It admits or refuses a transfer on arrival, but for an excess over maxQueuedPayments. It verifies only one block
// ahead, so a backlog delays no block. A second block is for the payers with little in the first, whose transfers would
// otherwise miss the next block.
type Queue struct {
	config QueueConfig

	verifier        verifier
	unverifiedQuota *bounded.Quota[requester]
	unverified      backlog
	verifyingWeight int                      // Of the batches that have not finished.
	batchWeights    map[protocol.Address]int // Empty outside takeBatch.
	// faults holds the senders of an invalid signature, which an honest validator never forwards.
	faults  map[protocol.ValidatorID]error
	replies map[protocol.ValidatorID]*Acknowledgement // Until the next Flush.

	ready payerQueue
	// held lists the transfers that no block can hold yet. They take no turn, so they block nothing (S23).
	held      []queuedTransfer
	heldQuota *bounded.Quota[requester]
	// copyHashes covers ready and held. By transfer key, a held transfer would block an executable one, which
	// members would count against the leader (L3).
	copyHashes map[protocol.Hash]bool
	taken      []queuedTransfer // For the block that is being built.

	load loadMeter
}

type payerQueue = bounded.FairQueue[protocol.Address, queuedTransfer]

type queuedTransfer struct {
	*protocol.Transfer
	copyHash       protocol.Hash
	sender, origin protocol.ValidatorID
	arrivalTime    time.Duration
}

// computeCopyHash is equal for transfers that execute alike. It covers the witness, or a faulty member could block a
// transfer with a copy whose proofs are missing or about to expire.
func computeCopyHash(transfer *protocol.Transfer) protocol.Hash {
	bodyHash := transfer.BodyHash()
	if transfer.Witness == nil {
		return bodyHash
	}
	return crypto.SumEncoding(crypto.DomainWitnesses, func(c *codec.Codec) {
		bodyHash.Code(c)
		transfer.Witness.Code(c)
	})
}

// getShareOwner separates what sender relays from the transfers of its own clients, because any member can make it
// relay. It ignores which origin sender names, because that is unproven.
func getShareOwner(sender, origin protocol.ValidatorID) requester {
	const relayedClient = 1
	if sender != origin {
		return requester{sender, relayedClient}
	}
	return requester{peer: sender}
}

func (t *queuedTransfer) getOwner() requester { return getShareOwner(t.sender, t.origin) }

// NewQueue returns an empty Queue, whose methods run on config.Loop.
func NewQueue(config QueueConfig) *Queue {
	q := &Queue{
		config:          config,
		unverifiedQuota: bounded.NewQuota[requester]("peer", maxOpenPayments),
		heldQuota:       bounded.NewQuota[requester]("peer", protocol.MaxBlockPayments),
		batchWeights:    make(map[protocol.Address]int),
		faults:          make(map[protocol.ValidatorID]error),
		replies:         make(map[protocol.ValidatorID]*Acknowledgement),
		copyHashes:      make(map[protocol.Hash]bool),
	}
	q.unverifiedQuota.MinShare, q.heldQuota.MinShare = minUnverifiedShare, minHeldShare
	q.verifier = verifier{loop: config.Loop, source: q}
	return q
}

// getBlockSize returns the payments of a full block after two short intervals.
func (q *Queue) getBlockSize() int {
	return min(2*q.config.Controller.GetSizeLimit(), protocol.MaxBlockPayments)
}

// isLight reports whether payer has less than its largest share of a block after one short interval, in ready and in
// the batch that is being formed.
func (q *Queue) isLight(payer protocol.Address) bool {
	return 4*(q.ready.GetWeight(payer)+q.batchWeights[payer]) < q.getBlockSize()
}

// countMissing returns the payments by which the verified transfers fall short of a block, and
// the higher limit for light payers, which overtake all but the first transfer of each payer.
func (q *Queue) countMissing() (missingCount, lightCount int) {
	blockSize := q.getBlockSize()
	missingCount = blockSize - q.ready.GetTotalWeight()
	return missingCount, min(blockSize+min(missingCount, -q.ready.CountOwners()), maxVerifiedPayments-q.ready.GetTotalWeight())
}

func (q *Queue) countDue() int {
	missingCount, lightCount := q.countMissing()
	return max(min(missingCount, q.unverified.weight), min(lightCount, q.unverified.countPayers(q.isLight)))
}

// AddForward takes a Forward for the queue's term. It does not acknowledge one that exceeds the sender's quota.
func (q *Queue) AddForward(sender protocol.ValidatorID, forward *Forward) error {
	root := q.config.GetRoot()
	if int(forward.Origin) >= len(root.Validators) {
		return fmt.Errorf("origin %d is not one of the %d validators", forward.Origin, len(root.Validators))
	}
	if err := cmp.Or(q.faults[sender], validateTransfers(root.Network, forward.Transfers)); err != nil {
		return err
	}
	if q.unverifiedQuota.Reserve(getShareOwner(sender, forward.Origin), proposer.CountPayments(forward.Transfers)) == nil {
		reply := q.getReply(forward.Origin)
		reply.IDs = append(reply.IDs, forward.ID)
		q.load.refusals.addEvents(q.config.Loop.Elapsed(), int(forward.RefusedCount))
		for _, group := range splitBySizeClass(forward.Transfers) {
			q.addUnverified(sender, forward.Origin, group)
		}
		q.verifier.startBatch()
	}
	return nil
}

// addUnverified takes transfers of one size class.
func (q *Queue) addUnverified(sender, origin protocol.ValidatorID, transfers []*protocol.Transfer) {
	source, now := q.unverified.getQueue(jobOwner{getShareOwner(sender, origin), getSizeClass(transfers[0])}), q.config.Loop.Elapsed()
	capacity, senderCount := q.config.Controller.EstimateCapacity(now+q.getDelayTarget()), q.unverifiedQuota.CountOwners()
	// The backlog leaves half of the quota free, because a Forward beyond the quota is dropped with all of its payers.
	maxPayers, maxBacklog := max(capacity/senderCount, 1), min(backlogFactor*capacity, maxOpenPayments/2)/senderCount
	// A sender may also use the payers that the others leave unused, such as those that forward only a flood.
	maxPayers = max(maxPayers, source.CountOwners()+capacity-q.unverified.countPayers(isAnyPayer))
	for _, transfer := range transfers {
		item := queuedTransfer{Transfer: transfer, sender: sender, origin: origin, arrivalTime: now}
		if reason := checkShare(source, transfer.Payer, maxPayers, maxBacklog); reason != NotBusy {
			q.unverifiedQuota.Release(item.getOwner(), transfer.GetWeight())
			q.refuseTransfer(item, reason)
			continue
		}
		q.unverified.pushTransfer(source, item)
	}
}

// checkShare judges a transfer of payer by its sender's queue, so that no sender's forgeries can take the equal share
// of another. A payer's first transfer waits for only one payment of each other payer. As in a bounded.Quota,
// a payer may hold no more of the backlog than remains free.
func checkShare(source *senderQueue, payer protocol.Address, maxPayers, maxBacklog int) BusyReason {
	switch own := source.GetWeight(payer); {
	case own == 0 && source.CountOwners() >= maxPayers:
		return BusyOverloaded
	case own > 0 && own+source.GetTotalWeight() >= maxBacklog:
		return BusyPayerOverShare
	}
	return NotBusy
}

// takeBatch takes all that is due for a background batch, because only one starts in each iteration of the loop,
// which may take as long as a block.
func (q *Queue) takeBatch(isOnLoop bool) (batch []*protocol.Transfer, finishBatch func(invalidIndices []int)) {
	missingCount, maxPayments := q.countMissing()
	if isOnLoop {
		maxPayments = min(maxPayments, MaxBatchTransfers)
	}
	var items []queuedTransfer
	var admissionErrors []error
	state, weight := q.config.GetState(), 0
	for {
		candidates, transfers := q.takeUnverified(missingCount-weight, maxPayments-weight)
		if len(candidates) == 0 {
			break
		}
		for index := range state.PrefetchTransfers(transfers) {
			item := candidates[index]
			if err := q.checkAdmission(state, item.Transfer); !isDecided(err) {
				items, admissionErrors, batch = append(items, item), append(admissionErrors, err), append(batch, item.Transfer)
				weight += item.GetWeight()
			}
		}
	}
	clear(q.batchWeights)
	q.verifyingWeight += weight
	return batch, func(invalidIndices []int) {
		q.verifyingWeight -= weight
		q.addVerified(items, admissionErrors, invalidIndices)
	}
}

// addVerified takes a verified batch, with the result of checkAdmission for each of items.
func (q *Queue) addVerified(items []queuedTransfer, admissionErrors []error, invalidIndices []int) {
	for _, index := range invalidIndices {
		q.faults[items[index].sender] = fmt.Errorf("forwarded transfer %s: %w", items[index].ID, protocol.ErrInvalidSignature)
	}
	for index, item := range items {
		if q.faults[item.sender] == nil && !q.copyHashes[item.copyHash] {
			q.addTransfer(item, admissionErrors[index])
		}
	}
}

// takeUnverified returns up to maxPayments, of which only the first missingCount may be from senders without a light
// payer. It drops copies, and the transfers of faulty senders.
func (q *Queue) takeUnverified(missingCount, maxPayments int) (items []queuedTransfer, transfers []*protocol.Transfer) {
	for weight, isEligible := 0, isAnyPayer; weight < maxPayments; {
		if weight >= missingCount {
			isEligible = q.isLight
		}
		item, found := q.unverified.popTransfer(isEligible, isAnyPayer)
		if !found {
			break
		}
		if q.unverifiedQuota.Release(item.getOwner(), item.GetWeight()); q.faults[item.sender] != nil {
			continue
		}
		if item.copyHash = computeCopyHash(item.Transfer); !q.copyHashes[item.copyHash] {
			items, transfers, weight = append(items, item), append(transfers, item.Transfer), weight+item.GetWeight()
			q.batchWeights[item.Payer] += item.GetWeight()
		}
	}
	return items, transfers
}

// checkAdmission returns why the block after state cannot hold transfer. Without a state, Build decides.
func (q *Queue) checkAdmission(state *ledger.State, transfer *protocol.Transfer) error {
	if state == nil {
		return nil
	}
	root := q.config.GetRoot()
	return cmp.Or(state.CheckAdmission(root, transfer), ledger.CheckFrozen(&root.Slots, transfer))
}

// isDecided reports whether the transfer's origin will get a proof of its status without the leader's help.
func isDecided(err error) bool {
	return errors.Is(err, ledger.ErrDuplicate) || errors.Is(err, ledger.ErrExpired)
}

func (q *Queue) isTimely(item queuedTransfer) bool {
	return q.config.Loop.Elapsed()-item.arrivalTime < q.getDelayTarget()
}

func (q *Queue) getDelayTarget() time.Duration {
	return delayTargetRounds * q.config.GetRoot().Parameters.RootInterval
}

// addTransfer queues item, or holds it if no block can take it for the reason err. The leader's state is not
// final and may lag, so it never passes err on: the origin judges the client's next attempt by its final state.
func (q *Queue) addTransfer(item queuedTransfer, err error) {
	if errors.Is(err, ledger.ErrSlotFrozen) {
		item.arrivalTime = q.config.Loop.Elapsed() // The root bounds a freeze.
	}
	switch {
	case err == nil:
		q.ready.Push(item.Payer, item, item.GetWeight())
		q.copyHashes[item.copyHash] = true
	case isDecided(err):
	case errors.Is(err, ledger.ErrDestinationBusy):
		q.refuseTransfer(item, BusyDestination)
	case q.isTimely(item) && !errors.Is(err, ledger.ErrUnusableWitness) && q.heldQuota.Reserve(item.getOwner(), item.GetWeight()) == nil:
		q.held, q.copyHashes[item.copyHash] = append(q.held, item), true
	default:
		q.refuseTransfer(item, BusyNotExecutable)
	}
}

func (q *Queue) refuseTransfer(item queuedTransfer, reason BusyReason) {
	reply := q.getReply(item.origin)
	reply.Refusals = append(reply.Refusals, Refusal{Key: item.Key(), Reason: reason, IsRelayed: item.sender != item.origin, Relay: item.sender})
	if reason == BusyOverloaded || reason == BusyPayerOverShare {
		q.load.refusals.addEvents(q.config.Loop.Elapsed(), 1)
	}
}

// getReply returns the unsent message for origin, which has capacity for one more ID and refusal.
func (q *Queue) getReply(origin protocol.ValidatorID) *Acknowledgement {
	reply := q.replies[origin]
	if reply != nil && max(len(reply.IDs), len(reply.Refusals)) < MaxBatchTransfers {
		return reply
	}
	if reply != nil {
		q.config.Loop.Send(reply, origin)
	}
	q.replies[origin] = &Acknowledgement{Shard: q.config.Shard}
	return q.replies[origin]
}

// Flush verifies the waiting transfers, refuses those beyond maxQueuedPayments, and sends each origin one
// Acknowledgement. The leader calls it at each tick.
func (q *Queue) Flush() {
	q.verifier.verifyRemainder()
	q.unverified.trimToWeight(max(maxQueuedPayments-q.ready.GetTotalWeight()-q.verifyingWeight, 0), func(item queuedTransfer, reason BusyReason) {
		q.unverifiedQuota.Release(item.getOwner(), item.GetWeight())
		q.refuseTransfer(item, reason)
	})
	for _, origin := range slices.Sorted(maps.Keys(q.replies)) {
		q.config.Loop.Send(q.replies[origin], origin)
	}
	clear(q.replies)
	q.load.observeHead(q.config.GetRoot().GetHead(q.config.Shard).Height, q.config.Loop.Elapsed())
}

// HasTransfers reports whether any transfer waits for a block.
func (q *Queue) HasTransfers() bool { return len(q.copyHashes) > 0 || q.CountWaiting() > 0 }

// CountWaiting returns the queued payments, verified or not.
func (q *Queue) CountWaiting() int {
	return q.ready.GetTotalWeight() + q.verifyingWeight + q.unverified.weight
}

// TakeTransfers returns the transfers for the block after parent: up to maxPayments from the payers' queues, and
// up to as many of the held ones. ReturnExclusions must follow.
//
// Beside other payers, a payer takes no more of a block than remains free. maxPayments is the size at which the committee
// saturates, and that would delay every other payer for as long as one payer's backlog lasts. The backlog of a stall is exempt.
func (q *Queue) TakeTransfers(parent *ledger.State, maxPayments int) (transfers []*protocol.Transfer) {
	q.Flush()
	held := q.held
	q.held = nil
	depositCount := 0
	takeTransfer := func(item queuedTransfer, err error) (paymentCount int) {
		delete(q.copyHashes, item.copyHash)
		if err == nil && item.Payments[0].IsDeposit() {
			// Build would exclude the surplus, and members would take the spare capacity for censorship (L3).
			if depositCount++; depositCount > protocol.MaxBlockDeposits {
				err = ledger.ErrBlockFull
			}
		}
		if err != nil {
			q.addTransfer(item, err)
			return 0
		}
		q.taken, transfers = append(q.taken, item), append(transfers, item.Transfer)
		return item.GetWeight()
	}
	checkedState := parent
	if q.CountWaiting() <= maxPayments {
		checkedState = nil // A transfer that Build excludes displaces no other.
	}
	// The last transfer may exceed the limit, so that a block that leaves transfers behind is full (L3).
	takenCounts, isDraining := make(map[protocol.Address]int), q.config.Controller.IsDraining(q.config.Loop.Elapsed())
	for free := maxPayments; free > 0; {
		if maxPayments-free >= proposer.FullBlockPayments {
			checkedState = nil // The block counts as full. More lookups would lower the leader's rate when it has a backlog.
		} else if q.ready.GetTotalWeight() == 0 {
			q.verifier.verifyOnLoop() // Members would take a small block beside a backlog for censorship (L3).
		}
		if q.ready.GetTotalWeight() == 0 {
			break
		}
		item := q.ready.Pop()
		free -= takeTransfer(item, q.checkAdmission(checkedState, item.Transfer))
		takenCounts[item.Payer] += item.GetWeight()
		hasShare := takenCounts[item.Payer] >= max(free, maxPayments/minShareDivisor) && len(takenCounts) > 1 && !isDraining
		if hasShare && q.ready.GetWeight(item.Payer) > 0 && maxPayments-free >= proposer.FullBlockPayments {
			q.config.Controller.MarkFull()
			break
		}
	}
	free := maxPayments
	for _, item := range held {
		q.heldQuota.Release(item.getOwner(), item.GetWeight())
		err := ledger.ErrBlockFull
		if free > 0 {
			err = q.checkAdmission(parent, item.Transfer)
		}
		free -= takeTransfer(item, err)
	}
	q.load.observeBlock(parent.Header().Height+1, q.taken)
	q.verifier.startBatch()
	return transfers
}

// TakeReplacements is ledger.Draft.TakeReplacements. Transfers can exclude each other, by an equal id or by spending the
// fee, and members would take a block that is not full beside a backlog for censorship (L3).
//
// Members accept any transfer of a payer, so it returns one for each payer that has none in included. A payer's other
// transfers stay in the queue, and cost this block no verification (L4).
func (q *Queue) TakeReplacements(included []*protocol.Transfer) (transfers []*protocol.Transfer) {
	missingCount := proposer.FullBlockPayments - proposer.CountPayments(included)
	if missingCount <= 0 {
		return nil
	}
	servedPayers := make(map[protocol.Address]bool, len(included))
	for _, transfer := range included {
		servedPayers[transfer.Payer] = true
	}
	isUnserved := func(payer protocol.Address) bool { return !servedPayers[payer] }
	for missingCount > 0 {
		item, found := q.ready.PopFunc(isUnserved)
		if !found {
			q.verifyReplacements(isUnserved, missingCount)
			if item, found = q.ready.PopFunc(isUnserved); !found {
				break
			}
		}
		delete(q.copyHashes, item.copyHash)
		servedPayers[item.Payer] = true
		q.taken, transfers, missingCount = append(q.taken, item), append(transfers, item.Transfer), missingCount-item.GetWeight()
	}
	return transfers
}

// verifyReplacements verifies one batch on the loop. It takes each unserved payer's transfers up to the first
// admissible one, until the admissible ones have missingCount payments.
func (q *Queue) verifyReplacements(isUnserved func(protocol.Address) bool, missingCount int) {
	var items []queuedTransfer
	var admissionErrors []error
	var batch []*protocol.Transfer
	state, admittedPayers := q.config.GetState(), make(map[protocol.Address]bool)
	isEligible := func(payer protocol.Address) bool { return isUnserved(payer) && !admittedPayers[payer] }
	for weight := 0; missingCount > 0 && weight < MaxBatchTransfers; {
		item, found := q.unverified.popTransfer(isEligible, isEligible)
		if !found {
			break
		}
		q.unverifiedQuota.Release(item.getOwner(), item.GetWeight())
		if item.copyHash = computeCopyHash(item.Transfer); q.faults[item.sender] != nil || q.copyHashes[item.copyHash] {
			continue
		}
		err := q.checkAdmission(state, item.Transfer)
		if isDecided(err) {
			continue
		}
		items, admissionErrors, batch = append(items, item), append(admissionErrors, err), append(batch, item.Transfer)
		if weight += item.GetWeight(); err == nil {
			admittedPayers[item.Payer], missingCount = true, missingCount-item.GetWeight()
		}
	}
	if len(batch) > 0 {
		q.addVerified(items, admissionErrors, compute.GetEngine(q.config.Loop).VerifyTransfers(batch))
	}
}

// ReturnExclusions takes the transfers that Build has left out of the block.
func (q *Queue) ReturnExclusions(exclusions []ledger.Exclusion) {
	reasons := make(map[*protocol.Transfer]error, len(exclusions))
	for _, exclusion := range exclusions {
		reasons[exclusion.Transfer] = exclusion.Err
	}
	for _, item := range q.taken {
		if err := reasons[item.Transfer]; err != nil {
			q.addTransfer(item, err)
		}
	}
	q.taken = slices.Delete(q.taken, 0, len(q.taken))
}

// Close ends the queue's work when its term has ended.
func (q *Queue) Close() { q.unverified = backlog{} }
