package rootchain

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// maxStandbys bounds ShardRecord.Standbys. A reshuffle moves a quarter of them, and a fault can stop others.
const maxStandbys = 4

func (r *ShardRecord) addStandby(leader protocol.ValidatorID) {
	r.removeStandby(leader)
	r.Standbys = appendBounded(r.Standbys, leader, maxStandbys)
}

func (r *ShardRecord) removeStandby(leader protocol.ValidatorID) {
	if index := slices.Index(r.Standbys, leader); index >= 0 {
		r.Standbys = slices.Concat(r.Standbys[:index], r.Standbys[index+1:])
	}
}
