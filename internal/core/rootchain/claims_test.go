package rootchain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

func TestS22FormerOwnerProvesNoBalanceAfterAMove(t *testing.T) {
	d := startMove(t, nil)
	var moved, kept protocol.Address
	for slots := d.State.Slots.Moves[0].Slots; !slices.Contains(slots, moved.Slot()); {
		kept, moved = moved, protocol.Address(protocol.HashClaims([]protocol.CreditClaim{{OutboxRoot: protocol.Hash(moved)}}))
	}
	d.runLoadUntil(func() bool { return d.State.MoveCounts.Completed > 0 })
	head, _ := d.Updates[d.State.Height].ProveHeader(0, d.State.GetHead(0).Height)
	require.NoError(t, head.VerifyInclusion())
	require.Zero(t, head.Header.Slots.Version)
	require.ErrorIs(t, receipt.CheckReadable(head, moved, nil), receipt.ErrBehind)
	require.NoError(t, receipt.CheckReadable(head, kept, nil))
}
