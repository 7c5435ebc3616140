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
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

const (
	// delayTargetRounds is the wait, in RootIntervals, that a Queue allows for a payer's first transfer, and the time
	// for which it keeps a transfer that no block can hold.
	delayTargetRounds = 4
	// backlogFactor is the wait, in delay targets, behind those first transfers, of a payer that gets half of each block.
	// It delays only that payer, and must outlast the time to a proof, after which a client sends more (L6).
	backlogFactor = 8
	// A Queue holds at most maxQueuedDuration of the shard's proven rate after each Flush, or minQueuedPayments if that is
	// more. Its estimated capacity is no bound, because that grows throughout a stall, and is too high for a committee that
	// has just become slow.
	maxQueuedDuration = 2 * time.Second
	minQueuedPayments = 1 << 14
	// maxHeldPayments bounds the transfers that no block can hold yet.
	maxHeldPayments = 1 << 13
	// lookupsPerSignature is the number of replay table lookups that cost about as much as one payer's signature.
	lookupsPerSignature = 16
)

// QueueConfig holds the dependencies of a Queue.
type QueueConfig struct {
	Loop       host.Host
	Shard      protocol.ShardID
	Controller *proposer.Controller
	GetRoot    func() *rootchain.State
}

// Queue holds a shard leader's transfers for one term. It serves payers in turn, and each flow in arrival order.
//
// It spends nothing on a transfer before that is chosen for a block, except in dropDuplicates. It then verifies the block's signatures in one batch,
// and leaves all checks against the state to ledger.State.Build. So a refused transfer costs neither, and no flood makes
// a block verify more than twice its limit (L4).
type Queue struct {
	config QueueConfig

	waiting backlog // Unverified.
	// held has the verified transfers that no block can hold yet. They take no turn from the others, so they block nothing (S23).
	held backlog

	// taken has the transfers for the block that is being built. The first heldCount are from held.
	taken     []queuedTransfer
	heldCount int
	// replacements selects the only further transfers that this block may take.
	replacements *selection
	// duplicateCount is the number of transfers that the latest block has dropped because they had an outcome.
	duplicateCount int

	// faults holds the senders of an invalid signature, which an honest validator never forwards.
	faults  map[protocol.ValidatorID]error
	replies map[protocol.ValidatorID]*Acknowledgement // Until the next Flush.
	load    loadMeter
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
	return &Queue{
		config: config, faults: make(map[protocol.ValidatorID]error), replies: make(map[protocol.ValidatorID]*Acknowledgement),
		duplicateCount: maxOpenPayments, // Members send a new leader all transfers of the blocks that they have not executed yet.
	}
}

// AddForward takes a Forward for the queue's term.
func (q *Queue) AddForward(sender protocol.ValidatorID, forward *Forward) error {
	root, now := q.config.GetRoot(), q.config.Loop.Elapsed()
	if int(forward.Origin) >= len(root.Validators) {
		return fmt.Errorf("origin %d is not one of the %d validators", forward.Origin, len(root.Validators))
	}
	if err := cmp.Or(q.faults[sender], validateTransfers(root.Network, forward.Transfers)); err != nil {
		return err
	}
	reply := q.getReply(forward.Origin)
	reply.IDs = append(reply.IDs, forward.ID)
	q.load.refusals.addEvents(now, int(forward.RefusedCount))
	source := q.waiting.getQueue(getShareOwner(sender, forward.Origin))
	for index, transfer := range forward.Transfers {
		source.pushTransfer(queuedTransfer{Transfer: transfer, hint: forward.getHint(index), arrivalTime: now, sender: sender, origin: forward.Origin, weight: int32(transfer.GetWeight())})
	}
	if q.CountWaiting() > maxOpenPayments {
		q.refuseExcess()
	}
	return nil
}

func (q *Queue) getDelayTarget() time.Duration {
	return delayTargetRounds * q.config.GetRoot().Parameters.RootInterval
}

// refuseExcess keeps as many flows as the shard serves within the delay target, and a backlog behind their first transfers.
func (q *Queue) refuseExcess() {
	controller := q.config.Controller
	capacity := max(controller.EstimateCapacity(q.config.Loop.Elapsed()+q.getDelayTarget()), proposer.FullBlockPayments)
	maxWeight := min(backlogFactor/2*capacity, max(controller.CountProvenPayments(maxQueuedDuration), minQueuedPayments), maxOpenPayments/2)
	q.waiting.trimTransfers(capacity, maxWeight, q.refuseTransfer)
}

func (q *Queue) refuseTransfer(item *queuedTransfer, reason BusyReason) {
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

// Flush refuses the excess transfers, and sends each origin one Acknowledgement. The leader calls it at each tick.
func (q *Queue) Flush() {
	q.refuseExcess()
	q.sendReplies()
	q.load.observeHead(q.config.GetRoot().GetHead(q.config.Shard).Height, q.config.Loop.Elapsed())
}

func (q *Queue) sendReplies() {
	for _, origin := range slices.Sorted(maps.Keys(q.replies)) {
		q.config.Loop.Send(q.replies[origin], origin)
	}
	clear(q.replies)
}

// HasTransfers reports whether any transfer waits for a block.
func (q *Queue) HasTransfers() bool { return q.CountWaiting()+q.held.getWeight() > 0 }

// CountWaiting returns the payments that wait for their turn, without the held ones.
func (q *Queue) CountWaiting() int { return q.waiting.getWeight() }

// TakeTransfers returns the transfers for the block after parent: up to maxPayments from the payers' queues, and
// up to as many of the held ones. ReturnExclusions must follow.
func (q *Queue) TakeTransfers(parent *ledger.State, maxPayments int) []*protocol.Transfer {
	q.sendReplies() // The block's work would delay them.
	q.dropDuplicates(parent)
	q.replacements = &selection{maxWeight: maxPayments, skipsHeavy: !q.config.Controller.CanTakeHeavy()}
	q.taken = q.held.takeTransfers(q.taken, *q.replacements)
	q.heldCount = len(q.taken)
	transfers := q.takeVerified(*q.replacements)
	q.load.observeBlock(parent.Header().Height+1, q.taken)
	for _, item := range q.taken[:q.heldCount] {
		transfers = append(transfers, item.Transfer)
	}
	return transfers
}

// dropDuplicates removes the waiting transfers that have an outcome in parent, if verifying the latest block's duplicates costs
// more than that search. Resends and hedges can be most of a backlog, and would take that share of each block's limit.
func (q *Queue) dropDuplicates(parent *ledger.State) {
	isWorthwhile := lookupsPerSignature*q.duplicateCount >= q.CountWaiting()
	if q.duplicateCount = 0; !isWorthwhile {
		return
	}
	for _, source := range q.waiting.senders {
		count := len(source.items)
		source.deleteFunc(func(item *queuedTransfer) bool { return parent.IsDecided(item.Transfer, item.Key()) })
		q.duplicateCount += count - len(source.items)
	}
}

// takeVerified moves waiting transfers to taken and returns them. It drops all transfers of a sender that has forged one.
func (q *Queue) takeVerified(s selection) []*protocol.Transfer {
	startIndex := len(q.taken)
	q.taken = q.waiting.takeTransfers(q.taken, s)
	items := q.taken[startIndex:]
	if len(items) == 0 {
		return nil
	}
	invalidIndices := verifyQueuedTransfers(compute.GetEngine(q.config.Loop), items)
	if len(invalidIndices) == 0 {
		return listQueuedTransfers(items)
	}
	for _, index := range invalidIndices {
		q.faults[items[index].sender] = fmt.Errorf("forwarded transfer %s: %w", items[index].ID, protocol.ErrInvalidSignature)
	}
	q.waiting.senders = slices.DeleteFunc(q.waiting.senders, func(source *senderQueue) bool { return q.faults[source.owner.peer] != nil })
	items = slices.DeleteFunc(items, func(item queuedTransfer) bool { return q.faults[item.sender] != nil })
	q.taken = q.taken[:startIndex+len(items)]
	return listQueuedTransfers(items)
}

func listQueuedTransfers(items []queuedTransfer) []*protocol.Transfer {
	transfers := make([]*protocol.Transfer, len(items))
	for index := range items {
		transfers[index] = items[index].Transfer
	}
	return transfers
}

// TakeReplacements is ledger.Draft.TakeReplacements. Once for each block, it replaces the waiting transfers that Build
// has excluded. It skips the senders that have wasted most of their turns, because inadmissible transfers cost them nothing.
func (q *Queue) TakeReplacements(included []*protocol.Transfer) []*protocol.Transfer {
	s := q.replacements
	if q.replacements = nil; s == nil || q.CountWaiting() == 0 {
		return nil
	}
	isIncluded := make(map[*protocol.Transfer]bool, len(included))
	for _, transfer := range included {
		isIncluded[transfer], s.skipsHeavy = true, s.skipsHeavy || proposer.IsHeavy(transfer)
	}
	s.maxWeight, s.skipped = 0, make(map[requester]bool)
	surplusWeights := make(map[requester]int32) // Included less excluded.
	for _, item := range q.taken[q.heldCount:] {
		weight := item.weight
		if !isIncluded[item.Transfer] {
			s.maxWeight, weight = s.maxWeight+int(weight), -weight
		}
		surplusWeights[item.getOwner()] += weight
	}
	for owner, weight := range surplusWeights {
		s.skipped[owner] = weight < 0
	}
	if s.maxWeight == 0 {
		return nil
	}
	return q.takeVerified(*s)
}

// ReturnExclusions takes the transfers that Build has left out of the block.
func (q *Queue) ReturnExclusions(exclusions []ledger.Exclusion) {
	reasons := make(map[*protocol.Transfer]error, len(exclusions))
	for _, exclusion := range exclusions {
		reasons[exclusion.Transfer] = exclusion.Err
	}
	for index := range q.taken {
		if err := reasons[q.taken[index].Transfer]; err != nil {
			q.holdTransfer(&q.taken[index], err)
		}
	}
	q.taken = slices.Delete(q.taken, 0, len(q.taken))
	q.held.trimTransfers(maxHeldPayments, maxHeldPayments, func(item *queuedTransfer, _ BusyReason) { q.refuseTransfer(item, BusyNotExecutable) })
}

// holdTransfer keeps or refuses an item that the block could not take for the reason err. The leader's state is not
// final and may lag, so it never passes err on: the origin judges the client's next attempt by its final state.
func (q *Queue) holdTransfer(item *queuedTransfer, err error) {
	now := q.config.Loop.Elapsed()
	if errors.Is(err, ledger.ErrSlotFrozen) {
		item.arrivalTime = now // The root bounds a freeze.
	}
	switch {
	case errors.Is(err, ledger.ErrDuplicate): // The origin gets a proof without the leader's help, as it does for an expired transfer.
		q.duplicateCount++
	case errors.Is(err, ledger.ErrExpired):
	case errors.Is(err, ledger.ErrDestinationBusy):
		q.refuseTransfer(item, BusyDestination)
	case now-item.arrivalTime < q.getDelayTarget() && !errors.Is(err, ledger.ErrUnusableWitness):
		q.held.getQueue(item.getOwner()).pushTransfer(*item)
	default:
		q.refuseTransfer(item, BusyNotExecutable)
	}
}
