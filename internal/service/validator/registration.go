package validator

import (
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

// registrationCheckBlocks is the number of root blocks between two checks of the registry entry.
const registrationCheckBlocks = 8

// Addresses are what a validator publishes in the registry. A nil field keeps the registered value.
type Addresses struct{ PeerAddress, APIURL *string }

// ApplyTo returns info with the fields of a that are set.
func (a Addresses) ApplyTo(info protocol.ValidatorInfo) protocol.ValidatorInfo {
	if a.PeerAddress != nil {
		info.PeerAddress = *a.PeerAddress
	}
	if a.APIURL != nil {
		info.APIURL = *a.APIURL
	}
	return info
}

// maintainRegistration sends a membership request if the validator's addresses have changed.
// It runs on the root loop.
func (v *Validator) maintainRegistration(config *Config, signer *voting.Signer, update *rootchain.Update) {
	state := update.State
	if update.SyncedHeight == 0 || state.Height%registrationCheckBlocks != 0 || int(config.ID) >= len(state.Validators) {
		return
	}
	entry := &state.Validators[config.ID]
	request := protocol.MembershipRequest{Info: config.Addresses.ApplyTo(entry.ValidatorInfo), Sequence: entry.Membership.RequestCount, IsExit: entry.Membership.IsExitRequested}
	if request.Info == entry.ValidatorInfo || entry.Identity != signer.GetIdentity() || state.CheckMembershipRequest(&request) != nil {
		return
	}
	signer.SignMembershipRequest(&request)
	// The root node stores state only after it has announced it.
	config.RootLoop.Post(func() {
		err := v.Root.SubmitAction(&rootchain.MembershipAction{MembershipRequest: request})
		config.RootLoop.Logger().Info("publishing changed addresses", "peer_address", request.Info.PeerAddress, "error", err)
	})
}
