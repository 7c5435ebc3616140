package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

func TestCheckAdmissionsRefusesOnlyWhatIsInadmissibleAlone(t *testing.T) {
	n := ledgertest.NewNetwork(2, 1, 0)
	executed, first, last := newTransferBetween(n, 0, 1, 1), newTransferBetween(n, 0, 1, 1), newTransferBetween(n, 0, 0, 1)
	state := n.CommitBlock(0, executed).State
	sameID, premature := *first, *last
	sameID.Reference, premature.AnchorTime = []byte{1}, premature.GetValidUntil()
	transfers := []*protocol.Transfer{executed, first, &sameID, &premature, newTransferBetween(n, 1, 0, 1), last}
	for range 2 { // The second call reuses the buffers.
		errs := state.CheckAdmissions(n.Root, transfers)
		for index, expected := range []error{ledger.ErrDuplicate, nil, nil, ledger.ErrAnchorAhead, ledger.ErrUnknownPayer, nil} {
			require.ErrorIs(t, errs[index], expected, "transfer %d", index)
		}
	}
}
