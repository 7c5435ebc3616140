package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestS7BodyWithAPaidDatedIDIsNeverExpired(t *testing.T) {
	t.Parallel()
	// The times are in seconds from the first case's payment. At the end, the watermark is between 100 and 150.
	cases := []struct {
		name                                              string
		windowStart, paidTime, paidValidUntil, validUntil time.Duration
	}{
		{"paid before its validity period", 95, 0, 95, 215},
		{"paid in its validity period", 95, 0, 95, 100},
		{"paid after its validity period", 0, 60, 62, 0},
		{"paid by a body that the state still has", 55, 60, 175, 55},
	}
	var others, unsent []*protocol.Transfer
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound}, Age: prunedAge + 100*time.Second,
		RunPast: func(simulation *querytest.Network) {
			startTime := simulation.Chain.State.Timestamp
			signBody := func(nonce int, windowStart, validUntil time.Duration) *protocol.Transfer {
				return simulation.NewTransfer(simulation.GetAccount(0, 0), simulation.GetAccount(1, 0), 1, func(transfer *protocol.Transfer) {
					transfer.ID = protocol.NewDatedID([protocol.IDNonceSize]byte{byte(nonce)}, startTime.Add(windowStart*time.Second))
					transfer.ValidUntil = startTime.Add(validUntil * time.Second)
				})
			}
			for index, entry := range cases {
				for simulation.Chain.State.Timestamp < startTime.Add(entry.paidTime*time.Second) {
					simulation.RunRounds(1)
				}
				require.NoError(t, simulation.Shards[0].QueueTransfer(signBody(index, entry.windowStart, entry.paidValidUntil)))
				others = append(others, signBody(index, entry.windowStart, entry.validUntil))
				unsent = append(unsent, signBody(len(cases)+index, entry.windowStart, entry.validUntil))
			}
		},
	})
	c := apitest.NewClient(t, client.Options{Genesis: network.Genesis})
	for index, entry := range cases {
		for transfer, expected := range map[*protocol.Transfer]error{others[index]: client.ErrConflict, unsent[index]: client.ErrExpired} {
			_, err := c.AwaitOutcome(t.Context(), transfer)
			assert.ErrorIs(t, err, expected, entry.name)
			_, err = c.SubmitAndWait(t.Context(), transfer, client.StatusSettled)
			assert.ErrorIs(t, err, expected, entry.name)
		}
	}
}
