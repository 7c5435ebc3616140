package rootchain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// maxKeyChangePercent is the share of the seats whose keys change in one epoch. Each such validator restarts, and
// loses its share of the beacon key.
const maxKeyChangePercent = 5

// From version 5, an approval of new keys takes a range of the validator's request sequence, which its ValidUntil selects. The
// online keys can also advance that sequence, but need two years of requests for a range, which is one millisecond of ValidUntil.
const (
	approvalSequenceBits = 20
	maxApprovalTime      = protocol.Timestamp(1<<(64-approvalSequenceBits) - 2) // In the year 2527.
)

// getApprovedTime returns the ValidUntil that the next approval of new keys must exceed.
func (m *Membership) getApprovedTime() protocol.Timestamp {
	return protocol.Timestamp(m.RequestCount >> approvalSequenceBits)
}

// voidApprovals invalidates for validator the approvals of new keys that are valid until validUntil at most, and each one that
// its owner has used for another entry, because keys can pass from one entry to another (S28).
func voidApprovals(s *State, validator *Validator, validUntil protocol.Timestamp) {
	if s.ProtocolVersion < protocol.Version5 {
		return
	}
	for id := range s.Validators {
		if other := &s.Validators[id]; other.GetOwner() == validator.GetOwner() {
			validUntil = max(validUntil, other.Membership.getApprovedTime())
		}
	}
	validator.Membership.RequestCount = max(validator.Membership.RequestCount, uint64(validUntil)<<approvalSequenceBits)
}

// OnlineKeys are the keys that a validator had or will have.
type OnlineKeys struct {
	Identity   protocol.Address
	VotingKey  crypto.BLSPublicKey
	Possession crypto.BLSSignature
	// Epoch is that of the request for Validator.NextKeys, and the first one without Validator.RetiredKeys.
	Epoch protocol.Epoch
}

// Code implements codec.Value.
func (k *OnlineKeys) Code(c *codec.Codec) {
	k.Identity.Code(c)
	k.VotingKey.Code(c)
	k.Possession.Code(c)
	codec.Uint(c, &k.Epoch)
}

// checkKeysUnused returns an error if an entry of the registry has, awaits or has just retired one of the keys. A
// repeated voting key would give one signer two votes (S2).
func checkKeysUnused(s *State, identity protocol.Address, votingKey crypto.BLSPublicKey) error {
	for id := range s.Validators {
		v := &s.Validators[id]
		for _, keys := range []*OnlineKeys{{Identity: v.Identity, VotingKey: v.VotingKey}, v.NextKeys, v.RetiredKeys} {
			switch {
			case keys == nil:
			case keys.VotingKey == votingKey:
				return fmt.Errorf("validator %d has the same voting key", id)
			case keys.Identity == identity:
				return fmt.Errorf("validator %d has or had identity %s", id, identity)
			}
		}
	}
	return nil
}

// CheckOwnerRequest returns why the root chain would refuse request, apart from request.Verify.
func (s *State) CheckOwnerRequest(request *protocol.OwnerRequest) error {
	id, isRegistered := s.FindIdentity(request.Identity)
	if !isRegistered {
		return fmt.Errorf("no validator has identity %s", request.Identity)
	}
	switch validator := &s.Validators[id]; {
	case request.Owner != validator.GetOwner():
		return fmt.Errorf("the approval is signed by %s, expected %s, the owner of validator %d", request.Owner, validator.GetOwner(), id)
	case request.IsExit() && validator.Membership.IsExitRequested,
		validator.NextKeys != nil && validator.NextKeys.Identity == request.NewIdentity:
		return fmt.Errorf("%w: an approval for validator %d", ErrRequestRecorded, id)
	case request.ValidUntil < s.Timestamp:
		return fmt.Errorf("the approval was valid until %v", request.ValidUntil.Time().UTC())
	case validator.Penalty.IsBanned || validator.Membership.Status == Exited:
		return fmt.Errorf("validator %d is banned or has exited", id)
	case request.IsExit():
		return nil
	case validator.NextKeys != nil:
		return fmt.Errorf("validator %d already awaits identity %s", id, validator.NextKeys.Identity)
	case s.ProtocolVersion < protocol.Version5:
	case request.ValidUntil > maxApprovalTime:
		return fmt.Errorf("the approval is valid until %d, expected at most %d", request.ValidUntil, maxApprovalTime)
	case request.ValidUntil <= validator.Membership.getApprovedTime():
		return fmt.Errorf("the approval is used or superseded: it is valid until %v, and the owner must sign one that is valid beyond %v",
			request.ValidUntil.Time().UTC(), validator.Membership.getApprovedTime().Time().UTC())
	}
	return checkKeysUnused(s, request.NewIdentity, request.VotingKey)
}

// OwnerAction records an exit or a replacement of keys that the validator's owner has approved.
type OwnerAction struct{ protocol.OwnerRequest }

func (*OwnerAction) getKind() protocol.OperationKind { return kindOwner }

func (a *OwnerAction) checkState(s *State, _ protocol.ValidatorID) error {
	return s.CheckOwnerRequest(&a.OwnerRequest)
}

func (a *OwnerAction) verifyProof(s *State, _ crypto.BLS, _ protocol.ValidatorID) error {
	return a.Verify(s.Network)
}

func (a *OwnerAction) applyTo(t *transition, _ protocol.ValidatorID) {
	id, _ := t.state.FindIdentity(a.Identity)
	if validator := t.editValidator(id); a.IsExit() {
		validator.Membership.IsExitRequested = true
	} else {
		validator.NextKeys = &OnlineKeys{a.NewIdentity, a.VotingKey, a.Possession, t.state.Epoch}
		voidApprovals(t.state, validator, a.ValidUntil)
	}
}

// replaceKeys runs in a closing block, on a copy of the registry. It installs the keys that have waited longest, in the
// registry and in NextAssignment. The terms, samples and beacon keys of earlier epochs keep their Committee.Keys.
//
// RetiredKeys stay while a proof of their misbehavior can be recorded, and the next replacement waits for that.
func replaceKeys(s *State) {
	var due []*Validator
	for id := range s.Validators {
		v := &s.Validators[id]
		if v.RetiredKeys != nil && s.Epoch >= v.RetiredKeys.Epoch+protocol.Epoch(s.Parameters.WindowEpochs) {
			v.RetiredKeys = nil
		}
		if v.NextKeys != nil && v.RetiredKeys == nil {
			due = append(due, v)
		}
	}
	if len(due) == 0 {
		return
	}
	slices.SortStableFunc(due, func(a, b *Validator) int { return cmp.Compare(a.NextKeys.Epoch, b.NextKeys.Epoch) })
	for _, v := range due[:min(len(due), max(len(listSeated(s))*maxKeyChangePercent/100, 1))] {
		v.Owner, v.RetiredKeys = v.GetOwner(), &OnlineKeys{v.Identity, v.VotingKey, v.Possession, s.Epoch + 1}
		v.Identity, v.VotingKey, v.Possession, v.NextKeys = v.NextKeys.Identity, v.NextKeys.VotingKey, v.NextKeys.Possession, nil
	}
	next := *s.NextAssignment
	next.Root, next.Shards = newCommittee(s.Validators, next.Root.Members), slices.Clone(next.Shards)
	for shard, committee := range next.Shards {
		next.Shards[shard] = newCommittee(s.Validators, committee.Members)
	}
	s.NextAssignment = &next
}

// hadOtherKeys reports whether v had RetiredKeys in epoch.
func (v *Validator) hadOtherKeys(epoch protocol.Epoch) bool {
	return v.RetiredKeys != nil && epoch < v.RetiredKeys.Epoch
}
