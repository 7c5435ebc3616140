package rootnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/protocol"
)

// countDescendants returns the number of headers that the proofs list, and the number of their distinct addresses.
func countDescendants(proofs []*protocol.RootProof) (listedCount, storedCount int) {
	addresses := map[*protocol.RootHeader]bool{}
	for _, proof := range proofs {
		listedCount += len(proof.Descendants)
		for index := range proof.Descendants {
			addresses[&proof.Descendants[index]] = true
		}
	}
	return listedCount, len(addresses)
}

// Blocks that become final at once suspend each validator, which then holds all their updates.
func TestProofsOfBlocksThatBecomeFinalAtOnceTakeLinearMemory(t *testing.T) {
	t.Parallel()
	const validatorCount, blockCount = 6, 100
	parameters := protocol.DefaultParameters(validatorCount, 1, time.Hour)
	parameters.RootSize, parameters.ShortEpochDuration = 4, time.Hour
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, validatorCount, parameters))
	member := c.findValidator(true)
	c.isFinalizationWithheld = true
	c.waitUntil("the blocks are notarized", 2*time.Minute, func() bool { return len(member.node.application.states) > blockCount })
	var proofs []*protocol.RootProof
	c.interceptUpdate = func(update *rootchain.Update) { proofs = append(proofs, update.Proof) }
	c.isFinalizationWithheld = false
	c.waitUntilSynced(time.Minute)
	c.waitUntilSynced(time.Minute) // The followers reach the head that the first call has made final.
	for _, proof := range proofs {
		require.NoError(t, proof.Verify(c.BLS, c.head.Network, c.head.Assignment.Root))
	}
	listedCount, storedCount := countDescendants(proofs)
	require.Greater(t, listedCount, validatorCount*blockCount*blockCount/4)
	require.Less(t, storedCount, 2*validatorCount*blockCount)
}

// A peer chooses the length of each proof that it sends, and heights jump after a checkpoint.
func TestInternedProofsAreUnchangedForAnyLengths(t *testing.T) {
	chain := make([]protocol.RootHeader, 1000)
	for index := range chain {
		chain[index].Height = protocol.RootHeight(index)
	}
	var buffer descendantBuffer
	var expected, actual []*protocol.RootProof
	for index := range 300 {
		height, count := index+index/200*10, []int{400, 0, 1, 300 + index}[index%4]
		proof := &protocol.RootProof{Header: chain[height], Descendants: slices.Clone(chain[height+1:][:count])}
		expected, actual = append(expected, proof), append(actual, buffer.internDescendants(&FinalBlock{Proof: proof}).Proof)
	}
	require.Equal(t, expected, actual)
	_, storedCount := countDescendants(actual)
	require.Less(t, storedCount, 5*len(chain))
}
