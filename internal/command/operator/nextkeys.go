package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

// findSeat returns the registry entry that has or has recently retired identity, or nil.
func findSeat(state *rootchain.State, identity protocol.Address) *rootchain.Validator {
	for id := range state.Validators {
		if entry := &state.Validators[id]; entry.Identity == identity || entry.RetiredKeys != nil && entry.RetiredKeys.Identity == identity {
			return entry
		}
	}
	return nil
}

// isApproved reports whether the keys of identity are about to take a seat.
func isApproved(state *rootchain.State, identity protocol.Address) bool {
	return slices.ContainsFunc(state.Validators, func(entry rootchain.Validator) bool {
		return entry.NextKeys != nil && entry.NextKeys.Identity == identity
	})
}

// followIdentity returns the identity that has replaced identity, or else identity.
func followIdentity(state *rootchain.State, identity protocol.Address) protocol.Address {
	if entry := findSeat(state, identity); entry != nil {
		return entry.Identity
	}
	return identity
}

// GetNextKeyFile returns the path of the keys of PrepareNextKeys.
func (o *Operator) GetNextKeyFile() string { return o.config.GetNextKeyFile() }

// PrepareNextKeys returns the identity that holds the seat, and that of keys which have never held it. It creates those unless
// they exist. Only that case needs the network, because an earlier replacement may have activated them.
func (o *Operator) PrepareNextKeys(ctx context.Context) (current, next protocol.Address, err error) {
	state, stateErr := o.fetchStateIfOnline(ctx)
	files, err := o.config.ReadKeyFiles()
	if err != nil {
		return current, next, err
	}
	switch current = files.Current.Identity.Public(); {
	case stateErr != nil && files.Next != nil:
		return current, next, fmt.Errorf("%s exists, and only the registry shows whether its keys are in use: %w", o.GetNextKeyFile(), stateErr)
	case stateErr != nil:
	case files.Next != nil && findSeat(state, files.Next.Identity.Public()) != nil && files.SelectRegistered(state) != files.Current:
		current, err = followIdentity(state, files.Next.Identity.Public()), o.config.PromoteNextKeys(files.Next.Identity.Public())
	default:
		current, err = o.findCurrentIdentity(state, current)
	}
	if err != nil {
		return current, next, err
	}
	secrets, err := o.config.CreateNextKeys(current, func(identity protocol.Address, isForCurrent bool) bool {
		return stateErr != nil || isApproved(state, identity) || isForCurrent && findSeat(state, identity) == nil
	})
	if err != nil {
		return current, next, err
	}
	return current, secrets.Identity.Public(), nil
}

// findCurrentIdentity takes the identity of key_file, which may be from a backup that precedes a replacement, or newer than state.
func (o *Operator) findCurrentIdentity(state *rootchain.State, identity protocol.Address) (protocol.Address, error) {
	if findSeat(state, identity) != nil || isApproved(state, identity) {
		return followIdentity(state, identity), nil
	}
	for id, info := range o.genesis.ListRegistry() { // A joiner that has taken the ID has a JoinHeight.
		if info.Identity == identity && state.Validators[id].Membership.JoinHeight == 0 {
			return state.Validators[id].Identity, nil
		}
	}
	return identity, fmt.Errorf("no validator has identity %s, of %s, at the start of epoch %d; if the seat's current keys are lost, "+
		`create new ones with "salvora validator init", and approve those for its current identity`, identity, o.config.KeyFile, state.Epoch)
}

// ReplaceKeys gives the seat of approval.Identity to the keys of approval.NewIdentity. Those are the next keys, which
// replace the key file once the registry has them, or else the keys of a new directory.
func (o *Operator) ReplaceKeys(ctx context.Context, approval *protocol.OwnerApproval) (*Status, error) {
	if approval.IsExit() {
		return nil, errors.New("the approval is for an exit, expected one with --new-identity")
	}
	files, err := o.config.ReadKeyFiles()
	if err != nil {
		return nil, err
	}
	next := files.Find(approval.NewIdentity)
	if next == nil {
		_, err := keys.ReadValidator(o.GetNextKeyFile())
		return nil, errors.Join(fmt.Errorf("neither %s nor %s holds the approved identity, %s", o.config.KeyFile, o.GetNextKeyFile(), approval.NewIdentity), err)
	}
	// The registry forgets retired keys after some epochs. This directory, or an earlier state, may still show them.
	_, err = keys.ReadValidator(o.config.GetRetiredKeyFile(approval.Identity))
	hadOldKeys := err == nil || files.Find(approval.Identity) != nil
	status, err := o.awaitStatusOf(ctx, func(*rootchain.State) protocol.Address { return approval.NewIdentity }, func(state *rootchain.State) (bool, error) {
		_, hasOldKeys := state.FindIdentity(approval.Identity)
		hadOldKeys = hadOldKeys || hasOldKeys
		id, hasNewKeys := state.FindIdentity(approval.NewIdentity)
		if !hasNewKeys {
			return false, o.submitOwnerRequest(ctx, state, protocol.NewKeyReplacement(state.Network, *approval, next.Identity, next.Voting))
		}
		entry, oldSeat := &state.Validators[id], findSeat(state, approval.Identity)
		if hasOldKeys || entry.GetOwner() != approval.Owner || oldSeat != entry && (oldSeat != nil || !hadOldKeys) {
			return false, fmt.Errorf("no keys were replaced: validator %d already has identity %s, and the registry does not show that it has replaced %s; approve unused keys",
				id, approval.NewIdentity, approval.Identity)
		}
		return true, nil
	})
	if err != nil || next != files.Next {
		return status, err
	}
	return status, o.config.PromoteNextKeys(approval.NewIdentity)
}
