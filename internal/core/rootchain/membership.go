package rootchain

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxWaitingValidators refuses a joiner while that many of its kind, reachable or outbound-only, wait for a seat.
	maxWaitingValidators = 256
	// maxRegistrySize keeps the state within one message. It allows 512 bytes for an entry and its evidence.
	maxRegistrySize = protocol.MaxMessageSize / 512
	// maxRequestInterval, or a shorter epoch, is the time between two requests of one validator. Each
	// costs every node a copy of the registry.
	maxRequestInterval = time.Minute
)

// Refusals of a membership request that its sender can overcome.
var (
	ErrNoDeposit       = errors.New("no bond is deposited")
	ErrRequestRecorded = errors.New("this request is already recorded")
	ErrRequestTooEarly = errors.New("the previous request is too recent")
)

// MembershipStatus tells whether a validator is assigned to committees.
type MembershipStatus uint8

// A validator becomes Seated, or ceases to be, only in the closing block before its cohort is assigned (S13).
const (
	Seated   MembershipStatus = iota
	Waiting                   // For admission to a cohort.
	Released                  // For absence. It keeps its bond, and may return (S15).
	Exited                    // On request or after a penalty. A joiner can take its ID once the registry is full.
)

// String returns the status in lower case.
func (s MembershipStatus) String() string {
	return [...]string{"seated", "waiting", "released", "exited"}[s]
}

// Membership is the state of a validator's seat and bond.
type Membership struct {
	Status MembershipStatus
	// SeatEpoch is the first epoch with the seat if Status is Seated, and otherwise the first without
	// it. It is 0 until the first such change.
	SeatEpoch       protocol.Epoch
	IsExitRequested bool
	ExitTime        protocol.Timestamp // When Status last became Released or Exited.
	SeatEndTime     protocol.Timestamp // When Status last ceased to be Seated; 0 before that.
	Bond            protocol.Amount
	Owed            protocol.Amount // Rewards and the returned bond, until they are queued as a payout.
	Earned          protocol.Amount // The sum of its rewards.

	JoinHeight   protocol.RootHeight // 0 for a validator of the genesis.
	QueueEpoch   protocol.Epoch      // In which Status last became Waiting.
	RequestCount uint64              // The Sequence of the next request. voidApprovals also raises it.
	RequestTime  protocol.Timestamp

	Signal protocol.RuleSet // The next rules that its executable runs, if any.
	// IsOutdated is set from an activation that it has not signaled until it reports that version.
	IsOutdated bool

	// The next assignment reads these, so they change only in a closing block (S12). SkipsRoot is set for a validator whose seat would
	// only raise the root's quorum.
	SkipsRoot, IsOutboundOnly bool
}

func (m *Membership) codeWithHeartbeat(c *codec.Codec, heartbeat *LastHeartbeat) {
	codec.Enum(c, &m.Status, Exited)
	codec.Uint(c, &m.SeatEpoch)
	c.Bool(&m.IsExitRequested)
	codec.Uint(c, &m.ExitTime)
	codec.Uint(c, &m.SeatEndTime)
	codec.Uint(c, &m.Bond)
	codec.Uint(c, &m.Owed)
	codec.Uint(c, &m.Earned)
	codec.Uint(c, &m.JoinHeight)
	codec.Uint(c, &m.QueueEpoch)
	codec.Uint(c, &m.RequestCount)
	codec.Uint(c, &m.RequestTime)
	heartbeat.Code(c)
	m.Signal.Code(c)
	c.Bool(&m.IsOutdated)
	c.Bool(&m.SkipsRoot)
	c.Bool(&m.IsOutboundOnly)
}

// GetUnlockEpoch returns the first epoch at whose start an Exited validator can get its bond back. The lock
// outlasts a rotation plus the window (S13), and so every proof of misbehavior.
func (m *Membership) GetUnlockEpoch(parameters *protocol.Parameters) protocol.Epoch {
	return m.SeatEpoch + protocol.Epoch(parameters.CohortCount+parameters.WindowEpochs+1)
}

// GetUnlockTime returns the first time at which an Exited validator can get its bond back: after a rotation
// and an epoch of full length, which repair epochs cannot shorten.
func (m *Membership) GetUnlockTime(parameters *protocol.Parameters) protocol.Timestamp {
	return m.ExitTime.Add(time.Duration(parameters.CohortCount+1) * parameters.EpochDuration)
}

// HasBondLockEnded reports whether m has exited, its lock has ended, and a closing block has released its bond.
func (s *State) HasBondLockEnded(m *Membership) bool {
	return m.Bond == 0 && isBondUnlocked(s, m, s.Epoch)
}

// isBondUnlocked reports whether an exited validator's bond is free when epoch opens.
func isBondUnlocked(s *State, m *Membership, epoch protocol.Epoch) bool {
	p := &s.Parameters
	return m.Status == Exited && epoch >= m.GetUnlockEpoch(p) && s.Timestamp >= m.GetUnlockTime(p)
}

// CountValidators returns the number of registry entries with status.
func (s *State) CountValidators(status MembershipStatus) (count int) {
	for id := range s.Validators {
		if s.Validators[id].Membership.Status == status {
			count++
		}
	}
	return count
}

// FindIdentity returns the ID of the validator with identity.
func (s *State) FindIdentity(identity protocol.Address) (protocol.ValidatorID, bool) {
	for id := range s.Validators {
		if s.Validators[id].Identity == identity {
			return protocol.ValidatorID(id), true
		}
	}
	return 0, false
}

// CheckMembershipRequest returns why the root chain would refuse request, apart from request.Verify.
func (s *State) CheckMembershipRequest(request *protocol.MembershipRequest) error {
	id, isRegistered := s.FindIdentity(request.Info.Identity)
	if !isRegistered {
		return checkJoin(s, request)
	}
	validator := &s.Validators[id]
	interval := min(s.Parameters.EpochDuration, maxRequestInterval)
	switch m := &validator.Membership; {
	case validator.VotingKey != request.Info.VotingKey:
		return fmt.Errorf("validator %d has identity %s with another voting key", id, validator.Identity)
	case validator.Owner != request.Info.Owner:
		return fmt.Errorf("validator %d has owner %s, which cannot change", id, validator.GetOwner())
	case request.Sequence < m.RequestCount:
		return fmt.Errorf("%w: sequence number %d of validator %d", ErrRequestRecorded, request.Sequence, id)
	case request.Sequence > m.RequestCount:
		return fmt.Errorf("sequence number is %d, expected %d", request.Sequence, m.RequestCount)
	case validator.Penalty.IsBanned:
		return fmt.Errorf("validator %d is banned", id)
	case m.Status == Exited || m.IsExitRequested && !request.IsExit:
		return fmt.Errorf("validator %d has requested its exit; another seat needs new keys", id)
	case request.IsExit != m.IsExitRequested && validator.GetOwner() != validator.Identity:
		return fmt.Errorf("the exit of validator %d needs an approval of its owner, %s", id, validator.GetOwner())
	case request.IsExit == m.IsExitRequested && s.Timestamp.Sub(m.RequestTime) < interval:
		return fmt.Errorf("%w: validator %d may send one every %v", ErrRequestTooEarly, id, interval)
	case request.Info.PeerAddress == "" && validator.PeerAddress != "":
		return checkOutboundOnlyLimit(s, validator.Identity)
	}
	return nil
}

// checkJoin checks the deposit last, so that ErrNoDeposit tells a joiner that only the deposit is missing.
func checkJoin(s *State, request *protocol.MembershipRequest) error {
	info, parameters, counts, waitingCount := &request.Info, &s.Parameters, [Exited + 1]int{}, 0
	if err := checkKeysUnused(s, info.Identity, info.VotingKey); err != nil {
		return err
	}
	for id := range s.Validators {
		counts[s.Validators[id].Membership.Status]++
		if s.Validators[id].Membership.Status == Waiting && (s.Validators[id].PeerAddress == "") == (info.PeerAddress == "") {
			waitingCount++
		}
	}
	if info.PeerAddress == "" {
		if err := checkOutboundOnlyLimit(s, info.Identity); err != nil {
			return err
		}
	}
	_, hasDeposit := s.Shards[s.Slots.GetOwner(info.Identity)].funds.findDeposit(info.Identity)
	_, hasFreeID := findFreeID(s)
	switch {
	case request.IsExit || request.Sequence != 0:
		return fmt.Errorf("no validator has identity %s", info.Identity)
	case parameters.Bond == 0 && !parameters.Development:
		return errors.New("the network has no bond, so it admits no new validators")
	case !hasFreeID:
		return fmt.Errorf("the registry has reached its limit of %d validators; join after the bond lock and the archive of an exited one expire", maxRegistrySize)
	case counts[Seated]+counts[Waiting] >= getMaxSeatCount(s):
		return fmt.Errorf("the committees have reached their limit of %d validators", getMaxSeatCount(s))
	case waitingCount >= maxWaitingValidators:
		return fmt.Errorf("the limit of %d validators that wait for a seat is reached", maxWaitingValidators)
	case parameters.Bond > 0 && !hasDeposit:
		return fmt.Errorf("%w: account %s must pay %d to %s", ErrNoDeposit, info.Identity, parameters.Bond, protocol.GetBondAddress())
	}
	return nil
}

// MembershipAction records a request. It changes no seat: the registry is frozen for the pending seed (S12).
type MembershipAction struct{ protocol.MembershipRequest }

func (*MembershipAction) getKind() protocol.OperationKind { return kindMembership }

func (a *MembershipAction) checkState(s *State, _ protocol.ValidatorID) error {
	return s.CheckMembershipRequest(&a.MembershipRequest)
}

func (a *MembershipAction) verifyProof(s *State, _ crypto.BLS, _ protocol.ValidatorID) error {
	return a.Verify(s.Network)
}

func (a *MembershipAction) applyTo(t *transition, _ protocol.ValidatorID) {
	id, isRegistered := t.state.FindIdentity(a.Info.Identity)
	if !isRegistered {
		id = registerValidator(t, a.Info)
	}
	validator := t.editValidator(id)
	validator.PeerAddress, validator.APIURL = a.Info.PeerAddress, a.Info.APIURL
	if !isRegistered {
		voidApprovals(t.state, validator, 0)
	}
	m := &validator.Membership
	m.IsExitRequested, m.RequestCount, m.RequestTime = a.IsExit, m.RequestCount+1, t.state.Timestamp
	if m.Status == Released && !a.IsExit {
		m.Status, m.QueueEpoch = Waiting, t.state.Epoch
	}
}

// registerValidator turns the deposit of info.Identity into the bond of a new registry entry.
func registerValidator(t *transition, info protocol.ValidatorInfo) protocol.ValidatorID {
	s := t.state
	funds := &t.editRecord(s.Slots.GetOwner(info.Identity)).funds
	var bond protocol.Amount
	if index, exists := funds.findDeposit(info.Identity); exists {
		bond = funds.deposits[index].amount
		funds.removeDeposit(index)
	}
	entry := Validator{
		ValidatorInfo: info, ProbationEpochs: s.Parameters.WindowEpochs,
		Membership: Membership{Status: Waiting, Bond: bond, JoinHeight: s.Height, QueueEpoch: s.Epoch},
	}
	id, _ := findFreeID(s)
	if int(id) == len(s.Validators) {
		s.Validators, t.isRegistryCopied = append(slices.Clip(s.Validators), entry), true
		return id
	}
	// The keys may be those of a replaced entry, whose requests must not be valid again. It sent fewer than one a block.
	entry.Membership.RequestCount = uint64(s.Height)
	*t.editValidator(id) = entry
	t.setLastHeartbeat(id, LastHeartbeat{})
	return id
}

// findFreeID returns the ID for a joiner. In a full registry, it is that of the earliest exit that nothing refers to any
// longer. A genesis ID is never free, because a joiner starts from the genesis state, in which that ID has a seat.
func findFreeID(s *State) (free protocol.ValidatorID, isFound bool) {
	if len(s.Validators) < maxRegistrySize {
		return protocol.ValidatorID(len(s.Validators)), true
	}
	for id := range protocol.ValidatorID(len(s.Validators)) {
		m := &s.Validators[id].Membership
		isEarlier := !isFound || m.ExitTime < s.Validators[free].Membership.ExitTime
		if isEarlier && m.JoinHeight > 0 && m.Owed == 0 && s.HasBondLockEnded(m) && IsConnectionRefused(s, id) && !holdsBeaconShare(s, id) {
			free, isFound = id, true
		}
	}
	return free, isFound
}

func holdsBeaconShare(s *State, id protocol.ValidatorID) bool {
	return s.Beacon != nil && s.Beacon.Holders.HasMember(id) || s.NextBeacon != nil && s.NextBeacon.Holders.HasMember(id)
}
