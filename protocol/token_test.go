package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestS11TokensCoverPayerShardAndEachDestination(t *testing.T) {
	proof := &protocol.HeaderProof{Root: protocol.RootProof{Header: protocol.RootHeader{Height: 7, Timestamp: 9}}}
	proof.Header = protocol.ShardHeader{Shard: 1, Height: 4, Sent: []protocol.Position{0: 10, 2: 20, 65: 30, 66: 40}}
	id := protocol.NewRootID(proof.Root.Header.Hash())
	own := protocol.Token{RootHeight: 7, RootTime: 9, RootID: id, Source: 1, Destination: 1, Position: 4}
	require.Equal(t, []protocol.Token{own}, protocol.GetTokens(proof, &protocol.Outcome{}))

	// Shard 65 shares its bit with the payer's shard, and shard 2 with shard 66.
	outcome := &protocol.Outcome{DestinationMask: protocol.GetDestinationBit(2) | protocol.GetDestinationBit(65)}
	require.Equal(t, []protocol.Token{
		own,
		{RootHeight: 7, RootTime: 9, RootID: id, Source: 1, Destination: 2, Position: 20},
		{RootHeight: 7, RootTime: 9, RootID: id, Source: 1, Destination: 65, Position: 30},
		{RootHeight: 7, RootTime: 9, RootID: id, Source: 1, Destination: 66, Position: 40},
	}, protocol.GetTokens(proof, outcome))
}

func TestS11HeaderReflectsOnlyAppliedWrites(t *testing.T) {
	header := &protocol.ShardHeader{Shard: 1, Height: 4, Cursors: []protocol.Position{40, 0}}
	for token, expected := range map[protocol.Token]bool{
		{Source: 1, Destination: 1, Position: 4}:  true,
		{Source: 1, Destination: 1, Position: 5}:  false,
		{Source: 0, Destination: 1, Position: 40}: true,
		{Source: 0, Destination: 1, Position: 41}: false,
		{Source: 2, Destination: 1, Position: 1}:  false,
		{Source: 1, Destination: 0, Position: 99}: true,
	} {
		require.Equal(t, expected, header.Reflects(token), token)
	}
}

func TestParseToken(t *testing.T) {
	token, err := protocol.ParseToken(" t1.7.1.2.300\n")
	require.NoError(t, err)
	require.Equal(t, protocol.Token{RootHeight: 7, Source: 1, Destination: 2, Position: 300}, token)
	for _, text := range []string{"", "t2.7.1.2.300", "t1.7.1.2", "t1.7.1.2.300.0", "t1.7.1.2.300.4.5", "t1.7.65536.2.300", "t1.7.1.2.-3", "t1.7.1.2.3x"} {
		_, err := protocol.ParseToken(text)
		require.ErrorIs(t, err, protocol.ErrInvalidToken, text)
	}
}

func TestTokenTextNamesItsRootBlock(t *testing.T) {
	const root = "7-1700000000250-0102000000000000000000000000000a"
	token, err := protocol.ParseToken("t2.1.2.300.0." + root)
	require.NoError(t, err)
	require.Equal(t, protocol.Token{
		RootHeight: 7, RootTime: 1_700_000_000_250, RootID: protocol.RootID{1, 2, 15: 10}, Source: 1, Destination: 2, Position: 300,
	}, token)
	require.Equal(t, root, token.GetRootBlock().String())
	for _, invalid := range []string{root[:len(root)-2], root + "00", "0" + root, root + ".1", "7-1-00000000000000000000000000000000"} {
		_, err := protocol.ParseToken("t2.1.2.300.0." + invalid)
		require.ErrorIs(t, err, protocol.ErrInvalidToken, invalid)
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add("t2.1.0.18.0.95-1700000000250-0102000000000000000000000000000a")
	f.Add("t1.95.1.0.18")
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := protocol.ParseToken(text); err == nil {
			require.Contains(t, text, token.String())
		}
	})
}
