package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
)

func deriveValidatorKey(index int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret([]byte(strconv.Itoa(index)))
}

func (o options) getPeerAddress(index int) string {
	return fmt.Sprintf("127.0.0.1:%d", o.basePort+2*index)
}
func (o options) getAPIAddress(index int) string {
	return fmt.Sprintf("127.0.0.1:%d", o.basePort+2*index+1)
}

// newNodeConfig lifts the defaults that limit throughput: send rates, packet sizes, gossip pauses, rechecks and indexing.
func newNodeConfig(o options, index int) *config.Config {
	c := config.DefaultConfig().SetRoot(filepath.Join(o.directory, strconv.Itoa(index)))
	c.DBBackend, c.TxIndex.Indexer, c.Storage.DiscardABCIResponses, c.RPC.ListenAddress = o.database, "null", true, ""

	var peers []string
	for peer := range o.validatorCount {
		if peer != index {
			peers = append(peers, p2p.IDAddressString(p2p.PubKeyToID(deriveValidatorKey(peer).PubKey()), o.getPeerAddress(peer)))
		}
	}
	c.P2P.ListenAddress, c.P2P.PersistentPeers = "tcp://"+o.getPeerAddress(index), strings.Join(peers, ",")
	c.P2P.PexReactor, c.P2P.AllowDuplicateIP, c.P2P.AddrBookStrict = false, true, false
	c.P2P.SendRate, c.P2P.RecvRate, c.P2P.MaxPacketMsgPayloadSize = 1<<30, 1<<30, 64<<10
	c.P2P.FlushThrottleTimeout = 2 * time.Millisecond

	c.Mempool.Size, c.Mempool.CacheSize, c.Mempool.Recheck = 1<<20, 1<<20, false
	c.Mempool.Broadcast, c.Mempool.ExperimentalMaxGossipConnectionsToPersistentPeers = o.gossipPeers > 0, o.gossipPeers
	c.Consensus.TimeoutCommit, c.Consensus.PeerGossipSleepDuration = o.commitTimeout, 5*time.Millisecond
	return c
}

func newGenesis(o options) *types.GenesisDoc {
	genesis := &types.GenesisDoc{ChainID: "payments", GenesisTime: time.Unix(0, 0), ConsensusParams: types.DefaultConsensusParams()}
	genesis.ConsensusParams.Block.MaxBytes = o.blockBytes
	for index := range o.validatorCount {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: deriveValidatorKey(index).PubKey(), Power: 1})
	}
	return genesis
}

// runValidator serves until ctx ends. The driver discards the directory, so nothing is closed.
func runValidator(ctx context.Context, o options, index int) error {
	addresses, err := deriveAddresses(ctx, o.accountCount)
	if err != nil {
		return err
	}
	c, key, genesis := newNodeConfig(o, index), deriveValidatorKey(index), newGenesis(o)
	config.EnsureRoot(c.RootDir)
	app := newApplication(key.PubKey().Address(), addresses)
	validator, err := node.NewNodeWithContext(ctx, c, privval.NewFilePV(key, c.PrivValidatorKeyFile(), c.PrivValidatorStateFile()),
		&p2p.NodeKey{PrivKey: key}, proxy.NewConnSyncLocalClientCreator(app),
		func() (*types.GenesisDoc, error) { return genesis, genesis.ValidateAndComplete() },
		config.DefaultDBProvider, node.DefaultMetricsProvider(c.Instrumentation), log.NewNopLogger())
	if err == nil {
		err = validator.Start()
	}
	if err != nil {
		return fmt.Errorf("start validator %d: %w", index, err)
	}

	mux := http.NewServeMux()
	mux.HandleFunc("GET /ready", func(response http.ResponseWriter, _ *http.Request) {
		if validator.BlockStore().Height() < 2 || validator.ConsensusReactor().WaitSync() || validator.Switch().Peers().Size() < o.validatorCount-1 {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("POST /transfers", func(response http.ResponseWriter, request *http.Request) {
		results, err := submitTransfers(request, app, validator.Mempool(), o.bundleSize)
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = response.Write(results) // The client counts a missing result.
	})
	server := &http.Server{Addr: o.getAPIAddress(index), Handler: mux}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// submitTransfers returns one result byte for each transfer of the request, once all are committed.
func submitTransfers(request *http.Request, app *application, pool mempool.Mempool, bundleSize int) (results []byte, err error) {
	body, err := io.ReadAll(request.Body)
	if err != nil || !isWellFormed(body) {
		return nil, errors.Join(fmt.Errorf("request has %d bytes, expected a multiple of %d", len(body), transferSize), err)
	}
	var waiters []chan []byte
	for transaction := range slices.Chunk(body, bundleSize*transferSize) {
		waiter := make(chan []byte, 1)
		waiters = append(waiters, waiter)
		app.waiters.Store(getWaiterKey(transaction), waiter)
		if err := pool.CheckTx(transaction, nil, mempool.TxInfo{}); err != nil {
			app.waiters.Delete(getWaiterKey(transaction))
			return nil, err
		}
	}
	for _, waiter := range waiters {
		select {
		case data := <-waiter:
			results = append(results, data...)
		case <-request.Context().Done():
			return nil, request.Context().Err()
		}
	}
	return results, nil
}
