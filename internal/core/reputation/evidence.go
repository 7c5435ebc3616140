// Package reputation owns validators' trust and capacity. Both are integer functions of the evidence
// that the root chain committed during a sliding window of epochs.
package reputation

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// maxEpochMeasurements bounds the leaders whose measurements of one validator count in one epoch.
const maxEpochMeasurements = 4

// Counts is the evidence of a validator's trust.
type Counts struct {
	Samples     uint32 `json:"samples"`      // Sample blocks on which it could vote.
	Votes       uint32 `json:"votes"`        // Those for which the root chain holds its vote, however late.
	LedTerms    uint32 `json:"led_terms"`    // Terms that it led to a closing block.
	FailedTerms uint32 `json:"failed_terms"` // Terms that it lost by timeout while its committee was available.
}

// Measurement is the latest rate at which a validator answered the probes of one leader.
type Measurement struct {
	Leader protocol.ValidatorID `json:"leader"`
	Rate   Capacity             `json:"rate"`
}

// record is one validator's evidence in one epoch. It holds no pointers, so the collector skips it.
type record struct {
	Counts
	isUnseated       bool
	measurementCount uint8
	measurements     [maxEpochMeasurements]Measurement
}

// Code implements codec.Value.
func (r *record) Code(c *codec.Codec) {
	codec.Uint(c, &r.Samples)
	codec.Enum(c, &r.Votes, r.Samples)
	codec.Uint(c, &r.LedTerms)
	codec.Uint(c, &r.FailedTerms)
	c.Bool(&r.isUnseated)
	codec.Enum(c, &r.measurementCount, maxEpochMeasurements)
	for index := range min(r.measurementCount, maxEpochMeasurements) {
		codec.Uint(c, &r.measurements[index].Leader)
		codec.Uint(c, &r.measurements[index].Rate)
	}
}

// mergeMeasurement keeps one entry for each of at most limit leaders. A leader that reports
// again only replaces its own entry.
func mergeMeasurement(measurements []Measurement, added Measurement, limit int) []Measurement {
	index := slices.IndexFunc(measurements, func(m Measurement) bool { return m.Leader == added.Leader })
	switch {
	case index >= 0:
		measurements[index] = added
	case len(measurements) < limit:
		measurements = append(measurements, added)
	}
	return measurements
}

// Sample is the outcome of the vote on one sample block.
type Sample struct {
	Members []protocol.ValidatorID // By seat.
	Leader  protocol.ValidatorID
	Voted   protocol.Bitmap
	Delays  []uint16 // By seat; see EncodeDelay. Empty if the leader sent no report.
}

// Tally collects the evidence of one epoch. It must not change after Window.Advance takes it.
type Tally struct{ records []record }

// NewTally returns an empty tally for the validator IDs below validatorCount.
func NewTally(validatorCount int) *Tally { return &Tally{make([]record, validatorCount)} }

// Code implements codec.Value.
func (t *Tally) Code(c *codec.Codec) { codec.List(c, &t.records, protocol.MaxValidators) }

// AddSample counts the votes and delays of sample. Delays never affect trust (S15), and a leader
// does not measure itself.
func (t *Tally) AddSample(sample Sample) {
	for seat, id := range sample.Members {
		r := &t.records[id]
		r.Samples++
		if sample.Voted.Has(seat) {
			r.Votes++
		}
		if len(sample.Delays) > 0 && sample.Delays[seat] != NoDelay && id != sample.Leader {
			added := Measurement{sample.Leader, ComputeRate(sample.Delays[seat])}
			merged := mergeMeasurement(r.measurements[:r.measurementCount], added, maxEpochMeasurements)
			r.measurementCount = uint8(len(merged))
		}
	}
}

// AddTerm counts a term of leader.
func (t *Tally) AddTerm(leader protocol.ValidatorID, hasFailed bool) {
	if hasFailed {
		t.records[leader].FailedTerms++
	} else {
		t.records[leader].LedTerms++
	}
}

// MarkUnseated keeps the epoch from counting as one of the RegisteredEpochs of validator id.
func (t *Tally) MarkUnseated(id protocol.ValidatorID) { t.records[id].isUnseated = true }
