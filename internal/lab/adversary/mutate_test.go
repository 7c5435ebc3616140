package adversary_test

import (
	"flag"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var mutationSeedCount = flag.Uint64("mutation-seeds", 4, "number of networks in TestMutatedMessagesStopNoValidator")

func TestMutatedMessagesStopNoValidator(t *testing.T) {
	for seed := range *mutationSeedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, options{behaviors: []string{"mutate-messages"}, seed: seed, epochDuration: 4 * time.Second})
			require.Less(t, n.runPayments(15*time.Second), 10*time.Second, "the latency of the slowest payment")
		})
	}
}
