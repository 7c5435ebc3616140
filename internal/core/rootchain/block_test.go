package rootchain_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

var _ ledger.RootView = (*rootchain.State)(nil)

func TestS3RefusesInvalidHeaders(t *testing.T) {
	type header = protocol.ShardHeader
	base := newDriver(t, newNetwork(12, 3))
	source := base.newNextHeader(1)
	source.Sent[0] = 10
	base.CommitHeaders(source)
	head := base.newNextHeader(0)
	head.Sent[1], head.Cursors[1], head.Fees = 5, 5, 5
	base.CommitHeaders(head)
	for _, test := range []struct {
		name   string
		mutate func(*header)
		cause  string
	}{
		{"wrong network", func(h *header) { h.Network[0]++ }, "network"},
		{"unknown shard", func(h *header) { h.Shard = 3 }, "not one of the 3 shards"},
		{"wrong epoch", func(h *header) { h.Epoch++ }, "neither published nor"},
		{"unpublished term", func(h *header) { h.Term = protocol.NewTermNumber(rootchain.SuccessorCount+2, 0) }, "neither published nor"},
		{"ended term", func(h *header) { h.Term-- }, "neither published nor"},
		{"attempt after the root height", func(h *header) { h.Term += protocol.TermNumber(h.RootHeight) + 1 }, "precedes the start of its attempt"},
		{"skipped height", func(h *header) { h.Height++ }, "does not extend head"},
		{"fork of the head", func(h *header) { h.Height, h.Parent = head.Height, head.Parent }, "does not extend head"},
		{"wrong parent", func(h *header) { h.Parent[0]++ }, "does not extend head"},
		{"closing without a successor", func(h *header) { h.Closing = true }, "before the handover"},
		{"oversized payload", func(h *header) { h.PayloadSize = protocol.MaxPayloadSize + 1 }, "payload size"},
		{"too many transfers", func(h *header) { h.TransferCount = protocol.MaxBlockPayments + 1 }, "transfer count"},
		{"decreasing fees", func(h *header) { h.Fees-- }, "fees decrease"},
		{"non-final root height", func(h *header) { h.RootHeight++; h.Timestamp++ }, "root height"},
		{"root height below the head's", func(h *header) { h.RootHeight, h.Timestamp = 0, base.Genesis.Timestamp }, "root height"},
		{"future timestamp", func(h *header) { h.Timestamp++ }, "timestamp"},
		{"timestamp of another height", func(h *header) { h.RootHeight-- }, "timestamp"},
		{"short sent vector", func(h *header) { h.Sent = h.Sent[:2] }, "expected 3 of each"},
		{"no cursors", func(h *header) { h.Cursors = nil }, "expected 3 of each"},
		{"stream to itself", func(h *header) { h.Sent[0] = 1 }, "shard itself"},
		{"cursor for itself", func(h *header) { h.Cursors[0] = 1 }, "shard itself"},
		{"decreasing sent count", func(h *header) { h.Sent[1]-- }, "sent count 4"},
		{"overflowing sent count", func(h *header) { h.Sent[1] = math.MaxUint64 }, "sent count"},
		{"too many credits in total", func(h *header) { h.Sent[1]++; h.Sent[2] = protocol.MaxBlockPayments }, "sent count"},
		{"decreasing cursor", func(h *header) { h.Cursors[1]-- }, "cursor 4"},
		{"cursor beyond the source", func(h *header) { h.Cursors[1] = 11 }, "cursor 11"},
	} {
		t.Run(test.name, func(t *testing.T) {
			d := &driver{Chain: base.Chain, t: t}
			certified := d.Certify(d.newNextHeader(0))
			test.mutate(&certified.Header)
			d.requireRefused(newHeaderBody(certified), test.cause)
		})
	}
}

func TestS9CursorCannotCoverCreditsOfTheSameRootBlock(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	source, destination := d.newNextHeader(0), d.newNextHeader(1)
	source.Sent[1], destination.Cursors[0] = 1, 1
	d.requireRefused(newHeaderBody(d.Certify(source), d.Certify(destination)), "cursor 1")
}

func TestHollowCertificateIsRefused(t *testing.T) {
	d := newDriver(t, newNetwork(10, 2))
	header, committees := d.newNextHeader(0), d.State.Assignment.Shards
	message := d.State.Network.ShardVoteMessage(header.Reference())
	short := d.Sign(committees[0], message, committees[0].Members[:2]...)
	for name, certificate := range map[string]protocol.Certificate{
		"no bitmap":       {},
		"empty bitmap":    {Signers: protocol.NewBitmap(5)},
		"one vote short":  short,
		"stray bit":       {Signers: protocol.Bitmap{0b10000011}, Signature: short.Signature},
		"absent signer":   {Signers: protocol.Bitmap{0b111}, Signature: short.Signature},
		"other committee": d.Sign(committees[1], message),
		"other message":   d.Sign(committees[0], d.State.Network.TimeoutMessage(protocol.Timeout{Term: 1})),
	} {
		body := newHeaderBody(&protocol.CertifiedHeader{Header: *header, Certificate: certificate})
		require.ErrorIs(t, d.State.VerifySignatures(d.BLS, body), protocol.ErrInvalidCertificate, name)
	}
	d.requireRefused(newHeaderBody(&protocol.CertifiedHeader{Header: *header, Certificate: short}), "below the quorum")
}

func TestApplyChecksEveryDerivedField(t *testing.T) {
	type header = protocol.RootHeader
	d := newDriver(t, newNetwork(8, 2))
	d.runEpochs(1)
	parent, closing := d.Updates[d.State.Height-1].State, d.Updates[d.State.Height].Block
	for name, mutate := range map[string]func(*header){
		"network":        func(h *header) { h.Network[0]++ },
		"epoch":          func(h *header) { h.Epoch++ },
		"height":         func(h *header) { h.Height++ },
		"parent":         func(h *header) { h.Parent[0]++ },
		"timestamp":      func(h *header) { h.Timestamp = parent.Timestamp },
		"ordinary kind":  func(h *header) { h.Kind = protocol.RootOrdinary },
		"filler kind":    func(h *header) { h.Kind = protocol.RootFiller },
		"body hash":      func(h *header) { h.BodyHash[0]++ },
		"headers root":   func(h *header) { h.HeadersRoot[0]++ },
		"next committee": func(h *header) { h.NextCommittee[0]++ },
		"state hash":     func(h *header) { h.StateHash[0]++ },
		"version":        func(h *header) { h.ProtocolVersion++ },
		"parameters":     func(h *header) { h.ParametersHash[0]++ },
		"opening":        func(h *header) { h.Opening[0]++ },
		"ancestors":      func(h *header) { h.AncestorsRoot[0]++ },
	} {
		block := *closing
		mutate(&block.Header)
		_, err := parent.Apply(&block)
		require.Error(t, err, name)
	}
}

func TestS5BlockMustFollowItsParent(t *testing.T) {
	d := newDriver(t, newNetwork(4, 1))
	for _, test := range []struct {
		mutate func(*protocol.RootHeader)
		cause  string
	}{
		{func(h *protocol.RootHeader) { h.Height++ }, "does not extend"},
		{func(h *protocol.RootHeader) { h.Parent[0]++ }, "does not extend"},
		{func(h *protocol.RootHeader) { h.Timestamp = d.State.Timestamp }, "does not exceed"},
	} {
		block, _ := d.State.Build(1, 0, 0, new(protocol.RootBody))
		test.mutate(&block.Header)
		_, err := d.State.Apply(block)
		require.ErrorContains(t, err, test.cause)
	}
}

func TestS2EachKindOfItemNeedsItsOwnSignature(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	seedBody := &protocol.RootBody{Seed: d.SignSeed(1)}
	require.ErrorContains(t, schedule.NewGenesisState(d.Genesis).VerifySignatures(d.BLS, seedBody), "precedes the first beacon key")
	d.runUntil(func() bool { return d.State.NextAssignment != nil && len(d.State.Shards[0].Samples) > 0 })
	report, ready := d.SignReport(&d.State.Shards[0].Samples[0], nil), d.SignReady(0)
	for certificate, body := range map[*protocol.Certificate]*protocol.RootBody{
		&report.Votes:      newReportBody(report),
		&ready.Certificate: {Ready: []*protocol.ReadyCertificate{ready}},
	} {
		require.NoError(t, d.State.VerifySignatures(d.BLS, body))
		certificate.Signature = d.SignReady(1).Certificate.Signature
		require.ErrorIs(t, d.State.VerifySignatures(d.BLS, body), protocol.ErrInvalidCertificate)
	}
}

func TestS12EpochTakesOneSeed(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	body := &protocol.RootBody{Seed: d.SignSeed(1)}
	d.commit(body)
	d.requireRefused(body, "repeated seed")
	d.runEpochs(1)
	d.requireRefused(body, "repeated seed")
}

func TestItemsOfAnUnknownShardAreRefused(t *testing.T) {
	d := newDriver(t, newNetwork(4, 1))
	d.runFor(time.Second)
	for _, body := range []*protocol.RootBody{
		newHeaderBody(&protocol.CertifiedHeader{Header: protocol.ShardHeader{Shard: 1}}),
		{Reports: []*protocol.VoteReport{{Block: protocol.BlockReference{Shard: 1}}}},
		{Ready: []*protocol.ReadyCertificate{{Epoch: 1, Shard: 1}}},
	} {
		d.requireRefused(body, "shard 1 is not one of")
		require.ErrorContains(t, d.State.VerifySignatures(d.BLS, body), "shard 1 is not one of")
		require.Empty(t, d.State.Filter(body))
	}
	oversized := newHeaderBody(slices.Repeat([]*protocol.CertifiedHeader{d.Certify(d.newNextHeader(0))}, 25)...)
	d.requireRefused(oversized, "exceeds the limit of 24")
	require.ErrorContains(t, d.State.VerifySignatures(d.BLS, oversized), "exceeds the limit of 24")
}

func TestBuildOrdersAndBoundsHeadersAndUpdateProvesThem(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	_, isProved := d.Updates[0].ProveHeader(0, 0)
	require.False(t, isProved)
	candidates := new(protocol.RootBody)
	for header := d.newNextHeader(1); header.Height <= rootchain.MaxHeadersPerShard+2; header = d.NewHeader(header) {
		candidates.Headers = append(candidates.Headers, d.Certify(header))
	}
	slices.Reverse(candidates.Headers)
	update := d.commit(candidates)
	require.Equal(t, candidates.Headers[:2], d.State.Filter(candidates).Headers)
	for _, certified := range append(candidates.Headers, &protocol.CertifiedHeader{Header: *d.State.GetHead(0)}) {
		header := certified.Header
		proof, isProved := update.ProveHeader(header.Shard, header.Height)
		require.Equal(t, header.Height <= rootchain.MaxHeadersPerShard, isProved)
		if isProved {
			require.Equal(t, header, proof.Header)
			require.NoError(t, proof.VerifyInclusion())
			require.NoError(t, proof.Root.Verify(d.BLS, d.State.Network, d.State.Assignment.Root))
			require.Equal(t, header.Height == d.State.GetHead(header.Shard).Height, proof.IsHead())
		}
	}
}

func TestFindOutboxRootCoversTheRetainedHeights(t *testing.T) {
	network := newNetwork(4, 1)
	network.Genesis.Parameters.TermDuration = time.Hour
	d := newDriver(t, network)
	for head := protocol.Height(1); head < 4*rootchain.RetainedOutboxRoots; head++ {
		header := d.newNextHeader(0)
		header.OutboxRoot = protocol.Hash{byte(head)}
		d.CommitHeaders(header)
		for height := range head + 2 {
			root, isFound := d.State.FindOutboxRoot(0, height)
			require.Equal(t, height <= head && height+rootchain.RetainedOutboxRoots > head, isFound)
			require.True(t, !isFound || root == protocol.Hash{byte(height)})
		}
	}
	_, isFound := d.State.FindOutboxRoot(1, 0)
	require.False(t, isFound)
}

func TestIsAcceptingCredits(t *testing.T) {
	network := newNetwork(12, 3)
	network.Genesis.Parameters.MaxCreditBacklog = 100
	d := newDriver(t, network)
	first, second := d.newNextHeader(0), d.newNextHeader(1)
	first.Sent[2], second.Sent[2] = 60, 41
	d.CommitHeaders(first, second)
	require.False(t, d.State.IsAcceptingCredits(2))
	require.True(t, d.State.IsAcceptingCredits(1))

	destination := d.newNextHeader(2)
	destination.Cursors[1] = 1
	d.CommitHeaders(destination)
	parameters := d.State.Parameters
	d.Advance(3*parameters.LeaderTimeout - parameters.RootInterval)
	require.True(t, d.State.IsAcceptingCredits(2))
	d.Advance(parameters.RootInterval)
	require.False(t, d.State.IsAcceptingCredits(2))
	d.CommitHeaders(d.newNextHeader(2))
	require.True(t, d.State.IsAcceptingCredits(2))
}

// BenchmarkApply measures blocks with 40 headers, for 4,000 validators and a full window.
func BenchmarkApply(b *testing.B) {
	d := newDriver(b, newNetwork(4000, 40))
	for d.State.Epoch <= protocol.Epoch(d.State.Parameters.WindowEpochs) {
		d.Commit(d.collectCandidates())
	}
	b.Logf("encoded state: %d bytes", len(d.State.Encode()))
	for age, name := range []string{"closing", "ordinary"} {
		height := int(d.State.Height) - age
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err := d.Updates[height-1].State.Apply(d.Updates[height].Block)
				require.NoError(b, err)
			}
		})
	}
}
