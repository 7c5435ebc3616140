package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// A peer could otherwise send a chunk that verifies, and that fails the whole import without a sender to blame.
func TestStreamChunkCannotReplaceItsEntriesWithTheirHash(t *testing.T) {
	var genuine stream
	genuine.inbound.appendEntry(protocol.CreditClaim{Height: 1}, []protocol.Payment{{Amount: 5}})
	forged := (&encodedStream{InboundDigest: genuine.inbound.hashEntries()}).rebuildStream(0)
	require.NotEqual(t, genuine.computeHash(), forged.computeHash())
}
