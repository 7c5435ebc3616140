package simplex

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// ScanVoteLog visits the blocks in a stopped member's vote log, and the unverified certificates for blocks.
// It writes nothing.
func ScanVoteLog(fs storage.FS, visitBlock func(*protocol.RootBlock), visitCertificate func(protocol.Epoch, *Certificate)) error {
	return storage.ScanLog(fs, logDirectory, func(key uint64, data []byte) error {
		var record logRecord
		err := codec.Decode(data, &record)
		switch {
		case err != nil:
		case record.Block != nil:
			visitBlock(record.Block)
		case record.Certificate != nil && record.Certificate.Kind != protocol.RootNullify:
			visitCertificate(protocol.Epoch(key>>logViewBits), record.Certificate)
		}
		return err
	})
}
