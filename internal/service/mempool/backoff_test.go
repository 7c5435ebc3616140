package mempool_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/mempool"
)

func TestRetryHintMakesTheMemberRefuseNewTransfers(t *testing.T) {
	for reason, test := range map[mempool.Reason]struct{ isPayerRefused, isOtherRefused bool }{
		mempool.ReasonOverloaded:     {true, true},
		mempool.ReasonPayerOverShare: {true, false},
		mempool.ReasonBusy:           {false, false},
	} {
		t.Run(reason.String(), func(t *testing.T) {
			f, isResolved := newForwarderFixture(t), false
			checkBackoff := func(payer byte, id int) error {
				return f.CheckBackoff(0, newTransfer(payer, id, 1), func() bool { return isResolved })
			}
			f.addTransfers(t, 0, 2)
			refusal := mempool.Refusal{Key: newTransfer(1, 0, 1).Key(), Reason: reason, RetryAfter: time.Second}
			f.peers[0].Send(&mempool.Refuse{Refusals: []mempool.Refusal{refusal}}, forwarderID)
			f.world.RunFor(time.Second / 2)

			if err := checkBackoff(1, 9); test.isPayerRefused {
				var hint *mempool.RefusalError
				require.ErrorAs(t, err, &hint)
				require.ErrorIs(t, err, mempool.ErrBusy)
				require.InDelta(t, time.Second/2, hint.RetryAfter, float64(deliveryTime))
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, test.isOtherRefused, checkBackoff(2, 0) != nil)
			require.NoError(t, checkBackoff(1, 1), "the transfer is already being forwarded")
			isResolved = true
			require.NoError(t, checkBackoff(1, 9))

			isResolved = false
			f.world.RunFor(time.Second)
			require.NoError(t, checkBackoff(1, 9))
		})
	}
}
