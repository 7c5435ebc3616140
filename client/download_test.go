package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// chunkFault answers a request for a chunk, or returns false. nodes holds the validator of each request for it so far.
type chunkFault func(writer http.ResponseWriter, request *http.Request, nodes []protocol.ValidatorID) bool

// requireCompleteDownload applies fault to chunk 1 of shard 0.
func requireCompleteDownload(t *testing.T, fault chunkFault) {
	t.Parallel()
	var mutex sync.Mutex
	var nodes []protocol.ValidatorID
	applyFault := func(id protocol.ValidatorID, writer http.ResponseWriter, request *http.Request) bool {
		var message salvorav1.GetStateChunkRequest
		body, err := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if errors.Join(err, proto.Unmarshal(body, &message)) != nil || message.GetShard() != 0 || message.GetIndex() != 1 {
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		nodes = append(nodes, id)
		return fault(writer, request, nodes)
	}
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{AccountCount: 20_000},
		RunPast: func(simulation *querytest.Network) { // No state becomes old.
			for _, shard := range simulation.Shards {
				shard.IsFrozen = true
			}
		},
		WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != salvorav1connect.LedgerServiceGetStateChunkProcedure || !applyFault(id, writer, request) {
					next.ServeHTTP(writer, request)
				}
			})
		},
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := apitest.NewClient(t, client.Options{Genesis: network.Genesis})
	heads, err := c.GetHeads(ctx)
	require.NoError(t, err)
	sum, err := sumState(ctx, c, heads, func(*client.StateChunk) {})
	require.NoError(t, err)
	require.Equal(t, network.Genesis.Supply, sum)
	mutex.Lock()
	defer mutex.Unlock()
	require.Greater(t, len(nodes), 4, "the fault has occurred")
}

func TestInvalidChunksDoNotShowThatAStateIsPruned(t *testing.T) {
	requireCompleteDownload(t, func(writer http.ResponseWriter, _ *http.Request, nodes []protocol.ValidatorID) bool {
		writer.Header().Set("Content-Type", "application/proto") // An empty body has an empty chunk.
		return len(nodes) <= 4
	})
}

func TestOneMembersDenialsDoNotEndADownloadWhileTheOthersAreBusy(t *testing.T) {
	requireCompleteDownload(t, func(writer http.ResponseWriter, request *http.Request, nodes []protocol.ValidatorID) bool {
		code := connect.CodeResourceExhausted
		if nodes[len(nodes)-1] == nodes[0] {
			code = connect.CodeNotFound
		} else if len(nodes) > 7 {
			return false
		}
		return connect.NewErrorWriter().Write(writer, request, connect.NewError(code, errors.New("refused"))) == nil
	})
}

func TestDownloadWithoutActiveMembersSurvivesTheLossOfOneEntryNode(t *testing.T) {
	f := newFixture(t, querytest.Options{AccountCount: 120_000, Round: 150 * time.Millisecond})
	var members []*querytest.Node
	f.Do(func(simulation *querytest.Network) {
		members, simulation.Shards[0].IsFrozen = simulation.GetMembers(0), true // Until the download has started.
	})
	c := f.newEntryClient(members[0].ID(), members[1].ID())
	heads, err := c.GetHeads(f.ctx)
	require.NoError(t, err)
	heads.Headers = heads.Headers[:1]
	stopSource := sync.OnceFunc(func() {
		f.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = false })
		f.waitUntil(func(simulation *querytest.Network) bool {
			return simulation.Chain.State.GetHead(0).Height > heads.Headers[0].Height+14
		})
		f.StopServer(members[0].ID())
		f.Do(func(*querytest.Network) { members[0].Crash() }) // Otherwise its peers could still read its pin.
	})
	sum, err := sumState(f.ctx, c, heads, func(*client.StateChunk) { stopSource() })
	require.NoError(t, err)
	require.Positive(t, sum)
}

func TestDownloadRepeatsARefusedPinRequest(t *testing.T) {
	var refusedNodes sync.Map
	pinnedNodes := make(chan protocol.ValidatorID, 1024)
	network := apitest.NewNetwork(t, apitest.Options{WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.LedgerServiceGetStateChunkProcedure {
				if _, hasRefused := refusedNodes.LoadOrStore(id, true); !hasRefused {
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				pinnedNodes <- id
			}
			next.ServeHTTP(writer, request)
		})
	}})
	options := client.Options{Genesis: network.Genesis, DisableDirect: true}
	for id := range protocol.ValidatorID(4) {
		options.URLs = append(options.URLs, network.GetURL(id))
	}
	network.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = true })
	c := apitest.NewClient(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	heads, err := c.GetHeads(ctx)
	require.NoError(t, err)
	heads.Headers = heads.Headers[:1]
	isPinned := make(map[protocol.ValidatorID]bool)
	require.NoError(t, c.DownloadState(ctx, heads, func(protocol.ShardID, *client.StateChunk) error {
		for len(isPinned) < len(options.URLs)-1 { // After its refusal, the request to the first node may move to another.
			select {
			case id := <-pinnedNodes:
				isPinned[id] = true
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}))
}
