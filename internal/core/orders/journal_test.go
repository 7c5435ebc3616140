package orders_test

import (
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/protocol"
)

func TestTipsCoverEveryRecordOfAJournal(t *testing.T) {
	getRoot := func(height int) protocol.RootReference {
		return protocol.RootReference{Height: protocol.RootHeight(height), Timestamp: protocol.Timestamp(height), ID: protocol.RootID{1}}
	}
	newRecord := func(height int, ancestorHeights ...int) *orders.Record {
		record := &orders.Record{RootBlock: getRoot(height).String()}
		for _, ancestorHeight := range ancestorHeights {
			record.Ancestors = append(record.Ancestors, getRoot(ancestorHeight).String())
		}
		return record
	}
	unlinked := []*orders.Record{newRecord(2), newRecord(1)}
	unlinked[0].IsUnlinked, unlinked[1].IsUnlinked = true, true
	for name, test := range map[string]struct {
		records  []*orders.Record
		expected []protocol.RootReference
	}{
		"one writer":       {[]*orders.Record{newRecord(1), newRecord(2, 1), newRecord(2, 2)}, []protocol.RootReference{getRoot(2)}},
		"two writers":      {[]*orders.Record{newRecord(1), newRecord(2, 1), newRecord(3, 1)}, []protocol.RootReference{getRoot(2), getRoot(3)}},
		"a later writer":   {[]*orders.Record{newRecord(2), newRecord(3), newRecord(4, 2, 3)}, []protocol.RootReference{getRoot(4)}},
		"a lost record":    {[]*orders.Record{newRecord(1), newRecord(3, 2)}, []protocol.RootReference{getRoot(1), getRoot(3)}},
		"version 1":        {unlinked, []protocol.RootReference{getRoot(2)}},
		"after version 1":  {append(unlinked, newRecord(3, 2)), []protocol.RootReference{getRoot(3)}},
		"beside version 1": {append(unlinked, newRecord(3)), []protocol.RootReference{getRoot(3), getRoot(2)}},
	} {
		require.Equal(t, test.expected, orders.ListTips(test.records), name)
	}
}

func TestRecordOfFormat4Opens(t *testing.T) {
	data, err := base64.StdEncoding.DecodeString(`
AU1bwmJEz1/z9h/L2p1Dq+cwNS0xNzk5NTgzMzU0MDAyLTdjODM4MDkyN2NkMDk1YWY5MTc4NWY3NzYwMWExOWQ2AAECTVvCYkTPX/P2H8vanUOr55kHgVj6e6Zjf6HsQF
EduWZ+JCMQegHq6f8GGZQggcVwpUcWw7nEoX+VAIb0byMxmJ6Vm/yvNAABCWludm9pY2UtMQGdVOH1rhcgzWBM9/9btI5l5hDFk7FtnCok3uc8g49jWUbzdy4sCVgJRCWP
FT8NIQ/M4uafpvIYEN1sLXpEH47yjeh4RAiJe1GcfeZMm59KH/jLvqsVK7DF0trLqSKQGycOAQCYl5v8rzTdd7lIwCoambmhOk4GY0Ts8PBdJpk1oSovmicJQkgc4g==`)
	require.NoError(t, err)
	record := orders.NewRecordKey(protocol.DeriveDevelopmentKey(0)).OpenRecord(data)
	require.True(t, record.IsUnlinked)
	require.Equal(t, "invoice-1", string(record.Debits[0].Transfer.Reference))
}
