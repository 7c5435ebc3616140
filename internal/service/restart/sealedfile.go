package restart

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
)

const fileVersion = 4

var errCopy = errors.New("is a copy")

// IdentifyingFS can tell a file from its copy.
type IdentifyingFS interface {
	storage.FS
	// GetFileID returns a value that survives a rename, and differs for each created file.
	GetFileID(name string) uint64
}

// sealedRecord names the file into which it was written. Each write creates a new file, so restored content names another
// one, even if it overwrites the current file in place.
type sealedRecord struct {
	value  codec.Value
	fileID uint64
}

// Code implements codec.Value.
func (r *sealedRecord) Code(c *codec.Codec) {
	c.Version("restart evidence", fileVersion)
	r.value.Code(c)
	codec.Uint(c, &r.fileID)
}

// writeSealedFile atomically replaces name. writerID differs for processes that share filesystem.
func writeSealedFile(filesystem storage.FS, name string, writerID uint64, value codec.Value) error {
	temporaryName := fmt.Sprintf("%s.%x%s", name, writerID, storage.TemporarySuffix)
	file, err := storage.CreateChunkFile(filesystem, temporaryName)
	if err != nil {
		return err
	}
	if err = file.Append(0, codec.Encode(&sealedRecord{value, getFileID(filesystem, temporaryName)})); err == nil {
		err = file.Commit(name)
	}
	return errors.Join(err, file.Close())
}

// readSealedFile also decodes value if the error is errCopy.
func readSealedFile(filesystem storage.FS, name string, value codec.Value) error {
	data, err := storage.ReadFile(filesystem, name)
	record := &sealedRecord{value: value}
	if err == nil {
		err = codec.Decode(data, record)
	}
	if err == nil && record.fileID != getFileID(filesystem, name) {
		err = fmt.Errorf("%s %w", name, errCopy)
	}
	return err
}

// revokeSealedFile durably removes name. A hard link has its ID too, so a writable file is emptied first.
func revokeSealedFile(filesystem storage.FS, name string) error {
	file, err := filesystem.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		_, _, _ = file.Truncate(0), file.Sync(), file.Close()
	}
	return errors.Join(filesystem.Remove(name), filesystem.SyncDirectory(path.Dir(name)))
}

func getFileID(filesystem storage.FS, name string) uint64 {
	if identifying, hasIDs := filesystem.(IdentifyingFS); hasIDs {
		return identifying.GetFileID(name)
	}
	return 0
}
