package rootnode

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	blockDirectory      = "root/blocks"       // FinalBlock records by height.
	transitionDirectory = "root/transitions"  // transitionRecord records by epoch.
	checkpointFile      = "root/checkpoint"   // The Checkpoints of the latest epochs, oldest first.
	snapshotFile        = "root/snapshot"     // One Checkpoint from within an epoch.
	stallFile           = "root/before-stall" // checkpointFile from the start of a shard's stall, for a rollback.
	originFile          = "root/origin"       // A copyOrigin, from a start until the validator takes part in its chain.

	diskFormatVersion uint8 = 4
)

// diskRecord prefixes a value with the version of this package's disk format.
type diskRecord struct{ value codec.Value }

// Code implements codec.Value.
func (r diskRecord) Code(c *codec.Codec) {
	c.Version("root store", diskFormatVersion)
	r.value.Code(c)
}

// decodeBlockRecord decodes a record of the block log.
func decodeBlockRecord(data []byte) (*FinalBlock, error) {
	block := new(FinalBlock)
	return block, codec.Decode(data, diskRecord{block})
}

// checkNetwork refuses the data directory of another network, which recovery would discard as damaged.
func checkNetwork(stored *protocol.RootProof, expected protocol.NetworkID) error {
	if actual := stored.Header.Network; actual != expected {
		return fmt.Errorf("%w: the data directory belongs to network %s, expected %s", protocol.ErrWrongNetwork, actual, expected)
	}
	return nil
}

// checkDisk stops the validator after a storage error, and reports whether the caller may continue.
func checkDisk(loop host.Host, err error) bool {
	if err != nil {
		loop.Fail(err)
	}
	return err == nil
}
