package rootnode

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

const (
	testValidatorCount = 12
	testRootSize       = 7
	testFragmentSize   = 400 // Blocks with shard headers take several fragments.
	testEpochDuration  = 8 * time.Second
	testRound          = 250 * time.Millisecond
	leaseDuration      = 2 * restart.LeaseInterval
)

func newTestNetwork(seed uint64) *rootchaintest.Network {
	parameters := protocol.DefaultParameters(testValidatorCount, 2, testEpochDuration)
	parameters.RootSize, parameters.FragmentSize = testRootSize, testFragmentSize
	return rootchaintest.NewNetwork(seed, testValidatorCount, parameters)
}

// cluster runs real nodes on a simulated network, and checks the invariants of every Update.
type cluster struct {
	*rootchaintest.Network
	t          *testing.T
	world      *hosttest.World
	validators []*testValidator
	// updates and finalTimes hold the first announcement of each height.
	updates     map[protocol.RootHeight]*rootchain.Update
	finalTimes  map[protocol.RootHeight]time.Duration
	head        *rootchain.State
	submitTimes map[protocol.Hash]protocol.Timestamp
	// interceptUpdate, if set, replaces the checks of each Update.
	interceptUpdate func(*rootchain.Update)
	// isFinalizationWithheld drops the finalize votes of all validators.
	isFinalizationWithheld bool
	// stalledShards submit no header.
	stalledShards []protocol.ShardID
	// hasAncestry runs an ancestry.Service on each validator that starts.
	hasAncestry bool
}

type testValidator struct {
	id              protocol.ValidatorID
	fs              *storagetest.MemoryFS
	keyFS           *storagetest.MemoryFS
	process         *hosttest.Node
	node            *Node
	last            *rootchain.Update
	wait            string
	probes          *host.Probes
	peerAddress     string // Empty unless the validator has moved.
	isRestored      bool   // The validator has no permission for a first start.
	isOnLostChain   bool   // The cluster ignores its updates.
	excludedSources []protocol.ValidatorID
	lockID          uint64
	directoryID     uint64 // Changes the ID of each file in fs, as a copy does.
	fileIDs         map[string]uint64
	// hiddenClockStep is a step of the wall clock that Host.Now does not follow yet.
	hiddenClockStep time.Duration
	// omitted holds the validators that a faulty collector treats as absent.
	omitted []protocol.ValidatorID
	// lags holds, for each update, the time since any validator first announced that height.
	lags []time.Duration
	// elapsedOffset advances the monotonic clock.
	elapsedOffset time.Duration
	// blockCost is the time for which each final block occupies the validator.
	blockCost time.Duration
	busyUntil time.Duration
	// interceptResponse, if set, replaces the sending of each SyncResponse, BlockShare and BlockProof.
	interceptResponse func(send func())
}

// identifyingFS gives each created file a random ID, as a creation time does.
type identifyingFS struct {
	*storagetest.MemoryFS
	ids    map[string]uint64
	offset uint64
}

func (v *testValidator) getData() identifyingFS { return identifyingFS{v.fs, v.fileIDs, v.directoryID} }

func (f identifyingFS) Create(name string) (storage.File, error) {
	f.ids[name] = rand.Uint64()
	return f.MemoryFS.Create(name)
}

func (f identifyingFS) Rename(oldName, newName string) error {
	f.ids[newName] = f.ids[oldName]
	return f.MemoryFS.Rename(oldName, newName)
}

func (f identifyingFS) GetFileID(name string) uint64 { return f.ids[name] + f.offset }

type interceptingHost struct {
	host.Host
	cluster   *cluster
	validator *testValidator
}

func (h interceptingHost) Now() protocol.Timestamp {
	return h.Host.Now().Add(-h.validator.hiddenClockStep)
}

func (h interceptingHost) Elapsed() time.Duration {
	return h.Host.Elapsed() + h.validator.elapsedOffset
}

func (h interceptingHost) Send(message host.Message, peers ...protocol.ValidatorID) {
	isWithheld := func(vote *simplex.Vote) bool {
		return h.cluster.isFinalizationWithheld && vote.Statement.Kind == protocol.RootFinalize
	}
	switch m := message.(type) {
	case *simplex.Status:
		m.Votes = slices.DeleteFunc(m.Votes, isWithheld)
	case *simplex.Vote:
		if isWithheld(m) {
			return
		}
	}
	if kind := message.Kind(); kind != kindSyncResponse && kind != kindBlockShare && kind != kindBlockProof || h.validator.interceptResponse == nil {
		h.Host.Send(message, peers...)
		return
	}
	h.validator.interceptResponse(func() { h.Host.Send(message, peers...) })
}

// startCluster returns once every validator has caught up.
func startCluster(t *testing.T, seed uint64) *cluster {
	return startClusterOf(t, seed, newTestNetwork(seed))
}

func startClusterOf(t *testing.T, seed uint64, network *rootchaintest.Network) *cluster {
	c := newCluster(t, seed, network)
	c.startValidators(c.validators...)
	c.waitUntilSynced(10 * time.Second)
	return c
}

func newCluster(t *testing.T, seed uint64, network *rootchaintest.Network) *cluster {
	longtest.SkipIfShort(t)
	c := &cluster{
		Network: network, t: t, world: hosttest.NewWorld(seed),
		updates:     map[protocol.RootHeight]*rootchain.Update{},
		finalTimes:  map[protocol.RootHeight]time.Duration{},
		submitTimes: map[protocol.Hash]protocol.Timestamp{},
	}
	c.head = schedule.NewGenesisState(c.Genesis)
	var outboundOnly []protocol.ValidatorID
	for id := range protocol.ValidatorID(len(c.Genesis.Validators)) {
		c.validators = append(c.validators, &testValidator{id: id, fs: storagetest.NewMemoryFS(), keyFS: storagetest.NewMemoryFS(), fileIDs: map[string]uint64{}})
		if c.Genesis.Validators[id].PeerAddress == "" {
			outboundOnly = append(outboundOnly, id)
		}
	}
	c.world.SetOutboundOnly(outboundOnly)
	return c
}

func (c *cluster) startValidators(validators ...*testValidator) {
	for _, v := range validators {
		v.process, v.last = c.world.StartNode(v.id), nil
		loop, startHeight := interceptingHost{v.process.NewLoop(), c, v}, c.head.Height
		shards := &shardDriver{cluster: c, validator: v, loop: loop, proposed: map[protocol.BlockReference]bool{}}
		if !v.isRestored {
			require.NoError(c.t, restart.PermitFirstStart(v.getData()))
		}
		var ancestors *ancestry.Service
		var findAncestor AncestorFinder
		var requestAncestor AncestorRequester
		if c.hasAncestry {
			ancestors = ancestry.New(ancestry.Config{Loop: loop, FS: v.fs, Self: v.id, Horizon: protocol.AncestryHorizon})
			findAncestor, requestAncestor = ancestors.FindAncestor, ancestors.RequestAncestor
		}
		var err error
		v.node, err = New(Config{
			Loop: loop, FS: v.fs, Genesis: schedule.NewGenesisState(c.Genesis), Signer: c.NewSigner(v.id), PeerAddress: v.peerAddress, FindAncestor: findAncestor,
			RequestAncestor: requestAncestor, IsCopyMovable: true, ExcludedSources: v.excludedSources,
			Machine: restart.Machine{
				Data: v.getData(), Markers: identifyingFS{v.keyFS, v.fileIDs, 0}, LockID: v.lockID, IsNewNetwork: c.head.Height == 0,
				IsPeerConnected: func(id protocol.ValidatorID) bool {
					return !slices.Contains(v.omitted, id) && v.process.IsConnected(id)
				},
			},
			OnAddressHint: func(id protocol.ValidatorID, peerAddress string) {
				v.process.SetDialable(id, peerAddress != "" && peerAddress == c.validators[id].peerAddress)
			},
			OnProbes: func(probes *host.Probes) { v.probes = probes },
			OnWait:   func(description string) { v.wait = description },
			OnUpdate: func(update *rootchain.Update) {
				if ancestors != nil {
					ancestors.ObserveRoot(update.State)
				}
				if v.isOnLostChain {
					return
				}
				c.chargeBlock(v)
				c.checkUpdate(v, update, startHeight)
				shards.observeState(update.State)
			},
		})
		require.NoError(c.t, err)
		loop.Post(v.node.Start)
	}
}

func (c *cluster) crashValidators(validators ...*testValidator) {
	for _, v := range validators {
		v.process.Crash()
		v.fs.Crash(c.world.Random())
	}
}

func (c *cluster) checkUpdate(v *testValidator, update *rootchain.Update, startHeight protocol.RootHeight) {
	state := update.State
	if c.updates[state.Height] == nil {
		c.updates[state.Height], c.finalTimes[state.Height], c.head = update, c.world.Elapsed(), state
	}
	if c.interceptUpdate != nil {
		v.last = update
		c.interceptUpdate(update)
		return
	}
	expected := c.updates[state.Height].State
	require.Equal(c.t, expected.BlockHash, state.BlockHash, "validator %d forks at height %d", v.id, state.Height)
	require.Equal(c.t, expected.Assignment.Hash(), state.Assignment.Hash(), "P5")
	if state.Height > 0 {
		require.Equal(c.t, state.BlockHash, update.Proof.Header.Hash())
		require.Equal(c.t, update.Proof.Header.BodyHash, update.Block.Body.Hash())
		require.NoError(c.t, update.Proof.Verify(c.BLS, state.Network, c.updates[state.Height-1].State.Assignment.Root))
	}
	if update.SyncedHeight != 0 {
		require.Greater(c.t, update.SyncedHeight, startHeight, "S6: validator %d", v.id)
	}
	if v.last != nil {
		require.Greater(c.t, state.Height, v.last.State.Height)
		require.Contains(c.t, []protocol.RootHeight{0, update.SyncedHeight}, v.last.SyncedHeight)
	}
	v.last, v.lags = update, append(v.lags, c.world.Elapsed()-c.finalTimes[state.Height])
}

func (c *cluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	isMet := c.world.RunUntil(condition, timeout)
	for _, v := range c.validators {
		require.NoError(c.t, v.process.Err())
		if !isMet && v.process.IsRunning() && v.last != nil {
			c.t.Logf("validator %d: height %d, synced height %d, waits for %q", v.id, v.last.State.Height, v.last.SyncedHeight, v.wait)
		}
	}
	require.True(c.t, isMet, "timeout of %s for: %s", timeout, description)
}

// waitUntilSynced waits until every running validator has caught up and has passed the current head.
func (c *cluster) waitUntilSynced(timeout time.Duration) {
	c.t.Helper()
	height := c.head.Height
	c.waitUntil("all validators are synced", timeout, func() bool {
		return !slices.ContainsFunc(c.validators, func(v *testValidator) bool {
			return v.process.IsRunning() && (v.last == nil || v.last.SyncedHeight == 0 || v.last.State.Height <= height)
		})
	})
}

func (c *cluster) runEpochs(count int) {
	c.t.Helper()
	epoch := c.head.Epoch + protocol.Epoch(count)
	c.waitUntil("the epochs close", time.Duration(count)*3*testEpochDuration, func() bool { return c.head.Epoch >= epoch })
}

func (c *cluster) findValidator(isMember bool) *testValidator {
	return c.validators[slices.IndexFunc(c.validators, func(v *testValidator) bool { return c.head.Assignment.Root.HasMember(v.id) == isMember })]
}

func (c *cluster) blockPackets(isBlocked func(hosttest.Packet) bool) {
	c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if isBlocked(packet) {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
}

// shardDriver stands in for one validator's shard loop. As a leader it submits each header exactly
// once, at a random point of the round, and as a mover it reports readiness once.
type shardDriver struct {
	cluster    *cluster
	validator  *testValidator
	loop       host.Host
	proposed   map[protocol.BlockReference]bool
	readyEpoch protocol.Epoch
}

func (d *shardDriver) observeState(state *rootchain.State) {
	c, v := d.cluster, d.validator
	chain := &rootchaintest.Chain{Network: c.Network, State: state}
	for _, record := range state.Shards {
		parent := protocol.BlockReference{Term: record.Term.Number, Hash: record.HeadHash}
		if record.Term.Leader != v.id || d.proposed[parent] || slices.Contains(c.stalledShards, record.Head.Shard) {
			continue
		}
		d.proposed[parent] = true
		header := chain.NewHeader(record.Head)
		header.Closing = record.IsHandoverDue
		d.loop.After(time.Duration(d.loop.Random().Int64N(int64(testRound))), func() {
			c.submitTimes[header.Hash()] = c.world.Now()
			v.node.Submit(&protocol.RootBody{Headers: []*protocol.CertifiedHeader{chain.Certify(header)}})
		})
	}
	if next := state.NextAssignment; next != nil && next.Epoch > d.readyEpoch {
		d.readyEpoch = next.Epoch
		if shard, isSeated := next.FindShard(v.id); isSeated {
			v.node.Submit(&protocol.RootBody{Ready: []*protocol.ReadyCertificate{chain.SignReady(shard, v.id)}})
		}
	}
}
