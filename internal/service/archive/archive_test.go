package archive

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

const shardCount = 2

// fixture runs archives on a scripted root chain, with one block of each shard in each round.
type fixture struct {
	t      *testing.T
	world  *hosttest.World
	chain  *rootchaintest.Chain
	blocks [shardCount][]*protocol.ShardBlock // By height - 1.
	nodes  []*testNode
	// isReported, if set, selects the stored blocks that a shard reports to the archive.
	isReported func(*protocol.ShardHeader) bool
	// editUpdate, if set, changes each root update before the nodes receive it.
	editUpdate func(*rootchain.Update)
	// isStalled keeps every shard from producing blocks.
	isStalled bool
	// transferCount is the number of transfers in each new block.
	transferCount int
	// allowsDirectResponses delivers a response to an outbound-only requester without a relay.
	allowsDirectResponses bool
	// hasOtherCallers permits open attempts of other callers after fetchOnce.
	hasOtherCallers bool
}

type testNode struct {
	*hosttest.Node
	loop     host.Host
	service  *Service
	fs       *storagetest.MemoryFS
	signer   *voting.Signer
	maxBytes uint64
	isLying  bool
	// isForging makes the node serve segments whose root proof has an invalid certificate.
	isForging bool
	// isClaimingSegments makes the node answer every request with an undecodable segment.
	isClaimingSegments bool
	// editMessage, if set, changes each message that the node sends.
	editMessage func(host.Message)
	// stored models the block store, which deletes each block as soon as isRetained permits.
	stored     [shardCount]map[protocol.Height]bool
	isRetained [shardCount]func(protocol.Height) bool
}

// lyingHost denies segments with false referrals, or sends garbage.
type lyingHost struct {
	host.Host
	node *testNode
}

func (h lyingHost) Send(message host.Message, peers ...protocol.ValidatorID) {
	if response, isResponse := message.(*Response); isResponse && h.node.isLying {
		result := Result(h.Random().IntN(int(ResultPending) + 1))
		message = &Response{Envelope: response.Envelope, Result: result, Holders: []protocol.ValidatorID{0, 60000}, Segment: []byte{1}}
	}
	if response, isResponse := message.(*Response); isResponse && h.node.isClaimingSegments {
		message = &Response{Envelope: response.Envelope, Result: ResultSegment, Segment: []byte{1}}
	}
	if response, isResponse := message.(*Response); isResponse && h.node.isForging && response.Result == ResultSegment {
		var segment protocol.Segment
		if codec.Decode(response.Segment, &segment) == nil {
			segment.Proof.Final.Root.Header.View++
			response.Segment = codec.Encode(&segment)
		}
	}
	if response, isResponse := message.(*HolderResponse); isResponse && (h.node.isLying || h.node.isForging) {
		for index := range response.Sets {
			response.Sets[index].holders = []protocol.ValidatorID{h.node.ID()}
		}
	}
	if h.node.editMessage != nil {
		h.node.editMessage(message)
	}
	h.Host.Send(message, peers...)
}

// newFixture gives the validators with odd IDs no peer address. Peers reach them only as their relays.
func newFixture(t *testing.T, validatorCount int) *fixture {
	t.Parallel()
	development, err := genesis.NewDevelopment(genesis.Options{
		ValidatorCount: validatorCount, AccountCount: 1, Timestamp: hosttest.StartTime,
		Parameters: protocol.DefaultParameters(validatorCount, shardCount, 20*time.Second),
		GetAddresses: func(id protocol.ValidatorID) (peerAddress, apiURL string) {
			return []string{genesis.FormatSimulatedAddress(id), ""}[id%2], ""
		},
	})
	require.NoError(t, err)
	signers := &rootchaintest.Network{Genesis: development.Genesis, BLS: cryptotest.NewFastBLS()}
	f := &fixture{t: t, world: hosttest.NewWorld(1)}
	for id, secrets := range development.Keys {
		signer := voting.NewSigner(signers.BLS, development.Genesis.NetworkID(), protocol.ValidatorID(id), secrets.Identity, secrets.Voting)
		signers.VotingKeys, f.nodes = append(signers.VotingKeys, secrets.Voting), append(f.nodes, &testNode{fs: storagetest.NewMemoryFS(), signer: signer})
	}
	f.chain = rootchaintest.NewChain(signers)
	f.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		isResponse := f.allowsDirectResponses && (packet.Kind == kindResponse || packet.Kind == kindHolderResponse) // It uses the request's connection.
		if packet.To%2 == 1 && !isResponse && !slices.Contains(selectRelays(f.chain.State, packet.To), packet.From) {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	for id := range f.nodes {
		f.startNode(id)
	}
	return f
}

func (f *fixture) startNode(id int) {
	node := f.nodes[id]
	node.Node = f.world.StartNode(protocol.ValidatorID(id))
	node.loop = lyingHost{node.NewLoop(), node}
	var err error
	node.service, err = New(Config{
		Loop: node.loop, FS: node.fs, Self: node.ID(), Parameters: f.chain.State.Parameters, MaxBytes: node.maxBytes,
		RetainBlocks: func(shard protocol.ShardID, isRetained func(protocol.Height) bool, _ uint64) {
			node.isRetained[shard] = isRetained
		},
		ReadAncestors: func(child *protocol.ShardHeader, maxCount, _ int, done func(*protocol.ShardHeader, []*protocol.ShardBlock)) {
			first, stored, blocks := child.Height, node.stored[child.Shard], f.blocks[child.Shard]
			for stored[first-1] && int(child.Height-first) < maxCount {
				first--
			}
			var parent *protocol.ShardHeader
			if stored[first-1] {
				parent = &blocks[first-2].Header
			}
			done(parent, blocks[first-1:child.Height-1])
		},
		VerifyRootProof:  f.verifyRootProof,
		SignConfirmation: node.signer.SignArchiveConfirmation,
	})
	require.NoError(f.t, err)
}

func (f *fixture) verifyRootProof(proof *protocol.RootProof) error {
	parent := f.chain.Updates[proof.Header.Height-1].State
	return proof.Verify(f.chain.BLS, parent.Network, parent.Assignment.Root)
}

func (f *fixture) replaceDisk(id int) {
	f.nodes[id].fs, f.nodes[id].stored = storagetest.NewMemoryFS(), [shardCount]map[protocol.Height]bool{}
	f.cutPower(id)
}

func (f *fixture) cutPower(id int) {
	f.nodes[id].Crash()
	f.nodes[id].fs.Crash(f.world.Random())
	f.startNode(id)
}

func (f *fixture) runRounds(count int) {
	for range count {
		f.runRound(f.chain.State.Parameters.RootInterval)
	}
}

func (f *fixture) runRound(rootTimeStep time.Duration) {
	root := f.chain.State
	var body protocol.RootBody
	for shard, record := range root.Shards {
		if f.isStalled {
			break
		}
		block := &protocol.ShardBlock{Header: *record.Head}
		header := &block.Header
		header.Epoch, header.Term, header.Closing = record.Term.Epoch, record.Term.Number, record.IsHandoverDue
		header.Height, header.Parent, header.RootHeight, header.RootID, header.Timestamp = header.Height+1, record.HeadHash, root.Height, root.GetRootID(), root.Timestamp
		header.TransferCount = uint32(f.transferCount)
		block.Body.Transfers, block.Body.Debits = slices.Repeat([]*protocol.Transfer{{Payments: []protocol.Payment{{Amount: 1}}}}, f.transferCount), make([]protocol.Debit, f.transferCount)
		header.PayloadRoot, header.PayloadSize = block.Body.ComputeHashAndSize()
		f.blocks[shard], body.Headers = append(f.blocks[shard], block), append(body.Headers, f.chain.Certify(header))
		if root.NextAssignment != nil {
			body.Ready = append(body.Ready, f.chain.SignReady(header.Shard))
		}
	}
	if root.NextAssignment == nil {
		body.Seed = f.chain.SignSeed(root.Epoch + 1)
	}
	update := f.chain.CommitAt(root.Timestamp.Add(rootTimeStep), &body)
	require.Len(f.t, update.Block.Body.Headers, len(body.Headers))
	if f.editUpdate != nil {
		f.editUpdate(update)
	}
	for _, node := range f.nodes {
		node.loop.Post(func() {
			node.service.ObserveRoot(update)
			for shard, blocks := range f.blocks {
				if node.stored[shard] == nil {
					node.stored[shard] = map[protocol.Height]bool{}
				}
				if block := blocks[len(blocks)-1]; !f.isStalled && root.Shards[shard].Term.Committee.HasMember(node.ID()) {
					if node.stored[shard][block.Header.Height] = true; f.isReported == nil || f.isReported(&block.Header) {
						node.service.ObserveFinal(&block.Header, block)
					}
				}
				maps.DeleteFunc(node.stored[shard], func(height protocol.Height, _ bool) bool { return !node.isRetained[shard](height) })
			}
		})
	}
	f.world.RunFor(root.Parameters.RootInterval)
}

// fetchOnce asks validator 0.
func (f *fixture) fetchOnce(query protocol.SegmentQuery) (data []byte, err error) {
	var isDone bool
	f.nodes[0].loop.Post(func() {
		f.nodes[0].service.FetchSegment(Caller{ID: "client"}, query, func(fetched []byte, fetchErr error) { isDone, data, err = true, fetched, fetchErr })
	})
	require.True(f.t, f.world.RunUntil(func() bool { return isDone }, time.Minute))
	for _, open := range f.nodes[0].service.fetcher.attempts {
		require.True(f.t, f.hasOtherCallers, "an attempt of caller %q is still open", open.caller.ID)
		require.NotEqual(f.t, "client", open.caller.ID)
	}
	return data, err
}

// fetchSegment asks as a client does: again after an invalid answer. It returns nil after ErrNotFound.
func (f *fixture) fetchSegment(query protocol.SegmentQuery) *protocol.Segment {
	for range 32 {
		data, err := f.fetchOnce(query)
		if errors.Is(err, ErrNotFound) {
			return nil
		}
		if segment := new(protocol.Segment); cmp.Or(err, codec.Decode(data, segment)) == nil {
			require.NoError(f.t, cmp.Or(segment.VerifyBlocks(), segment.Proof.Final.VerifyInclusion(), f.verifyRootProof(&segment.Proof.Final.Root)))
			require.True(f.t, query.MatchesRange(segment.GetRange()))
			return segment
		}
	}
	require.FailNow(f.t, "no segment and no ErrNotFound in 32 fetches", query.String())
	return nil
}

// requireHistory fetches every final block by height and by time.
func (f *fixture) requireHistory() {
	for _, blocks := range f.blocks {
		for _, block := range blocks {
			header := &block.Header
			for _, query := range []protocol.SegmentQuery{{Shard: header.Shard, Height: header.Height}, {Shard: header.Shard, Timestamp: header.Timestamp - 1}} {
				require.NotNil(f.t, f.fetchSegment(query), query.String())
			}
			if int(header.Height) < len(blocks) {
				require.NotNil(f.t, f.fetchSegment(protocol.SegmentQuery{Shard: header.Shard, Timestamp: header.Timestamp}))
			}
		}
	}
}

func TestHistorySurvivesReshufflesWithHalfUnreachableAndAFifthFaulty(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, validatorCount := range []int{10, 20, 100} {
		t.Run(strconv.Itoa(validatorCount), func(t *testing.T) {
			f := newFixture(t, validatorCount)
			f.runRounds(600)
			require.Greater(t, int(f.chain.State.Epoch), 5)
			for index := range validatorCount / 5 { // All of them accept connections.
				if node := f.nodes[2+2*index]; index%2 == 0 {
					node.isLying = true
				} else {
					node.Crash()
				}
			}
			f.requireHistory()
		})
	}
}

func TestHolderWithoutAnAddressIsReachedThroughRelaysAndReferrals(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 20)
	f.runRounds(300)
	for id := 0; id < len(f.nodes); id += 2 {
		require.NoError(t, f.nodes[id].fs.Remove(segmentDirectory))
		require.NoError(t, f.nodes[id].fs.SyncDirectory("archive"))
		f.cutPower(id)
	}
	f.nodes[0].fs = storagetest.NewMemoryFS()
	f.cutPower(0)
	f.runRounds(1)
	f.requireHistory()
}

func TestPowerLossOfAllHoldersLosesNoBlock(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 80)
	for range 24 {
		f.runRounds(1 + f.world.Random().IntN(2*writeBlocks))
		for id := range f.nodes {
			f.cutPower(id)
		}
	}
	f.runRounds(overlapBlocks)
	f.requireHistory()
}

func TestDamagedSegmentIsFetchedFromAnotherHolder(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 10)
	f.runRounds(100)
	for _, name := range f.nodes[0].fs.ListFiles() {
		f.nodes[0].fs.FlipBit(name, 8*50)
	}
	f.cutPower(0)
	f.runRounds(1)
	f.requireHistory()
}

func TestDiskUseIsBoundedByBytesAndByRootTime(t *testing.T) {
	f := newFixture(t, 10)
	f.nodes[1].maxBytes = 40 << 10
	f.cutPower(1)
	f.runRounds(400)
	countSegments := func(id int) int {
		names, err := f.nodes[id].fs.List(segmentDirectory)
		require.NoError(t, err)
		return len(names)
	}
	require.Less(t, countSegments(1), countSegments(0)/2)
	require.Less(t, countSegments(0), 2*400/writeBlocks)

	oldest := protocol.SegmentQuery{Height: 1}
	for range 24 {
		f.skipTime(time.Hour)
	}
	require.NotNil(t, f.fetchSegment(oldest))
	f.world.RunFor(time.Hour)
	f.runRound(time.Hour)
	require.Nil(t, f.fetchSegment(oldest))
}

func TestLargeRunIsSplitIntoVerifiableSegments(t *testing.T) {
	run := new(protocol.Segment)
	for height := range protocol.Height(9) {
		block := &protocol.ShardBlock{Header: protocol.ShardHeader{Height: height + 1, Parent: run.Proof.Final.Header.Hash(), TransferCount: 3000}}
		block.Body.Transfers, block.Body.Debits = slices.Repeat([]*protocol.Transfer{{}}, 3000), make([]protocol.Debit, 3000)
		block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
		run.Blocks, run.Proof.Final.Header = append(run.Blocks, block), block.Header
	}
	var blocks []*protocol.ShardBlock
	for _, segment := range run.Split() {
		require.NoError(t, segment.VerifyBlocks())
		require.Less(t, codec.MeasureSize(segment), protocol.MaxSegmentPayload)
		blocks = append(blocks, segment.Blocks...)
	}
	require.True(t, slices.Equal(run.Blocks, blocks))
}

func FuzzRequest(f *testing.F) { codectest.Fuzz(f, &Request{Query: protocol.SegmentQuery{Height: 1}}) }

func FuzzResponse(f *testing.F) {
	codectest.Fuzz(f, &Response{Result: ResultSegment, Holders: []protocol.ValidatorID{1}, Segment: []byte{1}},
		&Response{Result: ResultArchived, Signature: [64]byte{1}})
}

func FuzzHolderResponse(f *testing.F) {
	codectest.Fuzz(f, &HolderResponse{Request: HolderRequest{1, 2}, Sets: holderSets{{epoch: 1, holders: []protocol.ValidatorID{1}}}})
}
