package ingress_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestClockJumpDoesNotKeepTransfersForever(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	f.Shards[0].IsFrozen = true
	f.SubmitTransfers(f.Member, f.NewTransfer(f.Payer, f.Payee, 1))
	f.RunRounds(1)
	require.Positive(t, f.Member.Ingress.CountEntries())
	f.Member.SetClockOffset(-5 * time.Hour)
	f.World.RunFor(query.MaxTimeout + time.Second)
	require.Zero(t, f.Member.Ingress.CountEntries())
}

func TestStreamHoldsAtMostMaxStreamTransfers(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	stream, template := f.OpenStream(f.Member, ingress.StreamOptions{WatchOnly: true}), f.NewTransfer(f.Payer, f.Payee, 1)
	for batchIndex := range byte(ingress.MaxStreamTransfers/ingress.MaxBatchTransfers + 1) {
		require.Empty(t, stream.Reports)
		batch := make([]*protocol.Transfer, ingress.MaxBatchTransfers)
		for index := range batch {
			batch[index] = new(*template)
			batch[index].ID = protocol.TransferID{batchIndex, byte(index), byte(index >> 8)}
		}
		stream.AddTransfers(nil, batch...)
		f.World.RunFor(time.Microsecond)
	}
	require.Equal(t, ingress.BusyNodeFull, stream.Reports[0].Events[0].BusyReason)
}

func TestRemainderOfABurstIsVerifiedWithoutFurtherRequests(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	stream := f.OpenStream(f.Member, ingress.StreamOptions{})
	var last *protocol.Transfer
	for range 1400 {
		last = f.NewTransfer(f.Payer, f.Payee, 1)
		stream.AddTransfers(nil, last)
	}
	stream.RequireSettled(last)
}

// The copies wait for a token that is never reflected, so only the payer's own submission can be forwarded.
func TestCopiesOfOneClientDoNotBlockThePayer(t *testing.T) {
	querytest.RunOnBothNodes(t, func(_ *testing.T, f *querytest.Fixture, node *querytest.Node) {
		transfer := f.NewTransfer(f.Payer, f.Payee, 1)
		for range 300 {
			f.OpenStream(node, ingress.StreamOptions{Client: 1}).AddTransfers([]protocol.Token{{Position: 1 << 40}}, transfer)
			f.World.RunFor(3 * time.Millisecond) // At this rate, the router sends every copy to the same member.
		}
		f.SubmitTransfers(node, transfer).RequireSettled(transfer)
	})
}

// A request keeps all transfers of its batch in memory, also those that it ignores as copies.
func TestCopiesInABatchCountAgainstTheClient(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	stream := f.OpenStream(f.Member, ingress.StreamOptions{WatchOnly: true})
	for range 200 {
		stream.AddTransfers(nil, slices.Repeat([]*protocol.Transfer{f.NewTransfer(f.Payer, f.Payee, 1)}, ingress.MaxBatchTransfers)...)
	}
	f.World.RunFor(time.Microsecond)
	require.NotEmpty(t, stream.Reports)
	require.Equal(t, ingress.BusyNodeFull, stream.Reports[0].Events[0].BusyReason)
}

func TestWatchSendsNoSignatureToAMember(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	transfer, sentCount := f.NewTransfer(f.Payer, f.Payee, 1), 0
	f.World.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if bytes.Contains(packet.Payload, transfer.ID[:]) {
			sentCount++
			require.False(t, bytes.Contains(packet.Payload, transfer.Signature[:]))
		}
		return hosttest.DefaultLink()
	})
	f.OpenStream(f.NonMember, ingress.StreamOptions{WatchOnly: true}).AddTransfers(nil, transfer)
	f.RunRounds(2)
	require.Positive(t, sentCount)
}
