package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/platform/storage"
)

// errNextKeysActive ends a run whose successor continues with the validator's new keys and the same data.
var errNextKeysActive = errors.New("the registry has replaced the validator's keys")

// promoteNextKeys completes a replacement, so that KeyFile holds the keys in use. A read-only directory keeps both files.
func (n *node) promoteNextKeys() {
	if n.identity.Keys != n.identity.nextKeys {
		return
	}
	if err := n.config.PromoteNextKeys(n.identity.Keys.Identity.Public()); err != nil {
		n.logger.Warn("cannot move the keys in use to key_file; keep both files", "path", n.config.GetNextKeyFile(), "error", err)
	}
}

// lookUpNextKeys asks peers for the registry with the next keys while no root block arrives, until ctx ends. A validator that has
// missed its replacement has no other source without an API, because peers serve no blocks to retired keys.
func (n *node) lookUpNextKeys(ctx context.Context) {
	for n.discovery.awaitStall(ctx) {
		head := n.discovery.head.Load()
		files, _ := n.config.ReadKeyFiles()
		if files.Next == nil || files.Next.Identity.Public() == n.identity.Keys.Identity.Public() {
			continue
		}
		j := &joiner{onState: func(state *rootchain.State) {
			if id, isRegistered := state.FindIdentity(files.Next.Identity.Public()); isRegistered && id == n.identity.ID && state.Epoch > head.Epoch {
				n.discovery.onState(state, nil)
			}
		}}
		stop, err := j.startLookup(files.Next.Identity, nil, head, n.logger)
		if err != nil {
			n.logger.Warn("cannot look the next keys up", "error", err)
			continue
		}
		for n.discovery.head.Load() == head && ctx.Err() == nil {
			realtime.Sleep(ctx, peerLookupInterval)
		}
		stop()
	}
}

// handleOtherIdentity takes the registry entry of this validator's ID, and returns why the run ends. The entry may be from a
// lookup, which does not prove that its chain contains the head.
func (n *node) handleOtherIdentity(entry *rootchain.Validator) error {
	if files, _ := n.config.ReadKeyFiles(); files.Find(entry.Identity) == nil {
		if retired := entry.RetiredKeys; retired != nil && retired.Identity == n.identity.Keys.Identity.Public() {
			return fmt.Errorf("ID %d now belongs to %s: its owner has replaced the keys, so restore %s from a later backup", n.identity.ID, entry.Identity, n.config.KeyFile)
		}
		return fmt.Errorf("ID %d now belongs to %s: either its owner has replaced the keys, and %s must hold the new ones, "+
			"or this validator has exited, and another seat needs new keys and a new data_directory, "+
			"or it has joined on a lost chain, of which data_directory may be the only record", n.identity.ID, entry.Identity, n.config.KeyFile)
	}
	if err := storage.WriteFile(n.data, peerFileName, codec.Encode(&storedLookup{*n.peers, entry.ValidatorInfo})); err != nil {
		return fmt.Errorf("data_directory: %w", err)
	}
	n.logger.Info("restarting with the new keys", "identity", entry.Identity)
	return errNextKeysActive
}
