package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

const (
	// sampleTimeouts is the time, in LeaderTimeouts, for which a sample accepts reports.
	sampleTimeouts = 3
	// maxOpenSamples bounds ShardRecord.Samples. A sample block beyond it is not evidence.
	maxOpenSamples = 32
)

// Sample is a final block whose votes are the evidence of scores.
type Sample struct {
	Block     protocol.BlockReference
	Committee *protocol.Committee
	Leader    protocol.ValidatorID
	Voted     protocol.Bitmap
	HasDelays bool // Only the leader's first delays count.
	FinalTime protocol.Timestamp

	opened instant
}

// FindSample returns the index in Samples of the sample of block.
func (r *ShardRecord) FindSample(block protocol.BlockReference) (int, bool) {
	index := slices.IndexFunc(r.Samples, func(sample Sample) bool { return sample.Block == block })
	return index, index >= 0
}

func (s *Sample) isExtendedBy(report *protocol.VoteReport) bool {
	return !containsSeats(s.Voted, report.Votes.Signers) || len(report.Delays) > 0 && !s.HasDelays
}

// openSample starts to collect the votes for record.Head.
func openSample(s *State, record *ShardRecord, signers protocol.Bitmap) {
	record.recordHolders(record.Term.Committee, signers)
	if len(record.Samples) == maxOpenSamples {
		return
	}
	record.Samples = append(slices.Clip(record.Samples), Sample{
		Block:     record.Head.Reference(),
		Committee: record.Term.Committee,
		Leader:    record.Term.Leader,
		Voted:     signers,
		FinalTime: s.Timestamp,
		opened:    s.now,
	})
}

// applyReport adds the votes and delays of report to its open sample.
func applyReport(t *transition, report *protocol.VoteReport) error {
	block, signers := report.Block, report.Votes.Signers
	record, err := findRecord(t.state, block.Shard)
	if err != nil {
		return err
	}
	index, isOpen := record.FindSample(block)
	if !isOpen || !record.Samples[index].isExtendedBy(report) {
		return fmt.Errorf("report for shard %d height %d adds nothing to an open sample", block.Shard, block.Height)
	}
	sample := record.Samples[index]
	if delayCount, seatCount := len(report.Delays), sample.Committee.Size(); delayCount != 0 && delayCount != seatCount {
		return fmt.Errorf("report has %d delays for %d seats", delayCount, seatCount)
	}
	if err := sample.Committee.CheckSigners(signers, 1); err != nil {
		return err
	}
	sample.Voted = mergeSeats(sample.Voted, signers)
	record = t.editRecord(block.Shard)
	record.recordHolders(sample.Committee, signers)
	if len(report.Delays) > 0 && !sample.HasDelays {
		sample.HasDelays = true
		recordDelays(t.state, record, &sample, report.Delays)
	}
	record.Samples = slices.Clone(record.Samples)
	record.Samples[index] = sample
	return nil
}

// recordDelays ignores a leader whose term has failed, so a liar must serve a term for each lie. A low quorum
// capacity shortens the epoch at once, and cannot be retracted, so it needs a leader that has already served.
func recordDelays(s *State, record *ShardRecord, sample *Sample, delays []uint16) {
	index := sample.Block.Term.GetIndex()
	isCurrent, isCompleted := index == record.Term.GetIndex(), index == record.completedTerm
	if isCurrent || isCompleted {
		record.evidence.AddDelays(sample.Leader, sample.Committee.Members, delays)
	}
	if isCurrent && hasServedMinimumTerm(s, record) || isCompleted {
		record.capacity.addReport(sample.Leader, delays)
	}
}

func hasExpiredSample(s *State, record *ShardRecord) bool {
	return len(record.Samples) > 0 && hasOutlastedRuns(s, record.Samples[0].opened, sampleTimeouts)
}

// closeOldestSample counts no missed vote if the shard has stopped, because whatever blocks its headers
// may also have blocked the reports of members that were online.
func closeOldestSample(s *State, record *ShardRecord) {
	sample := &record.Samples[0]
	if !s.hasTimedOut(record.progressed, 1) {
		record.evidence.AddVotes(sample.Committee.Members, sample.Voted)
		record.Absent = nil
		for seat, id := range sample.Committee.Members {
			if !sample.Voted.Has(seat) {
				record.Absent = append(record.Absent, id)
			}
		}
	}
	if record.Samples = record.Samples[1:]; len(record.Samples) == 0 {
		record.Samples = nil
	}
}
