package shard

import (
	"log/slog"
	"time"

	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

// termSummary is what a leader logs about its term, so that a slow committee can be explained afterwards.
type termSummary struct {
	startTime, firstBlockTime, lastBlockTime  time.Duration
	blockCount, paymentCount, maxWaitingCount int
	stagedCreditCount, finalCreditCount       protocol.Position // The second have needed a second root pass.
	maxGap, maxBuild, maxCertificate          time.Duration
	maxRootAge                                time.Duration        // Of the final root block on which a block was built.
	slowestVoter                              protocol.ValidatorID // Completed the slowest certificate.
}

// addBlock takes a block that was built from startTime to endTime, and left waitingCount payments in the queue.
func (s *termSummary) addBlock(block *protocol.ShardBlock, startTime, endTime, rootAge time.Duration, waitingCount int) {
	if s.blockCount++; s.blockCount == 1 {
		s.firstBlockTime, s.lastBlockTime = startTime, startTime
	}
	s.maxGap, s.lastBlockTime = max(s.maxGap, startTime-s.lastBlockTime), startTime
	s.maxBuild, s.maxRootAge, s.maxWaitingCount = max(s.maxBuild, endTime-startTime), max(s.maxRootAge, rootAge), max(s.maxWaitingCount, waitingCount)
	s.paymentCount += proposer.CountPayments(block.Body.Transfers)
	for _, staged := range block.Body.Staged {
		s.stagedCreditCount += staged.End() - staged.Start
	}
	for _, delivery := range block.Body.Deliveries {
		s.finalCreditCount += delivery.End() - delivery.Start
	}
}

func (s *termSummary) addCertificate(latency time.Duration, lastVoter protocol.ValidatorID) {
	if latency > s.maxCertificate {
		s.maxCertificate, s.slowestVoter = latency, lastVoter
	}
}

func (s *termSummary) writeLog(logger *slog.Logger, shard protocol.ShardID, term protocol.TermIndex) {
	if s.blockCount == 0 {
		return
	}
	round := func(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }
	logger.Info("led a term", "shard", shard, "term", term, "first_block_after", round(s.firstBlockTime-s.startTime),
		"duration", round(s.lastBlockTime-s.firstBlockTime), "blocks", s.blockCount, "payments", s.paymentCount,
		"staged_credits", s.stagedCreditCount, "final_credits", s.finalCreditCount, "max_queued", s.maxWaitingCount,
		"max_gap", round(s.maxGap), "max_build", round(s.maxBuild), "max_root_age", round(s.maxRootAge),
		"max_certificate", round(s.maxCertificate), "slowest_voter", s.slowestVoter)
}
