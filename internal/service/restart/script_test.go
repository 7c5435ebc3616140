package restart

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// scriptDisk gives each created file a new ID, as a creation time does.
type scriptDisk struct {
	*storagetest.MemoryFS
	ids    map[string]uint64
	nextID *uint64
}

func (d scriptDisk) Create(name string) (storage.File, error) {
	*d.nextID++
	d.ids[name] = *d.nextID
	return d.MemoryFS.Create(name)
}

func (d scriptDisk) Rename(oldName, newName string) error {
	d.ids[newName] = d.ids[oldName]
	return d.MemoryFS.Rename(oldName, newName)
}

func (d scriptDisk) GetFileID(name string) uint64 { return d.ids[name] }

func (d scriptDisk) clone() scriptDisk { return scriptDisk{d.Clone(), maps.Clone(d.ids), d.nextID} }

// scriptNode runs the Guard of validator 0 of 4, with a real vote log. It stands in for the chain, the engine and the other validators.
type scriptNode struct {
	Chain // The methods that the scripts do not reach.
	simplex.Application
	t       *testing.T
	network *rootchaintest.Network
	world   *hosttest.World
	process *hosttest.Node
	loop    host.Host
	guard   *Guard
	log     *simplex.VoteLog
	output  strings.Builder
	// disks holds "data" and "markers", and snapshots their copies.
	disks, snapshots map[string]scriptDisk
	state            *rootchain.State

	isCaughtUp, hasPassedHorizon bool
	provedPosition               simplex.Position
	nonce                        protocol.Hash // Of the latest HeadRequest.
}

func (n *scriptNode) GetHead() *rootchain.State    { return n.state }
func (n *scriptNode) GetOpening() *rootchain.State { return n.state }
func (n *scriptNode) GetHeadPosition() simplex.Position {
	return simplex.Position{Epoch: n.state.Epoch}
}
func (n *scriptNode) GetBlockPosition() simplex.Position                   { return n.GetHeadPosition() }
func (n *scriptNode) GetNotarizedPosition() simplex.Position               { return n.GetHeadPosition() }
func (n *scriptNode) GetProvedPosition() simplex.Position                  { return n.provedPosition }
func (n *scriptNode) ListRelays() []protocol.ValidatorID                   { return []protocol.ValidatorID{1} }
func (n *scriptNode) SyncFinalBlocks() bool                                { return true }
func (n *scriptNode) ReportLag(protocol.ValidatorID)                       {}
func (n *scriptNode) SubscribePeer(protocol.ValidatorID, simplex.Position) {}
func (n *scriptNode) IsCaughtUp() bool                                     { return n.isCaughtUp }
func (n *scriptNode) HasPassedHorizon() bool                               { return n.hasPassedHorizon }
func (n *scriptNode) GetVoteLog() *simplex.VoteLog                         { return n.log }
func (n *scriptNode) ProbeQuorum() bool                                    { return false }
func (n *scriptNode) ObservePermission()                                   {}
func (n *scriptNode) GetPermission() simplex.Permission                    { return n.guard.GetPermission() }

func (n *scriptNode) newDisk() scriptDisk {
	return scriptDisk{storagetest.NewMemoryFS(), map[string]uint64{".": n.world.Random().Uint64()}, new(n.world.Random().Uint64())}
}

// setHead stores the head in the data directory, so a snapshot holds it.
func (n *scriptNode) setHead(height protocol.RootHeight, epoch protocol.Epoch) {
	n.state.Height, n.state.Epoch = height, epoch
	require.NoError(n.t, storage.WriteFile(n.disks["data"], "head", []byte{byte(height), byte(epoch)}))
}

func (n *scriptNode) startProcess() {
	n.process, n.isCaughtUp, n.hasPassedHorizon = n.world.StartNode(0), false, false
	n.loop, n.state = n.process.NewLoop(), n.network.NewGenesisState()
	head, err := storage.ReadFile(n.disks["data"], "head")
	if !errors.Is(err, fs.ErrNotExist) {
		n.state.Height, n.state.Epoch = protocol.RootHeight(head[0]), protocol.Epoch(head[1])
	}
	n.log, err = simplex.OpenVoteLog(n.disks["data"], n.loop.Fail)
	require.NoError(n.t, err)
	machine := Machine{Data: n.disks["data"], Markers: n.disks["markers"], LockID: n.disks["data"].ids["."], IsPeerConnected: func(protocol.ValidatorID) bool { return true }}
	n.guard, err = New(Config{Machine: machine, Loop: n.loop, Signer: n.network.NewSigner(0), Chain: n, Engine: n, OnUpdate: func(*rootchain.Update) {}})
	require.NoError(n.t, err)
	n.guard.ObserveEpoch()
	n.guard.Start()
}

// sendResult delivers a result from each collector, with the votes of voters. flags alter it.
func (n *scriptNode) sendResult(voters []protocol.ValidatorID, flags []string) {
	tree, head, position := merkle.NewTree([]protocol.Hash{n.nonce}), n.GetHeadPosition(), n.GetHeadPosition()
	result := &HeadResult{NonceRoot: tree.Root(), Path: tree.Prove(0), Position: &head}
	if slices.Contains(flags, "for-a-later-block") {
		position.View++
	}
	votes := n.network.Sign(buildRegistryCommittee(n.state), n.state.Network.HeadVoteMessage(tree.Root(), position.Epoch, position.View), voters...)
	if slices.Contains(flags, "forging-3") {
		votes.Signers.Set(3)
	}
	if slices.Contains(flags, "awaiting-3") {
		result.Awaited = []protocol.ValidatorID{3}
	}
	result.Certificates = []HeadCertificate{{position, votes}}
	for id := range protocol.ValidatorID(len(n.state.Validators)) {
		if result.Expired = nil; slices.Contains(flags, fmt.Sprint("3-expired-at-", id)) {
			result.Expired = []protocol.ValidatorID{3}
		}
		n.world.DeliverPacket(hosttest.Packet{From: id, To: 0, Kind: result.Kind(), Payload: codec.Encode(result)})
	}
}

func (n *scriptNode) runCommand(name string, arguments []string) {
	var numbers []protocol.ValidatorID
	for _, argument := range arguments {
		if number, err := strconv.Atoi(argument); err == nil {
			numbers = append(numbers, protocol.ValidatorID(number))
		}
	}
	switch name {
	case "start":
		n.startProcess()
	case "kill":
		n.process.Crash()
	case "sleep":
		duration, err := time.ParseDuration(arguments[0])
		require.NoError(n.t, err)
		n.world.RunFor(duration)
	case "finalize": // HEIGHT EPOCH
		n.setHead(protocol.RootHeight(numbers[0]), protocol.Epoch(numbers[1]))
		n.guard.ObserveHead()
	case "vote": // Logs a vote in the next run.
		config := &simplex.Config{Signer: n.network.NewSigner(0), Network: n.state.Network, Log: n.log, Application: n}
		chain, voter := simplex.NewInstance(config, &simplex.EpochConfig{Epoch: n.state.Epoch, Committee: n.state.Assignment.Root})
		chain.CertifiedView = n.log.GetSyncedPosition().View + protocol.RootRunLength
		require.NotNil(n.t, voter.Nullify())
	case "catch-up":
		n.isCaughtUp = true
	case "pass-horizon":
		n.isCaughtUp, n.hasPassedHorizon = true, true
	case "head-votes":
		n.sendResult(numbers, arguments)
	case "recheck":
		fmt.Fprintf(&n.output, "the head is current: %t\n", n.guard.RecheckHead())
	case "timestamp": // Of the head, as an offset from now.
		offset, err := time.ParseDuration(arguments[0])
		require.NoError(n.t, err)
		n.state.Timestamp = n.loop.Now().Add(offset)
	case "proof": // Of a later block of that epoch.
		n.provedPosition = simplex.Position{Epoch: protocol.Epoch(numbers[0]), View: 1}
	case "forget-proof":
		n.provedPosition = simplex.Position{}
	case "pause":
		const pauseDuration = 5 * LeaseInterval
		n.guard.AnnounceUpdate(&rootchain.Update{State: n.state, SyncedHeight: n.state.Height})
		n.process.Pause()
		n.world.After(pauseDuration, n.process.Resume)
		n.world.RunFor(pauseDuration)
	case "missing-vote":
		n.guard.ReportMissingVote()
	case "clock-gap":
		n.isCaughtUp, n.hasPassedHorizon = false, false
		n.guard.ReportClockGap()
	case "other-process":
		lease := protocol.Lease{ProcessID: 1, LockID: 1, StartTime: n.loop.Now(), Timestamp: n.loop.Now()}
		n.network.NewSigner(0).SignLease(&lease)
		n.world.DeliverPacket(hosttest.Packet{From: 1, To: 0, Kind: KindLeaseReport, Payload: codec.Encode(&LeaseReport{[]protocol.Lease{lease}})})
	case "permit-first-start":
		require.NoError(n.t, PermitFirstStart(n.disks["data"]))
	case "permit-resume": // HEIGHT EXCLUDED...
		require.NoError(n.t, PermitResume(n.disks["data"], &ResumePermit{protocol.RootHeight(numbers[0]), numbers[1:]}))
	case "mark-unused": // The keys of that validator.
		require.NoError(n.t, MarkKeysUnused(n.disks["data"], n.network.NewSigner(numbers[0]).GetIdentity()))
	case "snapshot":
		n.snapshots = map[string]scriptDisk{"data": n.disks["data"].clone(), "markers": n.disks["markers"].clone()}
	case "revert", "restore", "copy", "wipe": // Of the named disks.
		for _, diskName := range arguments {
			disk := n.newDisk()
			if name != "wipe" {
				disk.MemoryFS = n.snapshots[diskName].Clone()
			}
			switch name {
			case "revert": // With the metadata.
				disk.ids = maps.Clone(n.snapshots[diskName].ids)
			case "restore": // Into the existing files.
				disk.ids = n.disks[diskName].ids
			}
			n.disks[diskName] = disk
		}
	default:
		n.t.Fatalf("unknown command %q", name)
	}
}

// drawnPattern matches the network ID and the order of the collectors, which change with the genesis.
var drawnPattern = regexp.MustCompile(`(open |for validators )([0-9a-f]{16}|\[[0-9 ]+\])`)

// TestS6Scripts runs testdata. A directive is "run", with one command in each line, or "new" for a new machine. The output has
// the causes that the Guard logs, and then its phase, its permission and what it waits for. Run it with -rewrite after a change.
func TestS6Scripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		var n *scriptNode
		datadriven.RunTest(t, path, func(t *testing.T, directive *datadriven.TestData) string {
			if directive.Cmd == "new" {
				n = newScriptNode(t)
			}
			n.output.Reset()
			for line := range strings.Lines(directive.Input) {
				fields := strings.Fields(line)
				n.runCommand(fields[0], fields[1:])
				n.world.RunFor(testRound + time.Millisecond)
			}
			require.NoError(t, n.process.Err())
			permission := []string{"nothing", "above the horizon", "all"}[n.guard.GetPermission()]
			fmt.Fprintf(&n.output, "%s: signs %s\n", n.guard.phase, permission)
			if wait := n.guard.DescribeWait(); wait != "" {
				fmt.Fprintf(&n.output, "waits for %s\n", strings.Split(wait, ";")[0])
			}
			return drawnPattern.ReplaceAllString(n.output.String(), "$1...")
		})
	})
}

func newScriptNode(t *testing.T) *scriptNode {
	network := rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 1, time.Hour))
	n := &scriptNode{t: t, network: network, world: hosttest.NewWorld(1)}
	n.disks = map[string]scriptDisk{"data": n.newDisk(), "markers": n.newDisk()}
	n.world.SetLogger(slog.New(slog.NewTextHandler(&n.output, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key != "cause" && attribute.Key != "error" {
			return slog.Attr{}
		}
		return attribute
	}})))
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if request := new(HeadRequest); packet.Kind == request.Kind() && codec.Decode(packet.Payload, request) == nil {
			n.nonce = request.Nonce
		}
		return hosttest.BlockedLink()
	})
	return n
}

// interleavingDisk runs beforeRename once, in the middle of a write.
type interleavingDisk struct {
	*storagetest.MemoryFS
	beforeRename func()
}

func (d interleavingDisk) Rename(oldName, newName string) error {
	d.beforeRename()
	return d.MemoryFS.Rename(oldName, newName)
}

func TestSecondProcessWithTheSameKeyFileFailsNoMarkerWrite(t *testing.T) {
	markers := storagetest.NewMemoryFS()
	writeMarker := func(directoryID uint64, markers storage.FS) {
		data := scriptDisk{ids: map[string]uint64{".": directoryID}}
		require.NoError(t, (&evidence{Config: &Config{Machine: Machine{Data: data, Markers: markers}}, markerName: "0.epoch"}).writeMarker(epochMarker{}))
	}
	writeMarker(1, interleavingDisk{markers, func() { writeMarker(2, markers) }})
	require.Len(t, markers.ListFiles(), 1)
}
