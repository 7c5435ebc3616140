package validator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func TestGroupWithoutSponsorsUsesTheOthers(t *testing.T) {
	root := &rootchain.State{Validators: make([]rootchain.Validator, 8), Shards: make([]*rootchain.ShardRecord, 2)}
	for id := 1; id < len(root.Validators); id += 2 {
		root.Validators[id].PeerAddress = "host:1"
	}
	require.Equal(t, []protocol.ValidatorID{1, 3, 5, 7}, listSponsors(root, 0))
	root.Validators[0].PeerAddress = "host:1"
	require.Equal(t, []protocol.ValidatorID{3, 5, 7}, listSponsors(root, 1))
}
