// Package reputation owns validators' scores, which are integer functions of what the root chain has committed.
// Work share and capacity follow a sliding window of epochs. Trust only rises, until a proof of misbehavior sets it to 0.
package reputation

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// maxEpochMeasurements bounds the leaders whose measurements of one validator count in one epoch.
const maxEpochMeasurements = 4

// Counts is the evidence of a validator's work share.
type Counts struct {
	Samples     uint32 `json:"samples"`      // Sample blocks on which it could vote.
	Votes       uint32 `json:"votes"`        // Those for which the root chain holds its vote, however late.
	LedTerms    uint32 `json:"led_terms"`    // Terms that it led to a closing block. A long term counts once for each TermDuration.
	FailedTerms uint32 `json:"failed_terms"` // Terms that ended without one.
}

func (c *Counts) addCounts(added Counts) {
	c.Samples += added.Samples
	c.Votes += added.Votes
	c.LedTerms += added.LedTerms
	c.FailedTerms += added.FailedTerms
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

func (r *record) addMeasurement(added Measurement) {
	r.measurementCount = uint8(len(mergeMeasurement(r.measurements[:r.measurementCount], added, maxEpochMeasurements)))
}

// mergeMeasurement keeps, in place, one entry for each of the latest limit leaders. A leader that reports
// again only replaces its own entry.
func mergeMeasurement(measurements []Measurement, added Measurement, limit int) []Measurement {
	measurements = removeMeasurement(measurements, added.Leader)
	if len(measurements) == limit {
		measurements = slices.Delete(measurements, 0, 1)
	}
	return append(measurements, added)
}

func removeMeasurement(measurements []Measurement, leader protocol.ValidatorID) []Measurement {
	return slices.DeleteFunc(measurements, func(m Measurement) bool { return m.Leader == leader })
}

// Tally collects the evidence of one epoch. It must not change after Window.Advance takes it.
type Tally struct{ records []record }

// NewTally returns an empty tally for the validator IDs below validatorCount.
func NewTally(validatorCount int) *Tally { return &Tally{make([]record, validatorCount)} }

// Code implements codec.Value.
func (t *Tally) Code(c *codec.Codec) { codec.List(c, &t.records, protocol.MaxValidators) }

// AddShard adds the evidence of one shard.
func (t *Tally) AddShard(shard ShardTally) {
	for _, added := range shard.records {
		t.records[added.id].addCounts(added.Counts)
		for _, measurement := range added.measurements[:added.measurementCount] {
			t.records[added.id].addMeasurement(measurement)
		}
	}
}

// MarkUnseated keeps the epoch from counting as one of the RegisteredEpochs of validator id.
func (t *Tally) MarkUnseated(id protocol.ValidatorID) { t.records[id].isUnseated = true }
