package rootnode

import (
	"errors"
	"fmt"
	"path"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// ResumePermit is the operator's statement that no validator has a final block above Height. At that height, it
// replaces the head votes of Excluded.
type ResumePermit struct {
	Height   protocol.RootHeight
	Excluded []protocol.ValidatorID
}

// Code implements codec.Value.
func (p *ResumePermit) Code(c *codec.Codec) {
	codec.Uint(c, &p.Height)
	codec.UintList(c, &p.Excluded, protocol.MaxValidators)
}

// permitFile names the file into which it was written, so that a copy is invalid.
type permitFile struct {
	ResumePermit
	FileID uint64
}

// Code implements codec.Value.
func (f *permitFile) Code(c *codec.Codec) {
	f.ResumePermit.Code(c)
	codec.Uint(c, &f.FileID)
}

// WriteResumePermit stores permit in the data directory of a validator, which may be running.
func WriteResumePermit(data storage.FS, permit *ResumePermit) error {
	return writeIdentifiedFile(data, resumePermitFile+storage.TemporarySuffix, resumePermitFile, func(fileID uint64) codec.Value {
		return &permitFile{*permit, fileID}
	})
}

// ReadResumePermit returns the zero permit with an error if the file is missing, damaged or a copy.
func ReadResumePermit(data storage.FS) (ResumePermit, error) {
	var file permitFile
	if err := readRecordFile(data, resumePermitFile, &file); err != nil {
		return ResumePermit{}, err
	}
	if file.FileID != getFileID(data, resumePermitFile) {
		return ResumePermit{}, fmt.Errorf("%s is a copy, so check again that no block above root height %d exists", resumePermitFile, file.Height)
	}
	return file.ResumePermit, nil
}

// RevokeExpiredPermit revokes a permit below finalHeight, which a restore in place would otherwise leave valid.
func RevokeExpiredPermit(data storage.FS, finalHeight protocol.RootHeight) error {
	if permit, err := ReadResumePermit(data); err == nil && permit.Height < finalHeight {
		return RevokeFile(data, resumePermitFile)
	}
	return nil
}

// RevokeFile durably removes a file that holds its own ID. A hard link has that ID too, so a writable file is emptied first.
func RevokeFile(data storage.FS, name string) error {
	if file, err := data.Open(name); err == nil {
		_, _, _ = file.Truncate(0), file.Sync(), file.Close()
	}
	return errors.Join(data.Remove(name), data.SyncDirectory(path.Dir(name)))
}
