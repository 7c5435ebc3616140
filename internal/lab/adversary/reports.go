package adversary

import (
	"math"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/protocol"
)

// The delays that "false-delays" reports: the extremes that still count as measurements.
const (
	colluderDelay = 1
	honestDelay   = math.MaxUint16 - 1
)

// alterReports applies alter to the reports on the sample blocks that this validator proposed.
func alterReports(i *interceptor, alter func(*protocol.VoteReport, *rootchain.Sample)) {
	alterSends(i, func(submission *rootnode.Submission) {
		for _, report := range submission.Items.Reports {
			record := i.getRoot().Shards[report.Block.Shard]
			if index, isOpen := record.FindSample(report.Block); isOpen && record.Samples[index].Leader == i.config.ID {
				alter(report, &record.Samples[index])
			}
		}
	})
}

// omitReportedVotes reports no vote but its own.
func omitReportedVotes(i *interceptor) {
	alterReports(i, func(report *protocol.VoteReport, sample *rootchain.Sample) {
		report.Votes, _ = voting.NewSingleCertificate(sample.Committee, i.signer.ID(), i.signer.SignShardVote(sample.Block))
	})
}

// falsifyDelays reports colluders as the fastest members and all others as the slowest.
func falsifyDelays(i *interceptor) {
	alterReports(i, func(report *protocol.VoteReport, sample *rootchain.Sample) {
		if len(report.Delays) == 0 {
			return
		}
		for seat, member := range sample.Committee.Members {
			report.Delays[seat] = honestDelay
			if i.isColluder(member) {
				report.Delays[seat] = colluderDelay
			}
		}
		report.LeaderSignature = i.signer.SignDelayReport(report.Block, report.Delays)
	})
}
