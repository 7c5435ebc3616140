package simulator

import (
	"bytes"
	"encoding/gob"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/internal/service/validator"
	"github.com/salvora/salvora/internal/service/validator/validatortest"
	"github.com/salvora/salvora/protocol"
)

var shouldRecord = flag.Bool("record", false, "write the recording of protocol.FirstProtocolVersion, which must not be released yet")

// recording is the fingerprint of a version: what one run of it has finalized, sent and stored. Unlike a hash of
// a new run, its replay is unaffected by changes of timing or policy that older validators can follow.
type recording struct {
	Seed                    uint64
	Genesis                 []byte
	RootBlocks, ShardBlocks [][]byte
	Packets                 map[host.Kind]hosttest.Packet // The largest of each kind.
	GenesisStates, Disk     map[string][]byte             // Disk is that of validator 0.
}

func readFiles(t *testing.T, disk *storagetest.MemoryFS) map[string][]byte {
	files := map[string][]byte{}
	for _, name := range disk.ListFiles() {
		file, err := disk.Open(name)
		require.NoError(t, err)
		files[name], err = io.ReadAll(io.NewSectionReader(file, 0, storage.MaxRecordSize))
		require.NoError(t, err)
	}
	return files
}

func restoreFiles(t *testing.T, files map[string][]byte) *storagetest.MemoryFS {
	disk := storagetest.NewMemoryFS()
	for name, data := range files {
		file, err := disk.Create(name)
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, err)
	}
	return disk
}

// recordSeed returns nil unless the run is honest, and has fees, an account price, an exit and a completed slot move.
func recordSeed(t *testing.T, seed uint64) *recording {
	s := newSimulation(seed, nil)
	if s.fee == 0 || s.accountPrice == 0 || s.exitCount == 0 || s.loadWindow == 0 || s.shardCount != 2 || len(s.adversaries) > 0 {
		return nil
	}
	r, states := &recording{Seed: seed, Packets: map[host.Kind]hosttest.Packet{}}, storagetest.NewMemoryFS()
	s.faultDuration = 2 * ledger.ReplayGraceTime // Outcomes get pruned.
	require.NoError(t, s.startNetwork(seed))
	s.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if len(packet.Payload) >= len(r.Packets[packet.Kind].Payload) {
			r.Packets[packet.Kind] = hosttest.Packet{From: 1, Kind: packet.Kind, Payload: bytes.Clone(packet.Payload)}
		}
		return s.network.getLink(packet)
	})
	s.runUntil(func() bool { return false }, s.faultDuration)
	runHealingPhase(s)
	require.NoError(t, s.violation)
	root := s.chain.GetLatest()
	if _, isSeated := root.Assignment.FindShard(0); !isSeated || root.MoveCounts.Completed == 0 {
		return nil
	}
	for _, block := range s.chain.ListBlocks() {
		r.RootBlocks = append(r.RootBlocks, codec.Encode(block))
	}
	for _, block := range s.model.ListBlocks() {
		r.ShardBlocks = append(r.ShardBlocks, codec.Encode(block))
	}
	for shard, state := range s.genesis.States {
		require.NoError(t, statesync.WriteSnapshot(states, fmt.Sprint(shard), state))
	}
	var err error
	r.Genesis, err = s.genesis.Genesis.Marshal()
	require.NoError(t, err)
	r.GenesisStates, r.Disk = readFiles(t, states), readFiles(t, s.machines[0].disk)
	return r
}

func writeRecording(t *testing.T, path string) {
	var r *recording
	for seed := uint64(0); r == nil; seed++ {
		r = recordSeed(t, seed)
	}
	var encoded bytes.Buffer
	require.NoError(t, gob.NewEncoder(&encoded).Encode(r))
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, compressor.EncodeAll(encoded.Bytes(), nil), 0o644))
}

func readRecording(t *testing.T, path string) (r recording) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressed, err := zstd.NewReader(bytes.NewReader(data))
	require.NoError(t, err)
	defer decompressed.Close()
	require.NoError(t, gob.NewDecoder(decompressed).Decode(&r))
	return r
}

func (r *recording) loadNetwork(t *testing.T) *genesis.Network {
	parsed, err := protocol.ParseGenesis(r.Genesis)
	require.NoError(t, err)
	network := &genesis.Network{Genesis: parsed, Keys: []*keys.Validator{genesis.DeriveValidatorKeys(r.Seed, 0)}}
	for shard := range parsed.Shards {
		state, err := statesync.ReadSnapshot(restoreFiles(t, r.GenesisStates), fmt.Sprint(shard), ledger.NewConfig(parsed))
		require.NoError(t, err)
		network.States = append(network.States, state)
	}
	return network
}

func (r *recording) replayBlocks(t *testing.T) {
	network := r.loadNetwork(t)
	roots := []*rootchain.State{schedule.NewGenesisState(network.Genesis)}
	for height, data := range r.RootBlocks {
		block := new(protocol.RootBlock)
		require.NoError(t, codec.Decode(data, block))
		next, err := roots[height].Apply(block)
		require.NoError(t, err)
		roots = append(roots, next)
	}
	for _, data := range r.ShardBlocks {
		block := new(protocol.ShardBlock)
		require.NoError(t, codec.Decode(data, block))
		parent := network.States[block.Header.Shard]
		require.NoError(t, parent.Validate(roots[block.Header.RootHeight], block))
		execution, err := parent.Execute(block)
		require.NoError(t, err)
		network.States[block.Header.Shard] = execution.State
	}
}

func (r *recording) restartValidator(t *testing.T) {
	world, disk, hasShardState := hosttest.NewWorld(r.Seed), restoreFiles(t, r.Disk), false
	node, config := world.StartNode(0), validatortest.NewConfig(r.loadNetwork(t), 0, disk)
	config.RootLoop, config.ShardLoop, config.QueryLoop = node.NewLoop(), node.NewLoop(), node.NewLoop()
	config.OnFinal = func(execution *ledger.Execution) { hasShardState = execution.State.Header().Height > 0 }
	_, err := validator.New(config)
	require.NoError(t, err)
	require.True(t, world.RunUntil(func() bool { return hasShardState }, time.Minute), node.Err())
	for _, kind := range slices.Sorted(maps.Keys(r.Packets)) {
		world.DeliverPacket(r.Packets[kind])
	}
	world.RunFor(time.Second)
	require.NoError(t, node.Err())
	for _, refusal := range world.GetHandlerErrors() {
		require.NotErrorIs(t, refusal.Err, codec.ErrMalformed, "message kind %#x", refusal.Kind)
	}
}

func TestRecordingOfThisVersionReplays(t *testing.T) {
	t.Parallel()
	path := fmt.Sprintf("testdata/version-%d.gob.zst", protocol.FirstProtocolVersion)
	if *shouldRecord {
		writeRecording(t, path)
	}
	t.Log("A failure means that a rule or a format has changed. If this version is released, increment " +
		"protocol.FirstProtocolVersion and let internal/legacy read the old one. Then run this test with -record.")
	r := readRecording(t, path)
	t.Run("rules", r.replayBlocks)
	t.Run("files and messages", r.restartValidator)
}
