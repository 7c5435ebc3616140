package operator

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

// FormatApproval returns one line of text, which holds no secret.
func FormatApproval(approval *protocol.OwnerApproval) string {
	return base64.StdEncoding.EncodeToString(codec.Encode(approval))
}

// ParseApproval is the inverse of FormatApproval.
func ParseApproval(text string) (*protocol.OwnerApproval, error) {
	approval := new(protocol.OwnerApproval)
	data, err := base64.StdEncoding.DecodeString(strings.TrimSpace(text))
	if err != nil || codec.Decode(data, approval) != nil {
		return nil, fmt.Errorf(`the approval is %.24q, expected the output of "salvora validator approve"`, text)
	}
	return approval, nil
}

// PrepareNextKeys creates the keys that are to replace those of config, unless they exist. It returns both identities.
func PrepareNextKeys(config *node.Config) (current, next protocol.Address, err error) {
	secrets, err := keys.ReadValidator(config.KeyFile)
	if err != nil {
		return current, next, err
	}
	if err := keys.WriteValidator(config.GetNextKeyFile(), keys.GenerateValidator()); err != nil && !errors.Is(err, fs.ErrExist) {
		return current, next, err
	}
	nextSecrets, err := keys.ReadValidator(config.GetNextKeyFile())
	if err != nil {
		return current, next, err
	}
	return secrets.Identity.Public(), nextSecrets.Identity.Public(), nil
}

// submitOwnerRequest fails at once if the verified state refuses request.
func (o *Operator) submitOwnerRequest(ctx context.Context, state *rootchain.State, request *protocol.OwnerRequest) error {
	if err := request.Verify(state.Network); err != nil {
		return err
	}
	err := state.CheckOwnerRequest(request)
	if errors.Is(err, rootchain.ErrRequestRecorded) {
		fmt.Fprintf(o.progress, "The request is recorded in epoch %d, and waits for its turn\n", state.Epoch)
		return nil
	}
	if err == nil {
		err = o.client.SubmitOwnerRequest(ctx, request)
	}
	if err == nil {
		fmt.Fprintf(o.progress, "Sent the request; waiting for epoch %d, whose state can prove it\n", state.Epoch+1)
	}
	return err
}

// ExitWithApproval is Exit for a validator that has an owner. It needs none of the validator's own keys, so the
// directory of any validator can carry it.
func (o *Operator) ExitWithApproval(ctx context.Context, approval *protocol.OwnerApproval) (*Status, error) {
	if !approval.IsExit() {
		return nil, fmt.Errorf("the approval is for new identity %s, expected one for an exit", approval.NewIdentity)
	}
	return o.awaitStatusOf(ctx, approval.Identity, func(state *rootchain.State) (bool, error) {
		if id, isRegistered := state.FindIdentity(approval.Identity); isRegistered && state.Validators[id].Membership.IsExitRequested {
			return true, nil
		}
		return false, o.submitOwnerRequest(ctx, state, &protocol.OwnerRequest{OwnerApproval: *approval})
	})
}

// ReplaceKeys gives the seat of approval.Identity to the keys of approval.NewIdentity. Those are the next keys, which
// replace the key file once the registry has them, or else the keys of a new directory.
func (o *Operator) ReplaceKeys(ctx context.Context, approval *protocol.OwnerApproval) (*Status, error) {
	if approval.IsExit() {
		return nil, errors.New("the approval is for an exit, expected one with --new-identity")
	}
	isInPlace := o.keys.Identity.Public() != approval.NewIdentity
	if isInPlace {
		next, err := keys.ReadValidator(o.config.GetNextKeyFile())
		if err != nil || next.Identity.Public() != approval.NewIdentity {
			return nil, errors.Join(fmt.Errorf("neither %s nor %s holds the approved identity, %s", o.config.KeyFile, o.config.GetNextKeyFile(), approval.NewIdentity), err)
		}
		o.keys = next
	}
	status, err := o.awaitStatus(ctx, func(state *rootchain.State) (bool, error) {
		if _, isReplaced := o.findEntry(state); isReplaced {
			return true, nil
		}
		return false, o.submitOwnerRequest(ctx, state, protocol.NewKeyReplacement(state.Network, *approval, o.keys.Identity, o.keys.Voting))
	})
	if err != nil || !isInPlace {
		return status, err
	}
	// The old key is kept, because its account may hold funds.
	if err := os.Link(o.config.KeyFile, fmt.Sprintf("%s.%s", o.config.KeyFile, approval.Identity)); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("keep the retired keys: %w", err)
	}
	return status, storage.MovePath(o.config.GetNextKeyFile(), o.config.KeyFile)
}
