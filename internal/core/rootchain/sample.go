package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

const (
	// sampleTimeouts is the time, in LeaderTimeouts, for which a sample accepts reports.
	sampleTimeouts = 3
	// maxOpenSamples bounds ShardRecord.Samples. A sample block beyond it is not evidence.
	maxOpenSamples = 32
	// maxEpochEvidence bounds a shard's closed samples, and its term results, in one epoch. An epoch
	// without a seed has no end (S14), and keeps the latest.
	maxEpochEvidence = 64
)

// Sample is a final block whose votes are evidence of trust and capacity.
type Sample struct {
	Block     protocol.BlockReference
	Committee *protocol.Committee
	Leader    protocol.ValidatorID
	Voted     protocol.Bitmap
	HasDelays bool
	Delays    []uint16 // From the leader's first report.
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
	if len(record.Samples) == maxOpenSamples {
		return
	}
	record.activity.previous, record.activity.current = record.activity.current, nil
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
	if len(report.Delays) > 0 && !sample.HasDelays {
		sample.Delays, sample.HasDelays = report.Delays, true
		record.capacity.addReport(sample.Leader, report.Delays)
	}
	record.Samples = slices.Clone(record.Samples)
	record.Samples[index] = sample
	if block.Epoch != record.Term.Epoch {
		signers = selectSeats(record.Term.Committee, matchSeats(sample.Committee, signers))
	}
	record.activity.addSigners(signers)
	return nil
}

func hasExpiredSample(s *State, record *ShardRecord) bool {
	return len(record.Samples) > 0 && s.hasTimedOut(record.Samples[0].opened, sampleTimeouts)
}

// closeOldestSample discards the sample if the shard has stopped, because whatever blocks its headers
// may also have blocked the reports of members that were online.
func closeOldestSample(s *State, record *ShardRecord) {
	if !s.hasTimedOut(record.progressed, 1) {
		record.evidence.samples = appendBounded(record.evidence.samples, record.Samples[0], maxEpochEvidence)
	}
	if record.Samples = record.Samples[1:]; len(record.Samples) == 0 {
		record.Samples, record.activity.previous = nil, nil
	}
}

// epochEvidence is what one shard contributes to the scores at the end of the epoch.
type epochEvidence struct {
	samples []Sample
	terms   []termResult
	// suspect is the result of the last forced end. A failure counts only if the very next term
	// produces a block, which shows that the committee itself was able to.
	suspect termResult
}

type termResult struct {
	leader    protocol.ValidatorID
	hasFailed bool
}

func (e *epochEvidence) addTerm(leader protocol.ValidatorID, hasFailed bool) {
	e.terms = appendBounded(e.terms, termResult{leader, hasFailed}, maxEpochEvidence)
}

func (e *epochEvidence) setSuspect(leader protocol.ValidatorID, hasFailed bool) {
	e.suspect = termResult{leader, hasFailed}
}

func (e *epochEvidence) confirmFailure() {
	if e.suspect.hasFailed {
		e.addTerm(e.suspect.leader, true)
	}
	e.suspect = termResult{}
}

// moveTo adds the closed samples and terms to tally, and removes them.
func (e *epochEvidence) moveTo(tally *reputation.Tally) {
	for _, sample := range e.samples {
		tally.AddSample(reputation.Sample{
			Members: sample.Committee.Members, Leader: sample.Leader, Voted: sample.Voted, Delays: sample.Delays,
		})
	}
	for _, term := range e.terms {
		tally.AddTerm(term.leader, term.hasFailed)
	}
	e.samples, e.terms = nil, nil
}
