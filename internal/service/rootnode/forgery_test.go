package rootnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/beacon"
	"github.com/salvora/salvora/protocol"
)

// maxForgeryChecks bounds the pairing checks that a fifth of all validators can add to one root block.
const maxForgeryChecks = 40

// newForgeryFixture returns the pool of a network of 20 committees, and a fifth of its validators.
func newForgeryFixture() (f *poolFixture, forgers []protocol.ValidatorID) {
	const validatorCount = 600
	f = &poolFixture{Chain: rootchaintest.NewChain(rootchaintest.NewNetwork(1, validatorCount, protocol.DefaultParameters(validatorCount, 20, time.Minute)))}
	f.Commit(&protocol.RootBody{Seed: f.SignSeed(1)})
	f.counter = &cryptotest.CountingBLS{BLS: f.BLS}
	f.pool = newPool(f.counter, f.NewSigner(1), f.State, newHeaderCache(f.counter))
	for id := protocol.ValidatorID(0); id < validatorCount; id += 5 {
		forgers = append(forgers, id)
	}
	return f, forgers
}

// forgeSignature returns a well-formed signature of id on another message.
func (f *poolFixture) forgeSignature(id protocol.ValidatorID) crypto.BLSSignature {
	return f.BLS.Sign(f.VotingKeys[id], []byte("another message"))
}

func (f *poolFixture) commitWithFewChecks(t *testing.T) protocol.RootBody {
	t.Helper()
	f.counter.VerifyCount = 0
	body := f.commitCandidates(t)
	require.LessOrEqual(t, f.counter.VerifyCount, maxForgeryChecks)
	return body
}

func TestL4ForgedHeadersNeitherDelayABlockNorHideAStalledShard(t *testing.T) {
	f, forgers := newForgeryFixture()
	var headers []*protocol.ShardHeader
	for _, record := range f.State.Shards[1:] {
		headers = append(headers, f.NewHeader(record.Head))
	}
	f.pool.observeFinal(f.CommitHeaders(headers...).State)
	for _, id := range forgers {
		forged := f.Certify(f.NewHeader(f.State.GetHead(0)))
		forged.Header.Fees++
		f.pool.addItems(id, newHeaderBody(forged))
	}
	term := f.State.Shards[0].Term
	honest := slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader || slices.Contains(forgers, id) })
	f.pool.addItems(slices.Max(honest), newHeaderBody(f.Certify(f.NewHeader(f.State.GetHead(0)))))
	require.Len(t, f.commitWithFewChecks(t).Headers, 1)
}

func TestL4ForgedVotesDelayNoBlock(t *testing.T) {
	longtest.SkipIfShort(t)
	f, forgers := newForgeryFixture()
	for _, id := range forgers {
		shard, _ := f.State.NextAssignment.FindShard(id)
		ready := f.SignReady(shard)
		ready.Certificate.Signature = f.forgeSignature(id)
		f.pool.addItems(id, &protocol.RootBody{Ready: []*protocol.ReadyCertificate{ready}})
	}
	for range 2 * len(f.State.Shards) {
		f.commitWithFewChecks(t)
	}
	require.Zero(t, f.counter.VerifyCount)
}

// Each root leader starts with an empty list of blocked senders, so the forgers can always submit first.
func TestS13ForgedProofsDoNotHideAValidOne(t *testing.T) {
	longtest.SkipIfShort(t)
	require.NotZero(t, submitProofAmongForgeries(t, 20, protocol.RootRunLength))
}

// The checks for blocks alone would take 15 blocks to exhaust the forgeries.
func TestS13ForgedProofsDelayAValidOneByOneBlock(t *testing.T) {
	longtest.SkipIfShort(t)
	const honestSender = 301
	for emptyBlockCount := range 4 { // Each parent gives another order of the senders.
		f, forgers := newForgeryFixture()
		for range emptyBlockCount {
			f.Commit(new(protocol.RootBody))
		}
		f.replaceLeader()
		for _, id := range forgers {
			f.submitAction(id, f.newConflict(id+1, true))
			f.submitAction(id, f.newConflict(id+2, true))
		}
		f.submitAction(honestSender, f.newConflict(honestSender+1, false))
		backgroundCount := f.leadBlocks(t, 2)
		require.NotZero(t, f.State.Validators[honestSender+1].Penalty)
		require.LessOrEqual(t, backgroundCount, len(forgers))
	}
}

// leadBlocks commits blockCount blocks of one leader, and returns the number of its background checks.
func (f *poolFixture) leadBlocks(t *testing.T, blockCount int) (backgroundCount int) {
	world := hosttest.NewWorld(1)
	loop := world.StartNode(1).NewLoop()
	leader := &application{startAnnouncer: &startAnnouncer{isRecorded: true}, loop: loop, pool: f.pool, beacon: beacon.New(beacon.Config{Loop: loop})}
	for range blockCount {
		leader.states, f.counter.VerifyCount = map[protocol.Hash]*rootchain.State{f.State.BlockHash: f.State}, 0
		block := leader.BuildBlock(f.State.BlockHash, protocol.View(f.State.Height+1), protocol.View(f.State.Height))
		require.LessOrEqual(t, f.counter.VerifyCount, maxForgeryChecks)
		f.pool.observeFinal(f.Commit(&block.Body).State)
		f.counter.VerifyCount = 0
		world.RunFor(f.State.Parameters.RootInterval)
		backgroundCount += f.counter.VerifyCount
	}
	return backgroundCount
}

// submitProofAmongForgeries returns the penalty of the offender after leaderCount leaders with blockCount blocks each.
func submitProofAmongForgeries(t *testing.T, leaderCount, blockCount int) rootchain.Penalty {
	f, forgers := newForgeryFixture()
	const honestSender = 301
	for range leaderCount {
		f.pool = newPool(f.counter, f.NewSigner(1), f.State, newHeaderCache(f.counter))
		for _, id := range forgers {
			f.submitAction(id, f.newConflict(id+1, true))
		}
		f.submitAction(honestSender, f.newConflict(honestSender+1, false))
		for range blockCount {
			f.commitWithFewChecks(t)
		}
	}
	return f.State.Validators[honestSender+1].Penalty
}

func TestS14ForgedProofsDelayNoKeyDealing(t *testing.T) {
	longtest.SkipIfShort(t)
	f, forgers := newForgeryFixture()
	for f.State.NextBeacon == nil {
		f.CloseEpoch()
	}
	key := f.State.NextBeacon
	for _, dealer := range slices.DeleteFunc(slices.Clone(key.Holders.Members), func(id protocol.ValidatorID) bool { return slices.Contains(forgers, id) })[:5] {
		f.pool = newPool(f.counter, f.NewSigner(1), f.State, newHeaderCache(f.counter))
		submitAction := func(sender protocol.ValidatorID, action rootchain.Action) {
			f.pool.addItems(sender, wrapOperation(f.NewSigner(sender).SignOperation(f.State.NewOperation(action))))
		}
		for _, id := range forgers {
			signature := new(f.forgeSignature(id))[:]
			conflict := f.newConflict(id+1, false)
			conflict.Epoch, conflict.Signatures = f.State.Epoch, [2][]byte{signature, signature}
			submitAction(id, conflict)
		}
		require.Len(t, f.pool.operations.pending, len(forgers))
		dealing, err := crypto.NewDealing([32]byte{1}, f.State.Network.DealingMessage(key.Number, dealer), key.GetThreshold(), key.Holders.Keys)
		require.NoError(t, err)
		submitAction(dealer, &rootchain.KeyDealing{Number: key.Number, HoldersHash: key.Holders.Hash(), Dealing: dealing})
		f.commitWithFewChecks(t)
		require.Contains(t, f.State.NextBeacon.Dealers, dealer)
	}
}

func TestS14LeaderRecordsAConfirmationThatNoPoolHolds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.waitUntil("the last dealing", testEpochDuration, func() bool { return c.head.NextBeacon != nil && c.head.NextBeacon.IsDealt })
	require.Nil(t, c.head.Beacon)
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.Kind == kindSubmission })
	c.waitUntil("the first key", testEpochDuration, func() bool {
		for _, v := range c.validators {
			v.node.application.pool.operations.removeOperations(func(*protocol.Operation) bool { return true })
		}
		return c.head.Beacon != nil
	})
}
