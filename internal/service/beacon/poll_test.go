package beacon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
)

func TestParentFromBeforeTheFirstKeyGetsNoSeed(t *testing.T) {
	b := &Beacon{seed: &round{subject: Subject{Epoch: 1}}}
	require.Nil(t, b.PollSeed(new(rootchain.State)))
}
