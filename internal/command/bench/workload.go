package bench

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/protocol"
)

// Values of Workload.Name.
const (
	// WorkloadRetail has one hot payer and one hot payee; the other accounts follow Zipf distributions.
	WorkloadRetail = "retail"
	// WorkloadUniform draws payers and payees uniformly.
	WorkloadUniform = "uniform"
)

const (
	hotAccountShare    = 0.05
	payerExponent      = 0.6
	payeeExponent      = 0.9
	maxGeneratedAmount = 4
	// The hot payee pays refillAmount to the hot payer whenever that has spent as much. A development
	// balance would otherwise last only for the first 8 million transfers of a run.
	refillAmount = protocol.DevelopmentBalance / 10
)

// Workload describes generated traffic.
type Workload struct {
	Name     string
	Rate     float64 // Transfers per second.
	Duration time.Duration
	Seed     uint64
}

// GenerateSchedule returns evenly spaced payments between distinct accounts. Equal arguments give equal schedules.
func GenerateSchedule(workload Workload, accountCount uint64) (Schedule, error) {
	entryCount := math.Round(workload.Rate * workload.Duration.Seconds())
	switch {
	case workload.Duration <= 0 || workload.Duration > MaxDuration:
		return nil, fmt.Errorf("duration is %v, expected a positive value up to %v", workload.Duration, MaxDuration)
	case math.IsNaN(entryCount) || entryCount < 1 || entryCount > MaxEntries:
		return nil, fmt.Errorf("rate %v for duration %v gives %v transfers, expected 1 to %d", workload.Rate, workload.Duration, entryCount, MaxEntries)
	case accountCount < 2 || accountCount > audit.MaxAccounts:
		return nil, fmt.Errorf("the network has %d development accounts, and a workload needs 2 to %d", accountCount, uint64(audit.MaxAccounts))
	}

	random := rand.New(rand.NewPCG(workload.Seed, 0))
	var drawPayer, drawPayee func() uint32
	var hotPayer, hotPayee uint32
	switch workload.Name {
	case WorkloadRetail:
		drawPayer, hotPayer = newRetailSampler(random, accountCount, payerExponent)
		drawPayee, hotPayee = newRetailSampler(random, accountCount, payeeExponent)
	case WorkloadUniform:
		drawPayer = func() uint32 { return uint32(random.Uint64N(accountCount)) }
		drawPayee = drawPayer
	default:
		return nil, fmt.Errorf("workload is %.40q, expected %s or %s", workload.Name, WorkloadRetail, WorkloadUniform)
	}

	schedule := make(Schedule, int(entryCount))
	for row := range schedule {
		payer, payee := drawPayer(), drawPayee()
		for payee == payer {
			payee = drawPayee()
		}
		schedule[row] = Entry{
			Offset: time.Duration(float64(row+1) / entryCount * float64(workload.Duration)),
			Payer:  payer, Payee: payee, Amount: protocol.Amount(1 + random.Uint64N(maxGeneratedAmount)),
		}
	}
	if hotPayer != hotPayee {
		schedule.insertRefills(hotPayee, hotPayer)
	}
	return schedule, nil
}

// insertRefills replaces an entry by a payment from source each time that spender has paid refillAmount.
func (s Schedule) insertRefills(source, spender uint32) {
	var spent protocol.Amount
	for row, entry := range s {
		if spent >= refillAmount {
			s[row], spent = Entry{Offset: entry.Offset, Payer: source, Payee: spender, Amount: spent}, 0
		} else if entry.Payer == spender {
			spent += entry.Amount
		}
	}
}

// newRetailSampler returns a generator of account indices. Rank 0 is the hot account, and the other ranks
// are Zipf-distributed. A random affine permutation maps ranks to accounts without a table.
func newRetailSampler(random *rand.Rand, accountCount uint64, exponent float64) (drawAccount func() uint32, hotAccount uint32) {
	offset, stride := random.Uint64N(accountCount), uint64(0)
	for new(big.Int).GCD(nil, nil, big.NewInt(int64(stride)), big.NewInt(int64(accountCount))).Int64() != 1 {
		stride = random.Uint64N(accountCount)
	}
	drawRank := newZipfSampler(random, accountCount-1, exponent)
	return func() uint32 {
		if random.Float64() < hotAccountShare {
			return uint32(offset)
		}
		return uint32((offset + drawRank()*stride) % accountCount)
	}, uint32(offset)
}

// newZipfSampler returns a generator of ranks from 1 to maxRank with weight rank^-exponent, for an exponent
// in (0, 1), which rand.Zipf does not support. It uses rejection-inversion: the area under the convex
// weight function within 0.5 of a rank is at least that rank's weight, and the excess is rejected.
func newZipfSampler(random *rand.Rand, maxRank uint64, exponent float64) func() uint64 {
	power := 1 - exponent
	integrateWeight := func(limit float64) float64 { return math.Pow(limit, power) / power }
	minArea, maxArea := integrateWeight(0.5), integrateWeight(float64(maxRank)+0.5)
	return func() uint64 {
		for {
			area := minArea + random.Float64()*(maxArea-minArea)
			position := math.Pow(area*power, 1/power)
			rank := min(max(math.Round(position), 1), float64(maxRank))
			// The excess is always within the first tenth of a rank's interval.
			if position >= rank-0.4 || area >= integrateWeight(rank+0.5)-math.Pow(rank, -exponent) {
				return uint64(rank)
			}
		}
	}
}
