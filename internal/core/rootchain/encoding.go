package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// stateVersion is the version of the encoding of a State.
const stateVersion = 1

// Encode returns the canonical encoding of everything but BlockHash and Opening, which depend on Hash.
func (s *State) Encode() []byte { return codec.Encode(&stateCoder{state: s}) }

// Hash returns the hash of Encode.
func (s *State) Hash() protocol.Hash { return crypto.Sum(crypto.DomainRootState, s.Encode()) }

// DecodeState returns the state after header, whose finality the caller has
// verified. It checks the hash before it parses data.
func DecodeState(data []byte, header *protocol.RootHeader, schedule Schedule) (*State, error) {
	if hash := crypto.Sum(crypto.DomainRootState, data); hash != header.StateHash {
		return nil, fmt.Errorf("root state at height %d has hash %s, expected %s", header.Height, hash, header.StateHash)
	}
	var coder stateCoder
	if err := codec.Decode(data, &coder); err != nil {
		return nil, err
	}
	coder.state.setBlock(header)
	return coder.state.WithSchedule(schedule), nil
}

// stateCoder codes a State. It writes a committee as its member IDs and those keys that the registry has since
// replaced. Without a state, it writes only the IDs.
type stateCoder struct {
	state *State
	// committees holds the decoded committees, so that terms and samples share them as in a live state.
	committees []*protocol.Committee
}

// Code implements codec.Value.
func (d *stateCoder) Code(c *codec.Codec) {
	if c.IsDecoding() {
		d.state = &State{Assignment: new(Assignment)}
	}
	s := d.state
	c.Version("root state", stateVersion)
	s.Network.Code(c)
	codec.Uint(c, &s.ProtocolVersion)
	s.Parameters.Code(c)
	s.Upgrade.Code(c)
	s.ShardPlan.Code(c)
	codeSlotMap(c, &s.Slots)
	s.planner.Code(c)
	codec.Uint(c, &s.MoveCounts.Completed)
	codec.Uint(c, &s.MoveCounts.Aborted)
	codec.Uint(c, &s.Epoch)
	codec.Uint(c, &s.EpochStart)
	codec.Uint(c, &s.Height)
	codec.Uint(c, &s.Timestamp)
	codec.PointerList(c, &s.Recorded, protocol.MaxRootBodyItems)
	s.Ancestors.Code(c)
	codec.PointerList(c, &s.recentHeads, protocol.MaxPayeeProofAge)
	codec.List(c, &s.recentRootIDs, maxRecentRootIDs)
	d.codeRegistry(c)
	s.Evidence.Code(c)
	codec.Uint(c, &s.RewardPool)
	codec.Uint(c, &s.minSeatCount)
	codec.Uint(c, &s.admissionTime)
	codec.Uint(c, &s.absenteeCount)
	codec.Uint(c, &s.excessShortEpochs)
	d.codeAssignment(c, s.Assignment)
	codeOptional(c, &s.NextAssignment, d.codeAssignment)
	codec.ListFunc(c, &s.Shards, protocol.MaxShards, d.codeRecord)
	codeOptional(c, &s.Beacon, d.codeBeaconKey)
	codeOptional(c, &s.NextBeacon, d.codeBeaconKey)
	codeInstants(c, &s.now, &s.epochOpened, &s.epochDue)
	s.seedKey.Code(c)
	s.seedSignature.Code(c)
	codec.Uint(c, &s.lastView)
	codec.ListFunc(c, &s.assignmentHashes, retainedAssignmentHashes, codeAssignmentHash)
	s.incarnation.Code(c)
	codec.List(c, &s.starts, protocol.MaxValidators)
	codec.List(c, &s.halts, maxHalts)
	codec.List(c, &s.recentCommittees, maxRecentCommittees)
}

// seatKey is a key of a committee that differs from the one in the registry.
type seatKey struct {
	seat int
	key  crypto.BLSPublicKey
}

// Code implements codec.Value.
func (k *seatKey) Code(c *codec.Codec) {
	codec.Uint(c, &k.seat)
	k.key.Code(c)
}

func (d *stateCoder) codeCommittee(c *codec.Codec, committee **protocol.Committee) {
	if c.IsDecoding() {
		*committee = d.decodeCommittee(c)
		return
	}
	if codec.UintList(c, &(*committee).Members, protocol.MaxCommitteeSize); d.state == nil {
		return
	}
	var replaced []seatKey
	for seat, key := range (*committee).Keys {
		if key != d.state.Validators[(*committee).Members[seat]].VotingKey {
			replaced = append(replaced, seatKey{seat, key})
		}
	}
	codec.List(c, &replaced, protocol.MaxCommitteeSize)
}

func (d *stateCoder) decodeCommittee(c *codec.Codec) *protocol.Committee {
	var members []protocol.ValidatorID
	var replaced []seatKey
	codec.UintList(c, &members, protocol.MaxCommitteeSize)
	codec.List(c, &replaced, protocol.MaxCommitteeSize)
	if len(members) > 0 && int(slices.Max(members)) >= len(d.state.Validators) {
		c.Failf("committee has a member outside the registry of %d validators", len(d.state.Validators))
		return nil
	}
	committee, minSeat := newCommittee(d.state.Validators, members), 0
	for _, k := range replaced {
		if k.seat < minSeat || k.seat >= len(members) || k.key == committee.Keys[k.seat] {
			c.Failf("replaced key of seat %d is out of order or equals the registry's", k.seat)
			return nil
		}
		committee.Keys[k.seat], minSeat = k.key, k.seat+1
	}
	for _, known := range d.committees {
		if slices.Equal(known.Members, members) && slices.Equal(known.Keys, committee.Keys) {
			return known
		}
	}
	d.committees = append(d.committees, committee)
	return committee
}

// codeCommittees codes the part of a that Assignment.Hash covers.
func (d *stateCoder) codeCommittees(c *codec.Codec, a *Assignment) {
	codec.Uint(c, &a.Epoch)
	c.Fixed(a.Seed[:])
	codec.ListFunc(c, &a.Shards, protocol.MaxShards, d.codeCommittee)
	d.codeCommittee(c, &a.Root)
}

func (d *stateCoder) codeAssignment(c *codec.Codec, a *Assignment) {
	d.codeCommittees(c, a)
	codec.UintList(c, &a.RootLeaders, protocol.MaxCommitteeSize)
	codec.UintList(c, &a.RootRelays, protocol.MaxCommitteeSize)
}

func (d *stateCoder) codeRecord(c *codec.Codec, pointer **ShardRecord) {
	if c.IsDecoding() {
		*pointer = new(ShardRecord)
	}
	r := *pointer
	codec.Required(c, &r.Head)
	r.HeadHash.Code(c)
	c.Bool(&r.IsClosed)
	codec.Uint(c, &r.ProgressTime)
	d.codeTerm(c, &r.Term)
	codec.ListFunc(c, &r.Successors, SuccessorCount, d.codeTerm)
	c.Bool(&r.IsHandoverDue)
	codec.Uint(c, &r.progressHeight)
	codec.Uint(c, &r.completedTerm)
	codec.Uint(c, &r.FailedTerms)
	codec.PointerList(c, &r.Checkpoints, retainedCheckpoints)
	codec.ListFunc(c, &r.Samples, maxOpenSamples, d.codeSample)
	codeInstants(c, &r.progressed, &r.termStarted)
	r.outboxes.Code(c)
	r.inbox.Code(c)
	r.funds.Code(c)
	r.traffic.Code(c)
	r.backlog.Code(c)
	r.capacity.Code(c)
	codec.Uint(c, &r.lag)
	r.Ready.Code(c)
	codec.UintList(c, &r.Absent, protocol.MaxCommitteeSize)
	codec.UintList(c, &r.unready, protocol.MaxCommitteeSize)
	r.evidence.Code(c)
}

func (d *stateCoder) codeTerm(c *codec.Codec, term *Term) {
	codec.Uint(c, &term.Number)
	codec.Uint(c, &term.Epoch)
	codec.Uint(c, &term.Leader)
	d.codeCommittee(c, &term.Committee)
	codec.Uint(c, &term.OpenHeight)
	codec.Uint(c, &term.OpenTime)
}

func (d *stateCoder) codeSample(c *codec.Codec, sample *Sample) {
	sample.Block.Code(c)
	d.codeCommittee(c, &sample.Committee)
	codec.Uint(c, &sample.Leader)
	sample.Voted.Code(c)
	c.Bool(&sample.HasDelays)
	codec.Uint(c, &sample.FinalTime)
	codeInstants(c, &sample.opened)
}

func (d *stateCoder) codeRegistry(c *codec.Codec) {
	var id protocol.ValidatorID
	codec.ListFunc(c, &d.state.Validators, protocol.MaxValidators, func(c *codec.Codec, validator *Validator) {
		heartbeat := d.state.GetLastHeartbeat(id)
		if codeValidator(c, validator, &heartbeat); c.IsDecoding() {
			d.state.heartbeats = append(d.state.heartbeats, heartbeat)
		}
		id++
	})
}

func codeValidator(c *codec.Codec, validator *Validator, heartbeat *LastHeartbeat) {
	validator.ValidatorInfo.Code(c)
	validator.Membership.codeWithHeartbeat(c, heartbeat)
	validator.Score.Code(c)
	codec.Uint(c, &validator.Cohort)
	codec.Uint(c, &validator.ProbationEpochs)
	validator.Penalty.Code(c)
	validator.StratumScore.Code(c)
	c.Bool(&validator.HasSentInvalidOperation)
	codec.Optional(c, &validator.NextKeys)
	codec.Optional(c, &validator.RetiredKeys)
}

func codeAssignmentHash(c *codec.Codec, entry *AssignmentHash) {
	codec.Uint(c, &entry.Epoch)
	entry.Hash.Code(c)
}

func codeInstants(c *codec.Codec, instants ...*instant) {
	for _, value := range instants {
		codec.Uint(c, &value.uptime)
		codec.Uint(c, &value.runCount)
	}
}

// codeOptional is codec.Optional for a type whose coding needs a stateCoder.
func codeOptional[T any](c *codec.Codec, pointer **T, codeValue func(*codec.Codec, *T)) {
	isPresent := *pointer != nil
	c.Bool(&isPresent)
	if !isPresent {
		return
	}
	if c.IsDecoding() {
		*pointer = new(T)
	}
	codeValue(c, *pointer)
}
