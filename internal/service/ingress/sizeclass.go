package ingress

import (
	"math/bits"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// sizeClass groups the transfers whose weights are within a factor of two. A requester has a separate share
// of the table and of the verifier for each class, so its batches cannot displace its small transfers, which may be
// those of other clients. Unlike unverified payers, classes are too few for a requester to take all shares.
type sizeClass int

// getSizeClass returns the class of the largest of transfers.
func getSizeClass(transfers ...*protocol.Transfer) (class sizeClass) {
	for _, transfer := range transfers {
		class = max(class, sizeClass(bits.Len(uint(transfer.GetWeight()))))
	}
	return class
}

// splitBySizeClass returns a group for each class among transfers, smallest first.
func splitBySizeClass(transfers []*protocol.Transfer) [][]*protocol.Transfer {
	groups := make([][]*protocol.Transfer, getSizeClass(transfers...)+1)
	for _, transfer := range transfers {
		class := getSizeClass(transfer)
		groups[class] = append(groups[class], transfer)
	}
	return slices.DeleteFunc(groups, func(group []*protocol.Transfer) bool { return len(group) == 0 })
}
