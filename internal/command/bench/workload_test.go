package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
)

const workloadAccountCount = 1_000_000

// countShares returns each account's share of a generated schedule, as payer and as payee.
func countShares(t *testing.T, name string, seed uint64) (payers, payees []float64) {
	schedule, err := GenerateSchedule(Workload{Name: name, Rate: 10_000, Duration: 10 * time.Second, Seed: seed}, workloadAccountCount)
	require.NoError(t, err)
	require.NoError(t, schedule.validate(workloadAccountCount))
	require.Len(t, schedule, 100_000)
	require.Equal(t, 10*time.Second, schedule.getDuration())
	require.False(t, slices.ContainsFunc(schedule, func(entry Entry) bool { return entry.Payer == entry.Payee }))
	payers, payees = make([]float64, workloadAccountCount), make([]float64, workloadAccountCount)
	for _, entry := range schedule {
		payers[entry.Payer] += 1 / float64(len(schedule))
		payees[entry.Payee] += 1 / float64(len(schedule))
	}
	return payers, payees
}

func TestSeedChoosesTheHotAccountsOfRetail(t *testing.T) {
	payers, payees := countShares(t, WorkloadRetail, 1)
	require.InDelta(t, hotAccountShare, slices.Max(payers), 0.003)
	require.InDelta(t, hotAccountShare, slices.Max(payees), 0.003)
	samePayers, _ := countShares(t, WorkloadRetail, 1)
	require.True(t, slices.Equal(payers, samePayers))
	otherPayers, _ := countShares(t, WorkloadRetail, 2)
	require.Less(t, otherPayers[slices.Index(payers, slices.Max(payers))], 0.01)
}

func TestUniformHasNoHotAccount(t *testing.T) {
	payers, payees := countShares(t, WorkloadUniform, 1)
	require.Less(t, max(slices.Max(payers), slices.Max(payees)), 0.0001)
}

func TestZipfSamplerMatchesItsWeights(t *testing.T) {
	const maxRank, drawCount = 20, 200_000
	for _, exponent := range []float64{payerExponent, payeeExponent} {
		drawRank := newZipfSampler(rand.New(rand.NewPCG(1, 2)), maxRank, exponent)
		var expected, actual [maxRank]float64
		var weightSum float64
		for index := range expected {
			expected[index] = math.Pow(float64(index+1), -exponent)
			weightSum += expected[index]
		}
		for range drawCount {
			actual[drawRank()-1] += weightSum / drawCount
		}
		require.InDeltaSlice(t, expected[:], actual[:], 0.015, "exponent %v", exponent)
	}
}

func TestGenerateScheduleChecksItsArguments(t *testing.T) {
	for expectedError, workload := range map[string]Workload{
		`workload is "bursty"`: {Name: "bursty", Rate: 1, Duration: time.Second},
		"duration is -1s":      {Name: WorkloadRetail, Rate: -1, Duration: -time.Second},
		"gives 0 transfers":    {Name: WorkloadRetail, Rate: 0.1, Duration: time.Second},
		"gives NaN transfers":  {Name: WorkloadRetail, Rate: math.NaN(), Duration: time.Second},
		"gives 1e+12":          {Name: WorkloadRetail, Rate: 1e12, Duration: time.Second},
	} {
		_, err := GenerateSchedule(workload, 10)
		require.ErrorContains(t, err, expectedError)
	}
	valid := Workload{Name: WorkloadRetail, Rate: 100, Duration: time.Second}
	_, err := GenerateSchedule(valid, 1)
	require.ErrorContains(t, err, "has 1 development accounts")
	schedule, err := GenerateSchedule(valid, 2)
	require.NoError(t, err)
	require.NoError(t, schedule.validate(2))
}

func TestRetailRefillsTheHotPayer(t *testing.T) {
	longtest.SkipIfShort(t)
	const accountCount = 100_000
	schedule, err := GenerateSchedule(Workload{Name: WorkloadRetail, Rate: 60_000, Duration: 30 * time.Second}, accountCount)
	require.NoError(t, err)
	netSpent := make([]int, accountCount)
	for _, entry := range schedule {
		netSpent[entry.Payer] += int(entry.Amount)
		netSpent[entry.Payee] -= int(entry.Amount)
	}
	require.LessOrEqual(t, slices.Max(netSpent), refillAmount)
}
