package reputation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/protocol"
)

// newSample returns the evidence of a sample on which the validators with IDs below len(delays) all voted.
func newSample(leader int, delays ...uint16) (sample ShardTally) {
	members, voted := make([]protocol.ValidatorID, len(delays)), protocol.NewBitmap(len(delays))
	for seat := range delays {
		members[seat] = protocol.ValidatorID(seat)
		voted.Set(seat)
	}
	sample.AddVotes(members, voted)
	sample.AddDelays(protocol.ValidatorID(leader), members, delays)
	return sample
}

func newTermTally(counts Counts) *Tally {
	var shard ShardTally
	shard.AddCounts(0, counts)
	tally := NewTally(1)
	tally.AddShard(shard)
	return tally
}

// newWindow returns a window of at most 8 epochs, with one of samples in each.
func newWindow(samples ...ShardTally) (window Window) {
	for _, sample := range samples {
		tally := NewTally(len(sample.records))
		tally.AddShard(sample)
		window = window.Advance(tally, 8)
	}
	return window
}

func TestComputeWorkShare(t *testing.T) {
	for _, test := range []struct {
		name     string
		evidence Evidence
		expected Trust
	}{
		{"genesis", Evidence{}, 10000},
		{"no duties", Evidence{WindowEpochs: 8, RegisteredEpochs: 8}, 10000},
		{"absent for one epoch of eight", Evidence{Counts: Counts{Samples: 64, Votes: 56}}, 8750},
		{"always absent", Evidence{Counts: Counts{Samples: 64}}, 0},
		{"one failed term", Evidence{Counts: Counts{Samples: 64, Votes: 64, LedTerms: 2, FailedTerms: 1}}, 9428},
		{"new validator", Evidence{WindowEpochs: 8}, 5000},
		{"registered for half of the window", Evidence{Counts: Counts{Samples: 8, Votes: 8}, WindowEpochs: 8, RegisteredEpochs: 4}, 7500},
	} {
		require.Equal(t, test.expected, test.evidence.ComputeWorkShare(MaxTrust), test.name)
	}
}

func TestEvidenceLeavesTheWindow(t *testing.T) {
	failure := newTermTally(Counts{FailedTerms: 1})
	first := Window{}.Advance(failure, 3)
	window := first
	for _, expected := range []Trust{2000, 3333, MaxTrust} {
		tally := newTermTally(Counts{LedTerms: 1})
		window = window.Advance(tally, 3)
		require.Equal(t, expected, window.ComputeScores(newFullTrust(1))[0].WorkShare)
	}
	require.Equal(t, Counts{FailedTerms: 1}, first.GetEvidence(0).Counts, "Advance must not modify its receiver")
	require.Equal(t, MaxTrust/2, window.ComputeScores(newFullTrust(2))[1].WorkShare, "validator 1 is a new validator")
}

func TestS15DelayAffectsOnlyCapacity(t *testing.T) {
	window := newWindow(newSample(10, 1, 310, MaxDelay), newSample(11, 1, 310, MaxDelay), newSample(12, 1, 310, MaxDelay))
	require.Equal(t, []Score{{MaxTrust, MaxTrust, 8192}, {MaxTrust, MaxTrust, 264}, {MaxTrust, MaxTrust, 1}}, window.ComputeScores(newFullTrust(3)))
}

func TestUnfairScoreLyingLeaderDoesNotMoveTheMedian(t *testing.T) {
	samples := []ShardTally{newSample(10, 20, 200), newSample(11, 20, 200)}
	for range 6 {
		samples = append(samples, newSample(12, MaxDelay, 1))
	}
	require.Equal(t, []Score{{MaxTrust, MaxTrust, 4096}, {MaxTrust, MaxTrust, 409}}, newWindow(samples...).ComputeScores(newFullTrust(2)))
}

func TestUnmeasuredValidatorGetsTheNetworkMedian(t *testing.T) {
	// Validator 0 cannot measure itself, which leaves it with one leader.
	window := newWindow(newSample(0, 1, 10, 20, 40), newSample(10, 1, 10, 20, 40))
	require.Equal(t, Capacity(4096), window.ComputeScores(newFullTrust(4))[0].Capacity)
}

func TestOneLyingLeaderLowersNoCapacityInTheFirstEpoch(t *testing.T) {
	tally := NewTally(2)
	tally.AddShard(newSample(10, MaxDelay, 200))
	require.Equal(t, []Score{{MaxTrust, MaxTrust, 0}, {MaxTrust, MaxTrust, 0}}, Window{}.Advance(tally, 8).ComputeScores(newFullTrust(2)))
	tally.AddShard(newSample(11, 20, 200))
	require.Equal(t, []Score{{MaxTrust, MaxTrust, 4096}, {MaxTrust, MaxTrust, 409}}, Window{}.Advance(tally, 8).ComputeScores(newFullTrust(2)))
}

func TestTallyKeepsTheLatestRateOfBoundedLeaders(t *testing.T) {
	tally := NewTally(1)
	for _, delay := range []uint16{50, 100, NoDelay} {
		for leader := 1; leader <= 6; leader++ {
			tally.AddShard(newSample(leader, delay))
		}
	}
	expected := []Measurement{{3, 819}, {4, 819}, {5, 819}, {6, 819}}
	require.Equal(t, expected, Window{}.Advance(tally, 1).GetEvidence(0).Measurements)
}

func FuzzWindow(f *testing.F) {
	codectest.Fuzz(f, new(newWindow(newSample(1, 5, 0, 900), newSample(2, 7, 8, 9))))
}

// BenchmarkComputeScores measures a full window of 4,000 validators with three leaders in each epoch.
func BenchmarkComputeScores(b *testing.B) {
	var window Window
	delays := make([]uint16, 4000)
	for epoch := range 8 {
		tally := NewTally(len(delays))
		for leader := 3 * epoch; leader < 3*epoch+3; leader++ {
			for seat := range delays {
				delays[seat] = uint16(1 + (seat+1)*(leader+7919)%251)
			}
			tally.AddShard(newSample(leader, delays...))
		}
		window = window.Advance(tally, 8)
	}
	for b.Loop() {
		window.ComputeScores(newFullTrust(len(delays)))
	}
}

func TestEncodeDelayNeverReturnsNoDelay(t *testing.T) {
	for delay, expected := range map[time.Duration]uint16{time.Nanosecond: 1, 25 * time.Millisecond: 250, time.Hour: MaxDelay} {
		require.Equal(t, expected, EncodeDelay(delay))
	}
}

func TestComputeTrust(t *testing.T) {
	for probationEpochs, expected := range map[int]Trust{8: 5000, 4: 7500, 1: 9375, 0: MaxTrust} {
		require.Equal(t, expected, ComputeTrust(probationEpochs, 8))
	}
}

func TestS15MissedWorkLowersOnlyTheWorkShare(t *testing.T) {
	window := Window{}.Advance(newTermTally(Counts{Samples: 4}), 8).Advance(newTermTally(Counts{Samples: 2, FailedTerms: 1}), 8)
	require.Equal(t, []Score{{Trust: MaxTrust}}, window.ComputeScores(newFullTrust(1)))
	require.Equal(t, []Score{{}}, Window{}.ComputeScores([]Trust{0}), "the work share is at most the trust")
}

func newFullTrust(validatorCount int) []Trust {
	return slices.Repeat([]Trust{MaxTrust}, validatorCount)
}
