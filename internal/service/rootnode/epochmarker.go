package rootnode

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// epochMarker records how far this validator has come. Its file is outside the data directory, so it shows that
// the data is empty or old (S6). The file may itself be from a backup, so it is only a lower bound.
type epochMarker struct {
	epochRecord
	loop host.Host
	fs   storage.FS
	// temporaryName differs for a second process with the same key_file.
	temporaryName string
	name          string
	readErr       error // At the start of this process.
	isCopy        bool  // At the start of this process.
	// isRecreated is true if a start other than the network's first has ever found no marker.
	isRecreated bool
	isSaving    bool
}

// IdentifyingFS is a Config.KeyFS that can tell a file from its copy.
type IdentifyingFS interface {
	storage.FS
	// GetFileID returns a value that survives a rename, and differs for each created file.
	GetFileID(name string) uint64
}

// markerFile names the file into which it was written. Each write creates a new file, so restored content names
// another one, even if it overwrites the current file in place.
type markerFile struct {
	epochRecord
	FileID      uint64
	IsRecreated bool
}

// Code implements codec.Value.
func (f *markerFile) Code(c *codec.Codec) {
	f.epochRecord.Code(c)
	codec.Uint(c, &f.FileID)
	c.Bool(&f.IsRecreated)
}

// epochRecord starts with the epoch, which package migrate reads in every format.
type epochRecord struct {
	Final simplex.Position // Of the newest applied block.
	Voted simplex.Position // Of the newest durable record in the vote log.
}

// Code implements codec.Value.
func (r *epochRecord) Code(c *codec.Codec) {
	r.Final.Code(c)
	r.Voted.Code(c)
}

const markerSuffix = ".epoch"

// MarkerDirectoryName is the default for Config.KeyFS, beside the key file. Each write changes the marker's directory, and GNU tar
// fails if a directory changes while it reads anything below it. So this one holds nothing else.
const MarkerDirectoryName = "epoch-markers"

func getMarkerPrefix(network protocol.NetworkID) string { return fmt.Sprintf("%x-", network[:8]) }

func loadEpochMarker(config *Config) *epochMarker {
	m := &epochMarker{loop: config.Loop, fs: config.KeyFS, name: fmt.Sprintf("%s%d%s", getMarkerPrefix(config.Genesis.Network), config.Signer.ID(), markerSuffix)}
	m.temporaryName = fmt.Sprintf("%s.%x%s", m.name, config.DirectoryID, storage.TemporarySuffix)
	var record markerFile
	if m.readErr = readRecordFile(m.fs, m.name, &record); m.readErr == nil {
		m.epochRecord, m.isCopy = record.epochRecord, record.FileID != getFileID(m.fs, m.name)
	} else if !errors.Is(m.readErr, fs.ErrNotExist) {
		m.loop.Logger().Warn("cannot read the epoch marker", "error", m.readErr)
	}
	m.isRecreated = record.IsRecreated || m.readErr != nil && !config.IsFirstStartPermitted
	return m
}

// saveRecord writes record in the background. A call during another write has no effect.
func (m *epochMarker) saveRecord(record epochRecord) {
	if record == m.epochRecord || m.isSaving {
		return
	}
	m.epochRecord, m.isSaving = record, true
	var err error
	m.loop.RunBackground(func() { err = m.writeRecord(record) }, func() {
		m.isSaving = false
		checkDisk(m.loop, err)
	})
}

func (m *epochMarker) writeRecord(record epochRecord) error {
	err := writeIdentifiedFile(m.fs, m.temporaryName, m.name, func(fileID uint64) codec.Value { return &markerFile{record, fileID, m.isRecreated} })
	if err != nil {
		return fmt.Errorf("write the epoch marker (set epoch_marker_directory if key_file is in a read-only directory): %w", err)
	}
	return nil
}

// writeIdentifiedFile atomically replaces name with a new file, whose ID it passes to buildRecord.
func writeIdentifiedFile(filesystem storage.FS, temporaryName, name string, buildRecord func(fileID uint64) codec.Value) error {
	file, err := storage.CreateChunkFile(filesystem, temporaryName)
	if err != nil {
		return err
	}
	if err = file.Append(0, codec.Encode(diskRecord{buildRecord(getFileID(filesystem, temporaryName))})); err == nil {
		err = file.Commit(name)
	}
	return errors.Join(err, file.Close())
}

func getFileID(filesystem storage.FS, name string) uint64 {
	if identifying, hasIDs := filesystem.(IdentifyingFS); hasIDs {
		return identifying.GetFileID(name)
	}
	return 0
}
