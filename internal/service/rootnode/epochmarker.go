package rootnode

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// epochMarker holds the highest epoch that this validator has stored. Its file is outside the data
// directory, so that a quorum with empty or old disks cannot continue an epoch that has ended (S6).
// Storage errors are only logged, because the directory of the key file may be read-only.
type epochMarker struct {
	loop     host.Host
	fs       storage.FS
	name     string
	epoch    protocol.Epoch
	exists   bool // At the start of this process.
	isSaving bool
	// isFirstStartPermitted distinguishes a new network from a loss of both the data and the marker.
	isFirstStartPermitted bool
}

type epochRecord struct{ Epoch protocol.Epoch }

// Code implements codec.Value.
func (r *epochRecord) Code(c *codec.Codec) { codec.Uint(c, &r.Epoch) }

func loadEpochMarker(config *Config) *epochMarker {
	name := fmt.Sprintf("%x-%d.epoch", config.Genesis.Network[:8], config.Signer.ID())
	m := &epochMarker{loop: config.Loop, fs: config.KeyFS, name: name, isFirstStartPermitted: config.IsFirstStartPermitted}
	var record epochRecord
	data, err := storage.ReadFile(m.fs, name)
	if err == nil {
		err = codec.Decode(data, diskRecord{&record})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.loop.Logger().Warn("cannot read the epoch marker", "error", err)
	}
	m.epoch, m.exists = record.Epoch, err == nil
	if errors.Is(err, fs.ErrNotExist) && m.isFirstStartPermitted {
		m.reportWrite(m.writeEpoch(0))
	}
	return m
}

// raiseEpoch records epoch, whose opening state must be durable.
func (m *epochMarker) raiseEpoch(epoch protocol.Epoch) {
	if epoch <= m.epoch || m.isSaving {
		return
	}
	m.epoch, m.isSaving = epoch, true
	var err error
	m.loop.RunBackground(func() { err = m.writeEpoch(epoch) }, func() {
		m.isSaving = false
		m.reportWrite(err)
	})
}

func (m *epochMarker) writeEpoch(epoch protocol.Epoch) error {
	return storage.WriteFile(m.fs, m.name, codec.Encode(diskRecord{&epochRecord{epoch}}))
}

func (m *epochMarker) reportWrite(err error) {
	if err != nil {
		m.loop.Logger().Warn("cannot write the epoch marker; set epoch_marker_directory if key_file is in a read-only directory", "error", err)
	}
}
