// Command cometbft measures a payments application on CometBFT, as a peer of one Salvora committee. It starts one process
// per validator on loopback, sends the workload of `salvora bench`, and prints one JSON object. It is a separate module,
// so that the product does not depend on CometBFT.
//
// The application shares Salvora's batch signature verifier and its account trie. Where the two differ, it does less:
// its replay table is not authenticated, it stores no state besides CometBFT's blocks, its API has no TLS, and a
// client accepts one validator's result without a proof.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/salvora/salvora/internal/command/bench"
)

// options are the same in the driver and in its validators.
type options struct {
	directory      string
	database       string
	validatorCount int
	accountCount   int
	basePort       int
	bundleSize     int
	gossipPeers    int
	blockBytes     int64
	commitTimeout  time.Duration
	workload       bench.Workload
}

func main() {
	var o options
	flag.IntVar(&o.validatorCount, "validators", 4, "number of validators, one process each")
	flag.IntVar(&o.accountCount, "accounts", 750_000, "number of accounts")
	flag.IntVar(&o.basePort, "base-port", 7100, "lowest loopback port")
	flag.StringVar(&o.database, "database", "goleveldb", "block store: goleveldb, or pebbledb in a build with that tag")
	flag.IntVar(&o.bundleSize, "bundle", 1, "most transfers in one CometBFT transaction")
	flag.IntVar(&o.gossipPeers, "gossip-peers", 0, "peers that get a validator's mempool; with 0, each proposes only its own clients' transactions")
	flag.Int64Var(&o.blockBytes, "block-bytes", 8<<20, "size limit of a block")
	flag.DurationVar(&o.commitTimeout, "commit-timeout", 0, "pause between blocks")
	flag.StringVar(&o.workload.Name, "workload", bench.WorkloadRetail, "retail or uniform")
	flag.Float64Var(&o.workload.Rate, "rate", 10_000, "transfers per second")
	flag.DurationVar(&o.workload.Duration, "duration", 30*time.Second, "time over which the transfers are sent")
	flag.Uint64Var(&o.workload.Seed, "seed", 1, "seed of the payers, payees and amounts")
	flag.StringVar(&o.directory, "validator-directory", "", "set by the driver for its validators")
	validatorIndex := flag.Int("validator-index", -1, "set by the driver for its validators")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runRole(ctx, o, *validatorIndex)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runRole(ctx context.Context, o options, validatorIndex int) error {
	if o.validatorCount < 1 || o.bundleSize < 1 {
		return fmt.Errorf("--validators is %d and --bundle is %d, expected positive values", o.validatorCount, o.bundleSize)
	}
	if validatorIndex >= 0 {
		return runValidator(ctx, o, validatorIndex)
	}
	result, err := runBenchmark(ctx, o)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
