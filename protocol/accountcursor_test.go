package protocol_test

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestAccountCursorRoundTripsAndNoPrefixSkipsItsCheck(t *testing.T) {
	offsets := protocol.NewGenesisCursor(2).WithNetwork(protocol.NetworkID{1})
	cursor := offsets.WithAccount(&protocol.AccountCursor{
		Kind: protocol.CursorFeed, Tag: protocol.GetAccountTag(protocol.Address{2}), HasGap: true, Bound: offsets, Timestamp: 1799532484602,
		AccountTotals: protocol.AccountTotals{Balance: new(big.Int).Lsh(big.NewInt(-1), 65), DebitCount: 3},
		Coverage:      protocol.Coverage{RootHeight: 4, Owner: 1, OwnedSince: 5, Positions: []protocol.Position{6, 7}},
		RootBlock:     protocol.RootReference{Height: 4, Timestamp: 8, ID: protocol.RootID{3}},
	})
	text := cursor.String()
	parsed, err := protocol.ParseFeedCursor(text, 2)
	require.NoError(t, err)
	require.Equal(t, cursor, parsed)
	for length := range len(text) { // A database column can truncate a cursor.
		_, err := protocol.ParseFeedCursor(text[:length], 2)
		require.ErrorIs(t, err, protocol.ErrInvalidCursor, text[:length])
	}
}

func TestOmittedCreditsThatWrapAroundAreNoZeroShortfall(t *testing.T) {
	half := protocol.NewAccountTotals(1<<63, 0)
	require.False(t, half.Add(half).IsZero())
}
