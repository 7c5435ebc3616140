package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/protocol"
)

const (
	// DefaultAuditTimeout is the default of Options.AuditTimeout.
	DefaultAuditTimeout = 5 * time.Minute
	// DefaultDrainMargin is what the default of Options.DrainTimeout adds to Validity.
	DefaultDrainMargin = time.Minute
	maxReadRate        = 100_000
	// ratePerClient is in transfers per second. A client follows its transfers on one goroutine.
	ratePerClient    = 50_000
	warmUpLead       = 10 * time.Second
	warmUpInterval   = 500 * time.Millisecond
	progressInterval = 5 * time.Second
)

// Values of Options.Mode.
const (
	// ModeBatch sends through client.Submit, so transfers share calls and proofs.
	ModeBatch = "batch"
	// ModeWallet makes one call for each payment, whose answer holds that payment's own proof.
	ModeWallet = "wallet"
)

// Options configures Run. Only Cluster and Schedule are required.
type Options struct {
	Cluster  *cluster.Cluster
	Schedule Schedule
	Mode     string // The default is ModeBatch.

	History  io.Writer // Receives one Record on each line.
	Outcomes io.Writer // Receives CSV with the header row,status.
	Progress io.Writer

	// Validity is the time from a transfer's scheduled send to its expiry; default client.DefaultValidity.
	Validity time.Duration
	// SigningTime is spent on signatures before the load, which then needs less CPU. Each takes 64 bytes until it is sent.
	SigningTime time.Duration
	// DrainTimeout is the wait for outcomes after the last scheduled send.
	DrainTimeout time.Duration
	// AuditTimeout bounds each of the two audits.
	AuditTimeout time.Duration
	// ReadRate is the most sampled balance reads per second.
	ReadRate float64
	// SpendChainCount is the number of chains of transfers, outside Schedule, that each spend a credit as soon as it is settled.
	SpendChainCount int
	// HoldChainCount is the number of payers, outside Schedule, that each race captures against one hold after the other.
	HoldChainCount int
	// OrderChainCount is the number of payers, outside Schedule, that each repeat one order after the other from several clients.
	OrderChainCount int
	OnSettled       SettlementHook

	// SelectStartTime is called after the first audit, and returns the time of offset 0 of the schedule. The default
	// and the zero time mean as soon as possible.
	SelectStartTime func() (time.Time, error)
	// OnStart is called at offset 0 of the schedule. It must not block.
	OnStart func()
	// IgnoredValidators are left out of the comparison of assignment hashes.
	IgnoredValidators []int
	// SkipReplay omits the comparison of balances, which fails if another client pays during the run.
	SkipReplay bool
}

func (o *Options) setDefaults() {
	o.Validity = cmp.Or(o.Validity, client.DefaultValidity)
	o.DrainTimeout = cmp.Or(o.DrainTimeout, o.Validity+DefaultDrainMargin)
	o.AuditTimeout = cmp.Or(o.AuditTimeout, DefaultAuditTimeout)
	if o.Progress == nil {
		o.Progress = io.Discard
	}
}

// Validate checks the options without contacting the cluster.
func (o *Options) Validate() error {
	switch {
	case o.Mode != "" && o.Mode != ModeBatch && o.Mode != ModeWallet:
		return fmt.Errorf("mode is %.40q, expected %s or %s", o.Mode, ModeBatch, ModeWallet)
	case o.Validity < 0 || o.Validity > protocol.ExecutionWindow:
		return fmt.Errorf("validity is %v, expected a positive value up to %v", o.Validity, protocol.ExecutionWindow)
	case o.DrainTimeout < 0 || o.DrainTimeout > MaxDuration:
		return fmt.Errorf("drain timeout is %v, expected a positive value up to %v", o.DrainTimeout, MaxDuration)
	case o.SigningTime < 0 || o.SigningTime > MaxDuration:
		return fmt.Errorf("signing time is %v, expected 0s to %v", o.SigningTime, MaxDuration)
	case math.IsNaN(o.ReadRate) || o.ReadRate < 0 || o.ReadRate > maxReadRate:
		return fmt.Errorf("read rate is %v, expected 0 to %d", o.ReadRate, maxReadRate)
	case o.SpendChainCount < 0 || o.SpendChainCount > MaxSpendChains:
		return fmt.Errorf("spend chain count is %d, expected 0 to %d", o.SpendChainCount, MaxSpendChains)
	case o.HoldChainCount < 0 || o.HoldChainCount > MaxSpendChains:
		return fmt.Errorf("hold chain count is %d, expected 0 to %d", o.HoldChainCount, MaxSpendChains)
	case o.OrderChainCount < 0 || o.OrderChainCount > MaxSpendChains:
		return fmt.Errorf("order chain count is %d, expected 0 to %d", o.OrderChainCount, MaxSpendChains)
	case o.SpendChainCount+o.HoldChainCount+o.OrderChainCount > 0 && computeChainCost(&o.Cluster.Genesis.Parameters) >= chainFunds/4:
		return fmt.Errorf("the fee and the account price are too high for spend, hold and order chains, which start with %d units", chainFunds)
	}
	return o.Schedule.validate(o.Cluster.Genesis.DevelopmentAccountCount)
}
