package rootnode

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	blockDirectory      = "root/blocks"      // blockRecord records by height.
	transitionDirectory = "root/transitions" // transitionRecord records by epoch.
	checkpointFile      = "root/checkpoint"  // The Checkpoints of the latest epochs, oldest first.
	snapshotFile        = "root/snapshot"    // One Checkpoint from within an epoch.

	diskFormatVersion uint8 = 4
)

// diskRecord prefixes a value with the version of this package's disk format.
type diskRecord struct{ value codec.Value }

// Code implements codec.Value.
func (r diskRecord) Code(c *codec.Codec) {
	c.Version("root store", diskFormatVersion)
	r.value.Code(c)
}

// blockRecord is a FinalBlock, compressed against the blocks before it. Idle shards repeat most of each header.
type blockRecord []byte

// Code implements codec.Value.
func (r *blockRecord) Code(c *codec.Codec) { c.Bytes((*[]byte)(r), 2*protocol.MaxMessageSize) }

// expandBlock returns the encoded FinalBlock of the next record of the block log, or nil if its group is partly pruned.
func expandBlock(data []byte, blocks *storage.DeltaCoder) ([]byte, error) {
	var record blockRecord
	err := codec.Decode(data, diskRecord{&record})
	encoding, _ := blocks.Decode(record)
	return encoding, err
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
