package reputation

import (
	"math"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// MaxTrust is the highest trust, and the highest work share.
	MaxTrust Trust = 10000
	// TierCount is the number of equal ranges into which GetTier divides trust.
	TierCount = 10

	// FailedTermWeight is the number of missed votes that one failed term equals.
	FailedTermWeight = 4
	// minMeasuringLeaders is the smallest count whose upper median one leader cannot lower. A raised capacity only
	// passes the same filter as the network's median, which an unmeasured validator gets (L2).
	minMeasuringLeaders = 2
)

// Trust is the unit of trust and of work share: basis points.
type Trust uint16

// GetTier returns a value in [0, TierCount), so that small differences of trust have no effect.
func (t Trust) GetTier() int { return min(int(t/(MaxTrust/TierCount)), TierCount-1) }

// Capacity is the rate at which a validator computes and uploads payload, in kB/s.
type Capacity uint32

// Score is a validator's reputation during one epoch.
type Score struct {
	Trust     Trust    `json:"trust"`
	WorkShare Trust    `json:"work_share"` // At most Trust.
	Capacity  Capacity `json:"capacity"`
}

// Code implements codec.Value.
func (s *Score) Code(c *codec.Codec) {
	codec.Enum(c, &s.Trust, MaxTrust)
	codec.Enum(c, &s.WorkShare, MaxTrust)
	codec.Uint(c, &s.Capacity)
}

// Evidence is everything in a Window about one validator.
type Evidence struct {
	Counts
	WindowEpochs     int           `json:"window_epochs"`     // Epochs in the window.
	RegisteredEpochs int           `json:"registered_epochs"` // Those during which the validator held a seat.
	Measurements     []Measurement `json:"measurements"`      // One for each distinct leader.
}

// ComputeTrust returns the trust of a validator without a proof against it, which lacks correct votes in probationEpochs
// of the windowEpochs that full trust takes. It ignores missing work, because no peer can tell that from a delay (S15).
func ComputeTrust(probationEpochs, windowEpochs int) Trust {
	return Trust(int(MaxTrust) * (2*windowEpochs - probationEpochs) / (2 * windowEpochs))
}

// ComputeWorkShare returns the share of duties performed in time, scaled from one half for a new seat to one for a
// validator seated throughout the window, and at most trust. It is a ratio, so an epoch without duties costs nothing.
func (e *Evidence) ComputeWorkShare(trust Trust) Trust {
	share := uint64(MaxTrust)
	if duties := uint64(e.Samples) + uint64(e.LedTerms) + FailedTermWeight*uint64(e.FailedTerms); duties > 0 {
		share = share * (uint64(e.Votes) + uint64(e.LedTerms)) / duties
	}
	if e.RegisteredEpochs < e.WindowEpochs {
		share = share * uint64(e.WindowEpochs+e.RegisteredEpochs) / uint64(2*e.WindowEpochs)
	}
	return min(Trust(share), trust)
}

// ComputeCapacity returns the median rate, or false if too few leaders measured the validator. One leader suffices
// for a validator that has missed every sample. No leader can cause that, because members report their omitted votes.
func (e *Evidence) ComputeCapacity() (Capacity, bool) {
	minLeaderCount := minMeasuringLeaders
	if e.Samples > 0 && e.Votes == 0 {
		minLeaderCount = 1
	}
	if len(e.Measurements) < minLeaderCount {
		return 0, false
	}
	rates := make([]Capacity, len(e.Measurements))
	for index, measurement := range e.Measurements {
		rates[index] = measurement.Rate
	}
	return ComputeMedian(rates), true
}

// ComputeMedian sorts values and returns their upper median, or 0 if there are none.
func ComputeMedian(values []Capacity) Capacity {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// Window is the immutable evidence of the latest closed epochs. The zero value is empty.
type Window struct {
	epochs      []*Tally
	slowLeaders []protocol.ValidatorID // Derived from epochs.
}

// Code implements codec.Value.
func (w *Window) Code(c *codec.Codec) {
	codec.PointerList(c, &w.epochs, protocol.MaxWindowEpochs)
	if c.IsDecoding() && !slices.Contains(w.epochs, nil) {
		w.slowLeaders = findSlowLeaders(w.epochs)
	}
}

// Advance returns the window that ends with tally and holds at most epochCount epochs.
func (w Window) Advance(tally *Tally, epochCount int) Window {
	kept := w.epochs[max(len(w.epochs)+1-epochCount, 0):]
	epochs := slices.Concat(kept, []*Tally{tally})
	return Window{epochs, findSlowLeaders(epochs)}
}

// GetEvidence returns the evidence from which the score of validator id follows.
func (w Window) GetEvidence(id protocol.ValidatorID) Evidence {
	evidence := Evidence{
		WindowEpochs: len(w.epochs),
		Measurements: make([]Measurement, 0, len(w.epochs)*maxEpochMeasurements),
	}
	for _, tally := range w.epochs {
		if int(id) >= len(tally.records) {
			continue
		}
		r := &tally.records[id]
		if !r.isUnseated {
			evidence.RegisteredEpochs++
		}
		evidence.addCounts(r.Counts)
		for _, measurement := range r.measurements[:r.measurementCount] {
			evidence.Measurements = mergeMeasurement(evidence.Measurements, measurement, math.MaxInt)
		}
	}
	evidence.Measurements = w.omitSlowLeaders(evidence.Measurements)
	return evidence
}

// SumCounts adds the Counts of each of ids to the element of sums with the same index.
func (w Window) SumCounts(ids []protocol.ValidatorID, sums []Counts) {
	for _, tally := range w.epochs {
		for index, id := range ids {
			if int(id) < len(tally.records) {
				sums[index].addCounts(tally.records[id].Counts)
			}
		}
	}
}

// CountEpochsWithoutVote returns in how many consecutive epochs, up to the newest, validator id held a
// seat and has no vote.
func (w Window) CountEpochsWithoutVote(id protocol.ValidatorID) (count int) {
	for _, tally := range slices.Backward(w.epochs) {
		if int(id) >= len(tally.records) || tally.records[id].isUnseated || tally.records[id].Votes > 0 {
			break
		}
		count++
	}
	return count
}

// IsSampledInNewestEpoch reports whether the committee of validator id closed a sample in the newest epoch.
func (w Window) IsSampledInNewestEpoch(id protocol.ValidatorID) bool {
	if len(w.epochs) == 0 {
		return false
	}
	records := w.epochs[len(w.epochs)-1].records
	return int(id) < len(records) && records[id].Samples > 0
}

// HasVoteInNewestEpoch reports whether the newest epoch holds a vote of validator id.
func (w Window) HasVoteInNewestEpoch(id protocol.ValidatorID) bool {
	return w.IsSampledInNewestEpoch(id) && w.epochs[len(w.epochs)-1].records[id].Votes > 0
}

// ComputeScores returns the scores of the validators whose trust is in trustByID. A validator that too
// few leaders measured gets the median capacity of those with minMeasuringLeaders. One leader's measurement
// counts only up to that median, which is 0 without any such validator.
func (w Window) ComputeScores(trustByID []Trust) []Score {
	scores := make([]Score, len(trustByID))
	capacities := make([]Capacity, 0, len(trustByID))
	var unmeasuredIDs, singleLeaderIDs []int
	for id := range scores {
		evidence := w.GetEvidence(protocol.ValidatorID(id))
		capacity, isMeasured := evidence.ComputeCapacity()
		scores[id] = Score{trustByID[id], evidence.ComputeWorkShare(trustByID[id]), capacity}
		switch {
		case len(evidence.Measurements) >= minMeasuringLeaders:
			capacities = append(capacities, capacity)
		case isMeasured:
			singleLeaderIDs = append(singleLeaderIDs, id)
		default:
			unmeasuredIDs = append(unmeasuredIDs, id)
		}
	}
	median := ComputeMedian(capacities)
	for _, id := range unmeasuredIDs {
		scores[id].Capacity = median
	}
	for _, id := range singleLeaderIDs {
		scores[id].Capacity = min(scores[id].Capacity, median)
	}
	return scores
}
