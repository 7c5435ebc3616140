package protocol_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

func TestS3CheckGroupsAddUnderOnePercentToTheRiskLimitOfTheRoot(t *testing.T) {
	for validatorCount := protocol.MinProductionValidators; validatorCount <= protocol.MaxValidators; validatorCount += 1 + validatorCount/20 {
		risk := protocol.DefaultParameters(validatorCount, 1, time.Minute).ComputeRisk(validatorCount, protocol.AssumedAttackerShare)
		require.Less(t, risk.RootForgery, protocol.MaxRootForkRisk/100, "%d validators", validatorCount)
	}
	// The expected risk comes from exact rational arithmetic.
	risk := protocol.DefaultParameters(4000, 40, time.Minute).ComputeRisk(4000, protocol.AssumedAttackerShare)
	require.InEpsilon(t, 1.1727e-17, risk.RootForgery, 0.001)
}

func TestS3EachItemIsInExactlyOnePart(t *testing.T) {
	body := &protocol.RootBody{Seed: new(crypto.BLSSignature)}
	for range 7 {
		body.Headers, body.Reports = append(body.Headers, new(protocol.CertifiedHeader)), append(body.Reports, new(protocol.VoteReport))
		body.Ready, body.Operations = append(body.Ready, new(protocol.ReadyCertificate)), append(body.Operations, new(protocol.Operation))
	}
	for _, partCount := range []int{1, 4, 5, 40} {
		partCounts := map[any]int{}
		for index := range partCount {
			part := body.SelectPart(index, partCount)
			countItems(partCounts, part.Headers)
			countItems(partCounts, part.Reports)
			countItems(partCounts, part.Ready)
			countItems(partCounts, part.Operations)
			if part.Seed != nil {
				partCounts[part.Seed]++
			}
			require.LessOrEqual(t, len(part.Headers), 6/partCount+1)
		}
		require.Equal(t, slices.Repeat([]int{1}, 4*7+1), slices.Collect(maps.Values(partCounts)))
	}
}

func countItems[T any](counts map[any]int, items []*T) {
	for _, item := range items {
		counts[item]++
	}
}
