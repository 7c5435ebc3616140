package querytest

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/protocol"
)

type forgery struct {
	bodyHash  protocol.Hash
	signature [64]byte
}

// forgeryCache is a compute.Engine that verifies each forged transfer once. Background work runs on the only thread of the
// simulation, so a flood of repeated forgeries would otherwise stall all validators of a network that follows the real clock.
type forgeryCache struct {
	host.Host
	compute.Direct
	isKnown map[forgery]bool
}

// VerifyTransfers implements compute.Engine.
func (c forgeryCache) VerifyTransfers(transfers []*protocol.Transfer) (invalidIndices []int) {
	newKey := func(transfer *protocol.Transfer) forgery { return forgery{transfer.BodyHash(), transfer.Signature} }
	unknown := slices.DeleteFunc(slices.Clone(transfers), func(transfer *protocol.Transfer) bool { return c.isKnown[newKey(transfer)] })
	for _, index := range c.Direct.VerifyTransfers(unknown) {
		c.isKnown[newKey(unknown[index])] = true
	}
	for index, transfer := range transfers {
		if c.isKnown[newKey(transfer)] {
			invalidIndices = append(invalidIndices, index)
		}
	}
	return invalidIndices
}
