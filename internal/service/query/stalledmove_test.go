package query_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestS11MovedAccountIsReadableWhileItsNewOwnerIsStalled(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{MovesSlots: true})
	moved := f.StartMove()
	for f.Chain.State.MoveCounts.Completed == 0 {
		f.RunRounds(1)
	}
	f.Shards[1].IsFrozen = true
	require.Zero(t, f.Chain.State.GetHead(1).Slots.Version)
	readBalance := func(key *protocol.SigningKey) error {
		_, err := querytest.AwaitResult(f, func(done func(*query.ProvenBalance, error)) {
			f.Member.Service.GetBalance(query.Caller{}, key.Public(), nil, query.MaxTimeout/10, done)
		})
		return err
	}
	movedErr, otherErr := readBalance(moved), readBalance(f.GetAccount(1, 0))
	f.Shards[1].IsFrozen = false
	laterErr := readBalance(moved)
	knownbug.Expect(t, "stalled-destination", knownbug.Checks{
		Fixed: func(t testing.TB) { require.NoError(t, movedErr) },
		Bound: func(t testing.TB) {
			require.NoError(t, otherErr)
			require.NoError(t, laterErr)
		},
	})
}
