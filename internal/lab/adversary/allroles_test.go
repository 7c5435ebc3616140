package adversary_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

var allRoleSeedCount = flag.Uint64("all-role-seeds", 2, "number of networks for each behavior in TestEveryKindToEveryRoleStopsNoValidator")

// kindRecorder records the kinds for which an honest validator has a handler.
type kindRecorder struct {
	host.Host
	kinds map[host.Kind]bool
}

func (r kindRecorder) Register(kind host.Kind, handler host.Handler) {
	r.kinds[kind] = true
	r.Host.Register(kind, handler)
}

// The simulated network throttles no sender, so every message reaches its handler. The root has members and followers.
func TestEveryKindToEveryRoleStopsNoValidator(t *testing.T) {
	for _, name := range []string{adversary.FloodInvalid, adversary.FloodFuture, adversary.FloodTruncated} {
		for seed := range *allRoleSeedCount {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				n := startWithEarlyRootLeader(t, options{behaviors: []string{name, "censor-headers"}, seed: 100 * seed, rootSize: 10, epochDuration: 6 * time.Second})
				receivedKinds := map[protocol.ValidatorID]map[host.Kind]bool{}
				for _, id := range n.honest {
					receivedKinds[id] = map[host.Kind]bool{}
				}
				n.observers = append(n.observers, func(packet hosttest.Packet) {
					if n.isColluder(packet.From) && !n.isColluder(packet.To) {
						receivedKinds[packet.To][packet.Kind] = true
					}
				})
				require.Less(t, n.runPayments(15*time.Second), 10*time.Second, "the latency of the slowest payment")
				for _, id := range n.honest {
					require.Equal(t, n.handledKinds, receivedKinds[id], "validator %d", id)
				}
			})
		}
	}
}
