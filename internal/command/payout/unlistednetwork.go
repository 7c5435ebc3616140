package payout

import (
	"fmt"
	"slices"
	"strings"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// An unlisted network is one on which the payer has signed transfers, and which is not in Options.Networks. It is either
// unrelated, or the successor of an outdated genesis. A moved network never runs again, so a verified balance rules out the latter.

// listUnlistedNetworks returns the networks other than listed whose ids start the file names in filesystem.
func listUnlistedNetworks(filesystem storage.FS, listed []protocol.NetworkID) (unlisted []protocol.NetworkID, err error) {
	names, err := filesystem.List(".")
	for _, name := range names {
		prefix, _, _ := strings.Cut(name, "-")
		var network protocol.NetworkID
		if network.UnmarshalText([]byte(prefix)) == nil && !slices.Contains(listed, network) && !slices.Contains(unlisted, network) {
			unlisted = append(unlisted, network)
		}
	}
	return unlisted, err
}

// checkUnlistedNetworks fails if the record or the payer's index shows a payout on an unlisted network.
func (r *record) checkUnlistedNetworks() error {
	filesystems := []storage.FS{r.filesystem}
	for _, counts := range r.counts {
		filesystems = append(filesystems, counts.ByPath, counts.ByTransfer)
	}
	for _, filesystem := range filesystems {
		if unlisted, err := listUnlistedNetworks(filesystem, r.networks); err != nil {
			return fmt.Errorf("%w: list the payer's networks: %w", client.ErrOutcomeUnknown, err)
		} else if len(unlisted) > 0 {
			return fmt.Errorf("%w: the rows may be paid on network %s, which the payer has used and the genesis does not list\n"+
				"If the network has moved, install its new genesis", client.ErrOutcomeUnknown, unlisted[0])
		}
	}
	return nil
}

// mayHaveUnfinishedUnlistedPayout reports whether the record has, or has lost, a payout on an unlisted network that may be unfinished.
func (r *record) mayHaveUnfinishedUnlistedPayout(counts GroupCounts) bool {
	stored, storedErr := listUnlistedNetworks(r.filesystem, r.networks)
	counted, countedErr := listUnlistedNetworks(counts.ByPath, r.networks)
	if storedErr != nil || countedErr != nil || len(counted) > 0 && len(stored) == 0 && len(r.attempts) == 0 {
		return true
	}
	return slices.ContainsFunc(stored, func(network protocol.NetworkID) bool {
		part, err := openRecord(r.filesystem, nil, []protocol.NetworkID{network}, r.payer)
		if err != nil {
			return true
		}
		unfinished, err := part.listUnfinishedAttempts()
		return err != nil || slices.ContainsFunc(unfinished, func(a *attempt) bool { return !a.hasFailed() })
	})
}
