package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestL2OnlyASlowMachineUnderLoadDeclines(t *testing.T) {
	var meter voteMeter
	for _, test := range []struct {
		size        int
		paymentCost time.Duration
		expected    bool
	}{{400, 200 * time.Microsecond, true}, {100, 200 * time.Microsecond, false}, {8192, 50 * time.Microsecond, false}} {
		for range 9 {
			meter.addVote(test.size, time.Duration(test.size)*test.paymentCost, 125*time.Millisecond)
		}
		require.Equal(t, test.expected, meter.isTooSlowToLead(), "%+v", test)
	}
}
