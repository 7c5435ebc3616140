package adversary_test

import (
	"flag"
	"strconv"
	"testing"
	"time"
)

var mutationSeedCount = flag.Uint64("mutation-seeds", 4, "number of networks in TestMutatedMessagesStopNoValidator")

func TestMutatedMessagesStopNoValidator(t *testing.T) {
	for seed := range *mutationSeedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			startNetwork(t, options{behaviors: []string{"mutate-messages"}, seed: seed, epochDuration: 4 * time.Second}).runPayments(15 * time.Second)
		})
	}
}
