package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/salvora/salvora/internal/platform/trie"
)

const (
	initialBalance = 1_000_000
	addressSize    = 32
	accountSize    = addressSize + 8
	// replayBucketSeconds is the range of expiry times that share a map, which is dropped as a whole.
	replayBucketSeconds = 5
)

// Results of a transfer, one byte each in its transaction's data.
const (
	resultPaid byte = iota
	resultRejected
)

// application executes transfers on a Merkle trie of balances.
type application struct {
	abci.BaseApplication
	validatorAddress  []byte
	accounts          trie.Trie
	executedHashes    map[int64]map[[32]byte]struct{} // by expiry bucket
	finalTransactions [][]byte
	finalResults      []*abci.ExecTxResult
	// waiters maps the first signature of a local client's transaction to a buffered channel for its results.
	waiters sync.Map
}

func newApplication(validatorAddress []byte, addresses [][32]byte) *application {
	records := make([]byte, 0, len(addresses)*accountSize)
	for _, address := range addresses {
		records = binary.LittleEndian.AppendUint64(append(records, address[:]...), initialBalance)
	}
	empty := trie.New(trie.Layout{KeySize: addressSize, RecordSize: accountSize, PartitionBits: 7, LeafCapacity: 16})
	return &application{validatorAddress: validatorAddress, accounts: empty.Put(records), executedHashes: map[int64]map[[32]byte]struct{}{}}
}

func getWaiterKey(transaction []byte) [64]byte { return [64]byte(transaction[signatureOffset:]) }

// CheckTx leaves signatures to the proposer, because CometBFT calls it for one transaction at a time.
func (*application) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if !isWellFormed(request.Tx) {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

func (*application) PrepareProposal(ctx context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	transactions := request.Txs
	if verifyTransactions(ctx, transactions) != nil {
		transactions = slices.DeleteFunc(transactions, func(transaction []byte) bool { return verifyTransactions(ctx, [][]byte{transaction}) != nil })
	}
	return &abci.ResponsePrepareProposal{Txs: transactions}, nil
}

func (a *application) ProcessProposal(ctx context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	isMalformed := func(transaction []byte) bool { return !isWellFormed(transaction) }
	if bytes.Equal(request.ProposerAddress, a.validatorAddress) || !slices.ContainsFunc(request.Txs, isMalformed) && verifyTransactions(ctx, request.Txs) == nil {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
}

func (a *application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	transfers := listTransfers(request.Txs)
	balances := a.loadBalances(transfers)
	results := make([]byte, len(transfers))
	for index, t := range transfers {
		results[index] = a.executeTransfer(t, balances, request.Time)
	}
	records := make([]byte, 0, len(balances)*accountSize)
	for address, balance := range balances {
		records = binary.LittleEndian.AppendUint64(append(records, address[:]...), balance)
	}
	a.accounts = a.accounts.Put(records)
	maps.DeleteFunc(a.executedHashes, func(bucket int64, _ map[[32]byte]struct{}) bool {
		return bucket < request.Time.Unix()/replayBucketSeconds
	})

	a.finalTransactions, a.finalResults = request.Txs, make([]*abci.ExecTxResult, len(request.Txs))
	for index, transaction := range request.Txs {
		count := len(transaction) / transferSize
		a.finalResults[index], results = &abci.ExecTxResult{Data: results[:count]}, results[count:]
	}
	root := a.accounts.Root()
	return &abci.ResponseFinalizeBlock{TxResults: a.finalResults, AppHash: root.Hash[:]}, nil
}

func (a *application) loadBalances(transfers []transfer) map[[32]byte]uint64 {
	balances := make(map[[32]byte]uint64, 2*len(transfers))
	var keys [][]byte
	var records [trie.MaxLookupKeys]string
	for group := range slices.Chunk(transfers, trie.MaxLookupKeys/2) {
		keys = keys[:0]
		for _, t := range group {
			keys = append(keys, t.getPayer(), t.getPayee())
		}
		a.accounts.GetAll(keys, records[:len(keys)])
		for index, key := range keys {
			if records[index] != "" {
				balances[[32]byte(key)] = binary.LittleEndian.Uint64([]byte(records[index][addressSize:]))
			}
		}
	}
	return balances
}

func (a *application) executeTransfer(t transfer, balances map[[32]byte]uint64, blockTime time.Time) byte {
	bucket, hash, payer := t.getExpiry()/replayBucketSeconds, t.getHash(), [32]byte(t.getPayer())
	if _, isRepeated := a.executedHashes[bucket][hash]; isRepeated || t.getExpiry() < blockTime.Unix() || balances[payer] < t.getAmount() {
		return resultRejected
	}
	if a.executedHashes[bucket] == nil {
		a.executedHashes[bucket] = map[[32]byte]struct{}{}
	}
	a.executedHashes[bucket][hash] = struct{}{}
	balances[payer] -= t.getAmount()
	balances[[32]byte(t.getPayee())] += t.getAmount()
	return resultPaid
}

// Commit releases the results, because CometBFT has stored the block by now.
func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	for index, transaction := range a.finalTransactions {
		if waiter, isWaiting := a.waiters.LoadAndDelete(getWaiterKey(transaction)); isWaiting {
			waiter.(chan []byte) <- a.finalResults[index].Data
		}
	}
	return &abci.ResponseCommit{}, nil
}
