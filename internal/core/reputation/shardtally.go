package reputation

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// ShardTally is the evidence that one shard has collected in the current epoch. Its size does not grow with the
// epoch's length. Every method replaces the records, so copies of a ShardTally are independent.
type ShardTally struct{ records []memberRecord } // Sorted by ID.

type memberRecord struct {
	id protocol.ValidatorID
	record
}

// Code implements codec.Value.
func (r *memberRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.id)
	r.record.Code(c)
}

// Code implements codec.Value.
func (t *ShardTally) Code(c *codec.Codec) { codec.List(c, &t.records, protocol.MaxValidators) }

// AddVotes counts one sample block. voted holds seats of members.
func (t *ShardTally) AddVotes(members []protocol.ValidatorID, voted protocol.Bitmap) {
	t.editRecords(members, func(seat int, r *record) {
		r.Samples++
		if voted.Has(seat) {
			r.Votes++
		}
	})
}

// AddDelays takes the result of EncodeDelay for each of members. Delays affect only capacity (S15), and a leader
// does not measure itself.
func (t *ShardTally) AddDelays(leader protocol.ValidatorID, members []protocol.ValidatorID, delays []uint16) {
	t.editRecords(members, func(seat int, r *record) {
		if delays[seat] != NoDelay && members[seat] != leader {
			r.addMeasurement(Measurement{leader, ComputeRate(delays[seat])})
		}
	})
}

// RemoveDelays retracts the measurements by leader.
func (t *ShardTally) RemoveDelays(leader protocol.ValidatorID) {
	t.records = slices.Clone(t.records)
	for index := range t.records {
		r := &t.records[index]
		r.measurementCount = uint8(len(removeMeasurement(r.measurements[:r.measurementCount], leader)))
	}
}

// AddCounts adds counts to the evidence of validator id.
func (t *ShardTally) AddCounts(id protocol.ValidatorID, counts Counts) {
	t.editRecords([]protocol.ValidatorID{id}, func(_ int, r *record) { r.addCounts(counts) })
}

// SumTerms adds the Counts of each member of committee that has led a term to the element of sums at its seat.
func (t *ShardTally) SumTerms(committee *protocol.Committee, sums []Counts) {
	for index := range t.records {
		if r := &t.records[index]; r.LedTerms+r.FailedTerms > 0 {
			if seat, isMember := committee.FindSeat(r.id); isMember {
				sums[seat].addCounts(r.Counts)
			}
		}
	}
}

// GetLatestRate returns the rate of validator id by the leader that has reported last, or 0.
func (t *ShardTally) GetLatestRate(id protocol.ValidatorID) Capacity {
	index, exists := t.findRecord(id)
	if !exists || t.records[index].measurementCount == 0 {
		return 0
	}
	return t.records[index].measurements[t.records[index].measurementCount-1].Rate
}

func (t *ShardTally) findRecord(id protocol.ValidatorID) (index int, exists bool) {
	return slices.BinarySearchFunc(t.records, id, func(r memberRecord, id protocol.ValidatorID) int { return cmp.Compare(r.id, id) })
}

func (t *ShardTally) editRecords(members []protocol.ValidatorID, edit func(seat int, r *record)) {
	t.records = slices.Clone(t.records)
	for seat, id := range members {
		index, exists := t.findRecord(id)
		if !exists {
			t.records = slices.Insert(t.records, index, memberRecord{id: id})
		}
		edit(seat, &t.records[index].record)
	}
}
