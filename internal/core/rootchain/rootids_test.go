package rootchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// The lost header applies a credit of the lost chain, at the position of another credit of the live chain.
func TestS3HeaderOnARootBlockOfALostChainIsRefused(t *testing.T) {
	for name, haltDuration := range map[string]time.Duration{"correct clocks": time.Minute, "reverted clocks": 0} {
		t.Run(name, func(t *testing.T) {
			live := newDriver(t, newNetwork(12, 3))
			live.CommitHeaders(live.newNextHeader(2))
			inFlight, lost := live.newNextHeader(2), &driver{Chain: new(*live.Chain), t: t}
			source := lost.newNextHeader(1)
			source.Sent[0], source.OutboxRoot = 1, protocol.Hash{1}
			lost.CommitHeaders(source)
			destination := lost.newNextHeader(0)
			destination.Cursors[1] = 1
			replayed := lost.Certify(destination)

			source = live.newNextHeader(1)
			source.Sent[0], source.OutboxRoot = 1, protocol.Hash{2}
			sibling := live.CommitAt(lost.State.Timestamp.Add(haltDuration), newHeaderBody(live.Certify(source)))
			require.Equal(t, source, live.State.GetHead(1))
			live.Commit(new(protocol.RootBody))
			live.requireRefused(newHeaderBody(replayed), "root block")

			// A difference has no RootID, so it stands for a header that the certificate does not sign.
			completed := *replayed
			completed.Header.RootID = sibling.State.GetRootID()
			block, state := live.State.Build(100, 3, 0, newHeaderBody(&completed))
			require.Equal(t, replayed.SubtractParent(live.State.GetHead(0)).Difference, block.Body.Headers[0].Difference)
			require.ErrorIs(t, live.State.VerifySignatures(live.BLS, state.SelectSignedItems(block.Body)), protocol.ErrInvalidCertificate)

			require.Len(t, live.CommitHeaders(inFlight).Block.Body.Headers, 1)
		})
	}
}

// Root leaders record each header of a full pipeline just before its term would end.
func TestHeaderIsRecordedAtAnyAgeOfItsRootBlock(t *testing.T) {
	d := newDriver(t, newNetwork(12, 3))
	d.State.Parameters.TermDuration = time.Hour
	headers := []*protocol.ShardHeader{d.newNextHeader(0)}
	for len(headers) < protocol.MaxPipelineDepth {
		headers = append(headers, d.NewHeader(headers[len(headers)-1]))
	}
	for _, header := range headers {
		d.Advance(3 * d.State.Parameters.LeaderTimeout)
		require.Equal(t, header, d.CommitHeaders(header).State.GetHead(0))
	}
	require.Greater(t, d.State.Height-d.State.GetHead(0).RootHeight, protocol.RootHeight(2*merkle.PageSize))
}

func TestS3HeaderOnARootBlockBeyondTheRetainedIDsIsRefused(t *testing.T) {
	d := newDriver(t, newNetwork(4, 1))
	d.State.Parameters.LeaderTimeout, d.State.Parameters.TermDuration = time.Hour, time.Hour
	header := d.newNextHeader(0)
	header.RootID = protocol.RootID{}
	d.Advance(4100 * d.State.Parameters.RootInterval)
	d.requireRefused(newHeaderBody(d.Certify(header)), "not a recent block")
}
