package rootnode

import (
	"context"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

// BenchmarkRound reports the time of the root loop for one round, by role, with real BLS, a root of 400 and 40 loaded
// shards. The network and the disk are in memory, so system calls, TLS and fsync are extra.
func BenchmarkRound(b *testing.B) {
	const validatorCount, shardCount, rootSize, measuredRun = 600, 40, 400, 4
	parameters := protocol.DefaultParameters(validatorCount, shardCount, time.Hour)
	parameters.RootSize, parameters.BeaconSize = rootSize, 3
	network := rootchaintest.NewNetwork(1, validatorCount, parameters)
	network.BLS = crypto.NewBLS()
	genesis := schedule.NewGenesisState(network.Genesis)
	roles := selectRoles(genesis, measuredRun)
	for b.Loop() {
		c := startTimedCluster(b, network, genesis, roles)
		runUntilView := func(view protocol.View) {
			require.True(b, c.world.RunUntil(func() bool { return c.head.Proof != nil && c.head.Proof.Header.View >= view }, time.Minute))
		}
		const firstView, roundCount = (measuredRun-1)*protocol.RootRunLength + 2, 10
		runUntilView(firstView - 4)
		c.submitHeaders()
		runUntilView(firstView)
		for _, loop := range c.loops {
			loop.busyTime = 0
		}
		runUntilView(firstView + roundCount)
		require.Len(b, c.head.State.Recorded, shardCount*int(parameters.RootInterval/parameters.BlockInterval))
		for id, role := range roles {
			b.ReportMetric(c.loops[id].busyTime.Seconds()*1000/roundCount, role+"-ms")
		}
		b.ReportMetric(float64(codec.MeasureSize(c.head.Block)), "block-bytes")
	}
}

// selectRoles names the validators to measure. The plain member has no other role.
func selectRoles(genesis *rootchain.State, run uint64) map[protocol.ValidatorID]string {
	assignment := genesis.Assignment
	plain := slices.DeleteFunc(slices.Clone(assignment.Root.Members), func(id protocol.ValidatorID) bool {
		return slices.Contains(assignment.RootLeaders[:2*headerRecipientCount], id) || slices.Contains(listProposalRelays(assignment), id)
	})
	follower := protocol.ValidatorID(0)
	for assignment.Root.HasMember(follower) {
		follower++
	}
	return map[protocol.ValidatorID]string{
		assignment.GetRootLeader(run): "leader", assignment.GetRootLeader(run + rootengine.MonitorCount): "collector",
		plain[0]: "member", follower: "follower",
	}
}

// timedHost adds up the time of its callbacks, and labels them in a CPU profile.
type timedHost struct {
	host.Host
	role     string
	busyTime time.Duration
}

func (h *timedHost) runTimed(callback func()) {
	start := time.Now()
	pprof.Do(context.Background(), pprof.Labels("role", h.role), func(context.Context) { callback() })
	h.busyTime += time.Since(start)
}

func (h *timedHost) Post(callback func()) { h.Host.Post(func() { h.runTimed(callback) }) }

func (h *timedHost) After(delay time.Duration, callback func()) (cancel func()) {
	return h.Host.After(delay, func() { h.runTimed(callback) })
}

func (h *timedHost) Register(kind host.Kind, handler host.Handler) {
	h.Host.Register(kind, func(from protocol.ValidatorID, payload []byte) (err error) {
		h.runTimed(func() { err = handler(from, payload) })
		return err
	})
}

// trustingBLS saves the time of the validators that are not measured.
type trustingBLS struct{ crypto.BLS }

func (trustingBLS) Verify([]crypto.BLSPublicKey, []byte, crypto.BLSSignature) error { return nil }

type timedCluster struct {
	network *rootchaintest.Network
	world   *hosttest.World
	loops   []*timedHost
	nodes   []*Node
	head    *rootchain.Update
	newest  []*protocol.ShardHeader // By shard.
}

func startTimedCluster(b *testing.B, network *rootchaintest.Network, genesis *rootchain.State, roles map[protocol.ValidatorID]string) *timedCluster {
	c := &timedCluster{network: network, world: hosttest.NewWorld(1), head: &rootchain.Update{State: genesis}}
	for id := range protocol.ValidatorID(len(genesis.Validators)) {
		loop, data, bls := &timedHost{Host: c.world.StartNode(id).NewLoop(), role: roles[id]}, storagetest.NewMemoryFS(), network.BLS
		if roles[id] == "" {
			bls = trustingBLS{bls}
		}
		require.NoError(b, restart.PermitFirstStart(data))
		node, err := New(Config{
			Loop: loop, FS: data, Genesis: genesis, Signer: voting.NewSigner(bls, genesis.Network, id, network.IdentityKeys[id], network.VotingKeys[id]),
			Machine: restart.Machine{Data: data, Markers: storagetest.NewMemoryFS(), IsNewNetwork: true},
			OnWait:  func(string) {},
			OnUpdate: func(update *rootchain.Update) {
				if update.State.Height > c.head.State.Height {
					c.head = update
				}
			},
		})
		require.NoError(b, err)
		c.loops, c.nodes = append(c.loops, loop), append(c.nodes, node)
		loop.Post(node.Start)
	}
	for _, record := range genesis.Shards {
		c.newest = append(c.newest, record.Head)
	}
	return c
}

// submitHeaders certifies a block of each shard in every BlockInterval. Each has credits for all other shards, and stages theirs.
func (c *timedCluster) submitHeaders() {
	state, random, previous := c.head.State, c.world.Random(), slices.Clone(c.newest)
	chain := &rootchaintest.Chain{Network: c.network, State: state}
	for shard, record := range state.Shards {
		header, claims := chain.NewHeader(previous[shard]), []protocol.CreditClaim(nil)
		for other, source := range previous {
			if other != shard {
				header.Sent[other] += protocol.Position(1 + random.IntN(9))
				header.Cursors[other] = state.Shards[other].Head.Sent[shard]
				claims = append(claims, protocol.CreditClaim{Source: source.Shard, Term: source.Term, Height: source.Height, OutboxRoot: source.OutboxRoot})
			}
		}
		for index, hash := range []*protocol.Hash{&header.PayloadRoot, &header.OutcomeRoot, &header.StateRoot, &header.OutboxRoot} {
			*hash = crypto.Sum(crypto.DomainShardHeader, append(header.Parent[:], byte(index)))
		}
		header.ClaimsHash, c.newest[shard] = protocol.HashClaims(claims), header
		members, leader := record.Term.Committee.Members, record.Term.Leader
		certified := chain.Certify(header, members[:protocol.ShardQuorum(len(members))]...)
		certified.Claims.Listed = claims
		c.loops[leader].Host.Post(func() { c.nodes[leader].Submit(&protocol.RootBody{Headers: []*protocol.CertifiedHeader{certified}}) })
	}
	c.world.After(state.Parameters.BlockInterval, c.submitHeaders)
}
