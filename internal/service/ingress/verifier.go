package ingress

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

// minBackgroundBatch transfers cost half as much per signature as a single one. Fewer payments wait for verifyRemainder.
const minBackgroundBatch = 256

// requester is the unit of fair sharing: a peer, or one of this node's own clients.
type requester struct {
	peer   protocol.ValidatorID
	client string
}

// verifier checks payer signatures in batches, one at a time, which limits that work to one core. It shares
// that core, and the checks against the state, equally by payments among the size classes of all requesters.
type verifier struct {
	loop host.Host
	jobs bounded.FairQueue[jobOwner, verificationJob]
	// countMissing optionally returns the payments that the owner can take now; it calls startBatch when that grows. A batch
	// holds them all, because only one starts in each iteration of the loop, which may take as long as a block.
	countMissing   func() int
	isRunning      bool
	isRemainderDue bool
}

type jobOwner struct {
	requester
	class sizeClass
}

type verificationJob struct {
	// listTransfers runs at the job's turn, so that a transfer that is refused by then costs no verification.
	listTransfers func() []*protocol.Transfer
	// finish takes ascending indices into the result of listTransfers.
	finish func(invalidIndices []int)
}

func (v *verifier) addJob(owner requester, transfers []*protocol.Transfer, job verificationJob) {
	v.jobs.Push(jobOwner{owner, getSizeClass(transfers...)}, job, max(proposer.CountPayments(transfers), 1))
	v.startBatch()
}

func (v *verifier) hasJobs() bool { return v.isRunning || v.jobs.GetTotalWeight() > 0 }

func (v *verifier) getDemand() int {
	if v.countMissing == nil {
		return MaxBatchTransfers
	}
	return v.countMissing()
}

func (v *verifier) canStart() bool { return !v.isRunning && v.getDemand() > 0 }

// verifyRemainder verifies, on the loop, the transfers that are too few for a background batch. If a batch is
// running, they follow it.
func (v *verifier) verifyRemainder() {
	if v.isRemainderDue = v.jobs.GetTotalWeight() > 0; v.isRemainderDue && v.canStart() {
		v.verifyOnLoop()
	}
}

// verifyOnLoop verifies the next batch before it returns.
func (v *verifier) verifyOnLoop() {
	if v.jobs.GetTotalWeight() > 0 {
		batch, finishJobs := v.takeBatch(MaxBatchTransfers)
		finishJobs(compute.GetEngine(v.loop).VerifyTransfers(batch))
	}
}

func (v *verifier) startBatch() {
	if !v.canStart() || v.jobs.GetTotalWeight() < minBackgroundBatch && !v.isRemainderDue {
		return
	}
	v.isRunning = true
	batch, finishJobs := v.takeBatch(max(v.getDemand(), MaxBatchTransfers))
	var invalidIndices []int
	v.loop.RunBackground(func() { invalidIndices = compute.GetEngine(v.loop).VerifyTransfers(batch) }, func() {
		finishJobs(invalidIndices)
		v.isRunning = false
		v.startBatch()
	})
}

func (v *verifier) takeBatch(maxPayments int) (batch []*protocol.Transfer, finishJobs func(invalidIndices []int)) {
	v.isRemainderDue = false
	var jobs []verificationJob
	offsets := []int{0}
	for paymentCount := 0; paymentCount < maxPayments && v.jobs.GetTotalWeight() > 0; {
		job := v.jobs.Pop()
		transfers := job.listTransfers()
		batch, paymentCount = append(batch, transfers...), paymentCount+proposer.CountPayments(transfers)
		jobs, offsets = append(jobs, job), append(offsets, len(batch))
	}
	return batch, func(invalidIndices []int) {
		slices.Sort(invalidIndices)
		for index, job := range jobs {
			var ownIndices []int
			for ; len(invalidIndices) > 0 && invalidIndices[0] < offsets[index+1]; invalidIndices = invalidIndices[1:] {
				ownIndices = append(ownIndices, invalidIndices[0]-offsets[index])
			}
			job.finish(ownIndices)
		}
	}
}

// validateTransfers applies the checks that need neither state nor signature to a peer's transfers.
func validateTransfers(network protocol.NetworkID, transfers []*protocol.Transfer) error {
	for _, transfer := range transfers {
		if err := transfer.Validate(network); err != nil {
			return fmt.Errorf("transfer %s: %w", transfer.ID, err)
		}
	}
	return nil
}
