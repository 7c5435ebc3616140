package rootnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/protocol"
)

type poolFixture struct {
	*rootchaintest.Chain
	pool    *pool
	counter *cryptotest.CountingBLS
	leader  protocol.ValidatorID   // Of shard 0.
	others  []protocol.ValidatorID // The other members of shard 0.
}

func newPoolFixture() *poolFixture { return newPoolFixtureOf(newTestNetwork(1)) }

func newPoolFixtureOf(network *rootchaintest.Network) *poolFixture {
	f := &poolFixture{Chain: rootchaintest.NewChain(network)}
	f.counter = &cryptotest.CountingBLS{BLS: f.BLS}
	f.pool = newPool(f.counter, f.NewSigner(1), f.State, newHeaderCache(f.counter))
	term := f.State.Shards[0].Term
	f.leader = term.Leader
	f.others = slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == f.leader })
	return f
}

func newHeaderBody(headers ...*protocol.CertifiedHeader) *protocol.RootBody {
	return &protocol.RootBody{Headers: headers}
}

// commitCandidates finalizes a block of the pool's candidates, all of which must be valid.
func (f *poolFixture) commitCandidates(t *testing.T) protocol.RootBody {
	t.Helper()
	var candidates *protocol.RootBody
	block, state := f.pool.buildBlock(f.State, f.pool.collectCandidates(f.State, true), func(items *protocol.RootBody) (*protocol.RootBlock, *rootchain.State) {
		candidates = items
		return f.State.Build(1, 0, 0, items)
	})
	require.NoError(t, f.State.VerifySignatures(f.BLS, state.SelectSignedItems(block.Body)))
	update := f.Commit(candidates)
	f.pool.observeFinal(f.State)
	f.pool.headers.observeFinal(f.State)
	body := update.Block.Body
	if len(body.Headers) > 0 {
		body.Headers = f.State.ListRecordedHeaders(&body)
	}
	return body
}

func TestLeaderVerifiesOnlyTheHeadersOfTheLastBlockIntervalAhead(t *testing.T) {
	f := newPoolFixture()
	header, interval := f.State.GetHead(0), f.State.Parameters.BlockInterval
	for index, arrivalTime := range []time.Duration{interval / 2, interval * 3 / 2} {
		header = f.NewHeader(header)
		f.pool.addItems(f.leader, newHeaderBody(f.Certify(header)))
		f.pool.recordArrivals(f.leader, arrivalTime)
		for range 2 {
			f.pool.verifyLastHeaders(2 * interval)
		}
		require.Equal(t, index, f.counter.VerifyCount)
	}
	require.Len(t, f.commitCandidates(t).Headers, 2)
	require.Equal(t, 1, f.counter.VerifyCount)
}

func TestPoolVerifiesAHeaderOnceAndOnlyForAProposal(t *testing.T) {
	f := newPoolFixture()
	header := f.NewHeader(f.State.GetHead(0))
	f.pool.addItems(f.leader, newHeaderBody(f.Certify(header)))
	for _, id := range f.others {
		f.pool.addItems(id, newHeaderBody(f.Certify(header, f.others...)))
	}
	require.Zero(t, f.counter.VerifyCount)
	f.pool.collectCandidates(f.State, true)
	require.Len(t, f.commitCandidates(t).Headers, 1)
	require.Equal(t, 1, f.counter.VerifyCount)
	require.Empty(t, f.pool.inboxes)
	require.Empty(t, f.pool.headers.verified)
}

func TestPoolCannotBePoisonedOrFilledByOneSender(t *testing.T) {
	edits := map[string]func(forged *protocol.CertifiedHeader, index int){
		"invalid certificate": func(forged *protocol.CertifiedHeader, _ int) { forged.Certificate.Signature[0]++ },
		"invented heights":    func(forged *protocol.CertifiedHeader, index int) { forged.Header.Height += protocol.Height(index + 1) },
		"invented terms": func(forged *protocol.CertifiedHeader, index int) {
			forged.Header.Term += protocol.TermNumber(index + 1)
		},
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			f := newPoolFixture()
			valid := f.Certify(f.NewHeader(f.State.GetHead(0)))
			for index := range 1000 {
				forged := codec.Clone(valid)
				edit(forged, index)
				f.pool.addItems(0, newHeaderBody(forged))
				if held := f.pool.inboxes[0]; held != nil && index%100 == 99 {
					require.LessOrEqual(t, len(held.items.Headers), maxSenderItems)
					require.Empty(t, f.pool.collectCandidates(f.State, true).Headers)
				}
			}
			f.pool.addItems(1, newHeaderBody(valid))
			require.Equal(t, *newHeaderBody(valid), f.commitCandidates(t))
			require.LessOrEqual(t, f.counter.VerifyCount, 2)
		})
	}
}

func TestPoolProposesNoHeaderThatItsLeaderSentWithoutACertificate(t *testing.T) {
	f := newPoolFixture()
	valid := f.Certify(f.NewHeader(f.State.GetHead(0)))
	f.pool.addItems(f.leader, newHeaderBody(&protocol.CertifiedHeader{Header: valid.Header}))
	require.Empty(t, f.pool.collectCandidates(f.State, true).Headers)
	f.pool.addItems(f.others[0], newHeaderBody(valid))
	require.Equal(t, *newHeaderBody(valid), f.commitCandidates(t))
}

// certifyChain returns count headers of shard 0 that extend its head.
func (f *poolFixture) certifyChain(count int) (headers []*protocol.CertifiedHeader) {
	for parent := f.State.GetHead(0); len(headers) < count; parent = &headers[len(headers)-1].Header {
		headers = append(headers, f.Certify(f.NewHeader(parent)))
	}
	return headers
}

func TestBacklogCostsOneCheckForEachShard(t *testing.T) {
	f := newPoolFixture()
	headers := f.certifyChain(protocol.MaxPipelineDepth)
	f.pool.addItems(f.leader, newHeaderBody(headers...))
	for _, header := range headers {
		f.pool.addItems(f.others[0], newHeaderBody(codec.Clone(header)))
	}
	f.pool.prepareProposal()
	require.Len(t, f.commitCandidates(t).Headers, len(headers))
	require.Equal(t, 1, f.counter.VerifyCount)
}

func TestForgeriesOfAShardLeaderAreNotProposed(t *testing.T) {
	for name, forge := range map[string]func(*protocol.CertifiedHeader){
		"certificate": func(forged *protocol.CertifiedHeader) { forged.Certificate.Signature[0]++ },
		"signer count": func(forged *protocol.CertifiedHeader) {
			clear(forged.Certificate.Signers[1:])
			forged.Certificate.Signers[0] = 1
		},
		"claims":              func(forged *protocol.CertifiedHeader) { forged.Claims.Listed = []protocol.CreditClaim{{Source: 1}} },
		"state":               func(forged *protocol.CertifiedHeader) { forged.Header.StateRoot[0]++ },
		"inapplicable header": func(forged *protocol.CertifiedHeader) { forged.Header.Cursors[1]++ },
	} {
		f := newPoolFixture()
		valid := f.certifyChain(1)[0]
		forged := codec.Clone(valid)
		forge(forged)
		f.pool.addItems(f.leader, newHeaderBody(forged))
		f.pool.addItems(f.others[0], newHeaderBody(valid))
		require.Equal(t, *newHeaderBody(valid), f.commitCandidates(t), name)
		require.Empty(t, f.pool.inboxes, name)
	}
}

func TestPoolTakesTheHeaderOfASuccessor(t *testing.T) {
	f := newPoolFixture()
	f.pool.addItems(0, newHeaderBody(f.Certify(f.NewTakeoverHeader(0))))
	require.Len(t, f.commitCandidates(t).Headers, 1)
}

func TestUnboundedGrowthPoolDropsHeadersThatCannotBecomeFinal(t *testing.T) {
	for name, test := range map[string]struct {
		sender protocol.ValidatorID
		edit   func(*protocol.CertifiedHeader)
	}{
		"distant term": {0, func(h *protocol.CertifiedHeader) {
			h.Header.Term = protocol.NewTermNumber(rootchain.SuccessorCount+2, 0)
		}},
		"oversized cursors":     {0, func(h *protocol.CertifiedHeader) { h.Header.Cursors = make([]protocol.Position, protocol.MaxShards) }},
		"oversized claims":      {0, func(h *protocol.CertifiedHeader) { h.Claims.Listed = make([]protocol.CreditClaim, protocol.MaxShards) }},
		"sender without a seat": {testValidatorCount, func(*protocol.CertifiedHeader) {}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPoolFixture()
			header := f.Certify(f.NewHeader(f.State.GetHead(0)))
			test.edit(header)
			f.pool.addItems(test.sender, newHeaderBody(header))
			require.Empty(t, f.pool.inboxes)
		})
	}
}

func TestUnfairScoreOmittedVotesAreAggregated(t *testing.T) {
	f := newPoolFixture()
	f.Advance(f.State.Parameters.SampleInterval)
	voters, omitted := append([]protocol.ValidatorID{f.leader}, f.others[2:]...), f.others[:2]
	f.Commit(newHeaderBody(f.Certify(f.NewHeader(f.State.GetHead(0)), voters...)))
	f.pool.observeFinal(f.State)
	sample := &f.State.Shards[0].Samples[0]
	leaderReport := f.SignReport(sample, slices.Repeat([]uint16{5}, sample.Committee.Size()), voters...)
	f.pool.addItems(f.leader, &protocol.RootBody{Reports: []*protocol.VoteReport{leaderReport}})
	for _, id := range omitted {
		f.pool.addItems(id, &protocol.RootBody{Reports: []*protocol.VoteReport{leaderReport, f.SignReport(sample, nil, id)}})
	}
	f.pool.collectCandidates(f.State, true)
	require.Len(t, f.commitCandidates(t).Reports, 2)
	sample = &f.State.Shards[0].Samples[0]
	require.True(t, sample.HasDelays)
	require.Equal(t, sample.Committee.Size(), sample.Voted.Count())
	require.Equal(t, 3, f.counter.VerifyCount, "expected checks of the delays, the leader's votes and the omitted votes")
}

func TestPoolProposesNoDelaysThatItsLeadersReplacedKeyHasSigned(t *testing.T) {
	for name, isVerifiedBefore := range map[string]bool{"verified before": true, "verified after": false} {
		t.Run(name, func(t *testing.T) {
			f := newPoolFixture()
			f.Advance(f.State.Parameters.SampleInterval)
			f.Commit(newHeaderBody(f.Certify(f.NewHeader(f.State.GetHead(0)))))
			f.pool.observeFinal(f.State)
			sample := &f.State.Shards[0].Samples[0]
			f.pool.addItems(f.leader, &protocol.RootBody{Reports: []*protocol.VoteReport{f.SignReport(sample, slices.Repeat([]uint16{5}, sample.Committee.Size()))}})
			if isVerifiedBefore {
				require.Len(t, f.pool.collectCandidates(f.State, true).Reports, 1)
			}
			replaced := *f.State
			replaced.Validators = slices.Clone(replaced.Validators)
			replaced.Validators[f.leader].VotingKey = crypto.NewBLSSecretKey([32]byte{1}).Public()
			f.pool.observeFinal(&replaced)
			require.NoError(t, replaced.VerifySignatures(f.BLS, f.pool.collectCandidates(&replaced, true)))
			require.Empty(t, f.pool.blocked)
		})
	}
}

func TestHollowCertificateOfACachedHeaderIsRefused(t *testing.T) {
	f := newPoolFixture()
	voter := &application{headers: f.pool.headers, states: map[protocol.Hash]*rootchain.State{f.State.BlockHash: f.State}}
	verifyProposal := func(view protocol.View, certified *protocol.CertifiedHeader) error {
		block, state := f.State.Build(view, 0, f.State.Timestamp+1, newHeaderBody(certified))
		voter.states[state.BlockHash] = state
		return voter.VerifySignatures(block, simplex.Part{Count: 1})
	}
	valid := f.Certify(f.NewHeader(f.State.GetHead(0)))
	_, err := f.pool.headers.verifyHeader(f.State, valid)
	require.NoError(t, err)
	require.NoError(t, verifyProposal(1, valid))
	require.NoError(t, verifyProposal(2, codec.Clone(valid)))
	require.Equal(t, 1, f.counter.VerifyCount)

	wrongSignature, wrongSigners := codec.Clone(valid), codec.Clone(valid)
	wrongSignature.Certificate.Signature[0]++
	wrongSigners.Certificate.Signers[0] ^= 1
	require.ErrorIs(t, verifyProposal(3, wrongSignature), protocol.ErrInvalidCertificate)
	require.ErrorIs(t, verifyProposal(4, wrongSigners), protocol.ErrInvalidCertificate)
}

func TestReadinessOfManyShardsIsSpreadOverARun(t *testing.T) {
	const shardCount = 2 * shardsPerTurn
	chain := rootchaintest.NewChain(rootchaintest.NewNetwork(1, shardCount, protocol.DefaultParameters(shardCount, shardCount, time.Minute)))
	chain.Commit(&protocol.RootBody{Seed: chain.SignSeed(1)})
	votes := newVotePool(&voteVerifier{bls: chain.BLS})
	for shard := range protocol.ShardID(shardCount) {
		committee := chain.State.NextAssignment.Shards[shard]
		vote := chain.Sign(committee, chain.State.Network.ReadyMessage(1, shard))
		votes.addVote(chain.State, committee.Members[0], newReadySubject(shard, 1), vote.Signature)
	}
	isIncluded := map[protocol.ShardID]bool{}
	for turn := 1; turn <= 2; turn++ {
		var body protocol.RootBody
		votes.appendCertificates(chain.Commit(new(protocol.RootBody)).State, &body)
		for _, ready := range body.Ready {
			isIncluded[ready.Shard] = true
		}
		require.Len(t, isIncluded, turn*shardsPerTurn)
	}
}
