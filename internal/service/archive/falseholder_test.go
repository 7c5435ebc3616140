package archive

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// deleteRemoteBlock returns the query for a block that no holder has any more.
func (f *fixture) deleteRemoteBlock() protocol.SegmentQuery {
	query := f.findRemoteQuery()
	for id := range f.nodes {
		f.replaceDisk(id)
	}
	f.runRounds(200)
	require.Nil(f.t, f.fetchSegment(query))
	return query
}

func TestLostBlockIsPrunedDespiteOneFalseHolder(t *testing.T) {
	f := newFixture(t, 10)
	query := f.deleteRemoteBlock()
	f.nodes[2].isClaimingSegments = true
	for range 32 {
		_, err := f.fetchOnce(query)
		require.ErrorIs(t, err, ErrNotFound)
	}
}

func TestFetchContinuesAfterAFalseSegment(t *testing.T) {
	f := newFixture(t, 10)
	query := f.findRemoteQuery()
	for _, id := range f.nodes[0].service.env.directory.listHolders(query)[:2] {
		f.nodes[id].isClaimingSegments = true
	}
	for range 32 {
		data, err := f.fetchOnce(query)
		require.NoError(t, err)
		_, err = decodeAnswer(query, data)
		require.NoError(t, err)
	}
}

func TestLostBlockIsPrunedDespiteOneHolderThatClaimsToBeBusy(t *testing.T) {
	f := newFixture(t, 10)
	query := f.deleteRemoteBlock()
	f.nodes[2].editMessage = func(message host.Message) {
		if response, isResponse := message.(*Response); isResponse {
			*response = Response{Envelope: response.Envelope, Result: ResultBusy}
		}
	}
	_, err := f.fetchOnce(query)
	knownbug.Expect(t, "merchant-6", knownbug.Checks{
		Fixed: func(t testing.TB) { require.ErrorIs(t, err, ErrNotFound) },
		Bound: func(t testing.TB) {
			require.ErrorIs(t, err, ErrUnavailable)
			require.ErrorContains(t, err, "validators [2]")
		},
	})
}

// claimEmptyHistory makes a HolderResponse say that no block precedes any requested epoch.
func claimEmptyHistory(message host.Message) {
	if response, isResponse := message.(*HolderResponse); isResponse {
		response.Sets = nil
		for shard := range protocol.ShardID(shardCount) {
			for epoch := response.Request.FirstEpoch; epoch <= response.Request.LastEpoch; epoch++ {
				response.Sets = append(response.Sets, holderSet{shard: shard, epoch: epoch})
			}
		}
	}
}

// listArchivedQueries returns a query for each block that validator id must hold, and has in a file.
func (f *fixture) listArchivedQueries(id int) (queries []protocol.SegmentQuery) {
	env := f.nodes[id].service.env
	for shard := range protocol.ShardID(shardCount) {
		ownHeights := env.directory.listOwnHeights(shard, env.retentionTime)
		for _, block := range f.blocks[shard] {
			if query := (protocol.SegmentQuery{Shard: shard, Height: block.Header.Height}); ownHeights.hasHeight(query.Height) && env.store.findFile(query) != nil {
				queries = append(queries, query)
			}
		}
	}
	return queries
}

func (f *fixture) requireFiles(id int, queries []protocol.SegmentQuery) {
	for _, query := range queries {
		require.NotNil(f.t, f.nodes[id].service.env.store.findFile(query), "validator %d lacks %s", id, query)
	}
}

func TestOnePeerDoesNotDecideAHolderSetWhileOthersAreSilent(t *testing.T) {
	f := newFixture(t, 20)
	f.runRounds(300)
	expected := f.listArchivedQueries(0)
	require.NotEmpty(t, expected)
	f.nodes[2].editMessage = claimEmptyHistory
	pausedIDs := []int{4, 6, 8, 10}
	for _, id := range pausedIDs {
		f.nodes[id].Pause()
	}
	for _, id := range []int{0, 12, 14, 16, 18} {
		f.replaceDisk(id)
	}
	f.runRounds(8)
	for _, id := range pausedIDs {
		f.nodes[id].Resume()
	}
	f.requireCompletion(0)
	f.requireFiles(0, expected)
}

func TestFifthWithPeerAddressesDoesNotDecideAHolderSet(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, validatorCount := range []int{10, 200} {
		t.Run(strconv.Itoa(validatorCount), func(t *testing.T) {
			f := newFixture(t, validatorCount)
			f.runRounds(300)
			faultyCount := validatorCount / 5
			for index := range faultyCount {
				f.nodes[2*index].editMessage = claimEmptyHistory
			}
			for index := faultyCount; index < min(validatorCount/2, faultyCount+20); index++ {
				expected := f.listArchivedQueries(2 * index)
				f.replaceDisk(2 * index)
				f.requireCompletion(2 * index)
				f.requireFiles(2*index, expected)
				require.Equal(t, f.nodes[1].service.env.directory.sets[0][0], f.nodes[2*index].service.env.directory.sets[0][0])
			}
		})
	}
}

// buildOverlappingSegment returns the longest valid segment that starts at height.
func (f *fixture) buildOverlappingSegment(shard protocol.ShardID, height protocol.Height) *protocol.Segment {
	blocks := f.blocks[shard]
	lastHeight := min(height+protocol.MaxSegmentBlocks-1, protocol.Height(len(blocks)))
	final, found := f.chain.Updates[lastHeight].ProveHeader(shard, lastHeight)
	require.True(f.t, found)
	segment := &protocol.Segment{Blocks: blocks[height-1 : lastHeight], Proof: protocol.BlockProof{Final: *final}}
	if height > 1 {
		segment.Parent = &blocks[height-2].Header
	}
	return segment
}

func TestOverlappingSegmentsDoNotDisplaceOlderBlocks(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 10)
	f.transferCount = 50
	f.runRounds(600)
	expected := f.listArchivedQueries(0)
	var overlapCount int
	for _, id := range []int{2, 4} {
		f.nodes[id].editMessage = func(message host.Message) {
			if response, isResponse := message.(*Response); isResponse && response.Result == ResultSegment {
				if sent := f.nodes[0].service.fetcher.attempts[response.Envelope]; sent != nil && sent.query.Height > 0 {
					response.Segment = codec.Encode(f.buildOverlappingSegment(sent.query.Shard, sent.query.Height))
					overlapCount++
				}
			}
		}
	}
	f.transferCount, f.nodes[0].maxBytes = 0, f.nodes[0].service.env.store.byteCount*11/10
	f.replaceDisk(0)
	f.requireCompletion(0)
	require.Positive(t, overlapCount)
	f.requireFiles(0, expected)
	f.requireHistory()
}

func TestHolderThatClaimsPrunedBlocksIsNamedAndHidesNoOtherBlock(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, result := range map[string]Result{"pending": ResultPending, "busy": ResultBusy} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			for id, node := range f.nodes {
				node.maxBytes = 40 << 10
				f.cutPower(id)
			}
			f.runRounds(600)
			query := protocol.SegmentQuery{Height: 1}
			directory := f.nodes[0].service.env.directory
			if !directory.hasSelf(directory.sets[0][0]) {
				query.Shard = 1
			}
			faultyID := slices.Max(directory.sets[query.Shard][0].holders)
			f.nodes[faultyID].editMessage = func(message host.Message) {
				if response, isResponse := message.(*Response); isResponse && response.Envelope.Holder == faultyID && response.Result == ResultMissing {
					response.Result = result
				}
			}
			for id, node := range f.nodes {
				node.maxBytes = 0
				f.cutPower(id)
			}
			f.replaceDisk(0)
			f.runRounds(1000)
			f.requireNoFileInGaps(0)
			_, err := f.fetchOnce(query)
			require.ErrorContains(t, err, fmt.Sprintf("validators [%d]", faultyID))
			knownbug.Expect(t, "merchant-6", knownbug.Checks{
				Fixed: func(t testing.TB) { require.True(t, f.nodes[0].service.isComplete) },
				Bound: func(t testing.TB) {
					f.nodes[faultyID].editMessage = nil
					f.runRounds(probeCount << maxRetryDoublings) // One attempt at each probe, after the longest delay.
					require.True(t, f.nodes[0].service.isComplete, "once the claim has ended")
				},
			})
		})
	}
}

// editSegments makes validator id apply edit to each segment that it sends.
func (f *fixture) editSegments(id protocol.ValidatorID, edit func(*protocol.Segment)) {
	f.nodes[id].editMessage = func(message host.Message) {
		if response, isResponse := message.(*Response); isResponse && response.Result == ResultSegment {
			segment := new(protocol.Segment)
			require.NoError(f.t, codec.Decode(response.Segment, segment))
			edit(segment)
			response.Segment = codec.Encode(segment)
		}
	}
}

// unseatOtherHolders returns the only validator with the block of query that keeps its seat, and so is asked first.
func (f *fixture) unseatOtherHolders(query protocol.SegmentQuery) protocol.ValidatorID {
	seated := f.nodes[0].service.env.directory.sets[query.Shard][0].holders[0]
	for _, id := range f.listValidatorsWithFile(query) {
		if id != seated {
			f.endSeats(id)
		}
	}
	return seated
}

func TestFetchReachesExitedHoldersAfterAnInvalidRootProof(t *testing.T) {
	f := newFixture(t, 20)
	query := f.findRemoteQuery()
	cheater := f.unseatOtherHolders(query)
	for _, edit := range []func(*protocol.Segment){
		func(segment *protocol.Segment) { segment.Proof.Final.Root.Header.View++ },
		func(segment *protocol.Segment) { segment.Proof.Final.Root.Header.Epoch += 1000 },
	} {
		f.editSegments(cheater, edit)
		data, err := f.fetchOnce(query)
		require.NoError(t, err)
		segment, err := decodeAnswer(query, data)
		require.NoError(t, err)
		require.NoError(t, f.verifyRootProof(&segment.Proof.Final.Root))
	}
}

func TestBlockWithAnUnknownRootCommitteeIsNotPruned(t *testing.T) {
	f := newFixture(t, 10)
	query := f.findRemoteQuery()
	f.nodes[0].service.env.VerifyRootProof = func(*protocol.RootProof) error { return errors.New("the root committee is unknown") }
	_, err := f.fetchOnce(query)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestCopyReachesExitedHoldersAfterAnUnstorableSegment(t *testing.T) {
	f := newFixture(t, 20)
	query := f.findRemoteQuery()
	query.Height = 3
	f.editSegments(f.unseatOtherHolders(query), func(segment *protocol.Segment) {
		segment.Parent, segment.Blocks = nil, segment.Blocks[query.Height-min(query.Height, segment.Blocks[0].Header.Height):]
	})
	node := f.nodes[0]
	require.Nil(t, node.service.env.store.findFile(query))
	node.loop.Post(func() { node.service.refiller.refillGap(gap{query.Shard, heightRange{query.Height, query.Height}}) })
	f.world.RunFor(fetchTimeout)
	require.NotNil(t, node.service.env.store.findFile(query))
}

func TestFetchReachesExitedHoldersAfterFalseAnnouncements(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 60)
	query := f.findRemoteQuery()
	f.runRounds(1500)
	leavers := f.listValidatorsWithFile(query)
	f.endSeats(leavers...)
	seated := slices.DeleteFunc(f.nodes[0].service.env.directory.listSeatedHolders(query), func(id protocol.ValidatorID) bool { return id == 0 })
	for _, id := range seated[:(len(f.nodes)-len(leavers))/5] {
		f.nodes[id].editMessage = func(message host.Message) {
			if response, isResponse := message.(*Response); isResponse {
				response.Result, response.Segment = ResultSending, nil
			}
		}
	}
	for range 20 {
		_, err := f.fetchOnce(query)
		require.NoError(t, err)
	}
}
