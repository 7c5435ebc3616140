package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// certifyWithClaim returns the next header of shard 0, which claims the head of shard 1.
func (f *poolFixture) certifyWithClaim() *protocol.CertifiedHeader {
	claims := []protocol.CreditClaim{{Source: 1, OutboxRoot: f.State.GetHead(1).OutboxRoot}}
	header := f.NewHeader(f.State.GetHead(0))
	header.ClaimsHash = protocol.HashClaims(claims)
	certified := f.Certify(header)
	certified.Claims.Listed = claims
	return certified
}

// No leader can record such a header, so every one would be accused of omitting it (L3).
func TestSubmissionWithAlteredClaimsIsRefused(t *testing.T) {
	for name, claims := range map[string]protocol.CreditClaims{
		"removed":    {},
		"replaced":   {Listed: []protocol.CreditClaim{{Source: 1, Height: 1}}},
		"compressed": {Recorded: []byte{0, 1}},
	} {
		certified := newPoolFixture().certifyWithClaim()
		submission := &Submission{Items: *newHeaderBody(certified)}
		require.NoError(t, codec.Decode(codec.Encode(submission), new(Submission)))
		certified.Claims = claims
		require.ErrorContains(t, codec.Decode(codec.Encode(submission), new(Submission)), "claims", name)
	}
}

func TestOverdueHeaderFromAnAbandonedProposalKeepsItsListedClaims(t *testing.T) {
	f := newPoolFixture()
	certified := f.certifyWithClaim()
	abandoned, abandonedState := f.State.Build(1, 0, 0, newHeaderBody(certified))
	require.NotEmpty(t, abandoned.Body.Headers[0].Claims.Recorded)
	require.NoError(t, f.pool.headers.verifyBody(f.State, abandonedState.SelectSignedItems(abandoned.Body)))
	f.pool.addItems(f.leader, newHeaderBody(certified))

	m := f.startMonitor()
	m.checkHeaders()
	require.Equal(t, codec.Encode(newHeaderBody(certified)), codec.Encode(newHeaderBody(m.forwarded...)))
}

func TestCopiesOfOneHeaderDisplaceNoOtherShard(t *testing.T) {
	const senderCount = schedule.MinRootHeaderLimit + 1 // Each needs a seat.
	f := newPoolFixtureOf(rootchaintest.NewNetwork(1, senderCount, protocol.DefaultParameters(senderCount, 2, testEpochDuration)))
	repeated := f.certifyWithClaim()
	for sender := range protocol.ValidatorID(schedule.MinRootHeaderLimit) {
		f.pool.addItems(sender, newHeaderBody(codec.Clone(repeated)))
	}
	f.pool.addItems(schedule.MinRootHeaderLimit, newHeaderBody(f.Certify(f.NewHeader(f.State.GetHead(1)))))
	limited := limitHeaders(f.State, f.pool.collectCandidates(f.State, true).Headers)
	require.Len(t, f.Commit(newHeaderBody(limited...)).Block.Body.Headers, 2)
}
