package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/parallel"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// currentReader is the ledgerReader of the current format.
type currentReader struct {
	genesis *protocol.Genesis
	// chain, unless nil, is the one that a successor continues. Histories then hold nothing of another.
	chain *ancestry.Chain
}

func openReadOnly(paths []string) (directories []storage.FS) {
	for _, path := range paths {
		directories = append(directories, storage.NewReadOnlyDirectory(path))
	}
	return directories
}

func (r currentReader) readRootChain(dataDirectories []string) (*rootnode.OfflineChain, error) {
	stored, err := rootnode.ReadChain(schedule.NewGenesisState(r.genesis), openReadOnly(dataDirectories))
	if err != nil {
		if stored != nil {
			err = cmp.Or(stored.FinalRoots.CheckOrder(dataDirectories), err)
		}
		return nil, fmt.Errorf("read the root chain: %w", err)
	}
	return stored, nil
}

// readRootState returns the newest state in dataDirectories, of r.chain if that is set.
func (r currentReader) readRootState(dataDirectories []string) (*rootchain.State, error) {
	stored, err := r.readRootChain(dataDirectories)
	if err != nil {
		return nil, err
	}
	if r.chain == nil || stored.Last.Height == 0 {
		return stored.Last, nil
	}
	err = r.chain.CheckRootBlock(protocol.RootReference{Height: stored.Last.Height, ID: protocol.NewRootID(stored.Last.BlockHash)})
	if errors.Is(err, protocol.ErrForked) {
		return stored.FindState(r.chain.GetHash, func(*rootchain.State) bool { return true })
	}
	return stored.Last, err
}

func openLastChain(stored *rootnode.OfflineChain, dataDirectories []string) *ancestry.Chain {
	return ancestry.OpenChain(stored.Last.Height, stored.Last.BlockHash, encodeAncestryHead(stored, stored.Last), dataDirectories)
}

// encodeAncestryHead returns nil for the genesis state.
func encodeAncestryHead(stored *rootnode.OfflineChain, root *rootchain.State) []byte {
	header := stored.FindHeader(root)
	if header == nil {
		return nil
	}
	return codec.Encode(&ancestry.Head{Header: *header, Ancestors: root.Ancestors})
}

// ReadRootHeight implements ledgerReader.
func (r currentReader) ReadRootHeight(dataDirectories []string) (protocol.RootHeight, error) {
	root, err := r.readRootState(dataDirectories)
	if err != nil {
		return 0, err
	}
	return root.Height, nil
}

// ReadReferencedRootHeight implements ledgerReader.
func (r currentReader) ReadReferencedRootHeight(dataDirectory string) (height protocol.RootHeight) {
	for shard := range protocol.ShardID(len(r.genesis.Shards)) {
		height = max(height, statesync.ReadReferencedRootHeight(shard, storage.NewReadOnlyDirectory(dataDirectory)))
	}
	return height
}

// ReadTransitions implements ledgerReader.
func (r currentReader) ReadTransitions(dataDirectories []string) [][]byte {
	return rootnode.ReadTransitions(schedule.NewGenesisState(r.genesis), openReadOnly(dataDirectories))
}

// ReadLastRoot implements ledgerReader.
func (r currentReader) ReadLastRoot(dataDirectories []string) (protocol.Committee, error) {
	root, err := r.readRootState(dataDirectories)
	if err != nil {
		return protocol.Committee{}, err
	}
	return *root.Assignment.Root, nil
}

// DrawFirstRoot implements ledgerReader.
func (r currentReader) DrawFirstRoot() protocol.Committee {
	return receipt.NewGenesisCheckpoint(r.genesis).Committee
}

// ReadLedger implements ledgerReader.
func (r currentReader) ReadLedger(ctx context.Context, stateDirectory string, dataDirectories []string) (*export.Source, error) {
	stored, err := r.readRootChain(dataDirectories)
	if err != nil {
		return nil, err
	}
	err = cmp.Or(stored.FinalRoots.CheckOrder(dataDirectories), stored.FinalRoots.CheckAncestry(dataDirectories, openLastChain(stored, dataDirectories).CheckRootBlock))
	if errors.Is(err, ancestry.ErrUnknownChain) {
		err = errors.New("some data directories end long before the others, and may be of another chain; add the ancestry/ of validators that have run since then, or omit the outdated directories")
	}
	if err != nil {
		return nil, err
	}
	return r.readLedgerAt(ctx, stored, stored.Last, stateDirectory, dataDirectories)
}

// readLedgerAt takes a root state of stored.
func (r currentReader) readLedgerAt(ctx context.Context, stored *rootnode.OfflineChain, root *rootchain.State, stateDirectory string, dataDirectories []string) (*export.Source, error) {
	source := &export.Source{
		AncestryHead: encodeAncestryHead(stored, root),
		Manifest:     r.buildManifest(root), Registry: listRegistry(root, stored.Last), Payouts: root.ListPendingPayouts(), Shards: make([]*export.Shard, len(root.Shards)),
		BuildMissingSegments: func(ctx context.Context, archived []export.BlockRange) ([]*protocol.Segment, error) {
			return buildMissingSegments(ctx, stored, root, dataDirectories, archived)
		},
	}
	return source, parallel.Run(ctx, len(root.Shards), func(index int) error {
		shard := protocol.ShardID(index)
		state, err := statesync.ReadState(r.getShardSource(shard, stateDirectory, dataDirectories), root.GetHead(shard))
		if err == nil {
			source.Shards[shard], err = exportShard(root, state)
		}
		if err != nil {
			return fmt.Errorf("read shard %d: %w", shard, err)
		}
		return nil
	})
}

func (r currentReader) getShardSource(shard protocol.ShardID, stateDirectory string, dataDirectories []string) statesync.OfflineSource {
	return statesync.OfflineSource{
		Config: ledger.NewConfig(r.genesis), Shard: shard, Directories: openReadOnly(dataDirectories),
		LoadGenesis:       func() (*ledger.State, error) { return genesisfiles.ReadState(stateDirectory, r.genesis, shard) },
		FindArchivedBlock: offlinearchive.NewBlockFinder(shard, dataDirectories).FindBlock,
	}
}

func (r currentReader) buildManifest(root *rootchain.State) export.Manifest {
	g, p, version := r.genesis, root.Parameters, root.ProtocolVersion
	if version == protocol.FirstProtocolVersion {
		version = 0
	}
	shape := getShape(p)
	shape.CommitteeCount = root.CountActiveShards()
	return export.Manifest{
		ProtocolVersion: version,
		Timestamp:       root.Timestamp,
		HaltDuration:    root.Timestamp.Sub(root.GetHistoryTime()),
		StartTime:       g.Timestamp,
		Epoch:           &root.Epoch,
		View:            root.GetLastView(),
		Shape:           shape,
		IsDevelopment:   p.Development, DevelopmentAccountCount: g.DevelopmentAccountCount, Supply: g.Supply, RewardPool: root.RewardPool,
		Predecessors: append(g.Predecessors, protocol.Predecessor{
			Version: g.Version, Network: root.Network, RootHeight: root.Height, RootHash: root.BlockHash, FirstRoot: r.DrawFirstRoot(),
		}),
	}
}

func getShape(p protocol.Parameters) genesis.Shape {
	maxCommitteeCount := p.ShardCount
	if p.CommitteeSize == 0 {
		maxCommitteeCount = 0
	}
	return genesis.Shape{
		CommitteeSize: p.CommitteeSize, MaxCommitteeCount: maxCommitteeCount,
		CommitteeCount: p.GetInitialShardCount(), EpochDuration: p.EpochDuration, RootInterval: p.RootInterval, Fee: p.Fee, Bond: p.Bond,
		UpgradeNotice: p.UpgradeNotice, RootSize: p.RootSize, AccountPrice: &p.AccountPrice, HasProductionDefaults: !p.Development || p.ShortEpochDuration < p.EpochDuration,
	}
}

// listRegistry returns the registry of root with the approved keys, the exit requests and the penalties of last, which is root
// or a descendant. Replaced keys may be stolen, so neither a move nor a rollback seats them.
func listRegistry(root, last *rootchain.State) (registry []export.Validator) {
	for id, v := range root.Validators {
		m := v.Membership
		if later := &last.Validators[id]; later.Membership.JoinHeight == m.JoinHeight { // A joiner can reuse an ID.
			if v.Penalty, m.IsExitRequested = later.Penalty, later.Membership.IsExitRequested; !v.Penalty.IsActive() {
				v.ValidatorInfo = applyApprovedKeys(v.ValidatorInfo, later)
			}
		}
		if v.Penalty.HasEquivocated { // No later proof can raise its forfeit, because each names the network.
			m.Status = rootchain.Exited
		}
		registry = append(registry, export.Validator{
			ValidatorInfo: v.ValidatorInfo, Bond: m.Bond, Owed: m.Owed, Forfeit: v.Penalty.ComputeForfeit(m.Bond), IsBanned: v.Penalty.IsBanned,
			IsSeated: m.Status == rootchain.Seated, IsExitRequested: m.IsExitRequested,
			IsReleased: m.Status == rootchain.Released || m.Status == rootchain.Waiting && (m.SeatEpoch > 0 || m.JoinHeight == 0),
		})
	}
	return registry
}

func applyApprovedKeys(info protocol.ValidatorInfo, later *rootchain.Validator) protocol.ValidatorInfo {
	keys := cmp.Or(later.NextKeys, &rootchain.OnlineKeys{Identity: later.Identity, VotingKey: later.VotingKey, Possession: later.Possession})
	if keys.Identity != info.Identity {
		info.Owner, info.Identity, info.VotingKey, info.Possession = info.GetOwner(), keys.Identity, keys.VotingKey, keys.Possession
	}
	return info
}

func exportShard(root *rootchain.State, state *ledger.State) (*export.Shard, error) {
	header := state.Header()
	shard := &export.Shard{Height: header.Height, Timestamp: header.Timestamp, SlotVersion: uint64(header.Slots.Version)}
	for slot, owner := range root.Parameters.NewGenesisSlotTable() {
		shard.Slots[slot].Owner = owner
	}
	var reader ledger.ChunkReader
	for index := range state.ChunkCount() {
		chunk, err := ledger.DecodeChunk(header, state.EncodeChunk(index))
		if err != nil {
			return nil, err
		}
		addRecords(shard, &reader, chunk)
		for credit := range chunk.Credits() {
			if credit.Position >= root.GetHead(credit.Destination).Cursors[header.Shard] {
				shard.Credits = append(shard.Credits, credit.Payment)
			}
		}
	}
	return shard, nil
}

func addRecords(shard *export.Shard, reader *ledger.ChunkReader, chunk *ledger.Chunk) {
	for record := range reader.ReadRecords(chunk, protocol.TableSlots) {
		parsed := protocol.ParseSlotRecord(record)
		shard.Slots[parsed.Slot].Owner, shard.Slots[parsed.Slot].Watermark = parsed.Owner, parsed.Watermark
	}
	for record := range reader.ReadRecords(chunk, protocol.TableAccounts) {
		slot := &shard.Slots[protocol.GetRecordSlot(record)]
		slot.Accounts = append(slot.Accounts, record...)
	}
	for record := range reader.ReadRecords(chunk, protocol.TableHolds) {
		if slot := &shard.Slots[protocol.GetRecordSlot(record)]; protocol.ParseHoldRecord(record).IsOpen() {
			slot.Holds = append(slot.Holds, record...)
		}
	}
	for record := range reader.ReadRecords(chunk, protocol.TableReplay) {
		slot := &shard.Slots[protocol.GetRecordSlot(record)]
		outcome, key := protocol.ParseReplayRecord(protocol.TransferKey{}, record), record[:len(protocol.ReplayKey{})]
		slot.Outcomes = export.AppendOutcome(slot.Outcomes, []byte(key), outcome.BodyHash, outcome.Result == protocol.ResultCommitted)
	}
}
