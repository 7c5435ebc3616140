package simplex

import (
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// ScanVoteLog visits the blocks in a stopped member's vote log, and the unverified certificates for blocks.
// It writes nothing.
func ScanVoteLog(fs storage.FS, visitBlock func(*protocol.RootBlock), visitCertificate func(protocol.Epoch, *Certificate)) error {
	var blocks storage.DeltaCoder
	return storage.ScanLog(fs, logDirectory, func(key uint64, data []byte) error {
		record, err := decodeRecord(data, &blocks)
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
