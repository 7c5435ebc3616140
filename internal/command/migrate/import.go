package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/protocol"
)

// Changes holds what an import replaces. The zero value keeps everything.
type Changes struct {
	CommitteeCount int
	// CommitteeSize, if positive, makes the number of committees follow the seats, up to MaxCommitteeCount.
	CommitteeSize, MaxCommitteeCount int
	EpochDuration                    time.Duration
	Fee, AccountPrice                *protocol.Amount
	// GenesisTime replaces the time of the last root block.
	GenesisTime       time.Time
	RemovedValidators []protocol.Address
	// Now, unless zero, is the local time against which the genesis time is checked.
	Now time.Time
	Overrides
}

// getTimestamp returns a genesis time after last, the time of the last root block, so that the times of a payer's debits
// ascend across the move. Only a ledger whose time is in the future may step back. It refuses a time that the local clock
// contradicts, because no block could follow it.
func (c Changes) getTimestamp(last protocol.Timestamp) (protocol.Timestamp, error) {
	isFuture := func(timestamp protocol.Timestamp) bool {
		return !c.Now.IsZero() && timestamp.Time().Sub(c.Now) > simplex.MaxTimestampLead
	}
	timestamp, name := last+1, "the ledger's time"
	if !c.GenesisTime.IsZero() {
		timestamp, name = protocol.NewTimestamp(c.GenesisTime), "--genesis-time"
	}
	switch {
	case isFuture(timestamp):
		return 0, fmt.Errorf("%s is %s, which is in the future, and the new network would wait for it; check this machine's clock, "+
			"or pass the current time as --genesis-time, with one value on every machine", name, timestamp.Time().Format(time.RFC3339))
	case timestamp <= last && !isFuture(last):
		return 0, fmt.Errorf("--genesis-time is %s, expected a time after the last root block, %s, or else an order could be paid twice; omit it, or pass the current time",
			timestamp.Time().Format(time.RFC3339Nano), last.Time().Format(time.RFC3339Nano))
	}
	return timestamp, nil
}

func (c Changes) applyTo(shape genesis.Shape) genesis.Shape {
	shape.CommitteeCount, shape.Fee = cmp.Or(c.CommitteeCount, shape.CommitteeCount), *cmp.Or(c.Fee, &shape.Fee)
	shape.CommitteeSize, shape.MaxCommitteeCount = cmp.Or(c.CommitteeSize, shape.CommitteeSize), cmp.Or(c.MaxCommitteeCount, shape.MaxCommitteeCount)
	shape.EpochDuration, shape.AccountPrice = cmp.Or(c.EpochDuration, shape.EpochDuration), cmp.Or(c.AccountPrice, shape.AccountPrice)
	return shape
}

// Import creates directory with the public files of the network that continues source, which it consumes. The
// directory appears only once its contents are durable and verified.
func Import(ctx context.Context, source *export.Ledger, changes Changes, directory string) (*protocol.Genesis, error) {
	if _, err := os.Lstat(directory); err == nil {
		return nil, fmt.Errorf("%s: %w", directory, fs.ErrExist)
	}
	directory = filepath.Clean(directory)
	staging, err := os.MkdirTemp(filepath.Dir(directory), filepath.Base(directory)+".*"+storage.TemporarySuffix)
	if err != nil {
		return nil, err
	}
	imported, err := writeNetwork(ctx, source, changes, staging)
	if err == nil {
		err = errors.Join(os.Chmod(staging, 0o755), storage.MovePath(staging, directory))
	}
	return imported, errors.Join(err, os.RemoveAll(staging))
}

func writeNetwork(ctx context.Context, source *export.Ledger, changes Changes, directory string) (*protocol.Genesis, error) {
	source.Shape = changes.applyTo(source.Shape)
	if source.Shape.CommitteeSize == 0 && changes.MaxCommitteeCount > 0 {
		return nil, errors.New("--max-committees needs --committee-size")
	}
	timestamp, err := changes.getTimestamp(source.Timestamp)
	if err = cmp.Or(err, source.RemoveValidators(changes.RemovedValidators)); err != nil {
		return nil, err
	}
	built, err := genesis.Build(ctx, genesis.Specification{
		Timestamp: timestamp, Parameters: source.GetParameters(), Validators: source.Validators, DevelopmentAccountCount: source.DevelopmentAccountCount,
		ProtocolVersion: source.ProtocolVersion, Predecessors: source.Predecessors, RewardPool: source.RewardPool, Membership: source.Membership, AccountRecords: source.Accounts,
		HoldRecords: source.Holds,
	})
	if err != nil {
		return nil, err
	}
	for index, predecessor := range source.Predecessors {
		if err := storage.WritePlainFile(filepath.Join(directory, export.GetOutcomesFileName(predecessor.Network)), source.Outcomes[index]); err != nil {
			return nil, err
		}
	}
	unknown, err := writeArchives(ctx, source, filepath.Join(directory, offlinearchive.DirectoryName))
	if err == nil && countBlocks(unknown) > source.UnknownBlockCount && !changes.AcceptsUnknownOutcomes {
		err = newUnknownOutcomesError(unknown, "put the directory FILE.archives, which \"salvora ledger export\" of this release writes, beside the export file, "+
			"or pass --accept-unknown-outcomes if payers get their files from another machine")
	}
	if err != nil {
		return nil, err
	}
	if err := genesisfiles.WriteNetwork(ctx, built, directory); err != nil {
		return nil, err
	}
	return verifyNetwork(directory, source.Supply)
}

// verifyNetwork reads the written files back, as validators and clients will.
func verifyNetwork(directory string, expectedSupply protocol.Amount) (*protocol.Genesis, error) {
	written, err := protocol.ReadGenesis(filepath.Join(directory, genesis.FileName))
	if err != nil {
		return nil, err
	}
	if written.Supply != expectedSupply {
		return nil, fmt.Errorf("the imported supply is %d, expected %d", written.Supply, expectedSupply)
	}
	for index := range written.Predecessors {
		if _, err := genesisfiles.ReadOutcomes(directory, &written.Predecessors[index]); err != nil {
			return nil, err
		}
	}
	for shard := range written.Shards {
		if _, err := genesisfiles.ReadState(filepath.Join(directory, genesis.StateDirectoryName), written, protocol.ShardID(shard)); err != nil {
			return nil, err
		}
	}
	return written, nil
}
