package client

import (
	"context"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/protocol"
)

// fixedJournal implements Journal with one record.
type fixedJournal []byte

func (j fixedJournal) ReadRecords() ([][]byte, error) { return [][]byte{j}, nil }

func (j fixedJournal) AppendRecord([]byte) error { return nil }

func TestJournalOfAPredecessorCountsUpToItsLastBlock(t *testing.T) {
	key, predecessor := protocol.DeriveDevelopmentKey(0), protocol.Predecessor{Version: 4, Network: protocol.NetworkID{1}, RootHeight: 10, RootHash: protocol.Hash{10}}
	c := &Client{network: protocol.NetworkID{2}, genesis: &protocol.Genesis{Timestamp: 1000, Predecessors: []protocol.Predecessor{predecessor}}}
	var checkRootBlock func(protocol.NetworkID, protocol.RootReference) error
	findDebit := func(network protocol.NetworkID, rootHeight protocol.RootHeight, expected error) *Debit {
		record := orders.Record{
			Network: network, RootBlock: protocol.RootReference{Height: rootHeight, Timestamp: 5000, ID: protocol.RootID{byte(rootHeight)}}.String(),
			Debits: []*Debit{{Transfer: &protocol.Transfer{ID: ComputeOrderID("paid")}, Index: 1, Timestamp: 5000}},
		}
		var log orders.Log
		root, err := newJournalWriter(c, key, fixedJournal(orders.NewRecordKey(key).SealRecord(&record))).loadRecords(&log, checkRootBlock)
		require.ErrorIs(t, err, expected)
		require.Zero(t, root)
		return log.FindDebit(ComputeOrderID("paid"))
	}
	require.Less(t, findDebit(predecessor.Network, 10, nil).Timestamp, c.genesis.Timestamp)
	require.Nil(t, findDebit(predecessor.Network, 11, ErrForked))
	require.Nil(t, findDebit(protocol.NetworkID{3}, 10, nil))

	require.Nil(t, findDebit(predecessor.Network, 9, nil), "nothing shows which chain has the block")
	checkRootBlock = func(_ protocol.NetworkID, root protocol.RootReference) error {
		return map[protocol.RootHeight]error{8: ErrForked, 7: fs.ErrNotExist}[root.Height]
	}
	require.NotNil(t, findDebit(predecessor.Network, 9, nil))
	require.Nil(t, findDebit(predecessor.Network, 8, ErrForked))
	require.Nil(t, findDebit(predecessor.Network, 7, nil))
}

func TestRecordOfALostChainBlocksNoPayerIfItsDebitsWereKept(t *testing.T) {
	key, predecessor := protocol.DeriveDevelopmentKey(0), protocol.Predecessor{Version: 4, Network: protocol.NetworkID{1}, RootHeight: 10}
	genesis := &protocol.Genesis{Timestamp: 1000, Predecessors: []protocol.Predecessor{predecessor}}
	debit := Debit{Transfer: &protocol.Transfer{ID: ComputeOrderID("paid")}, Index: 1}
	record := orders.Record{Network: predecessor.Network, RootBlock: protocol.RootReference{Height: 11, Timestamp: 900, ID: protocol.RootID{11}}.String(), Debits: []*Debit{&debit}}
	checkJournal := func(continued ...Debit) error {
		c := &Client{network: protocol.NetworkID{2}, genesis: genesis, reader: &reader.Reader{Nodes: &nodepool.Pool{Context: t.Context()}}}
		return newDebitTracker(c, key, PayerOptions{
			Journal:           fixedJournal(orders.NewRecordKey(key).SealRecord(&record)),
			ReadEarlierDebits: func(context.Context) ([]Debit, error) { return continued, nil },
		}).checkJournal(t.Context())
	}
	require.NoError(t, checkJournal(debit))
	require.ErrorIs(t, checkJournal(), ErrForked)
	require.ErrorIs(t, checkJournal(Debit{Transfer: &protocol.Transfer{ID: ComputeOrderID("other")}, Index: 1}), ErrForked)
}

func TestCreationTimeBeforeTheUpgradeToKeysIsRefused(t *testing.T) {
	for version, expected := range map[int]error{3: ErrInvalidOrder, 4: nil} {
		genesis := &protocol.Genesis{Timestamp: 1000, Predecessors: []protocol.Predecessor{{Version: version}}}
		_, err := getEarliestTime(genesis, time.UnixMilli(999), 1000)
		require.ErrorIs(t, err, expected)
		_, err = getEarliestTime(genesis, time.UnixMilli(1000), 1000)
		require.NoError(t, err)
	}
}
