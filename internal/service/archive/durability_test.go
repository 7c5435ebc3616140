package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// requireDurableHistory requires the blocks up to the newest checkpoints after a power loss of every node.
func (f *fixture) requireDurableHistory() {
	for shard := range protocol.ShardID(shardCount) {
		var ranges []heightRange
		for _, node := range f.nodes {
			config, disk := node.service.env.Config, node.fs.Clone()
			disk.Crash(f.world.Random())
			config.FS = disk
			stored, err := openStore(config, nil)
			require.NoError(f.t, err)
			ranges = append(ranges, stored.listArchivedHeights(shard, 0)...)
		}
		require.Empty(f.t, heightSet{{1, getCheckpointHeight(f.chain.State, shard) - 3}}.subtractSet(newHeightSet(ranges)))
	}
	f.requireHistory()
}

func TestBlocksThatNoShardReportsAreArchivedFromTheBlockStore(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, isReported := range map[string]func(*protocol.ShardHeader) bool{
		"whole epoch":    func(header *protocol.ShardHeader) bool { return header.Epoch != 1 },
		"closing blocks": func(header *protocol.ShardHeader) bool { return !header.Closing },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			f.isReported = isReported
			f.runRounds(400)
			f.isReported = nil
			f.runRounds(40)
			f.requireDurableHistory()
		})
	}
}

func TestFailedWritesOfAllHoldersLoseNoBlock(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 10)
	f.runRounds(50)
	for _, capacity := range []int{1, 0} {
		for _, node := range f.nodes {
			node.fs.SetCapacity(capacity)
		}
		f.runRounds(300)
	}
	f.requireDurableHistory()
	for _, node := range f.nodes {
		require.Less(t, len(node.stored[0])+len(node.stored[1]), 150, "the block store keeps archived blocks")
	}
}

func TestHistorySurvivesTheReplacementOfEachDisk(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, validatorCount := range []int{10, 40} {
		t.Run(strconv.Itoa(validatorCount), func(t *testing.T) {
			f := newFixture(t, validatorCount)
			f.allowsDirectResponses = true
			f.runRounds(300)
			for index := range validatorCount / 10 {
				f.nodes[2+2*index].isForging = true
			}
			for id, node := range f.nodes {
				f.replaceDisk(id)
				for roundCount := 0; !node.service.isComplete; roundCount++ {
					require.Less(t, roundCount, 500, "validator %d has the gaps %v", id, node.service.refiller.retries)
					f.runRounds(1)
				}
			}
			for _, node := range f.nodes {
				node.isForging = false
			}
			f.requireDurableHistory()
			require.Empty(t, f.world.GetHandlerErrors())
		})
	}
}

func TestClockStepDeletesNoHistory(t *testing.T) {
	longtest.SkipIfShort(t)
	const step = 48 * time.Hour
	for name, steps := range map[string]struct{ root, local time.Duration }{"root": {step, 0}, "local": {0, step}, "both": {step, step}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			f.runRounds(200)
			for _, node := range f.nodes {
				node.SetClockOffset(steps.local)
			}
			f.runRound(steps.root + time.Second)
			if steps.root != steps.local {
				for id := range f.nodes {
					f.cutPower(id)
					f.nodes[id].SetClockOffset(steps.local)
					f.nodes[id].service.clock = newRetentionClock(f.nodes[id].loop)
				}
			}
			f.runRounds(100)
			f.requireHistory()
		})
	}
}

// findRemoteQuery returns a query for an archived block that validator 0 lacks.
func (f *fixture) findRemoteQuery() protocol.SegmentQuery {
	f.runRounds(40)
	query := protocol.SegmentQuery{Height: 1}
	if f.nodes[0].service.recorder.findSegment(query) != nil {
		query.Shard = 1
	}
	return query
}

func TestBlockThatAHolderMayHaveIsNotPruned(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, int){
		"stopped": func(f *fixture, id int) { f.nodes[id].Crash() },
		"busy":    func(f *fixture, id int) { f.nodes[id].service.server.reserveUpload(0, 0, 1<<30) },
		"copying": func(f *fixture, id int) { f.replaceDisk(id) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			query := f.findRemoteQuery()
			for _, holder := range f.nodes[0].service.env.directory.listHolders(query) {
				injectFault(f, int(holder))
			}
			_, err := f.fetchOnce(query)
			require.ErrorIs(t, err, ErrUnavailable)
		})
	}
}

func TestBlockThatEveryHolderHasLostIsPruned(t *testing.T) {
	f := newFixture(t, 10)
	query := f.findRemoteQuery()
	for id := range f.nodes {
		f.replaceDisk(id)
	}
	f.runRounds(200)
	require.Nil(t, f.fetchSegment(query))
}

func TestOneCallerDoesNotStarveTheOthers(t *testing.T) {
	f := newFixture(t, 10)
	f.hasOtherCallers = true
	query := f.findRemoteQuery()
	for _, node := range f.nodes {
		if file := node.service.env.store.findFile(query); file != nil { // Leaves 2% of the upload rate.
			host.Repeat(node.loop, time.Second, func() { node.service.server.reserveUpload(0, 0, 490_000) })
		}
	}
	node := f.nodes[0]
	host.Repeat(node.loop, time.Millisecond, func() {
		endTime := node.loop.Elapsed() + 10*time.Millisecond
		node.service.FetchSegment(Caller{ID: "flooder", HasLeft: func() bool { return node.loop.Elapsed() > endTime }}, query, func([]byte, error) {})
	})
	f.world.RunFor(5 * time.Second)
	for range 10 {
		_, err := f.fetchOnce(query)
		require.NoError(t, err)
		require.Less(t, len(node.service.fetcher.fetches["flooder"]), 20)
	}
}

// archiveLargeRemoteSegment returns the query for a segment of over 400 kB that validator 0 does not hold.
func (f *fixture) archiveLargeRemoteSegment() protocol.SegmentQuery {
	f.transferCount = 3000
	f.runRounds(1)
	f.transferCount = 0
	return f.findRemoteQuery()
}

func TestSingleCallerSkipsBusyHolders(t *testing.T) {
	const fetchCount = 60
	f := newFixture(t, 40)
	query := f.archiveLargeRemoteSegment()
	startTime := f.nodes[0].loop.Elapsed()
	for range fetchCount {
		_, err := f.fetchOnce(query)
		require.NoError(t, err)
	}
	require.Less(t, f.nodes[0].loop.Elapsed()-startTime, fetchCount*hedgeDelay/2)
}

// The holders upload a few such segments per second, so most requests get ResultBusy.
func TestAbandonedFetchesOfALargeSegmentDoNotStarveWaitingCallers(t *testing.T) {
	const readerCount = 30
	f := newFixture(t, 10)
	node, query := f.nodes[0], f.archiveLargeRemoteSegment()
	host.Repeat(node.loop, 10*time.Millisecond, func() {
		endTime := node.loop.Elapsed() + 10*time.Millisecond
		node.service.FetchSegment(Caller{ID: "flooder", HasLeft: func() bool { return node.loop.Elapsed() > endTime }}, query, func([]byte, error) {})
	})
	var fetchErrors []error
	for index := range readerCount {
		node.loop.After(5*time.Second+time.Duration(index)*700*time.Millisecond, func() {
			node.service.FetchSegment(Caller{ID: fmt.Sprint("reader ", index)}, query, func(data []byte, err error) {
				if fetchErrors = append(fetchErrors, err); err == nil {
					require.Greater(t, len(data), 400_000)
				}
			})
		})
	}
	require.True(t, f.world.RunUntil(func() bool { return len(fetchErrors) == readerCount }, time.Minute))
	require.NoError(t, errors.Join(fetchErrors...))
}

func TestHeightSetMatchesItsModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		var ranges [2][]heightRange
		for range 8 {
			side, first := random.IntN(2), protocol.Height(1+random.IntN(40))
			ranges[side] = append(ranges[side], heightRange{first, first + protocol.Height(random.IntN(12)) - 1})
		}
		difference := newHeightSet(ranges[0]).subtractSet(newHeightSet(ranges[1]))
		for height := range protocol.Height(60) {
			covers := func(r heightRange) bool { return r.first <= height && height <= r.last }
			require.Equal(t, slices.ContainsFunc(ranges[0], covers) && !slices.ContainsFunc(ranges[1], covers), difference.hasHeight(height))
		}
	}
}

func TestLowerLimitFreesTheDiskBeforeTheFirstRootBlock(t *testing.T) {
	f := newFixture(t, 10)
	f.runRounds(200)
	f.nodes[1].maxBytes = 1
	f.cutPower(1)
	names, err := f.nodes[1].fs.List(segmentDirectory)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestLastBlocksBeforeALongOutageAreArchived(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, hasPowerLoss := range map[string]bool{"stalled shards": false, "power loss": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			f.runRounds(writeBlocks*3 + writeBlocks/2)
			f.isStalled = true
			if hasPowerLoss {
				for id := range f.nodes {
					f.cutPower(id)
				}
			}
			f.runRounds(400)
			if !hasPowerLoss {
				for id := range f.nodes {
					f.cutPower(id)
				}
				f.runRounds(1)
				f.requireHistory()
			}
			f.isStalled = false
			f.runRounds(200)
			f.requireDurableHistory()
		})
	}
}

// A closed shard gets no further block, and no validator opens it to report its blocks again.
func TestLastBlocksOfAClosedShardAreArchivedAfterARestart(t *testing.T) {
	f := newFixture(t, 10)
	f.runRounds(writeBlocks + writeBlocks/2)
	f.isStalled = true
	for _, record := range f.chain.State.Shards {
		record.Checkpoints = []*protocol.ShardHeader{record.Head} // As the root chain does when it closes a shard.
	}
	for id := range f.nodes {
		f.cutPower(id)
	}
	f.runRounds(40)
	f.requireHistory()
}

// The soak's max_growth, applied to every file of the archive once that has filled for protocol.HistoryRetention.
func TestDiskUseLevelsOffAfterTheRetentionPeriod(t *testing.T) {
	longtest.SkipIfShort(t)
	const maxGrowth, quarterStepCount, stepRoundCount = 1.1, 30, 16
	f := newFixture(t, 10)
	var sums, maxima [4]float64
	for step := range 4 * quarterStepCount {
		f.world.RunFor(time.Hour)
		f.runRound(time.Hour)
		f.runRounds(stepRoundCount)
		var maxSize float64
		for _, node := range f.nodes {
			size := float64(node.fs.GetUsage().ByteCount)
			sums[step/quarterStepCount], maxSize = sums[step/quarterStepCount]+size, max(maxSize, size)
		}
		maxima[step/quarterStepCount] += maxSize
	}
	require.Positive(t, sums[1])
	require.LessOrEqual(t, sums[3], maxGrowth*sums[1])
	require.LessOrEqual(t, maxima[3], maxGrowth*maxima[1])
}

func (f *fixture) requireCompletion(id int) {
	for roundCount := 0; !f.nodes[id].service.isComplete; roundCount++ {
		require.Less(f.t, roundCount, 500, "validator %d has the gaps %v", id, f.nodes[id].service.refiller.retries)
		f.runRounds(1)
	}
}

// requireNoFileInGaps requires that no validator has a block that validator refillingID still lacks.
func (f *fixture) requireNoFileInGaps(refillingID int) {
	for _, missing := range f.nodes[refillingID].service.refiller.listGaps() {
		for height := missing.first; height <= missing.last; height++ {
			for id, node := range f.nodes {
				require.Nil(f.t, node.service.env.store.findFile(protocol.SegmentQuery{Shard: missing.shard, Height: height}), "validator %d", id)
			}
		}
	}
}

func TestArchiveCompletesWithoutBlocksThatNoHolderHas(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"restart after pruning":  func(f *fixture) { f.cutPower(0) },
		"new disk after pruning": func(f *fixture) { f.replaceDisk(0) },
		"loss of every disk": func(f *fixture) {
			for id := range f.nodes {
				f.replaceDisk(id)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			for id, node := range f.nodes {
				node.maxBytes = 40 << 10
				f.cutPower(id)
			}
			f.runRounds(600)
			f.nodes[0].maxBytes = 0
			injectFault(f)
			f.requireCompletion(0)
			f.requireNoFileInGaps(0)
		})
	}
}

func TestArchiveIsIncompleteWhileTheLastHolderIsSilent(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, losesHolderSets := range map[string]bool{"segments": false, "holder sets": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			f.runRounds(300)
			directory := f.nodes[0].service.env.directory
			shard := slices.IndexFunc(directory.sets, func(sets holderSets) bool { return directory.hasSelf(sets[0]) })
			holders := directory.sets[shard][0].holders
			lastHolder := f.nodes[holders[slices.IndexFunc(holders, func(id protocol.ValidatorID) bool { return id != 0 && id%2 == 0 })]]
			lastHolder.Pause()
			for id, node := range f.nodes {
				if node != lastHolder && losesHolderSets {
					f.replaceDisk(id)
				} else if node != lastHolder {
					require.NoError(t, node.fs.Remove(segmentDirectory))
					require.NoError(t, node.fs.SyncDirectory(DirectoryName))
					f.cutPower(id)
				}
			}
			f.runRounds(300)
			require.False(t, f.nodes[0].service.isComplete)
			lastHolder.Resume()
			f.runRounds(3000)
			require.True(t, f.nodes[0].service.isComplete)
			require.NotNil(t, f.nodes[0].service.env.store.findFile(protocol.SegmentQuery{Shard: protocol.ShardID(shard), Height: 1}))
		})
	}
}

func TestFloodingValidatorsDoNotStarveAnotherRequester(t *testing.T) {
	f := newFixture(t, 20)
	query := f.findRemoteQuery()
	for _, node := range f.nodes {
		host.Repeat(node.loop, time.Millisecond, func() {
			for flooder := range protocol.ValidatorID(4) {
				node.service.server.reserveUpload(1+flooder, 1+flooder, 200_000)
			}
		})
	}
	f.world.RunFor(5 * time.Second)
	for range 10 {
		_, err := f.fetchOnce(query)
		require.NoError(t, err)
	}
}

// exitHolders stops the first holders of shard after the epoch that follows their exit requests.
func (f *fixture) exitHolders(shard protocol.ShardID) {
	holders := f.nodes[0].service.env.directory.sets[shard][0].holders
	for _, id := range holders {
		f.chain.State.Validators[id].Membership.IsExitRequested = true
	}
	for lastEpoch := f.chain.State.Epoch + 1; f.chain.State.Epoch <= lastEpoch; {
		f.runRounds(1)
	}
	for _, id := range holders {
		f.nodes[id].Crash()
	}
}

func TestHistorySurvivesTheExitOfAllItsHolders(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 10)
	query := f.findRemoteQuery()
	f.runRounds(200)
	f.exitHolders(query.Shard)
	f.requireHistory()
}

// listValidatorsWithFile returns the validators without an exit request that have a segment file for query.
func (f *fixture) listValidatorsWithFile(query protocol.SegmentQuery) (ids []protocol.ValidatorID) {
	for id, node := range f.nodes {
		if !f.chain.State.Validators[id].Membership.IsExitRequested && node.service.env.store.findFile(query) != nil {
			ids = append(ids, protocol.ValidatorID(id))
		}
	}
	return ids
}

func TestEachExitingHolderIsReplaced(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, exitCount := range []int{1, 4, 5} {
		t.Run(strconv.Itoa(exitCount), func(t *testing.T) {
			f := newFixture(t, 10)
			f.allowsDirectResponses = true
			query := f.findRemoteQuery()
			candidates := map[protocol.ValidatorID]bool{} // Only a validator that has had a seat in the shard takes a copy.
			runRounds := func(count int) {
				for range count {
					for _, id := range f.chain.State.Shards[query.Shard].Term.Committee.Members {
						candidates[id] = true
					}
					f.runRounds(1)
				}
			}
			runRounds(1500)
			holders := f.listValidatorsWithFile(query)
			require.Len(t, holders, 5)
			for _, id := range holders[:exitCount] {
				f.chain.State.Validators[id].Membership.IsExitRequested = true
			}
			runRounds(300)
			require.GreaterOrEqual(t, len(candidates), 9)
			require.Len(t, f.listValidatorsWithFile(query), min(len(candidates)-exitCount, 5))
		})
	}
}

func TestExitedCopierSuppliesTheLastCopy(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 10)
	f.allowsDirectResponses = true
	query := f.findRemoteQuery()
	f.runRounds(1500)
	holders := f.listValidatorsWithFile(query)
	for _, id := range holders[:2] {
		f.chain.State.Validators[id].Membership.IsExitRequested = true
	}
	f.runRounds(300)
	nextHolders := f.nodes[0].service.env.directory.sets[query.Shard][1].holders
	copiers := slices.DeleteFunc(f.listValidatorsWithFile(query), func(id protocol.ValidatorID) bool {
		return slices.Contains(holders, id) || slices.Contains(nextHolders, id)
	})
	require.NotEmpty(t, copiers)
	membership := &f.chain.State.Validators[copiers[0]].Membership
	membership.IsExitRequested, membership.Status = true, rootchain.Exited
	for id, node := range f.nodes {
		if node.ID() != copiers[0] {
			require.NoError(t, node.fs.Remove(segmentDirectory))
			require.NoError(t, node.fs.SyncDirectory(DirectoryName))
			f.cutPower(id)
		}
	}
	f.runRounds(600)
	require.Len(t, f.listValidatorsWithFile(query), len(holders))
}

// newRotatingDirectory returns a directory in which validators e to e+setSize-1 hold the 1,000 blocks of epoch e.
func newRotatingDirectory(setCount, setSize int) *directory {
	d := &directory{sets: make([]holderSets, 1), root: &rootchain.State{Validators: make([]rootchain.Validator, setCount+setSize-1)}}
	d.Loop = hosttest.NewWorld(1).StartNode(0).NewLoop()
	var ids []protocol.ValidatorID
	for id := range d.root.Validators {
		d.root.Validators[id].Membership.Status, ids = rootchain.Seated, append(ids, protocol.ValidatorID(id))
	}
	for epoch := range setCount {
		d.putSet(holderSet{epoch: protocol.Epoch(epoch), headHeight: protocol.Height(1000 * epoch), holders: ids[epoch : epoch+setSize]})
	}
	return d
}

func TestSuccessiveExitsKeepTheCopyCount(t *testing.T) {
	const setCount, setSize = 12, 4
	d := newRotatingDirectory(setCount, setSize)
	for exitedID := range setCount - 1 {
		d.root.Validators[exitedID].Membership.Status = rootchain.Exited
		var copyCount int
		for id := exitedID + 1; id < len(d.root.Validators); id++ {
			if d.Self = protocol.ValidatorID(id); d.listOwnHeights(0, 0).hasHeight(1) {
				copyCount++
				require.Contains(t, d.listHolders(protocol.SegmentQuery{Height: 1})[:setSize], d.Self)
			}
		}
		require.Equal(t, setSize, copyCount, "after the exit of validator %d", exitedID)
	}
}

func TestLookupIncludesExitedCopiers(t *testing.T) {
	const setCount = 12
	d := newRotatingDirectory(setCount, 4)
	var copiers []protocol.ValidatorID
	for exitedID := range setCount {
		d.root.Validators[exitedID].Membership.Status = rootchain.Exited
		for id := range d.root.Validators {
			if d.Self = protocol.ValidatorID(id); d.listOwnHeights(0, 0).hasHeight(1) && !slices.Contains(copiers, d.Self) {
				copiers = append(copiers, d.Self)
			}
		}
		require.Subset(t, d.listHolders(protocol.SegmentQuery{Height: 1}), copiers, "after the exit of validator %d", exitedID)
	}
}

func TestReferralsFitInAResponseAfterManyExits(t *testing.T) {
	const exitCount = 3 * holderCount
	d := newRotatingDirectory(exitCount+1, holderCount)
	for id := range exitCount {
		d.root.Validators[id].Membership.Status = rootchain.Exited
	}
	referrals := d.listReferrals(protocol.SegmentQuery{Height: 1})
	require.Len(t, referrals, maxReferrals)
	require.Subset(t, referrals, d.sets[0][exitCount].holders)
}

func TestArchiveIsIncompleteWhileStateSyncMaySkipBlocks(t *testing.T) {
	for name, isLight := range map[string]bool{"caught up": false, "light": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			f.runRounds(100)
			f.isReported = func(*protocol.ShardHeader) bool { return false }
			f.replaceDisk(0)
			f.runRounds(100)
			require.False(t, f.nodes[0].service.isComplete)
			if isLight {
				for shard := range protocol.ShardID(shardCount) {
					f.nodes[0].service.ObserveLight(shard, true)
				}
			} else {
				f.isReported = nil
			}
			f.requireCompletion(0)
			require.Empty(t, f.nodes[0].service.refiller.listGaps())
		})
	}
}
