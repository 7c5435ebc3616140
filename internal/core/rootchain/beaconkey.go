package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

const (
	// keyRenewalEpochs is the age at which a key's replacement starts, so that it is in use within 5 (S14).
	keyRenewalEpochs = 3
	// overdueEpochs, in ShortEpochDurations, is the time after which a seed or a key generation has failed.
	overdueEpochs = 2
	// The range of countOverdueSeedRuns. With 40% of the leaders faulty (L2), maxOverdueSeedRuns of them in a row are less
	// likely than protocol.MaxEpochRisk.
	minOverdueSeedRuns, maxOverdueSeedRuns = 8, 23
)

// BeaconKey is a threshold key and the public record of its generation. The record holds every share,
// encrypted to its holder's voting key, so a holder needs no other stored secret.
type BeaconKey struct {
	Number   protocol.KeyNumber
	Epoch    protocol.Epoch // In which the generation started.
	Holders  *protocol.Committee
	Dealers  []protocol.ValidatorID // Of Dealings.
	Dealings []*crypto.Dealing
	// IsDealt is set by the threshold-th dealing, so one of them is honest. Afterwards, only complaints
	// change Dealings.
	IsDealt bool
	// IsConfirmed is set, with GroupKey, once the key has signed. It does not change afterwards.
	IsConfirmed bool
	GroupKey    crypto.BLSPublicKey

	changed instant // When the key was started, dealt or put into use.
}

// GetThreshold returns the number of shares that determine a signature.
func (k *BeaconKey) GetThreshold() int { return protocol.ShardQuorum(k.Holders.Size()) }

// ComputeGroupKey returns the public key that the current Dealings determine.
func (k *BeaconKey) ComputeGroupKey() (crypto.BLSPublicKey, error) {
	constant, err := crypto.SumCommitments(k.Dealings, 1)
	if err != nil {
		return crypto.BLSPublicKey{}, err
	}
	return constant.GetGroupKey(), nil
}

// GetComplaintDuration returns the least time between a key's last dealing and its confirmation.
func GetComplaintDuration(s *State) time.Duration { return s.Parameters.ShortEpochDuration / 8 }

// IsKeyConfirmationDue reports whether the time for complaints about NextBeacon has passed.
func IsKeyConfirmationDue(s *State) bool {
	next := s.NextBeacon
	return next != nil && next.IsDealt && !next.IsConfirmed && s.getElapsed(next.changed) >= GetComplaintDuration(s)
}

// advanceBeacon starts, restarts and completes key generations. The key for a seed is fixed when its
// scores are frozen, and is replaced within the epoch only when that seed is long overdue (S14).
func advanceBeacon(s *State) {
	timeout := overdueEpochs * max(s.Parameters.ShortEpochDuration, 2*s.Parameters.LeaderTimeout)
	isSeedOverdue := s.Beacon == nil ||
		s.NextAssignment == nil && min(s.getElapsed(s.epochOpened), s.getElapsed(s.Beacon.changed)) >= timeout
	switch next := s.NextBeacon; {
	case next == nil && s.Beacon == nil:
		startKeyGeneration(s, 0)
	case next == nil:
		if isSeedOverdue || s.Epoch >= s.Beacon.Epoch+keyRenewalEpochs && s.NextAssignment != nil {
			startKeyGeneration(s, s.Beacon.Number+1)
		}
	case !next.IsConfirmed:
		if s.getElapsed(next.changed) >= timeout {
			startKeyGeneration(s, next.Number+1)
		}
	case s.Beacon == nil || s.epochOpened == s.now ||
		isSeedOverdue && s.now.runCount-max(s.epochOpened.runCount, s.Beacon.changed.runCount) > countOverdueSeedRuns(s.Assignment.Root.Size()):
		s.Beacon, s.NextBeacon = new(*next), nil
		s.Beacon.changed = s.now
	}
}

// countOverdueSeedRuns returns the number of root runs that must lack a seed before another key may sign it. Their leaders
// have seen the seed, and would gain a new draw by omitting it. They lead in turn, so a small root has an honest one sooner.
func countOverdueSeedRuns(rootSize int) uint64 {
	return uint64(min(max(rootSize-protocol.RootQuorum(rootSize)+1, minOverdueSeedRuns), maxOverdueSeedRuns))
}

func startKeyGeneration(s *State, number protocol.KeyNumber) {
	seed, root := s.Assignment.Seed.Derive(labelBeacon).Derive(uint64(number)), s.Assignment.Root
	seatCount := 0
	for _, committee := range s.Assignment.Shards {
		seatCount += committee.Size()
	}
	holders := assignment.SampleRoot(seed, listCandidates(s, root.Members), min(s.Parameters.GetBeaconSize(seatCount), root.Size()), 0)
	s.NextBeacon = &BeaconKey{Number: number, Epoch: s.Epoch, Holders: newCommittee(s.Validators, holders), changed: s.now}
}

// editNextBeacon returns a copy of NextBeacon that the transition may change.
func (t *transition) editNextBeacon() *BeaconKey {
	key := new(*t.state.NextBeacon)
	key.Dealers, key.Dealings = slices.Clone(key.Dealers), slices.Clone(key.Dealings)
	t.state.NextBeacon = key
	return key
}

func (d *stateCoder) codeBeaconKey(c *codec.Codec, k *BeaconKey) {
	codec.Uint(c, &k.Number)
	codec.Uint(c, &k.Epoch)
	d.codeCommittee(c, &k.Holders)
	codec.UintList(c, &k.Dealers, crypto.MaxShareCount)
	codec.PointerList(c, &k.Dealings, crypto.MaxShareCount)
	c.Bool(&k.IsDealt)
	c.Bool(&k.IsConfirmed)
	k.GroupKey.Code(c)
	codeInstants(c, &k.changed)
}
