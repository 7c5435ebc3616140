package blockrecord_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/lab/blockrecord"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const testTimeout = 30 * time.Second

// growingFile is at its end on every second read.
type growingFile struct {
	bytes.Buffer
	isAtEnd bool
}

func (f *growingFile) Read(buffer []byte) (int, error) {
	if f.isAtEnd = !f.isAtEnd; f.isAtEnd {
		return 0, io.EOF
	}
	return f.Buffer.Read(buffer)
}

// The history is written with the benchmark's record type, so the test also compares the two formats.
func TestCollectedPaymentPassesTheChecker(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	genesis := apitest.NewNetwork(t, apitest.Options{}).Genesis
	observer := apitest.NewClient(t, client.Options{Genesis: genesis})
	accounts, err := audit.NewAccountIndex(ctx, genesis.DevelopmentAccountCount)
	require.NoError(t, err)

	var history growingFile
	writeRecord := func(record bench.Record) { require.NoError(t, json.NewEncoder(&history).Encode(record)) }
	runAudit := func(phase string) []protocol.Amount {
		result, err := audit.Run(ctx, observer, genesis, accounts)
		require.NoError(t, err)
		writeRecord(bench.Record{Type: bench.RecordAudit, Phase: phase, RootHeight: result.RootHeight, Heights: result.Heights, BalanceSum: result.BalanceSum})
		return result.Balances
	}
	writeRecord(bench.Record{Type: bench.RecordStart, Version: bench.HistoryVersion, ShardCount: genesis.Parameters.ShardCount, Supply: genesis.Supply})
	before, payee := runAudit(bench.PhaseBefore), uint32(1)
	for observer.GetShard(accounts.GetAddress(payee)) == observer.GetShard(accounts.GetAddress(0)) {
		payee++
	}
	receipt, err := observer.Pay(ctx, protocol.DeriveDevelopmentKey(0), accounts.GetAddress(payee), 25)
	require.NoError(t, err)
	writeRecord(bench.Record{Type: bench.RecordSend, ID: receipt.Transfer.ID, ValidUntil: receipt.Transfer.GetValidUntil(), To: uint64(payee), Amount: 25})
	writeRecord(bench.Record{Type: bench.RecordStatus, Status: receipt.Status.String(), Shard: receipt.Shard, Height: receipt.Height})
	for index, balance := range runAudit(bench.PhaseAfter) {
		writeRecord(bench.Record{Type: bench.RecordAccount, Account: uint64(index), InitialBalance: before[index], Balance: balance})
	}
	writeRecord(bench.Record{Type: bench.RecordAssignment})
	writeRecord(bench.Record{Type: bench.RecordEnd})

	input, err := blockrecord.CollectInput(ctx, observer, bytes.NewReader(history.Bytes()), testTimeout)
	require.NoError(t, err)
	report, err := checker.Check(input)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.Equal(t, 1, report.TransferCount)
}

func TestFollowerReadsPrunedBlocksFromTheArchive(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	network := apitest.NewNetwork(t, apitest.Options{
		Age: 5 * time.Second,
		WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == salvorav1connect.LedgerServiceGetFinalBlocksProcedure {
					_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeNotFound, errors.New("pruned")))
					return
				}
				next.ServeHTTP(writer, request)
			})
		},
	})
	follower := &blockrecord.Follower{Client: apitest.NewClient(t, client.Options{Genesis: network.Genesis}), Height: 2}
	require.NoError(t, follower.FetchBlocks(ctx, 12))
	require.GreaterOrEqual(t, len(follower.Blocks), 10)
	for index, block := range follower.Blocks {
		require.EqualValues(t, 3+index, block.Height)
	}
}

func TestIncompleteHistoryNamesTheCause(t *testing.T) {
	for history, expectedError := range map[string]string{
		`{"type":"start"}`:                `record 2: the file has no end record`,
		`time_us,from,to,amount`:          `record 1: invalid character`,
		`{"phase":"after","heights":[1]}`: `has 1 heights, expected 0`,
	} {
		_, err := blockrecord.CollectInput(t.Context(), nil, strings.NewReader(history), time.Millisecond)
		require.ErrorContains(t, err, expectedError)
	}
}
