package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

func TestS2QuorumSizes(t *testing.T) {
	for seatCount, expected := range map[int][3]int{1: {1, 1, 1}, 4: {3, 2, 3}, 25: {13, 13, 17}, 100: {55, 46, 67}, 600: {330, 271, 401}} {
		actual := [3]int{protocol.ShardQuorum(seatCount), protocol.TimeoutQuorum(seatCount), protocol.RootQuorum(seatCount)}
		require.Equal(t, expected, actual, "%d seats", seatCount)
	}
	for seatCount := 1; seatCount <= protocol.MaxCommitteeSize; seatCount++ {
		shardQuorum, rootQuorum := protocol.ShardQuorum(seatCount), protocol.RootQuorum(seatCount)
		require.Greater(t, 2*shardQuorum, seatCount)
		require.Greater(t, 3*rootQuorum, 2*seatCount)
		require.Greater(t, shardQuorum+protocol.TimeoutQuorum(seatCount), seatCount)
		require.LessOrEqual(t, max(shardQuorum, rootQuorum), seatCount)
	}
}

func TestHollowCertificateIsRefused(t *testing.T) {
	const quorum, mismatch = 6, "does not match the message"
	bls, committee, network := crypto.NewBLS(), newCommittee(0, 10), getExampleNetwork()
	block := newExampleShardBlock().Header.Reference()
	message := network.ShardVoteMessage(block)
	sign := func(message []byte) protocol.Certificate { return signCertificate(t, committee, message, quorum) }
	valid, belowQuorum := sign(message), signCertificate(t, committee, message, quorum-1)
	require.NoError(t, committee.VerifyCertificate(bls, message, &valid, quorum))

	otherEpoch, otherShard, otherTerm := block, block, block
	otherEpoch.Epoch++
	otherShard.Shard++
	otherTerm.Term++
	identity := crypto.BLSSignature{0xc0}
	assemble := func(signature crypto.BLSSignature, signers ...byte) protocol.Certificate {
		return protocol.Certificate{Signers: signers, Signature: signature}
	}
	for name, test := range map[string]struct {
		certificate protocol.Certificate
		expected    string
	}{
		"missing bitmap":     {assemble(identity), "bitmap has 0 bytes, expected 2"},
		"empty bitmap":       {assemble(identity, 0, 0), "0 signers are below the quorum of 6"},
		"identity signature": {assemble(identity, valid.Signers...), "identity element"},
		"oversized bitmap":   {assemble(valid.Signature, 0b111111, 0, 0), "bitmap has 3 bytes"},
		"stray bit":          {assemble(valid.Signature, 0b111111, 0b100), "beyond the 10 seats"},
		"stray bit as vote":  {assemble(belowQuorum.Signature, 0b11111, 0b10000000), "beyond the 10 seats"},
		"one vote short":     {belowQuorum, "5 signers are below the quorum of 6"},
		"unsigned seat":      {assemble(belowQuorum.Signature, valid.Signers...), mismatch},
		"wrong epoch":        {sign(network.ShardVoteMessage(otherEpoch)), mismatch},
		"wrong shard":        {sign(network.ShardVoteMessage(otherShard)), mismatch},
		"wrong term":         {sign(network.ShardVoteMessage(otherTerm)), mismatch},
		"wrong network":      {sign(protocol.NetworkID{1}.ShardVoteMessage(block)), mismatch},
		"wrong message type": {sign(network.ShardProposalMessage(block)), mismatch},
		"wrong committee":    {signCertificate(t, newCommittee(1, 10), message, quorum), mismatch},
	} {
		err := committee.VerifyCertificate(bls, message, &test.certificate, quorum)
		require.ErrorIs(t, err, protocol.ErrInvalidCertificate, name)
		require.ErrorContains(t, err, test.expected, name)
	}
	require.ErrorContains(t, new(protocol.Committee).VerifyCertificate(bls, message, new(assemble(identity)), 0), "quorum of 1")
}

func TestBitmapHasIsFalseOutOfRange(t *testing.T) {
	bitmap := protocol.Bitmap{0xff}
	require.True(t, bitmap.Has(7))
	require.False(t, bitmap.Has(8))
	require.False(t, bitmap.Has(-1))
}

func TestCommitteeWithMissingKeyDoesNotDecode(t *testing.T) {
	committee := newCommittee(0, 2)
	committee.Keys = committee.Keys[:1]
	require.ErrorContains(t, codec.Decode(codec.Encode(committee), new(protocol.Committee)), "2 members and 1 keys")
}
