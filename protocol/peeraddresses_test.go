package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestSuccessorNeedsAPeerAddressInEveryDealtCommittee(t *testing.T) {
	for _, c := range []struct {
		seatCount, reachableCount, shardCount, rootSize int
		expectedError                                   string
	}{
		{4, 1, 1, 0, ""},
		{12, 6, 3, 0, ""},
		{12, 3, 3, 0, "pass --committees 1"},
		{12, 3, 1, 0, ""},
		{12, 3, 1, 4, "stall; pass --remove-validator for 6 of those"},
		{4, 0, 1, 0, "0 validators would have a peer address"},
		{4000, 1600, 40, 0, ""},
		{4000, 400, 40, 0, "pass --remove-validator for 3200"}, // The root may exclude all 400.
		{4000, 800, 40, 0, "pass --committees 36"},
		{4000, 800, 36, 0, ""},
	} {
		t.Run(fmt.Sprint(c.seatCount, c.reachableCount, c.shardCount, c.rootSize), func(t *testing.T) {
			genesis := &protocol.Genesis{
				Version: protocol.GenesisVersion, Parameters: protocol.DefaultParameters(c.seatCount, c.shardCount, time.Minute),
				Shards: make([]protocol.GenesisShard, c.shardCount), Validators: make([]protocol.ValidatorInfo, c.seatCount), Predecessors: make([]protocol.Predecessor, 1),
			}
			genesis.Parameters.Development, genesis.Parameters.RootSize = true, c.rootSize
			for id := range genesis.Validators {
				validator := &genesis.Validators[id]
				validator.Identity = protocol.Address{byte(id), byte(id >> 8)}
				copy(validator.VotingKey[:], validator.Identity[:])
				if id < c.reachableCount {
					validator.PeerAddress = "host:1"
				}
			}
			if err := genesis.Validate(); c.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, c.expectedError)
			}
		})
	}
}
