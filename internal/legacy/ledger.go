package legacy

import (
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/parallel"
	"github.com/salvora/salvora/protocol"
)

// ReadRootHeight returns the height of the last root block in the data directories of stopped validators.
func (g *Genesis) ReadRootHeight(dataDirectories []string) (protocol.RootHeight, error) {
	root, err := readRootState(g, dataDirectories)
	if err != nil {
		return 0, err
	}
	return protocol.RootHeight(root.last.height), nil
}

// ReadLedger returns the last state of the stopped network, from its genesis state and the data directories
// of validators.
func (g *Genesis) ReadLedger(ctx context.Context, stateDirectory string, dataDirectories []string) (*export.Source, error) {
	root, err := readRootState(g, dataDirectories)
	if err != nil {
		return nil, fmt.Errorf("read the root chain: %w", err)
	}
	source, laterPayouts := &export.Source{Shards: make([]*export.Shard, len(root.heads))}, make([][]protocol.Payment, len(root.heads))
	err = parallel.Run(ctx, len(root.heads), func(shard int) error {
		store := readShardStore(g, uint64(shard), stateDirectory, dataDirectories)
		final, payouts, err := store.rebuildState(root.heads[shard], root.queues[shard].getEnd())
		if err != nil {
			return fmt.Errorf("read shard %d: %w", shard, err)
		}
		source.Shards[shard], laterPayouts[shard] = final.exportShard(root.heads), payouts
		return nil
	})
	if err != nil {
		return nil, err
	}
	for shard, queue := range root.queues {
		source.Payouts = append(source.Payouts, queue.payouts[min(root.heads[shard].payoutCursor, queue.getEnd())-queue.start:]...)
		for _, payout := range laterPayouts[shard] {
			root.chargePayout(payout)
		}
	}
	for _, payer := range root.deposits {
		source.Payouts = append(source.Payouts, protocol.Payment{Payee: payer, Amount: root.bond})
	}
	source.Manifest, source.Registry = g.buildManifest(root), root.validators
	return source, nil
}

func (g *Genesis) buildManifest(root *rootState) export.Manifest {
	p := g.Parameters
	manifest := export.Manifest{
		Timestamp: protocol.Timestamp(root.last.timestamp), StartTime: protocol.Timestamp(g.Timestamp),
		Shape: genesis.Shape{
			CommitteeCount: len(g.Shards), EpochDuration: time.Duration(p["epoch_duration_ns"]),
			RootInterval: time.Duration(p["root_interval_ns"]), Fee: protocol.Amount(p["fee"]), Bond: root.bond,
			AccountPrice: new(g.GetPrices().AccountPrice), HasProductionDefaults: p["development"] == 0,
		},
		IsDevelopment: p["development"] == 1, DevelopmentAccountCount: g.DevelopmentAccountCount, Supply: g.Supply, RewardPool: root.rewardPool,
		Predecessors: append(g.Predecessors, protocol.Predecessor{
			Version: int(g.Version), Network: g.Network, RootHeight: protocol.RootHeight(root.last.height), RootHash: root.last.hash, FirstRoot: g.DrawFirstRoot(),
		}),
	}
	if manifest.Epoch = new(protocol.Epoch(root.last.epoch)); root.last.kind == kindClosing {
		*manifest.Epoch++
	} else if g.Version >= Format3 {
		manifest.View = protocol.View(root.last.view)
	}
	if g.Version >= Format2 {
		manifest.Shape.RootSize, manifest.Shape.HasProductionDefaults = int(p["root_size"]), !manifest.IsDevelopment || p["short_epoch_duration_ns"] < p["epoch_duration_ns"]
		return manifest
	}
	// Any other network gets the default, because its registry may have grown since its genesis.
	if size := int(p["root_size"]); manifest.IsDevelopment && size < len(g.Validators) {
		manifest.Shape.RootSize = size
	}
	return manifest
}

func (s *state) exportShard(heads []*shardHeader) *export.Shard {
	shard := &export.Shard{Height: protocol.Height(s.header.height), SlotVersion: s.header.slotVersion}
	for index := range shard.Slots {
		slot := &shard.Slots[index]
		slot.Owner, slot.Watermark = protocol.ShardID(s.owners[index]), protocol.Timestamp(s.getSlotRecord(index).watermark)
		for record := range s.tables[tableAccounts].Records(getSlotPrefix(index)) {
			slot.Accounts = export.AppendUncountedAccount(slot.Accounts, []byte(record))
		}
		for record := range s.tables[tableReplay].Records(getSlotPrefix(index)) {
			bodyHash, isCommitted := parseOutcome(record)
			slot.Outcomes = export.AppendOutcome(slot.Outcomes, []byte(record[:replayKeySize]), bodyHash, isCommitted)
		}
	}
	for peer, head := range heads {
		for _, b := range s.streams[peer].outbox[s.countAppliedBatches(peer, head.cursors[s.header.shard]):] {
			shard.Credits = append(shard.Credits, b.credits...)
		}
	}
	return shard
}
