package voting_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/protocol"
)

const message = "block"

type fixture struct {
	*voting.Collector
	bls       *cryptotest.CountingBLS
	committee protocol.Committee
	votes     []crypto.BLSSignature // By seat.
}

func newFixture(bls crypto.BLS, seatCount int) *fixture {
	f := &fixture{bls: &cryptotest.CountingBLS{BLS: bls}}
	for seat := range seatCount {
		key := crypto.NewBLSSecretKey([32]byte{byte(seat)})
		f.committee.Members = append(f.committee.Members, protocol.ValidatorID(1000-seat))
		f.committee.Keys = append(f.committee.Keys, key.Public())
		f.votes = append(f.votes, bls.Sign(key, []byte(message)))
	}
	f.Collector = voting.NewCollector(f.bls, &f.committee, []byte(message))
	return f
}

func (f *fixture) addVotes(t *testing.T, startSeat, endSeat int) {
	t.Helper()
	for seat := startSeat; seat < endSeat; seat++ {
		require.True(t, f.Add(f.committee.Members[seat], f.votes[seat]))
		require.True(t, f.Has(f.committee.Members[seat]))
	}
}

func (f *fixture) requireCertificate(t *testing.T, quorum int) *protocol.Certificate {
	t.Helper()
	certificate, isCertified := f.Certify(quorum)
	require.True(t, isCertified)
	require.NoError(t, f.committee.VerifyCertificate(f.bls.BLS, []byte(message), certificate, quorum))
	return certificate
}

func (f *fixture) requireNoCertificate(t *testing.T, quorum int) {
	t.Helper()
	_, isCertified := f.Certify(quorum)
	require.False(t, isCertified)
}

func TestCollectorVerifiesOnceAndAcceptsLateVotes(t *testing.T) {
	f := newFixture(crypto.NewBLS(), 5)
	f.requireNoCertificate(t, 0)
	f.addVotes(t, 0, 2)
	f.requireNoCertificate(t, 3)
	require.Zero(t, f.bls.VerifyCount)

	f.addVotes(t, 2, 3)
	first := f.requireCertificate(t, 3)
	require.Equal(t, first, f.requireCertificate(t, 3))
	require.Equal(t, 1, f.bls.VerifyCount)

	f.addVotes(t, 3, 5)
	require.Equal(t, protocol.Bitmap{0b11111}, f.requireCertificate(t, 3).Signers)
	require.Equal(t, protocol.Bitmap{0b00111}, first.Signers)
	require.Equal(t, 2, f.bls.VerifyCount)
}

func TestS2CollectorCountsOneVotePerMember(t *testing.T) {
	f := newFixture(cryptotest.NewFastBLS(), 3)
	f.addVotes(t, 0, 1)
	require.False(t, f.Add(f.committee.Members[0], f.votes[0]), "second vote of a member")
	require.False(t, f.Add(7, f.votes[1]), "vote of a non-member")
	require.False(t, f.Has(7))
	require.Equal(t, 1, f.Count())
	f.requireNoCertificate(t, 2)
}

func TestCollectorBlocksInvalidSigners(t *testing.T) {
	f := newFixture(crypto.NewBLS(), 8)
	validVote := f.votes[1]
	f.votes[1] = crypto.BLSSignature{}     // Not a curve point.
	f.votes[3] = f.votes[0]                // Another seat's vote.
	f.votes[4] = crypto.BLSSignature{0xc0} // The identity element.
	f.addVotes(t, 0, 7)
	f.requireNoCertificate(t, 5)
	require.Equal(t, 4, f.Count())
	require.False(t, f.Has(f.committee.Members[1]))
	require.False(t, f.Add(f.committee.Members[1], validVote))

	f.addVotes(t, 7, 8)
	require.Equal(t, protocol.Bitmap{0b11100101}, f.requireCertificate(t, 5).Signers)
}

func TestCollectorIsolatesOneInvalidVoteInLogarithmicChecks(t *testing.T) {
	const depth = 6
	f := newFixture(cryptotest.NewFastBLS(), 1<<depth)
	f.votes[37][0]++
	f.addVotes(t, 0, 1<<depth)
	require.False(t, f.requireCertificate(t, 1<<depth-1).Signers.Has(37))
	require.LessOrEqual(t, f.bls.VerifyCount, 1+2*depth)
}

func TestHollowCertificateIsNotBuiltFromCancellingKeys(t *testing.T) {
	const signFlag = 0x20 // Flipping it negates a compressed point.
	f := newFixture(crypto.NewBLS(), 3)
	f.committee.Keys[1], f.votes[1] = f.committee.Keys[0], f.votes[0]
	f.committee.Keys[1][0] ^= signFlag
	f.votes[1][0] ^= signFlag
	f.addVotes(t, 0, 2)
	f.requireNoCertificate(t, 1)

	f.addVotes(t, 2, 3)
	f.requireCertificate(t, 3)
}
