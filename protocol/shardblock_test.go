package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

func TestCheckPayloadBindsBodyToHeader(t *testing.T) {
	require.NoError(t, newExampleShardBlock().CheckPayload())
	for expected, alter := range map[string]func(*protocol.ShardBlock){
		"hash is":                  func(b *protocol.ShardBlock) { b.Body.Transfers[0].Signature[0]++ },
		"size is":                  func(b *protocol.ShardBlock) { b.Header.PayloadSize++ },
		"expected 2 of each":       func(b *protocol.ShardBlock) { b.Header.TransferCount++ },
		"1 transfers and 0 debits": func(b *protocol.ShardBlock) { b.Body.Debits = nil },
		"exceed the limit": func(b *protocol.ShardBlock) {
			b.Body.Deliveries[0].LaterBatches = make([]protocol.Hash, protocol.MaxPayloadSize/len(protocol.Hash{}))
			b.Header.PayloadRoot, b.Header.PayloadSize = b.Body.ComputeHashAndSize()
		},
	} {
		block := newExampleShardBlock()
		alter(block)
		err := block.CheckPayload()
		require.ErrorIs(t, err, protocol.ErrInvalidPayload)
		require.ErrorContains(t, err, expected)
	}
}

func TestDeliveryEndCountsCredits(t *testing.T) {
	delivery := protocol.Delivery{Start: 10, Batches: [][]protocol.Payment{newPayments(2, 1), newPayments(3, 1)}}
	require.Equal(t, protocol.Position(15), delivery.End())
}

func TestIsCheckpoint(t *testing.T) {
	parent := &protocol.ShardHeader{Epoch: 3}
	require.True(t, protocol.IsCheckpoint(nil, &protocol.ShardHeader{}))
	require.True(t, protocol.IsCheckpoint(&protocol.ShardHeader{Epoch: 3, LogSize: protocol.CheckpointLogSize}, &protocol.ShardHeader{Epoch: 3, Height: 5}))
	require.True(t, protocol.IsCheckpoint(parent, &protocol.ShardHeader{Epoch: 4, Height: 5}))
	require.False(t, protocol.IsCheckpoint(parent, &protocol.ShardHeader{Epoch: 3, Height: 5}))
}

func TestIsSampleSelectsFirstBlockOfInterval(t *testing.T) {
	parameters, parent := protocol.Parameters{SampleInterval: time.Second}, &protocol.ShardHeader{Timestamp: 1500}
	require.False(t, parameters.IsSample(parent, &protocol.ShardHeader{Timestamp: 1999}))
	require.True(t, parameters.IsSample(parent, &protocol.ShardHeader{Timestamp: 2000}))
	parameters.ShardCount = 2
	require.False(t, parameters.IsSample(&protocol.ShardHeader{Shard: 1, Timestamp: 1999}, &protocol.ShardHeader{Shard: 1, Timestamp: 2000}))
}

func TestEmptyCreditBatchDoesNotDecode(t *testing.T) {
	delivery := &protocol.Delivery{Batches: [][]protocol.Payment{{{Amount: 1}}}}
	body := &protocol.ShardBody{Deliveries: []*protocol.Delivery{delivery}}
	require.NoError(t, codec.Decode(codec.Encode(body), new(protocol.ShardBody)))
	delivery.Batches = append(delivery.Batches, nil)
	require.ErrorContains(t, codec.Decode(codec.Encode(body), new(protocol.ShardBody)), "a batch is empty")
}

func TestLargeStateHasACheckpointAfterHalfOfItsSize(t *testing.T) {
	const payloadSize = 1 << 20
	for stateSize, expectedCount := range map[int]int{0: 64, 128 << 20: 64, 400 << 20: 198} {
		parent, count := &protocol.ShardHeader{}, 0
		for header := (protocol.ShardHeader{Height: 1, PayloadSize: payloadSize}); !protocol.IsCheckpoint(parent, &header); count++ {
			parent = &protocol.ShardHeader{LogSize: protocol.ComputeLogSize(parent, &header, stateSize)}
		}
		require.Equal(t, expectedCount, count, "state size %d", stateSize)
	}
}
