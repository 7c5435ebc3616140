package legacy

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Kinds of operation.
const (
	operationShardConflict = 0
	operationRootConflict  = 1
	operationForgery       = 2
	operationMembership    = 6
)

// rootState is the part of the root chain's state that outlives a migration.
//
// It does not apply the rules of a closing block, which need the scores. That matters only in the moments
// before any validator has stored the next epoch's state. Payouts of that block are then known from the shard
// blocks that applied them, and rewards that no shard has applied stay in the pool.
type rootState struct {
	last          rootHeader
	bond          protocol.Amount
	rewardPool    protocol.Amount
	validators    []export.Validator
	hasConflicted map[int]bool                // By validator: it has signed conflicting votes once.
	unlockEpochs  map[protocol.Address]uint64 // Of the bonds of exited validators.
	heads         []*shardHeader
	queues        []payoutQueue      // By shard.
	deposits      []protocol.Address // Unclaimed.
}

// payoutQueue holds the payouts that were queued for a shard in the stored state.
type payoutQueue struct {
	start   uint64
	payouts []protocol.Payment
}

func (q payoutQueue) getEnd() uint64 { return q.start + uint64(len(q.payouts)) }

func newRootState(genesis *Genesis) *rootState {
	s := &rootState{
		last: rootHeader{timestamp: genesis.Timestamp}, bond: protocol.Amount(genesis.Parameters["bond"]),
		rewardPool: genesis.RewardPool, hasConflicted: map[int]bool{}, queues: make([]payoutQueue, len(genesis.Shards)),
	}
	for _, info := range genesis.Validators {
		s.validators = append(s.validators, export.Validator{ValidatorInfo: info, Bond: s.bond, IsSeated: true})
	}
	for _, info := range genesis.Membership.Released {
		s.validators = append(s.validators, export.Validator{ValidatorInfo: info, Bond: s.bond, IsReleased: true})
	}
	for _, info := range genesis.Membership.Banned {
		s.validators = append(s.validators, export.Validator{ValidatorInfo: info, IsBanned: true})
	}
	for _, id := range genesis.Membership.Exiting {
		s.validators[id].IsExitRequested = true
	}
	for shard, roots := range genesis.Shards {
		positions := append(binary.AppendUvarint(nil, uint64(len(genesis.Shards))), make([]byte, len(genesis.Shards))...)
		s.heads = append(s.heads, readShardHeader(&reader{format: genesis.Version, data: slices.Concat( // Every other field is zero.
			genesis.Network[:], binary.AppendUvarint(nil, uint64(shard)), make([]byte, 36), binary.AppendUvarint(nil, genesis.Timestamp),
			make([]byte, 67), roots.StateRoot[:], roots.OutboxRoot[:], make([]byte, map[Format]int{Format1: 1, Format2: 35, Format3: 35}[genesis.Version]), positions, positions, make([]byte, 16),
		)}))
	}
	return s
}

func readValidatorInfo(r *reader) protocol.ValidatorInfo {
	return protocol.ValidatorInfo{
		Identity: r.readAddress(), VotingKey: readVotingKey(r), Possession: crypto.BLSSignature(r.readFixed(blsSignatureSize)),
		PeerAddress: string(r.readBytes()), APIURL: string(r.readBytes()),
	}
}

func (s *rootState) readValidator(r *reader, genesis *Genesis) {
	const statusSeated, statusWaiting, statusReleased, statusExited = 0, 1, 2, 3
	v := export.Validator{ValidatorInfo: readValidatorInfo(r)}
	status, seatEpoch, isExitRequested := r.readUint(), r.readUint(), r.readUint() == 1
	v.IsSeated, v.IsReleased, v.IsExitRequested = status == statusSeated, status == statusReleased || status == statusWaiting && seatEpoch > 0, isExitRequested
	if status == statusExited {
		s.unlockEpochs[v.Identity] = seatEpoch + uint64(genesis.Parameters["cohort_count"]+genesis.Parameters["window_epochs"]) + 1
	}
	r.skipByFormat("", "u", "uu") // Times of the exit and of the end of the seat.
	v.Bond, v.Owed = r.readAmount(), r.readAmount()
	r.skipByFormat("", "", "uu") // Join height and queue epoch.
	r.skipFields("uuuu uu u u")  // Requests, heartbeats, score, cohort and the time of the penalty.
	v.IsBanned = r.readUint() == 1
	r.skipFields("u") // Epoch of the conflicting votes.
	s.hasConflicted[len(s.validators)] = r.readUint() != 0
	r.skipByFormat("uu", "uu", "uu u") // Stratum score, and whether it has sent an invalid operation.
	s.validators = append(s.validators, v)
}

func readOpeningState(r *reader, genesis *Genesis) *rootState {
	const (
		assignment = "uh[[u]][u][u][u]"
		term       = "uuu[u]uu"
		samples    = "[uuuuh [u] u b u [u] u uu]"
	)
	s := &rootState{bond: protocol.Amount(genesis.Parameters["bond"]), hasConflicted: map[int]bool{}, unlockEpochs: map[protocol.Address]uint64{}}
	r.readVersion(1)
	r.readFixed(networkIDSize)
	r.skipFields(strings.Repeat("u", len(r.format.listParameterNames())+slotCount))
	r.skipFields("u [[u]uu] [uu[u]uu[u][u]u] uuuuuuu [u[u]] uu uuuu") // Slot moves, their planner, epoch and height.
	for range r.readElements() {
		s.readValidator(r, genesis)
	}
	r.skipByFormat("[[uuuuu[uu]]]", "[[uuuuuuu[uu]]]") // Evidence.
	s.rewardPool = r.readAmount()
	r.skipByFormat("uu", "uu", "uuu") // Counts of seats, absentees and short epochs.
	r.skipFields(assignment + "[" + assignment + "]")
	for range r.readElements() {
		head := readShardHeader(r)
		r.skipByFormat("hu"+term+"["+term+"]u", "hu"+term+term+"u[uuuuu]["+term+"]u")
		readList(r, readShardHeader)                                                           // Checkpoints.
		r.skipByFormat(samples+"uuuuuu[h]", "[uuuuh [u] u b uuuu] uuuuuuuu [uh[u]] [u][uuuh]") // Also deadlines, outbox roots and claims.
		for range r.readElements() {
			s.deposits = append(s.deposits, r.readAddress())
			r.skipFields("u")
		}
		s.heads, s.queues = append(s.heads, head), append(s.queues, payoutQueue{head.payoutCursor, readList(r, readPayment)})
		// Traffic, backlog, capacity, lag, activity and evidence.
		r.skipByFormat("[u[uuu]]uuu u[u]uuuu uuu u bbbbb"+samples+"[uu]uu", "[u[uuu]]uuu u[u]uu uuu u b[u][u] [uuuuuuuu[uu]]",
			"[u[uuu]]uuu u[u]uu uuu u b[u][u][u] [uuuuuuuu[uu]]")
	}
	const beaconKey = "[uu[u][u] [[k]sks[h]] uukuu]"
	r.skipFields(beaconKey + beaconKey + "uuuuuu ks u [uh]") // Also clocks, seed and assignment hashes.
	r.skipByFormat("[uu]", "[uuuu]")                         // Suspensions.
	return s
}

func (s *rootState) applyBlock(format Format, block *rootBlock) error {
	s.last = block.rootHeader
	for _, header := range block.headers {
		s.rewardPool += header.fees - s.heads[header.shard].fees
		s.heads[header.shard], s.deposits = header, append(s.deposits, header.depositors...)
	}
	for _, recorded := range block.operations {
		r := &reader{format: format, data: recorded.payload}
		switch recorded.kind {
		case operationShardConflict, operationRootConflict, operationForgery:
			s.applyOffense(r, recorded.kind)
		case operationMembership:
			s.applyMembership(r)
		}
		if r.err != nil {
			return r.err
		}
	}
	return nil
}

// applyOffense bans for a forgery, for conflicting proposals, and for conflicting votes the second time.
func (s *rootState) applyOffense(r *reader, kind uint64) {
	offender, isBanning := r.readIndex(len(s.validators)), true
	switch kind {
	case operationShardConflict:
		r.skipFields("uuuuh")
		isBanning = len(r.readBytes()) != blsSignatureSize
	case operationRootConflict:
		isBanning = r.readUint() < voteNotarize
	}
	s.validators[offender].IsBanned, s.hasConflicted[offender] = isBanning || s.hasConflicted[offender], true
}

func (s *rootState) findValidator(identity protocol.Address) *export.Validator {
	if id := slices.IndexFunc(s.validators, func(v export.Validator) bool { return v.Identity == identity }); id >= 0 {
		return &s.validators[id]
	}
	return nil
}

func (s *rootState) removeDeposit(payer protocol.Address) (wasFound bool) {
	index := slices.Index(s.deposits, payer)
	if index >= 0 {
		s.deposits = slices.Delete(s.deposits, index, index+1)
	}
	return index >= 0
}

func (s *rootState) applyMembership(r *reader) {
	r.readVersion(1)
	info := readValidatorInfo(r)
	r.skipFields("u") // Sequence number.
	if v := s.findValidator(info.Identity); v != nil {
		v.PeerAddress, v.APIURL, v.IsExitRequested = info.PeerAddress, info.APIURL, r.readUint() == 1
		return
	}
	s.removeDeposit(info.Identity)
	s.validators = append(s.validators, export.Validator{ValidatorInfo: info, Bond: s.bond})
}

// chargePayout accounts for an applied payout that a closing block queued after the stored state: a refunded
// deposit, or the sum of a validator's rewards and unlocked bond. The pool may wrap around until
// export.Build adds the forfeited bonds.
func (s *rootState) chargePayout(payout protocol.Payment) {
	if payout.Amount == s.bond && s.removeDeposit(payout.Payee) {
		return
	}
	if v := s.findValidator(payout.Payee); v != nil {
		if epoch, hasExited := s.unlockEpochs[v.Identity]; hasExited && s.last.epoch >= epoch {
			v.Owed, v.Bond = v.Owed+v.Bond, 0
		}
		charged := min(v.Owed, payout.Amount)
		v.Owed, payout.Amount = v.Owed-charged, payout.Amount-charged
	}
	s.rewardPool -= payout.Amount
}
