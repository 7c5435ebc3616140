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
