package voting_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/protocol"
)

func TestL4InvalidVotersCostChecksOnlyOnce(t *testing.T) {
	const seatCount = 400
	bls, committee, message := &cryptotest.CountingBLS{BLS: cryptotest.NewFastBLS()}, new(protocol.Committee), []byte("block")
	var signatures []crypto.BLSSignature
	for id := range protocol.ValidatorID(seatCount) {
		key, signed := crypto.NewBLSSecretKey([32]byte{byte(id), byte(id >> 8)}), message
		if id%5 == 0 {
			signed = []byte("another block")
		}
		committee.Members, committee.Keys = append(committee.Members, id), append(committee.Keys, key.Public())
		signatures = append(signatures, bls.Sign(key, signed))
	}
	var invalidVoters voting.InvalidVoters
	countChecks := func() int {
		bls.VerifyCount = 0
		collector := invalidVoters.NewCollector(bls, committee, message)
		for seat, id := range committee.Members {
			collector.Add(id, signatures[seat])
		}
		_, isCertified := collector.Certify(seatCount * 4 / 5)
		require.True(t, isCertified)
		return bls.VerifyCount
	}
	t.Logf("the first certificate takes %d checks", countChecks())
	require.Equal(t, 1, countChecks())
}

// newVoteRound returns a function that passes one voter's vote, repeated, to a new collector of one InvalidVoters.
func newVoteRound(bls crypto.BLS) func(isValid bool) (isCertified bool) {
	key, message := crypto.NewBLSSecretKey([32]byte{1}), []byte("block")
	committee := &protocol.Committee{Members: []protocol.ValidatorID{0}, Keys: []crypto.BLSPublicKey{key.Public()}}
	signatures := map[bool]crypto.BLSSignature{true: bls.Sign(key, message), false: bls.Sign(key, []byte("another block"))}
	var invalidVoters voting.InvalidVoters
	return func(isValid bool) bool {
		collector := invalidVoters.NewCollector(bls, committee, message)
		for range 50 {
			collector.Add(0, signatures[isValid])
		}
		_, isCertified := collector.Certify(1)
		return isCertified
	}
}

func TestVotesCountAgainAfterOneInvalidVote(t *testing.T) {
	runRound := newVoteRound(cryptotest.NewFastBLS())
	require.False(t, runRound(false))
	for range 4 {
		runRound(true)
	}
	for range 100 {
		require.True(t, runRound(true))
	}
}

func TestL4RepeatedInvalidVotesCostLogarithmicChecks(t *testing.T) {
	for _, isAlternating := range []bool{false, true} {
		bls := &cryptotest.CountingBLS{BLS: cryptotest.NewFastBLS()}
		runRound, wasCertified := newVoteRound(bls), true
		for range 4096 {
			wasCertified = runRound(isAlternating && !wasCertified)
		}
		require.LessOrEqual(t, bls.VerifyCount, 2*6) // Two checks for each of log4(4096) suspensions.
	}
}
