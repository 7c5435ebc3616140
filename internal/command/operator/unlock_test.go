package operator

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func TestStatusReportsABondThatStaysLockedAfterShortEpochs(t *testing.T) {
	state := &rootchain.State{Validators: []rootchain.Validator{{Membership: rootchain.Membership{Status: rootchain.Exited, SeatEpoch: 1, Bond: 100}}}}
	state.Epoch, state.Parameters = 20, protocol.Parameters{CohortCount: 4, WindowEpochs: 8, EpochDuration: 30 * time.Minute}
	var text strings.Builder
	require.NoError(t, newStatus(state, protocol.Address{}, 0).WriteText(&text))
	require.Contains(t, text.String(), "no sooner than epoch 21 and 1970-01-01T02:30:00Z")
}
