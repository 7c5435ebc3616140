package query_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// download reads one state of shard 0 through node.
type download struct {
	node   *querytest.Node
	client query.ClientID
	height protocol.Height
}

// readBesideDownloads starts one download through each of hostileNodes, all for one client, and then one of another
// client through node. All keep reading. It returns the last error of the other client, once its state is only leased.
func readBesideDownloads(t *testing.T, f *querytest.Fixture, node *querytest.Node, hostileNodes ...*querytest.Node) (err error) {
	for _, member := range f.GetMembers(0)[1:] {
		member.IsUnsynced = true // Only f.Member serves.
	}
	f.RunRounds(1)
	var downloads []download
	for index := range 20 {
		height := f.Chain.State.GetHead(0).Height
		if index < len(hostileNodes) {
			downloads = append(downloads, download{hostileNodes[index], 1, height})
		} else if index == len(hostileNodes) {
			downloads = append(downloads, download{node, 2, height})
		}
		for _, d := range downloads {
			_, err = querytest.AwaitResult(f, func(done func([]byte, error)) {
				d.node.Service.GetStateChunk(query.Caller{ID: d.client}, 0, d.height, 0, done)
			})
			if d.height == height {
				require.NoError(t, err)
			}
		}
		f.RunRounds(2)
	}
	return err
}

func TestOneClientCannotTakeAllLeases(t *testing.T) {
	longtest.SkipIfShort(t)
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		require.NoError(t, readBesideDownloads(t, f, node, f.Member, f.Member, f.Member, f.NonMember))
	})
}

func TestRoutedRequestsCannotTakeTheLeaseOfADirectClient(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	require.NoError(t, readBesideDownloads(t, f, f.Member, append(f.GetMembers(1), f.Member)...))
}

func TestClientOfManyNodesCannotTakeTheLeaseOfARoutedClient(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	err := readBesideDownloads(t, f, f.NonMember, f.GetMembers(1)[1:]...)
	other := querytest.NewFixture(t, querytest.Options{})
	twoNodesErr := readBesideDownloads(t, other, other.NonMember, other.GetMembers(1)[1:3]...)
	knownbug.Expect(t, "K25", knownbug.Checks{
		Fixed: func(t testing.TB) { require.NoError(t, err) },
		Bound: func(t testing.TB) {
			require.ErrorIs(t, err, query.ErrPruned)
			require.NoError(t, twoNodesErr)
		},
	})
}

// readFromFaultyHolder reads a chunk of one state repeatedly through a routing node, and returns the first error. The
// member that serves the first read corrupts its chunks once the state is only leased. beforeRead precedes each later read.
func readFromFaultyHolder(t *testing.T, f *querytest.Fixture, beforeRead func()) error {
	var faulty *querytest.Node
	header, isCorrupting := f.Chain.State.GetHead(0), false
	for _, member := range f.GetMembers(0) {
		member.EditMessage = func(message host.Message) host.Message {
			if response, isResponse := message.(*query.Response); isResponse && len(response.Data) > 0 {
				if faulty = cmp.Or(faulty, member); faulty == member && isCorrupting {
					response.Data = [][]byte{{0}}
				}
			}
			return message
		}
	}
	for range 8 {
		data, err := querytest.AwaitResult(f, func(done func([]byte, error)) {
			f.NonMember.Service.GetStateChunk(query.Caller{}, 0, header.Height, 0, done)
		})
		if err != nil {
			require.True(t, isCorrupting, "the first read failed: %v", err)
			return err
		}
		_, err = ledger.DecodeChunkAt(header, 0, data)
		require.NoError(t, err)
		f.RunRounds(40)
		beforeRead()
		isCorrupting = true
	}
	return nil
}

func TestRoutedDownloadOutlastsAFaultyHolder(t *testing.T) {
	require.NoError(t, readFromFaultyHolder(t, querytest.NewFixture(t, querytest.Options{}), func() {}))
}

func TestRoutedDownloadFailsAsPrunedIfItsOnlyHolderIsFaulty(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	setUnsynced := func(isUnsynced bool) {
		for _, member := range f.GetMembers(0)[1:] {
			member.IsUnsynced = isUnsynced
		}
		f.RunRounds(1)
	}
	setUnsynced(true)
	require.ErrorIs(t, readFromFaultyHolder(t, f, func() { setUnsynced(false) }), query.ErrPruned)
}

func TestDownloadsOfAnotherClientDoNotEndARoutedDownload(t *testing.T) {
	longtest.SkipIfShort(t)
	f := querytest.NewFixture(t, querytest.Options{})
	require.NoError(t, readFromFaultyHolder(t, f, func() {
		for range 70 {
			f.NonMember.Service.GetStateChunk(query.Caller{ID: 1}, 0, f.Chain.State.GetHead(0).Height, 0, func([]byte, error) {})
			f.RunRounds(1)
		}
	}))
}

// A load balancer or a failover can move a download to any node.
func TestDownloadContinuesThroughANodeWithoutItsHeader(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	header := *f.Chain.State.GetHead(0)
	requireChunk := func(node *querytest.Node) {
		chunk, err := querytest.AwaitResult(f, func(done func([]byte, error)) {
			node.Service.GetStateChunk(query.Caller{ID: 1}, 0, header.Height, 0, done)
		})
		require.NoError(t, err)
		_, err = ledger.DecodeChunkAt(&header, 0, chunk)
		require.NoError(t, err)
	}
	for range 20 {
		requireChunk(f.NonMember)
		f.RunRounds(4)
	}
	requireChunk(f.GetMembers(1)[1])
}
