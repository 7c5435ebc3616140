package ingress

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

// minBackgroundBatch transfers cost half as much per signature as a single one. Fewer payments wait for verifyRemainder.
const minBackgroundBatch = 256

// requester is the unit of fair sharing: a peer, or one of this node's own clients.
type requester struct {
	peer   protocol.ValidatorID
	client query.ClientID // Not that of a peer, which could invent any number of them.
}

// verifier checks payer signatures in batches, one at a time, which limits that work to one core. It shares them, and the
// checks against the state, equally by payments among the size classes of all requesters.
type verifier struct {
	loop           host.Host
	jobs           bounded.FairQueue[jobOwner, verificationJob]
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

// verifyRemainder verifies, on the loop, the transfers that are too few for a background batch. If a batch is
// running, they follow it.
func (v *verifier) verifyRemainder() {
	hasJobs := v.jobs.GetTotalWeight() > 0
	if v.isRemainderDue = hasJobs && v.isRunning; hasJobs && !v.isRunning {
		batch, finishBatch := v.takeBatch()
		finishBatch(compute.GetEngine(v.loop).VerifyTransfers(batch))
	}
}

func (v *verifier) startBatch() {
	if dueCount := v.jobs.GetTotalWeight(); v.isRunning || dueCount <= 0 || dueCount < minBackgroundBatch && !v.isRemainderDue {
		return
	}
	v.isRunning, v.isRemainderDue = true, false
	batch, finishBatch := v.takeBatch()
	var invalidIndices []int
	v.loop.RunBackground(func() { invalidIndices = compute.GetEngine(v.loop).VerifyTransfers(batch) }, func() {
		finishBatch(invalidIndices)
		v.isRunning = false
		v.startBatch()
	})
}

// takeBatch returns transfers, and the function that takes the indices of those with an invalid signature.
func (v *verifier) takeBatch() (batch []*protocol.Transfer, finishBatch func(invalidIndices []int)) {
	var jobs []verificationJob
	offsets := []int{0}
	for paymentCount := 0; paymentCount < MaxBatchTransfers && v.jobs.GetTotalWeight() > 0; {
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
		if err := cmp.Or(transfer.Validate(network), transfer.VerifyWitness()); err != nil {
			return fmt.Errorf("transfer %s: %w", transfer.ID, err)
		}
	}
	return nil
}
