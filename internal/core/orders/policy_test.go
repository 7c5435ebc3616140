package orders_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/protocol"
)

type factCase struct {
	Index, Count protocol.DebitIndex
	Timestamp    protocol.Timestamp `json:"timestamp_ms"`
}

// policyCases is testdata/policy.json, which the TypeScript client also runs.
type policyCases struct {
	IDs []struct {
		Name string
		ID   protocol.TransferID
	}
	CreationTimes []struct {
		CreatedAt protocol.Timestamp `json:"created_at_ms"`
		Now       protocol.Timestamp `json:"now_ms"`
		BlockTime protocol.Timestamp `json:"block_time_ms"`
		Earliest  protocol.Timestamp `json:"earliest_ms"`
		IsValid   bool               `json:"is_valid"`
	} `json:"creation_times"`
	ProofAges []struct {
		BlockTime protocol.Timestamp `json:"block_time_ms"`
		Now       protocol.Timestamp `json:"now_ms"`
		IsRecent  bool               `json:"is_recent"`
	} `json:"proof_ages"`
	Anchors []struct {
		Name               string
		Debits, Boundaries []factCase
		Account            factCase
		Earliest           protocol.Timestamp `json:"earliest_ms"`
		Genesis            protocol.Timestamp `json:"genesis_ms"`
		Anchor             protocol.Timestamp `json:"anchor_ms"`
		IsUsable           bool               `json:"is_usable"`
		Gap                [2]protocol.DebitIndex
	}
}

func TestPolicyCases(t *testing.T) {
	text, err := os.ReadFile("testdata/policy.json")
	require.NoError(t, err)
	var cases policyCases
	require.NoError(t, json.Unmarshal(text, &cases))
	require.NotZero(t, len(cases.IDs)*len(cases.CreationTimes)*len(cases.ProofAges)*len(cases.Anchors))
	for _, c := range cases.IDs {
		require.Equal(t, c.ID, orders.ComputeID(c.Name))
	}
	for _, c := range cases.CreationTimes {
		require.Equal(t, c.IsValid, orders.IsCreationTimeValid(c.CreatedAt, c.Now, c.BlockTime), c)
		require.Equal(t, c.Earliest, orders.GetEarliestTime(c.CreatedAt))
	}
	for _, c := range cases.ProofAges {
		require.Equal(t, c.IsRecent, orders.IsProofRecent(c.BlockTime, c.Now), c)
	}
	for _, c := range cases.Anchors {
		var log orders.Log
		for _, debit := range c.Debits {
			log.AddDebit(&orders.Debit{Transfer: new(protocol.Transfer), Index: debit.Index, Timestamp: debit.Timestamp})
		}
		for _, boundary := range append(c.Boundaries, c.Account) {
			log.AddBoundary(orders.Boundary{Count: boundary.Count, Timestamp: boundary.Timestamp})
		}
		anchor, isUsable := orders.SelectAnchor(&log, c.Earliest, c.Account.Timestamp, c.Genesis)
		first, last := log.GetGap(c.Account.Count)
		require.Equal(t, []any{c.Anchor, c.IsUsable, c.Gap}, []any{anchor, isUsable, [2]protocol.DebitIndex{first, last}}, c.Name)
	}
}
