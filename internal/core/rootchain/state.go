package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// stalledShardTimeouts is the time without progress, in LeaderTimeouts, after which a shard is stalled.
const stalledShardTimeouts = 3

// Validator is an entry of the registry. Its score is frozen for the epoch.
type Validator struct {
	protocol.ValidatorInfo
	reputation.Score
	Cohort int
	// ProbationEpochs is the number of further epochs with a correct vote after which it has full trust. Founders start at 0.
	ProbationEpochs int
	Penalty         Penalty
	// StratumScore selects the validator's stratum in the next assignment of its cohort.
	StratumScore reputation.Score
	Membership   Membership
	// HasSentInvalidOperation makes root leaders verify this validator's operations after all others.
	HasSentInvalidOperation bool
	// NextKeys replace the online keys at a closing block, which then become RetiredKeys. Both are nil or immutable.
	NextKeys, RetiredKeys *OnlineKeys
}

// State is the root chain's state after the block at Height.
type State struct {
	Network        protocol.NetworkID
	protocol.Rules // Of Epoch.
	Slots          protocol.SlotMap
	Epoch          protocol.Epoch     // Of the next block.
	EpochStart     protocol.Timestamp // Of the closing block or genesis that opened Epoch.
	Height         protocol.RootHeight
	Timestamp      protocol.Timestamp
	BlockHash      protocol.Hash           // At genesis, the hash of the state.
	Opening        protocol.Hash           // The closing block that opened Epoch, or zero.
	Recorded       []*protocol.ShardHeader // The headers of the block at Height, in body order.
	Ancestors      merkle.Accumulator      // Of the hashes of the blocks below Height.

	Validators     []Validator       // Indexed by ValidatorID.
	Evidence       reputation.Window // The source of the scores in Validators.
	Assignment     *Assignment
	NextAssignment *Assignment // Nil until the seed is recorded.
	Shards         []*ShardRecord
	Beacon         *BeaconKey // Signs the next seed. Nil until the first key generation completes.
	NextBeacon     *BeaconKey // Nil unless a key is being generated or awaits the end of the epoch.

	RewardPool protocol.Amount // Fees and forfeited bonds that the next closing block distributes.
	MoveCounts MoveCounts
	Upgrade    Upgrade
	ShardPlan  ShardPlan

	// Neither of these is part of the encoding.
	schedule  Schedule
	applyHook ApplyHook

	heartbeats        []LastHeartbeat // By ValidatorID; it may be shorter than Validators.
	minSeatCount      int
	admissionTime     protocol.Timestamp // Up to which earlier joiners have used the AdmissionIntervals.
	absenteeCount     int                // Frozen with the scores, because the next root sample depends on it (S12).
	planner           planner
	excessShortEpochs int // Short epochs that no full one has made up for.
	now               instant
	epochOpened       instant
	epochDue          instant             // The latest block at which the epoch lacked its seed or its duration.
	seedKey           crypto.BLSPublicKey // Signed the latest seed. Beacon may have changed since.
	seedSignature     crypto.BLSSignature // The latest seed.
	lastView          protocol.View       // 0 at the start of an epoch.
	assignmentHashes  []AssignmentHash
	recentHeads       []*headSnapshot   // Of the blocks up to Height.
	recentRootIDs     []protocol.RootID // Of the blocks below Height.
	incarnation       protocol.RootID
	starts            []recordedStart
	halts             []halt            // Oldest first.
	recentCommittees  []recentCommittee // Oldest first.
}

// instant is a reading of the clock by which every deadline is measured. The clock stands still
// while the root is stalled, because nobody can record a header or a vote during that time.
type instant struct {
	uptime   time.Duration // The sum of the intervals between blocks, each limited to RootTimeout.
	runCount uint64        // The runs of root leaders that have produced a block.
}

// newGenesisRegistry returns the part of the genesis state that precedes the first assignment.
func newGenesisRegistry(genesis *protocol.Genesis) *State {
	parameters, registry, seatCount := genesis.Parameters, genesis.ListRegistry(), len(genesis.Validators)
	s := &State{
		Network:    genesis.NetworkID(),
		Rules:      genesis.GetRules(),
		Slots:      protocol.SlotMap{SlotTable: parameters.NewGenesisSlotTable(), InactiveCount: parameters.ShardCount - parameters.GetInitialShardCount()},
		ShardPlan:  ShardPlan{assignedCount: parameters.GetInitialShardCount()},
		EpochStart: genesis.Timestamp,
		RewardPool: genesis.RewardPool,
		Timestamp:  genesis.Timestamp,
		Validators: make([]Validator, len(registry)),
		Shards:     make([]*ShardRecord, parameters.ShardCount),
	}
	bonds := genesis.ListBonds()
	for id, score := range computeScores(s) {
		s.Validators[id] = Validator{ValidatorInfo: registry[id], Score: score, StratumScore: score, Cohort: id % parameters.CohortCount}
		switch validator := &s.Validators[id]; {
		case id < seatCount:
			validator.Membership.Bond = bonds[id]
		case id < seatCount+len(genesis.Membership.Released):
			validator.Membership = Membership{Status: Released, Bond: bonds[id]}
		default:
			validator.Membership.Status, validator.Penalty.IsBanned, validator.Trust, validator.WorkShare = Exited, true, 0, 0
		}
	}
	for _, id := range genesis.Membership.Exiting {
		s.Validators[id].Membership.IsExitRequested = true
	}
	if s.ProtocolVersion >= protocol.Version5 { // A move must not raise the least number of seats above what its pending exits leave.
		seatCount = len(slices.DeleteFunc(listSeated(s), func(id protocol.ValidatorID) bool { return s.Validators[id].Membership.IsExitRequested }))
	}
	if parameters.CommitteeSize > 0 { // The network can shrink to one committee.
		seatCount = min(seatCount, parameters.CommitteeSize)
	}
	if !parameters.Development {
		seatCount = max(seatCount, min(len(genesis.Validators), protocol.MinProductionValidators))
	}
	s.minSeatCount = seatCount - seatCount*(100-minSeatPercent)/100
	return s
}

// DrawGenesisRoot returns the root committee of epoch 0. genesis must be valid.
func DrawGenesisRoot(genesis *protocol.Genesis) *protocol.Committee {
	return computeGenesisAssignment(newGenesisRegistry(genesis)).Root
}

// NewGenesisState returns the state at height 0 of the network that genesis, which must be valid, defines.
func NewGenesisState(genesis *protocol.Genesis, schedule Schedule) *State {
	s := newGenesisRegistry(genesis).WithSchedule(schedule)
	first := computeGenesisAssignment(s)
	for shard := range s.Shards {
		s.Shards[shard] = newShardRecord(genesis.GetShardHeader(protocol.ShardID(shard)), first.Shards[shard%s.CountActiveShards()])
	}
	openEpoch(s, first)
	for _, record := range s.ListOpenShards() {
		startFirstTerm(s, record)
	}
	s.BlockHash = s.Hash()
	return s
}

func (s *State) getElapsed(since instant) time.Duration { return s.now.uptime - since.uptime }

func (s *State) hasTimedOut(since instant, leaderTimeoutCount int) bool {
	return s.getElapsed(since) >= time.Duration(leaderTimeoutCount)*s.Parameters.LeaderTimeout
}
