package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/protocol"
)

func TestParseFeedCursor(t *testing.T) {
	cursor, err := protocol.ParseFeedCursor(" c1.7-0.12-345\n", 2)
	require.NoError(t, err)
	require.Equal(t, protocol.FeedCursor{{TransferOffset: protocol.NewTransferOffset(7, 0)}, {TransferOffset: protocol.NewTransferOffset(12, 345)}}, cursor)
	require.True(t, cursor.Covers(protocol.NewGenesisCursor(2)))
	require.False(t, cursor.Covers(protocol.FeedCursor{{TransferOffset: cursor[0].TransferOffset - 1}, {TransferOffset: cursor[1].TransferOffset + 1}}))

	for _, text := range []string{"", "7-0.12-0", "c1.7-0", "c2.7-0.1-0", "c1.7-0.1-0.1-0", "c1.7.12", "c1.0-0.1-0", "c1.1-65536.1-0", "c1.1-0.140737488355328-0"} {
		_, err := protocol.ParseFeedCursor(text, 2)
		require.ErrorIs(t, err, protocol.ErrInvalidCursor, text)
	}
}

func FuzzParseFeedCursor(f *testing.F) {
	f.Add("c1.7-0.140737488355327-65535")
	f.Add("c2.aa0000000000000000000000000000bb.7-0.8-1")
	f.Fuzz(func(t *testing.T, text string) {
		cursor, err := protocol.ParseFeedCursor(text, 2)
		if err != nil {
			require.ErrorIs(t, err, protocol.ErrInvalidCursor)
			return
		}
		parsed, err := protocol.ParseFeedCursor(cursor.String(), 2)
		require.NoError(t, err)
		require.Equal(t, cursor, parsed)
	})
}

func FuzzBlockProof(f *testing.F) {
	codectest.Fuzz(f, &protocol.BlockProof{Ancestors: []protocol.ShardHeader{{Height: 3}}})
}

func TestCursorWithARootBlockSurvivesItsTextButNotATruncation(t *testing.T) {
	root := protocol.RootReference{Height: 9, Timestamp: 1234, ID: protocol.RootID{7}}
	cursor := protocol.NewGenesisCursor(2).WithNetwork(protocol.NetworkID{1}).WithRootBlock(root)
	text := cursor.String()
	require.Equal(t, "c4."+protocol.NetworkID{1}.String()+".1-0.1-0~"+root.String(), text)
	parsed, err := protocol.ParseFeedCursor(text, 2)
	require.NoError(t, err)
	require.Equal(t, cursor, parsed)
	require.Equal(t, root, parsed.GetRootBlock())
	for length := range len(text) {
		_, err := protocol.ParseFeedCursor(text[:length], 2)
		require.ErrorIs(t, err, protocol.ErrInvalidCursor, text[:length])
	}
}
