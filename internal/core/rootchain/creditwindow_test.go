package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// Rounds take 250 ms, so two sources send 9,000 credits per second, and the destination is silent for 3 s.
func TestL6HotPayeeGetsNoCreditWindowAfterALeaderFailure(t *testing.T) {
	const sentCount, failureRound, recoveryRound = 1125, 8, 20
	d := newDriver(t, newNetwork(12, 3))
	for round := range 60 {
		if round >= failureRound && round < recoveryRound {
			d.commitCredits(sentCount, 0, 0)
		} else {
			d.commitCredits(sentCount, 3*sentCount)
		}
		require.True(t, d.State.IsAcceptingCredits(0), "round %d", round)
		require.False(t, d.State.IsSlow(0), "round %d", round)
	}
}

// Under a slow root, the block that applies staged credits becomes final seconds after they have settled.
func TestL6SettledCreditsAreNoBacklog(t *testing.T) {
	d := newDriver(t, newNetwork(12, 2))
	for round := range 30 {
		source, destination := d.NewHeader(d.State.GetHead(1)), d.NewHeader(d.State.GetHead(0))
		source.Sent[0] += 100
		claims := []protocol.CreditClaim{{Source: 1, Term: source.Term, Height: source.Height, OutboxRoot: source.OutboxRoot}}
		destination.ClaimsHash = protocol.HashClaims(claims)
		source.Closing, destination.Closing = d.State.Shards[1].IsHandoverDue, d.State.Shards[0].IsHandoverDue
		certified := d.Certify(destination)
		certified.Claims.Listed = claims
		d.commit(&protocol.RootBody{Headers: []*protocol.CertifiedHeader{certified, d.Certify(source)}})
		require.EqualValues(t, 100*(round+1), d.State.GetSettledPosition(0, 1))
		require.True(t, d.State.IsAcceptingCredits(0), "round %d", round)
		require.Zero(t, d.State.GetCreditBacklog(0))
	}
}
