package cluster

import (
	"cmp"
	"context"
	"slices"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// GetRecentTokens returns read tokens for the shard heads that a third of the answering validators have
// reached. They keep a new client, which has no tokens of its own, from reading at a lagging validator.
// The highest report would not do, because one false height would block every read.
func (c *Cluster) GetRecentTokens(ctx context.Context) (tokens []protocol.Token) {
	statuses := slices.DeleteFunc(c.queryValidators(ctx, c.Validators), func(status ValidatorStatus) bool { return status.Report == nil })
	if len(statuses) == 0 {
		return nil
	}
	slices.SortFunc(statuses, func(a, b ValidatorStatus) int { return cmp.Compare(b.Report.GetRootHeight(), a.Report.GetRootHeight()) })
	report := statuses[(len(statuses)-1)/3].Report
	for shard, status := range report.GetShards() {
		if shard < c.Genesis.Parameters.ShardCount {
			rootHeight, height := protocol.RootHeight(report.GetRootHeight()), protocol.Height(status.GetHeight())
			tokens = append(tokens, receipt.NewHeightToken(rootHeight, protocol.ShardID(shard), height))
		}
	}
	return tokens
}
