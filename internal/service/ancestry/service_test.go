package ancestry_test

import (
	"encoding/binary"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/protocol"
)

const (
	validatorCount = 4
	segmentBlocks  = merkle.PageSize * merkle.PageSize
)

// network is validators that follow one chain of made-up block hashes.
type network struct {
	t        *testing.T
	world    *hosttest.World
	horizon  protocol.RootHeight
	root     rootchain.State
	disks    [validatorCount]*storagetest.MemoryFS
	nodes    [validatorCount]*hosttest.Node
	services [validatorCount]*ancestry.Service // Nil while the validator is stopped.
}

func newNetwork(t *testing.T, horizon protocol.RootHeight, running ...protocol.ValidatorID) *network {
	t.Parallel()
	n := &network{t: t, world: hosttest.NewWorld(1), horizon: horizon}
	n.root.Assignment = &rootchain.Assignment{Shards: []*protocol.Committee{{Members: []protocol.ValidatorID{0, 1, 2, 3}}}}
	n.root.Shards = make([]*rootchain.ShardRecord, 1)
	for id := range n.disks {
		n.disks[id] = storagetest.NewMemoryFS()
	}
	for _, id := range running {
		n.startValidator(id)
	}
	return n
}

func (n *network) startValidator(id protocol.ValidatorID) {
	if n.nodes[id] != nil {
		n.nodes[id].Crash()
	}
	n.nodes[id] = n.world.StartNode(id)
	n.services[id] = ancestry.New(ancestry.Config{Loop: n.nodes[id].NewLoop(), FS: n.disks[id], Self: id, Horizon: n.horizon})
	n.services[id].ObserveRoot(new(n.root))
}

func computeBlockHash(height protocol.RootHeight) protocol.Hash {
	return crypto.Sum(crypto.DomainRootHeader, binary.AppendUvarint(nil, uint64(height)))
}

func (n *network) addBlocks(count int) {
	for range count {
		n.root.Ancestors, n.root.Height = n.root.Ancestors.Append(computeBlockHash(n.root.Height)), n.root.Height+1
		for _, service := range n.services {
			if service != nil {
				service.ObserveRoot(new(n.root))
			}
		}
		n.world.RunFor(time.Millisecond)
	}
}

// proveAncestors returns the error of validator id, or checks its proofs.
func (n *network) proveAncestors(id protocol.ValidatorID, heights ...protocol.RootHeight) (result error) {
	isDone := false
	n.services[id].ProveAncestors(heights, n.root.Height, func(proofs []*protocol.AncestorProof, err error) {
		isDone, result = true, err
		for index, proof := range proofs {
			require.Equal(n.t, computeBlockHash(heights[index]), proof.Hash)
			require.NoError(n.t, proof.Verify(heights[index], n.root.Ancestors.Root()))
		}
	})
	n.world.RunFor(10 * time.Millisecond)
	require.True(n.t, isDone)
	return result
}

func (n *network) listOneHeightOfEachPage() (heights []protocol.RootHeight) {
	for height := protocol.RootHeight(0); height < n.root.Height; height += merkle.PageSize - 1 {
		heights = append(heights, height)
	}
	return heights
}

func TestS25ValidatorProvesEveryHeightAfterARestartWithoutPeers(t *testing.T) {
	longtest.SkipIfShort(t)
	n := newNetwork(t, protocol.AncestryHorizon, 0)
	n.addBlocks(2*segmentBlocks + 300)
	require.NoError(t, n.proveAncestors(0, n.listOneHeightOfEachPage()...))
	n.startValidator(0)
	require.NoError(t, n.proveAncestors(0, n.listOneHeightOfEachPage()...))
}

func TestS25ValidatorFindsAnAncestorOfAStateThatItLacksDespiteALyingSource(t *testing.T) {
	longtest.SkipIfShort(t)
	n := newNetwork(t, protocol.AncestryHorizon, 0)
	n.root.Assignment.Root = n.root.Assignment.Shards[0]
	n.addBlocks(2*segmentBlocks + 300)
	liar := n.world.StartNode(2).NewLoop()
	host.Handle(liar, func(from protocol.ValidatorID, request *ancestry.PageRequest) error {
		liar.Send(&ancestry.PageResponse{ID: request.ID}, from)
		return nil
	})
	service := ancestry.New(ancestry.Config{Loop: n.world.StartNode(1).NewLoop(), FS: n.disks[1], Self: 1, Horizon: n.horizon})
	for _, height := range []protocol.RootHeight{1, merkle.PageSize, segmentBlocks + 5, 2 * segmentBlocks, n.root.Height - 1} {
		var found protocol.Hash
		service.FindAncestor(&n.root, height, 2, func(hash protocol.Hash, _ bool) { found = hash })
		n.world.RunFor(ancestry.LookupTimeout)
		require.Equal(t, computeBlockHash(height), found, "height %d", height)
	}
}

func TestS25ValidatorFetchesThePagesThatItMissedDespiteALyingPeer(t *testing.T) {
	longtest.SkipIfShort(t)
	n := newNetwork(t, protocol.AncestryHorizon, 0)
	n.addBlocks(2*segmentBlocks + 300)
	liar, lieCount := n.world.StartNode(2).NewLoop(), 0
	host.Handle(liar, func(from protocol.ValidatorID, request *ancestry.PageRequest) error {
		lieCount++
		liar.Send(&ancestry.PageResponse{ID: request.ID}, from)
		return nil
	})
	n.startValidator(1) // As from a snapshot of the root state.
	require.NoError(t, n.proveAncestors(1, n.root.Height-merkle.PageSize), "the root state has the newest hashes")
	require.ErrorIs(t, n.proveAncestors(1, 0), ancestry.ErrUnavailable)
	n.world.RunFor(3 * time.Minute)
	require.NoError(t, n.proveAncestors(1, n.listOneHeightOfEachPage()...))
	require.NotZero(t, lieCount)
}

func TestS25DamagedPageIsNeverServedAndIsReplaced(t *testing.T) {
	name := path.Join(ancestry.Directory, "0", storage.FormatNumberedName(0, ".pages"))
	for damage, apply := range map[string]func(storage.File) error{
		"changed": func(file storage.File) error {
			size, _ := file.Size()
			_ = file.Truncate(5000)
			_, err := file.Write(make([]byte, size-5000))
			return err
		},
		"truncated": func(file storage.File) error { return file.Truncate(5000) },
	} {
		t.Run(damage, func(t *testing.T) {
			n := newNetwork(t, protocol.AncestryHorizon, 0, 1)
			n.addBlocks(1000)
			file, err := n.disks[1].Open(name)
			require.NoError(t, err)
			require.NoError(t, apply(file))
			require.ErrorIs(t, n.proveAncestors(1, 200), ancestry.ErrUnavailable)
			n.world.RunFor(time.Minute)
			require.NoError(t, n.proveAncestors(1, n.listOneHeightOfEachPage()...))
		})
	}
}

func TestPagesBeyondTheHorizonAreRemoved(t *testing.T) {
	longtest.SkipIfShort(t)
	n := newNetwork(t, segmentBlocks, 0)
	n.addBlocks(4*segmentBlocks + 300)
	names, err := n.disks[0].List(path.Join(ancestry.Directory, "0"))
	require.NoError(t, err)
	require.Len(t, names, 2)
	require.NoError(t, n.proveAncestors(0, n.root.Height-segmentBlocks))
	require.ErrorIs(t, n.proveAncestors(0, 0), ancestry.ErrUnavailable)
}

func TestS25RequestedAncestorNeedsItsProof(t *testing.T) {
	const honest, requester, liar, height = 0, 1, 2, 5
	n := newNetwork(t, protocol.AncestryHorizon, honest, requester)
	n.addBlocks(20)
	loop := n.world.StartNode(liar).NewLoop()
	host.Handle(loop, func(from protocol.ValidatorID, _ *ancestry.ProofRequest) error {
		loop.Send(&ancestry.ProofResponse{AncestorProof: protocol.AncestorProof{Hash: protocol.Hash{1}}}, from)
		return nil
	})
	var hashes []protocol.Hash
	header := &protocol.RootHeader{Height: n.root.Height, AncestorsRoot: n.root.Ancestors.Root()}
	for _, peer := range []protocol.ValidatorID{liar, honest} {
		n.services[requester].RequestAncestor(header, height, peer, func(hash protocol.Hash) { hashes = append(hashes, hash) })
	}
	n.world.RunFor(time.Second)
	require.Equal(t, []protocol.Hash{computeBlockHash(height)}, hashes)
}
